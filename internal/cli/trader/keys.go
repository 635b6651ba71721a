package trader

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/textfile"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const keySuffix = ".key"

// A name starts with a letter and is too short to be mistaken for an address.
var keyNameSyntax = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_-]{0,31}$`)

func keysDir() string            { return filepath.Join(Home(), "keys") }
func keyPath(name string) string { return filepath.Join(keysDir(), name+keySuffix) }
func defaultKeyPath() string     { return filepath.Join(keysDir(), "default") }
func isKeyFile(text string) bool { return strings.HasSuffix(text, keySuffix) }

func addressOf(key ed25519.PrivateKey) unit.Address { return signature.KeyOf(key).Address() }

func defaultKeyName() string {
	name, _ := os.ReadFile(defaultKeyPath()) // no file, no default
	return strings.TrimSpace(string(textfile.Text(name)))
}

// loadKey reads the key with that name or in that file, or else the default.
func loadKey(name string) (ed25519.PrivateKey, error) {
	name = cmp.Or(name, os.Getenv("HALYARD_KEY"), defaultKeyName())
	path := name
	if name == "" {
		return nil, fmt.Errorf("%w: you have no key yet: make one with `halyard keys new NAME`", errKey)
	} else if !isKeyFile(name) {
		if path = keyPath(name); !keyNameSyntax.MatchString(name) || !exists(path) {
			return nil, fmt.Errorf("%w: you have no key named %q; `halyard keys list` shows yours", errKey, name)
		}
	}
	key, err := config.ReadKey(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", errKey, strings.TrimPrefix(err.Error(), config.ErrInvalid.Error()+": "))
	}
	return key, nil
}

type keyView struct {
	Name      string       `json:"name"`
	Address   unit.Address `json:"address"`
	PublicKey unit.Key     `json:"publicKey"`
	Default   bool         `json:"default"`
}

func viewKey(name string) (keyView, error) {
	name = cmp.Or(name, os.Getenv("HALYARD_KEY"), defaultKeyName())
	key, err := loadKey(name)
	if err != nil {
		return keyView{}, err
	}
	return keyView{name, addressOf(key), signature.KeyOf(key), name == defaultKeyName()}, nil
}

func keysCommand() *cobra.Command {
	return usage.Family("keys", "Make and list signing keys",
		`Keys are files in $HALYARD_HOME/keys (by default ~/.halyard/keys) that only you can
read. They are not encrypted. A key's name can stand for its address in any command.`,
		define(&cobra.Command{
			Use: "new NAME", Short: "Make a key; the first becomes the default",
			Example: "  halyard keys new alice", Args: usage.Arguments(1, 1),
		}, needsKeys, newKey),
		define(&cobra.Command{Use: "list", Short: "List your keys", Args: usage.Arguments(0, 0)}, needsKeys, listKeys),
		define(&cobra.Command{
			Use: "show [NAME]", Short: "Print a key's address, or a subaccount's",
			Example: "  halyard devnet --fund $(halyard keys show alice)=50000\n  halyard keys show alice/1", Args: usage.Arguments(0, 1),
		}, needsKeys, showKey),
		define(&cobra.Command{Use: "use NAME", Short: "Make a key the default", Args: usage.Arguments(1, 1)}, needsKeys, useKey),
	)
}

func newKey(_ context.Context, s *session, args []string) error {
	name := args[0]
	if !keyNameSyntax.MatchString(name) {
		return fmt.Errorf("%w: a name is a letter and up to 31 more letters, digits or dashes", errKey)
	}
	if exists(keyPath(name)) {
		return fmt.Errorf("%w: you already have a key named %s, and it was left as it is", errKey, name)
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err == nil {
		err = durable.MkdirAll(keysDir(), 0o700)
	}
	if err == nil {
		err = config.WriteKey(keyPath(name), key)
	}
	if err == nil && defaultKeyName() == "" {
		err = durable.WriteFile(defaultKeyPath(), []byte(name+"\n"), 0o600)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errKey, err)
	}
	view := keyView{name, addressOf(key), signature.KeyOf(key), name == defaultKeyName()}
	usage := "Use it with --key " + name + "."
	if view.Default {
		usage = "It is your default key."
	}
	return s.report(view, "Made key %s, with the address %v. %s\nKeep a copy of %s: it cannot be recovered.", name, view.Address, usage, keyPath(name))
}

func listKeys(_ context.Context, s *session, _ []string) error {
	files, _ := os.ReadDir(keysDir()) // no folder, no keys
	views, t := []keyView{}, newTable("NAME", "ADDRESS", "PUBLIC KEY", "")
	for _, file := range files {
		if name, ok := strings.CutSuffix(file.Name(), keySuffix); ok {
			view, err := viewKey(name)
			if err != nil {
				return err
			}
			views = append(views, view)
			t.add(name, view.Address, view.PublicKey, when(view.Default, "default"))
		}
	}
	return s.report(map[string]any{"keys": views}, "%s", t.or("You have no keys. Make one with `halyard keys new NAME`."))
}

func showKey(_ context.Context, s *session, args []string) error {
	name := optional(args, 0)
	if strings.Contains(name, "/") && !isKeyFile(name) {
		address, err := s.account(name)
		if err != nil {
			return err
		}
		return s.report(map[string]any{"name": name, "address": address}, "%v", address)
	}
	view, err := viewKey(name)
	if err != nil {
		return err
	}
	return s.report(view, "%v", view.Address)
}

func useKey(_ context.Context, s *session, args []string) error {
	if isKeyFile(args[0]) {
		return fmt.Errorf("%w: the default must be a name: copy the file into %s first", errKey, keysDir())
	}
	view, err := viewKey(args[0])
	if err != nil {
		return err
	}
	if err := durable.WriteFile(defaultKeyPath(), []byte(view.Name+"\n"), 0o600); err != nil {
		return fmt.Errorf("%w: %w", errKey, err)
	}
	view.Default = true
	return s.report(view, "Your default key is now %s.", view.Name)
}
