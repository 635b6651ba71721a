package trader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/keyfile"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/trust"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/textfile"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Stable codes of what can go wrong on the trader's side. The rest are refusals.
var (
	errNoNetwork = errors.New("no_network")
	errKey       = errors.New("bad_key")
	errFaucet    = errors.New("faucet_failed")
	errTimeout   = errors.New("timeout")
	errNotTaken  = errors.New("not_taken")
)

// session is one run of a trader's command: its flags, and what they lead to.
type session struct {
	networkFlag, genesisFlag, viaFlag, keyFlag, accountFlag string
	json                                                    bool
	timeout                                                 time.Duration

	cmd          *cobra.Command
	out          io.Writer
	directory    config.Directory // with Endpoints narrowed by --via
	genesis      *genesis.Genesis
	savePlace    func() error    // of the verifier
	charters     charter.History // nil until learnTerms
	chartersAsOf unit.Height
	genesisDir   string
	verifier     *client.Verifier // that of the client
	client       *client.Client
	signer       unit.Address // of the client's key, if it has one
}

// needs says how much of a session a command uses.
type needs int

const (
	needsKeys      needs = iota // the key files alone
	needsGenesis                // those and the genesis, offline
	mayNeedNetwork              // the same, with the flags for going online
	prefersNetwork              // a client that reads, unless --genesis is given
	needsNetwork                // a client that reads
	needsSigner                 // a client that signs
)

// define gives cmd the common flags, and makes it call run in a session.
func define(cmd *cobra.Command, level needs, run func(ctx context.Context, s *session, args []string) error) *cobra.Command {
	s, flags := &session{cmd: cmd}, cmd.Flags()
	flags.BoolVar(&s.json, "json", false, "print JSON")
	if level >= needsGenesis {
		flags.StringVar(&s.networkFlag, "network", "", "the network.json `FILE`, or its folder (default: $HALYARD_NETWORK, or the devnet)")
		flags.StringVar(&s.keyFlag, "key", "", "the `KEY` to use: a name or a .key file (default: $HALYARD_KEY, or the default key)")
	}
	if level >= needsGenesis && level <= prefersNetwork {
		flags.StringVar(&s.genesisFlag, "genesis", "", "the genesis `FILE`, in place of --network")
	}
	if level >= mayNeedNetwork {
		flags.StringVar(&s.viaFlag, "via", "", "use only this `VALIDATOR`: its number or URL (default: any that works)")
		flags.DurationVar(&s.timeout, "timeout", 30*time.Second, "how long to wait")
	}
	if level == needsSigner {
		flags.StringVar(&s.accountFlag, "account", "", "act for this `ACCOUNT`: a subaccount such as alice/1, or one that granted the key")
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s.out = cmd.OutOrStdout()
		if level == needsSigner {
			if err := s.refuseEmptyFlags(); err != nil {
				return err
			}
		}
		if level >= needsGenesis {
			if err := s.loadNetwork(); err != nil {
				return err
			}
		}
		if level < prefersNetwork || s.genesisFlag != "" {
			return run(cmd.Context(), s, args)
		}
		return s.online(cmd.Context(), level == needsSigner, func(ctx context.Context) error { return run(ctx, s, args) })
	}
	return cmd
}

// online calls run while the session has a client, within the --timeout.
func (s *session) online(ctx context.Context, signs bool, run func(context.Context) error) error {
	if err := s.connect(signs); err != nil {
		return err
	}
	defer s.client.Close()
	ctx, cancel := s.withTimeout(ctx)
	defer cancel()
	awaitHead := s.proveHead(ctx)
	err := run(ctx)
	awaitHead()
	_ = s.savePlace() // A folder that cannot be written must not fail a command that has acted.
	if rollback := s.verifier.RolledBack(); rollback != nil && !errors.Is(err, client.ErrRolledBack) {
		fmt.Fprintln(s.cmd.ErrOrStderr(), "warning:", rollback)
	}
	return s.advise(err)
}

// proveHead looks for a rollback beside a command, since many prove no block themselves. It is needed only if an earlier
// command has. What it returns waits a moment more for that, unless a block has been proved.
func (s *session) proveHead(ctx context.Context) (await func()) {
	const patience = 300 * time.Millisecond
	saved := s.verifier.Place()
	if saved.Height == 0 {
		return func() {}
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if conn, err := client.NewConn(s.directory.Endpoints[0], s.verifier); err == nil {
			defer conn.Close()
			_, _ = conn.Block(ctx, 0) // The verifier keeps what matters.
		}
	}()
	return func() {
		if s.verifier.Place().Hash == saved.Hash {
			select {
			case <-ended:
			case <-time.After(patience):
			}
		}
	}
}

func (s *session) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, s.timeout, fmt.Errorf("%w: gave up after %v", errTimeout, s.timeout))
}

// longer is ctx with more time to wait, unless the user has chosen the --timeout.
func (s *session) longer(ctx context.Context, extra time.Duration) (context.Context, context.CancelFunc) {
	if s.cmd.Flags().Changed("timeout") {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(s.cmd.Context(), s.timeout+extra, fmt.Errorf("%w: gave up after %v", errTimeout, s.timeout+extra))
}

// refuseEmptyFlags refuses a flag that is given with no value, as a script does whose variable is not set.
// To take it for absent would sign another order than was meant, or for another account.
func (s *session) refuseEmptyFlags() (err error) {
	s.cmd.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "" {
			err = fmt.Errorf("%w: --%s was given no value", usage.Err, flag.Name)
		}
	})
	return err
}

