// Package bots keeps a devnet's books lively: makers quote around the index,
// and takers trade against them at random. They also show how to use package
// client. They do not try to make money, and anyone can work out their keys.
package bots

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Collateral is what each of Accounts should start with.
const Collateral = 10_000_000 * unit.USD

const (
	makers = 3
	takers = 2
	turn   = time.Second // between one bot's decisions
)

// A strategy decides what to send, given the index prices.
type strategy func(now time.Time, index []unit.Ticks) []envelope.Action

func key(chainID string, bot int) ed25519.PrivateKey {
	seed := unit.Sum(fmt.Appendf(nil, "halyard/bot/%s/%d", chainID, bot))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Accounts are those of the bots on a chain.
func Accounts(chainID string) []unit.Address {
	accounts := make([]unit.Address, makers+takers)
	for i := range accounts {
		accounts[i] = signature.KeyOf(key(chainID, i)).Address()
	}
	return accounts
}

// Run trades until ctx ends, and then returns nil. Each bot prefers a
// different validator, and waits out any that are down.
func Run(ctx context.Context, g *genesis.Genesis, endpoints []string, logger *slog.Logger) error {
	group, ctx := errgroup.WithContext(ctx)
	for bot := range makers + takers {
		decide := newTaker(g)
		if bot < makers {
			decide = newMaker(g, bot)
		}
		first, logger := bot%max(1, len(endpoints)), logger.With("bot", bot)
		group.Go(func() error {
			config := client.Config{
				Genesis: g, Endpoints: slices.Concat(endpoints[first:], endpoints[:first]),
				Key: key(g.ChainID, bot), Lifetime: quoteLifetime, Logger: logger,
			}
			if bot == vaultLeader {
				var err error
				if config.Account, err = findVault(ctx, config, logger); err != nil {
					return err
				}
			}
			c, err := client.New(config)
			if err != nil {
				return err
			}
			defer c.Close()
			return trade(ctx, c, decide, logger)
		})
	}
	return group.Wait()
}

func trade(ctx context.Context, c *client.Client, decide strategy, logger *slog.Logger) error {
	for {
		if err := takeTurn(ctx, c, decide); errors.Is(err, client.ErrFork) {
			return err
		} else if err != nil && ctx.Err() == nil {
			logger.Info("missed a turn", "error", err)
		}
		select {
		case <-time.After(turn):
		case <-ctx.Done():
			return nil
		}
	}
}

// takeTurn waits for its last action's outcome, so a slow network slows the bots.
func takeTurn(ctx context.Context, c *client.Client, decide strategy) error {
	index, err := indexPrices(ctx, c)
	if err != nil {
		return err
	}
	tickets, err := c.Send(ctx, decide(time.Now(), index)...)
	if err != nil || len(tickets) == 0 {
		return err
	}
	// An order that was shed has no outcome until its nonce is too old, which is too long to leave quotes alone.
	turn, cancel := context.WithTimeout(ctx, client.DefaultStaleAfter)
	defer cancel()
	_, err = tickets[len(tickets)-1].First(turn)
	if turn.Err() != nil {
		return nil
	}
	return err
}

func indexPrices(ctx context.Context, c *client.Client) ([]unit.Ticks, error) {
	response, err := c.Markets(ctx)
	if err != nil {
		return nil, err
	}
	markets := c.Genesis().Markets
	if len(response.Markets) < len(markets) {
		return nil, fmt.Errorf("the validator lists %d markets, and genesis %d", len(response.Markets), len(markets))
	}
	index := make([]unit.Ticks, len(markets))
	for m := range index {
		if index[m], err = markets[m].ParsePrice(response.Markets[m].IndexPrice); err != nil {
			return nil, err
		}
	}
	return index, nil
}
