package trader

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/base/service"
	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/textfile"
)

// relockAfter is how long a lock may wait to be mined before another is sent, at a higher fee.
const relockAfter = 20 * time.Second

func bridgeRunCommand() *cobra.Command {
	return usage.Tethered(&cobra.Command{
		Use: "run FILE", Short: "Run a custodian's program, from its bridge.toml",
		Long: "Credit deposits, pay withdrawals and guard the contract, until SIGINT or SIGTERM.\nIt saves only the changes of validators, the ledger's timeline and its last transaction's hash, beside that file.\nThe log goes to standard error.",
		Args: usage.Arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := bridge.Load(args[0])
			if err != nil {
				return err
			}
			ctx := cmd.Context()
			c.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			c.Service = service.Connect(ctx, c.Log)
			return bridge.Run(ctx, c)
		},
	})
}

func bridgeKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "key FILE", Short: "Print an Ethereum key's address, and make the key if there is no such file", Args: usage.Arguments(1, 1),
	}
	write := WithLock(cmd)
	return define(cmd, needsKeys, func(_ context.Context, s *session, args []string) error {
		if !exists(args[0]) {
			if err := write(args[0], config.NewKey()); err != nil {
				return fmt.Errorf("%w: %w", errKey, err)
			}
		} else if cmd.Flags().Changed("lock") {
			return fmt.Errorf("%w: %s exists, and --lock is for a new key: use halyard keys lock", usage.Err, args[0])
		}
		key, err := bridge.ReadWalletKey(args[0])
		if err != nil {
			return err
		}
		return s.report(map[string]any{"address": key.Address()}, "%s", client.WithChecksum(key.Address()))
	})
}

func readStrictly(path string, into any) error {
	text, err := os.ReadFile(path)
	if err == nil {
		err = textfile.UnmarshalJSON(text, into, textfile.Complete)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", usage.Err, path, err)
	}
	return nil
}

func bridgeLockCommand() *cobra.Command {
	return defineCrossing(&cobra.Command{
		Use: "lock", Short: "Stop the contract until its cold keys unlock it", Args: usage.Arguments(0, 0),
	}, needsNetwork, "is a custodian's hot key", func(ctx context.Context, c *crossing, _ []string) error {
		if err := c.lock(ctx); err != nil {
			return err
		}
		return c.report(map[string]bool{"locked": true}, "The bridge is locked.")
	})
}

// lock returns once a final block holds a lock. It sends another if its own is replaced or undone.
func (c *crossing) lock(ctx context.Context) (err error) {
	ctx, cancel := c.longer(ctx, crossingPatience)
	defer cancel()
	var wallet *evm.Sender
	var sentAt time.Time
	send := func() (err error) {
		if wallet == nil || wallet.Key == nil {
			wallet, err = c.wallet()
		}
		if err == nil {
			_, err = wallet.Submit(ctx, c.contract.Lock())
		}
		if err == nil {
			sentAt = time.Now()
		}
		return err
	}
	if !c.view.Locked {
		if err := send(); err != nil && !errors.Is(err, evm.ErrInDoubt) {
			return err
		}
	}
	lockedEra := uint64(math.MaxUint64) // the era that the lock began, once it has been seen
	last, err := until(ctx, c, func() (*contract.View, error) {
		v, err := c.contract.View(ctx, evm.Latest)
		if err != nil {
			return nil, err
		}
		if v.IsBefore(c.view) {
			return nil, errWaiting
		}
		if c.view = v; v.Locked {
			lockedEra = min(lockedEra, v.Era)
		}
		if v.Era >= lockedEra {
			if final, err := c.contract.View(ctx, evm.Finalized); err != nil || final.Era < lockedEra || v.IsBefore(final) {
				return nil, c.waitFor("finality. The lock is mined and in force")
			}
			return v, nil
		}
		if time.Since(sentAt) > relockAfter {
			if err := send(); err != nil {
				return nil, contract.Explain(err)
			}
		}
		return nil, c.waitFor("the lock to be mined")
	})
	if err != nil {
		return fmt.Errorf("%w: no final block holds the lock yet: %w", client.ErrUnknownOutcome, err)
	}
	if !last.Locked {
		return doneInPart(fmt.Errorf("%w: it was locked, and an order has unlocked it since", errBridge))
	}
	return nil
}
