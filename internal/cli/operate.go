package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

var errNotReady = errors.New("not_ready")

func operatorCommands() []*cobra.Command {
	return []*cobra.Command{
		devnetCommand(), initCommand(), enrolCommand(), genesisCommand(), joinCommand(), checkCommand(), addressesCommand(), pricesCommand(),
		nodeCommand(), signerCommand(), recoverCommand(), reindexCommand(), reclaimCommand(), importBlocksCommand(), adoptStoreCommand(),
		backupCommand(), restoreCommand(), upgradeCommand(), migrateCommand(),
	}
}

func homeFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "home", ".", "the validator's folder, with its keys, config.toml and genesis.json")
}

func checkCommand() *cobra.Command {
	var dir, genesisFile string
	cmd := &cobra.Command{
		Use: "check --home DIR | --genesis FILE", Short: "Check a home folder as a start would, or print a genesis's hash",
		Long: "Run the checks with which a start begins: of the config, genesis, keys, second mark, TLS certificate and cold store's credentials,\nand of the format and network of the data. It also takes a remote signer's folder. It changes nothing, so the node may be running.",
		Args: usage.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if genesisFile != "" {
				return checkGenesis(cmd, genesisFile)
			}
			home, err := config.LoadEither(dir)
			if err != nil {
				return err
			}
			if err := checkStart(home); err != nil {
				return err
			}
			describeHome(cmd.OutOrStdout(), home)
			warnOfHome(cmd.ErrOrStderr(), home)
			return nil
		},
	}
	homeFlag(cmd, &dir)
	cmd.Flags().StringVar(&genesisFile, "genesis", "", "check only this genesis `FILE`, as for a new network, and print its hash")
	return cmd
}

// checkStart fails as the start of a folder's node or signer would.
func checkStart(home *config.Home) error {
	if home.IsSigner {
		_, err := signrecord.Read(home.Record(), home.Genesis.ChainID)
		return err
	}
	cfg, err := configOf(home, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	return node.Check(cfg)
}

func checkGenesis(cmd *cobra.Command, path string) error {
	g, err := config.ReadNewGenesis(path)
	if err == nil {
		err = cmp.Or(charter.CheckFounding(g), checkSteps(g))
	}
	if err != nil {
		if running, laxErr := config.ReadGenesis(path); laxErr == nil {
			return fmt.Errorf("%w\nA network that already runs on this file keeps it, with the hash %v", err, running.Hash())
		}
		return err
	}
	for _, note := range g.Omissions() {
		fmt.Fprintln(cmd.ErrOrStderr(), note)
	}
	fmt.Fprintln(cmd.OutOrStdout(), g.Hash())
	return nil
}

func describeHome(out io.Writer, h *config.Home) {
	g := h.Genesis
	if h.IsSigner {
		fmt.Fprintf(out, "%s is in order. It is the remote signer of the key %v, on %s (genesis %v).\n", h.Dir, signature.KeyOf(h.Key), g.ChainID, g.Hash())
		return
	}
	defer describeUpgrade(out, g.Upgrade)
	if h.Config.IsObserver() {
		fmt.Fprintf(out, "%s is in order. It is an observer with the key %v, on %s (genesis %v).\n",
			h.Dir, signature.KeyOf(h.Key), g.ChainID, g.Hash())
		return
	}
	if _, isFounder := g.Validators.Find(signature.KeyOf(h.Key)); !isFounder {
		fmt.Fprintf(out, "%s is in order. It is a newcomer with the node key %v, on %s (genesis %v). It votes once a decree has seated it.\n",
			h.Dir, signature.KeyOf(h.Key), g.ChainID, g.Hash())
	} else {
		fmt.Fprintf(out, "%s is in order. It is %s, with a power of %d in %d, on %s (genesis %v).\n",
			h.Dir, g.Validators[h.Self].Name, g.Validators[h.Self].Power, g.Validators.Power(), g.ChainID, g.Hash())
	}
	if h.Config.Signer.Listen != "" {
		fmt.Fprintf(out, "It needs a remote signer at %s, and does not need %s.\n", h.Config.Signer.Listen, config.KeyFile)
	}
}

// ownStatus is `halyard status --home`.
type ownStatus struct {
	home, wait string
}

// withOwnStatus lets the traders' status command answer an operator as well.
func withOwnStatus(cmd *cobra.Command) *cobra.Command {
	var s ownStatus
	cmd.Long += `

With --home, ask that folder's validator whether it is voting and witnessing, and
if not, why and how far it has to go. The exit status is then 0 only if it does both.`
	cmd.Flags().StringVar(&s.home, "home", "", "ask only the validator of this `DIR`, through its admin port")
	cmd.Flags().StringVar(&s.wait, "wait", "", "with --home, wait up to --timeout until it is `ready` and has fetched the past that it missed, or until it is spare: the network could do without it")
	forTraders := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if s.home == "" && s.wait == "" {
			return forTraders(cmd, args)
		}
		asJSON, _ := cmd.Flags().GetBool("json") // every command that reaches a network has both
		timeout, _ := cmd.Flags().GetDuration("timeout")
		ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
		defer cancel()
		return s.run(ctx, cmd.OutOrStdout(), asJSON)
	}
	return cmd
}

