package client

import (
	"context"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// recentTransfers is how many of an owner's transfers are read to learn which subaccounts it uses.
const recentTransfers = 1000

// accountsAtOnce is how many of them are asked for together.
const accountsAtOnce = 32

// CheckWithdrawal refuses an address that belongs to the account's owner inside the exchange: the owner's own, a subaccount's,
// or that of a trading key of either. Tokens that are paid there on another chain are lost. Send calls it for each withdrawal.
func (c *Client) CheckWithdrawal(ctx context.Context, to unit.Address) error {
	own, err := c.checkKeysOf(ctx, c.Account(), to)
	if own == nil || err != nil {
		return err
	}
	owner, err := unit.ParseAddress(own.Owner)
	if err != nil {
		return err
	}
	if to == owner || c.subaccounts.has(owner, to) {
		return refusal.Errorf(refusal.Malformed, "%v is your own Halyard address, from which no wallet could spend", to)
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(accountsAtOnce)
	for _, account := range c.accountsInUse(ctx, owner) {
		if account == c.Account() {
			continue
		}
		checks.Go(func() error {
			_, err := c.checkKeysOf(ctx, account, to)
			return err
		})
	}
	return checks.Wait()
}

func (c *Client) checkWithdrawals(ctx context.Context, actions []envelope.Action) error {
	for i := range actions {
		if a := &actions[i]; a.Kind == envelope.Withdraw && a.Account != nil {
			to, err := unit.ParseAddress(a.Account.Destination)
			if err != nil {
				continue // it is text for the custodians
			}
			if err := c.CheckWithdrawal(ctx, to); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkKeysOf refuses a payee that is one of an account's trading keys. It returns the account, or nil if there is none.
func (c *Client) checkKeysOf(ctx context.Context, account, payee unit.Address) (*halyardv1.GetAccountResponse, error) {
	holdings, err := c.Holdings(ctx, account)
	if refusal.CodeOf(err) == refusal.UnknownAccount {
		return nil, nil
	}
	if slices.ContainsFunc(holdings.GetKeys(), func(k *halyardv1.Key) bool { return k.Address == payee.String() }) {
		return nil, refusal.Errorf(refusal.Malformed, "%v is one of your trading keys: give the address of a wallet", payee)
	}
	return holdings, err
}

// accountsInUse lists an owner, and the subaccounts that it has lately paid or been paid by. The ledger keeps no list of them.
func (c *Client) accountsInUse(ctx context.Context, owner unit.Address) []unit.Address {
	accounts := []unit.Address{owner}
	page, _ := c.TransferHistory(ctx, owner, &halyardv1.Range{Limit: recentTransfers}) // money must be able to leave without history
	for _, transfer := range page.GetTransfers() {
		for _, text := range []string{transfer.From, transfer.To} {
			if other, err := unit.ParseAddress(text); err == nil && c.subaccounts.has(owner, other) && !slices.Contains(accounts, other) {
				accounts = append(accounts, other)
			}
		}
	}
	return accounts
}

// A subaccountSet keeps the addresses of one owner's subaccounts, since deriving them all takes a moment.
type subaccountSet struct {
	mu        sync.Mutex
	owner     unit.Address
	addresses map[unit.Address]bool
}

func (s *subaccountSet) has(owner, address unit.Address) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.addresses == nil || s.owner != owner {
		s.owner, s.addresses = owner, make(map[unit.Address]bool, math.MaxUint16+1)
		for n := range math.MaxUint16 + 1 {
			s.addresses[owner.Subaccount(uint16(n))] = true
		}
	}
	return s.addresses[address]
}
