package bots

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// vaultLeader is the maker that quotes for a vault, if the network has protocol 4 when it starts.
const vaultLeader = 0

// findVault returns the vault that config's key leads, which it opens if there is none. It returns zero if there can be none.
func findVault(ctx context.Context, config client.Config, logger *slog.Logger) (unit.Address, error) {
	c, err := client.New(config)
	if err != nil {
		return unit.Address{}, err
	}
	defer c.Close()
	for {
		vault, err := openOnce(ctx, c)
		if err == nil || errors.Is(err, client.ErrFork) {
			return vault, err
		}
		logger.Info("has no vault yet", "error", err)
		select {
		case <-time.After(turn):
		case <-ctx.Done():
			return unit.Address{}, nil
		}
	}
}

func openOnce(ctx context.Context, c *client.Client) (unit.Address, error) {
	account, err := c.Holdings(ctx, c.Account())
	if err != nil {
		return unit.Address{}, err
	}
	if held := account.VaultHoldings; len(held) > 0 {
		return unit.ParseAddress(held[0].Vault)
	}
	charters, asOf, err := c.Charters(ctx)
	if err != nil || charters.ProtocolAt(asOf.Height) < genesis.Protocol4 {
		return unit.Address{}, err
	}
	terms := envelope.UsualVaultTerms
	terms.Lock = 0
	result, err := c.Do(ctx, client.OpenVault("Devnet maker", "A bot that quotes around the index.", Collateral/2, terms))
	if err != nil {
		return unit.Address{}, err
	}
	if result.Status != block.Done {
		return unit.Address{}, fmt.Errorf("its opening was refused: %v", result.Reason)
	}
	return c.Account().Vault(result.ID), nil
}