func (s ownStatus) run(ctx context.Context, out io.Writer, asJSON bool) error {
	if s.home == "" || s.wait != "" && s.wait != "ready" && s.wait != "spare" {
		return fmt.Errorf("%w: --wait goes with --home, and is ready or spare", usage.Err)
	}
	settings, err := config.ReadConfig(s.home)
	if err != nil {
		return err
	}
	host, port, _ := net.SplitHostPort(settings.Listen.Admin) // if it is malformed, so is the request
	report, err := s.poll(ctx, net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port))
	if err != nil {
		return fmt.Errorf("%w: the validator is not running, or does not answer at listen.admin: %w", errNotReady, err)
	}
	if asJSON {
		err = json.NewEncoder(out).Encode(report)
	} else {
		_, err = fmt.Fprint(out, report)
		warnOfOperatorKeys(out, s.home)
	}
	return cmp.Or(err, s.shortfall(report))
}

// poll returns the last report that it got, or else why it got none.
func (s ownStatus) poll(ctx context.Context, admin string) (last *health.Report, err error) {
	const askEvery = 250 * time.Millisecond
	for {
		if report, failed := s.fetch(ctx, admin); failed == nil {
			last, err = &report, nil
		} else if ctx.Err() == nil || last == nil && err == nil {
			last, err = nil, failed
		}
		if s.wait == "" || err == nil && s.shortfall(last) == nil || watch.Sleep(ctx, askEvery) != nil {
			return last, err
		}
	}
}

// fetch gets a report, and refuses one that is not of the home's own node. All homes have the same admin port by default.
func (s ownStatus) fetch(ctx context.Context, admin string) (health.Report, error) {
	r, err := health.Fetch(ctx, admin)
	if err == nil && s.isOfAnotherNode(&r) {
		err = fmt.Errorf("another node answers at %s: %s on %s", admin, r.Name, r.ChainID)
	}
	return r, err
}

// isOfAnotherNode holds a report against the home's genesis and its key, as far as the caller may read those.
func (s ownStatus) isOfAnotherNode(r *health.Report) bool {
	if g, err := config.ReadGenesis(filepath.Join(s.home, config.GenesisFile)); err == nil && g.ChainID != r.ChainID {
		return true
	}
	key, err := config.ReadKey(filepath.Join(s.home, config.NodeKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		key, err = config.ReadKey(filepath.Join(s.home, config.KeyFile))
	}
	return err == nil && r.NodeKey != signature.KeyOf(key)
}

func (s ownStatus) shortfall(r *health.Report) error {
	switch {
	case s.wait == "spare" && !r.CanBeSpared():
		return fmt.Errorf("%w: the network cannot spare this validator", errNotReady)
	case s.wait != "spare" && r.WhyNotReady() != "":
		return fmt.Errorf("%w: %s", errNotReady, r.WhyNotReady())
	case s.wait == "ready" && r.WhyStillFetching() != "":
		return fmt.Errorf("%w: %s", errNotReady, r.WhyStillFetching())
	}
	return nil
}
