package client

// Tokens that are paid on another chain to an address that was made for Halyard are lost. This file finds those addresses.

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/payee"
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
	return c.checkNotOwn(ctx, []unit.Address{to})
}

// withdrawalAddresses lists the addresses that withdrawals name, alone or among words for the custodians.
func withdrawalAddresses(actions []envelope.Action) (payees []unit.Address) {
	for i := range actions {
		if a := &actions[i]; a.Kind == envelope.Withdraw && a.Account != nil {
			named, _ := payee.ReadDestination(a.Account.Destination) // checkPayees has passed it.
			payees = append(payees, named...)
		}
	}
	return payees
}

// checkNotGranted refuses a payee that the same actions grant or revoke as a trading key, since a query may not show that key.
func checkNotGranted(actions []envelope.Action, payees []unit.Address) error {
	for _, a := range actions {
		isAboutKey := a.Kind == envelope.GrantKey || a.Kind == envelope.RevokeKey
		if isAboutKey && a.Account != nil && slices.Contains(payees, a.Account.Address) {
			return paysTradingKey(a.Account.Address)
		}
	}
	return nil
}

func paysTradingKey(to unit.Address) error {
	return refusal.Errorf(refusal.Malformed, "%v is one of your trading keys: give the address of a wallet", to)
}

func (c *Client) checkNotOwn(ctx context.Context, payees []unit.Address) error {
	own, err := c.awaitSurvey(ctx)
	if own == nil || err != nil {
		return err
	}
	for _, to := range payees {
		if own.keys[to.String()] {
			return paysTradingKey(to)
		}
		if to == own.owner || c.subaccounts.has(own.owner, to) {
			return refusal.Errorf(refusal.Malformed, "%v is your own Halyard address, from which no wallet could spend", to)
		}
	}
	return nil
}

// A survey has the account's owner, and the trading keys of that owner's accounts.
type survey struct {
	owner unit.Address
	keys  map[string]bool
}

// A surveyLine makes one survey at a time. Each serves all who were waiting when it began, so none misses a key granted before it asked.
type surveyLine struct {
	begun atomic.Uint64
	turn  chan struct{} // has room for one, and guards the rest

	number uint64 // of the last that ended
	found  *survey
	err    error
}

// awaitSurvey returns nil if there is no such account.
func (c *Client) awaitSurvey(ctx context.Context) (*survey, error) {
	line := &c.surveys
	tooEarly := line.begun.Load()
	select {
	case line.turn <- struct{}{}:
		defer func() { <-line.turn }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if line.number > tooEarly {
		return line.found, line.err
	}
	number := line.begun.Add(1)
	found, err := c.makeSurvey(ctx)
	if ctx.Err() == nil { // One caller's deadline is no answer for the others.
		line.number, line.found, line.err = number, found, err
	}
	return found, err
}

func (c *Client) makeSurvey(ctx context.Context) (*survey, error) {
	payer, err := c.holdingsIfAny(ctx, c.Account())
	if payer == nil || err != nil {
		return nil, err
	}
	owner, err := unit.ParseAddress(payer.Owner)
	if err != nil {
		return nil, err
	}
	inUse, err := c.accountsInUse(ctx, owner)
	if err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(inUse, func(a unit.Address) bool { return a == c.Account() })
	holdings := make([]*halyardv1.GetAccountResponse, len(others))
	queries, ctx := errgroup.WithContext(ctx)
	queries.SetLimit(accountsAtOnce)
	for i, account := range others {
		queries.Go(func() (err error) {
			holdings[i], err = c.holdingsIfAny(ctx, account)
			return err
		})
	}
	if err := queries.Wait(); err != nil {
		return nil, err
	}
	found := &survey{owner: owner, keys: map[string]bool{}}
	for _, account := range append(holdings, payer) {
		for _, key := range account.GetKeys() {
			found.keys[key.Address] = true
		}
	}
	return found, nil
}

// holdingsIfAny returns nil if there is no such account.
func (c *Client) holdingsIfAny(ctx context.Context, account unit.Address) (*halyardv1.GetAccountResponse, error) {
	holdings, err := c.Holdings(ctx, account)
	if refusal.CodeOf(err) == refusal.UnknownAccount {
		return nil, nil
	}
	return holdings, err
}

// accountsInUse lists an owner, and the subaccounts that it has lately paid or been paid by.
// Unless that history is whole, it adds those with keys that a node finds in the ledger. That costs the node more, and one of 0.2.0 gives none.
func (c *Client) accountsInUse(ctx context.Context, owner unit.Address) ([]unit.Address, error) {
	var named []string
	page, err := c.TransferHistory(ctx, owner, &halyardv1.Range{Limit: recentTransfers}) // money must be able to leave without history
	for _, transfer := range page.GetTransfers() {
		named = append(named, transfer.From, transfer.To)
	}
	if coverage := page.GetCoverage(); err != nil || len(coverage.GetGaps()) > 0 || len(coverage.GetNext()) > 0 {
		found, err := query(ctx, c, exchange.GetAccount, &halyardv1.GetAccountRequest{Account: c.Account().String(), WithKeyedSubaccounts: true})
		if err != nil && refusal.CodeOf(err) != refusal.UnknownAccount {
			return nil, err
		}
		named = append(named, found.GetKeyedSubaccounts().GetAddresses()...)
	}
	accounts := map[unit.Address]bool{owner: true}
	for _, text := range named {
		if other, err := unit.ParseAddress(text); err == nil && c.subaccounts.has(owner, other) {
			accounts[other] = true
		}
	}
	return slices.Collect(maps.Keys(accounts)), nil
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