func (s *session) connect(signs bool) (err error) {
	if n, err := strconv.Atoi(s.viaFlag); err == nil {
		if n < 0 || n >= len(s.directory.Endpoints) {
			return fmt.Errorf("%w: --via %d: the validators are numbered from 0 to %d", usage.Err, n, len(s.directory.Endpoints)-1)
		}
		s.directory.Endpoints = s.directory.Endpoints[n : n+1]
	} else if s.viaFlag != "" {
		s.directory.Endpoints = []string{s.viaFlag}
	}
	if s.verifier, err = s.resumeVerifier(); err != nil {
		return err
	}
	// Neighbours in the list may share a region, and so an outage.
	config := client.Config{Genesis: s.genesis, Endpoints: slices.Clone(s.directory.Endpoints), Lifetime: defaultLifetime, Verifier: s.verifier}
	spares := config.Endpoints[1:]
	rand.Shuffle(len(spares), func(i, j int) { spares[i], spares[j] = spares[j], spares[i] })
	if signs {
		if config.Key, err = loadKey(s.keyFlag, keyfile.Read); err != nil {
			return err
		}
		s.signer = addressOf(config.Key)
		if config.Account, err = s.account(s.accountFlag); err != nil {
			return err
		}
	}
	s.client, err = client.New(config)
	return err
}

// resumeVerifier knows every change of validators and of timeline that a command has seen on this network.
func (s *session) resumeVerifier() (*client.Verifier, error) {
	verifier, err := trust.Resume(s.genesis, Home(), func(err error) { fmt.Fprintln(s.cmd.ErrOrStderr(), "warning:", err) })
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoNetwork, err)
	}
	s.savePlace = trust.RecallPlace(verifier, s.genesis, Home())
	return verifier, nil
}

func (s *session) loadNetwork() error {
	if s.genesisFlag != "" {
		return s.loadGenesis(s.genesisFlag)
	}
	path := cmp.Or(s.networkFlag, os.Getenv("HALYARD_NETWORK"))
	if path == "" {
		if path = filepath.Join(Home(), config.DirectoryFile); !exists(path) {
			path = filepath.Join(Home(), "devnet")
		}
	}
	if !strings.EqualFold(filepath.Ext(path), ".json") {
		path = filepath.Join(path, config.DirectoryFile)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("%w: %w: start one with `halyard devnet`, or name one with --network", errNoNetwork, err)
	}
	if err := textfile.UnmarshalJSON(text, &s.directory, textfile.IgnoreUnknown); err != nil {
		return fmt.Errorf("%w: %s: %w", errNoNetwork, path, err)
	}
	if s.directory.Genesis == "" || len(s.directory.Endpoints) == 0 {
		return fmt.Errorf(`%w: %s must be like {"genesis": "genesis.json", "endpoints": ["http://127.0.0.1:8080"]}`, errNoNetwork, path)
	}
	if !filepath.IsAbs(s.directory.Genesis) {
		s.directory.Genesis = filepath.Join(filepath.Dir(path), s.directory.Genesis)
	}
	return s.loadGenesis(s.directory.Genesis)
}

func (s *session) loadGenesis(path string) (err error) {
	s.genesisDir = filepath.Dir(path)
	s.genesis, err = config.ReadGenesis(path)
	return err
}

// advise adds the likely remedy to the errors that a newcomer meets.
func (s *session) advise(err error) error {
	code := refusal.CodeOf(err)
	if unknown, ok := errors.AsType[*client.UnknownError](err); ok {
		code = refusal.CodeOf(unknown.Cause)
		err = fmt.Errorf("%w\nOnly a block can prove what became of it: check before you repeat it", err)
	}
	switch {
	case errors.Is(err, client.ErrUnreachable) && !errors.Is(err, client.ErrBadProof) && !errors.Is(err, client.ErrOutlived):
		return fmt.Errorf("%w\nIs the network running? A local one starts with `halyard devnet`", err)
	case errors.Is(err, client.ErrRolledBack):
		return fmt.Errorf("%w\nFills may be undone, and cancelled orders may be back: look at `halyard account` and `halyard orders`. This is said only once", err)
	case code == refusal.UnknownAccount && s.directory.Faucet != "":
		return fmt.Errorf("%w\nOn this network, `halyard faucet` opens an account", err)
	}
	return err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// account reads an address or the name of a key, with /N after it for a
// subaccount. Nothing means the session's key.
func (s *session) account(text string) (unit.Address, error) {
	if cut := strings.LastIndexByte(text, '/'); cut > 0 && !isKeyFile(text) {
		if owner := text[:cut]; strings.Contains(owner, "/") && !isKeyFile(owner) {
			return unit.Address{}, nestedSubaccount(text)
		}
		n, err := parseNumber[uint16](text[cut+1:], "a subaccount's number")
		if err != nil {
			return unit.Address{}, err
		}
		owner, err := s.account(text[:cut])
		return owner.Subaccount(n), err
	}
	if address, err := unit.ParseAddress(text); err == nil {
		return address, nil
	} else if strings.HasPrefix(text, "0x") {
		return address, fmt.Errorf("%w: %w", usage.Err, err)
	}
	key, err := loadKey(cmp.Or(text, s.keyFlag), keyfile.PublicKey)
	if err != nil {
		return unit.Address{}, err
	}
	return key.Address(), nil
}

// nestedSubaccount refuses the name of a subaccount's subaccount.
func nestedSubaccount(text string) error {
	return fmt.Errorf("%w: %q would be a subaccount's subaccount, for which no key can sign", usage.Err, text)
}

// namedAccount is account for an argument that is signed, in which nothing is a mistake.
func (s *session) namedAccount(text string) (unit.Address, error) {
	if text == "" {
		return unit.Address{}, fmt.Errorf("%w: an account or key was given as empty text", usage.Err)
	}
	return s.account(text)
}

// optional is the i-th argument, or nothing.
func optional(args []string, i int) string {
	if i < len(args) {
		return args[i]
	}
	return ""
}
