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

	"github.com/halyard-exchange/halyard/client/keyfile"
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

// findKey gives the file of the key with that name or in that file, or else of the default.
func findKey(name string) (path string, err error) {
	switch name = cmp.Or(name, os.Getenv("HALYARD_KEY"), defaultKeyName()); {
	case name == "":
		return "", fmt.Errorf("%w: you have no key yet: make one with `halyard keys new NAME`", errKey)
	case isKeyFile(name):
		return name, nil
	case !keyNameSyntax.MatchString(name) && exists(name):
		return "", fmt.Errorf("%w: the name of a key's file must end in %s: rename %s", errKey, keySuffix, name)
	case !keyNameSyntax.MatchString(name) || !exists(keyPath(name)):
		return "", fmt.Errorf("%w: you have no key named %q; `halyard keys list` shows yours", errKey, name)
	}
	return keyPath(name), nil
}

// loadKey reads what findKey finds, with one of package keyfile's functions.
func loadKey[Key any](name string, read func(path string) (Key, error)) (key Key, err error) {
	path, err := findKey(name)
	if err != nil {
		return key, err
	}
	if key, err = read(path); err != nil {
		return key, fmt.Errorf("%w: %w", errKey, err)
	}
	return key, nil
}

// WithLock gives a command that makes a key the flag --lock. It returns the function that writes the key as that flag says.
func WithLock(cmd *cobra.Command) func(string, ed25519.PrivateKey) error {
	locks := cmd.Flags().Bool("lock", false, "keep the key under a passphrase, which is asked for or read from the file $HALYARD_PASSPHRASE_FILE")
	return func(path string, key ed25519.PrivateKey) error {
		if *locks {
			return config.WriteLockedKey(path, key)
		}
		return config.WriteKey(path, key)
	}
}

type keyView struct {
	Name      string       `json:"name"`
	Address   unit.Address `json:"address"`
	PublicKey unit.Key     `json:"publicKey"`
	Default   bool         `json:"default"`
}

func viewKey(name string) (keyView, error) {
	name = cmp.Or(name, os.Getenv("HALYARD_KEY"), defaultKeyName())
	key, err := loadKey(name, keyfile.PublicKey)
	if err != nil {
		return keyView{}, err
	}
	return keyView{name, key.Address(), key, name == defaultKeyName()}, nil
}

func keysCommand() *cobra.Command {
	return usage.Family("keys", "Make and list signing keys",
		`Keys are files in $HALYARD_HOME/keys (by default ~/.halyard/keys) that only you can
read. They are not encrypted unless you lock them. A key's name can stand for its address in any command.`,
		newKeyCommand(),
		define(&cobra.Command{
			Use: "lock KEY", Short: "Put a key under a passphrase, or change that",
			Long: `Rewrite a key's file in Ethereum's keystore format. KEY is a name, or any .key file: an operator's, a custodian's or a wallet's.
A passphrase is asked for at the terminal, or read from the file $HALYARD_PASSPHRASE_FILE. A new one may be in $HALYARD_NEW_PASSPHRASE_FILE.
Earlier copies of the file stay as they were, and a disk may keep its old blocks. A key that is made with --lock never lies in the clear.`,
			Example: "  halyard keys lock alice\n  halyard keys lock operator.key", Args: usage.Arguments(1, 1),
		}, needsKeys, lockKey),
		define(&cobra.Command{Use: "list", Short: "List your keys", Args: usage.Arguments(0, 0)}, needsKeys, listKeys),
		define(&cobra.Command{
			Use: "show [NAME]", Short: "Print a key's address, or a subaccount's",
			Example: "  halyard devnet --fund $(halyard keys show alice)=50000\n  halyard keys show alice/1", Args: usage.Arguments(0, 1),
		}, needsKeys, showKey),
		define(&cobra.Command{Use: "use NAME", Short: "Make a key the default", Args: usage.Arguments(1, 1)}, needsKeys, useKey),
	)
}

func newKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "new NAME", Short: "Make a key; the first becomes the default",
		Example: "  halyard keys new alice", Args: usage.Arguments(1, 1),
	}
	write := WithLock(cmd)
	return define(cmd, needsKeys, func(_ context.Context, s *session, args []string) error { return newKey(s, args[0], write) })
}

func lockKey(_ context.Context, s *session, args []string) error {
	key, err := loadKey(args[0], keyfile.Read)
	if err != nil {
		return err
	}
	path, _ := findKey(args[0]) // It has just been found.
	text, err := keyfile.Locked(key)
	if err == nil {
		err = durable.WriteFile(path, text, 0o600)
	}
	if err != nil {
		return fmt.Errorf("%w: %w; the file is as it was", errKey, err)
	}
	return s.report(map[string]any{"file": path}, "Locked %s. Without its passphrase it cannot be recovered.", path)
}

func newKey(s *session, name string, write func(string, ed25519.PrivateKey) error) error {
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
		err = write(keyPath(name), key)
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
