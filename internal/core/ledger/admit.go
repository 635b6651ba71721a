package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Admit refuses early an envelope that a block would refuse, given the last
// committed height and the validator's clock. It spares the network the gossip
// and tells the trader what would work; passing it promises nothing.
//
// An envelope with a cancel in it is refused only for its account, its key, its own
// expiry, or a nonce or a target from the future. If its cancels only set safeguards, it is also refused for an old nonce.
// Its other actions get their answers from a block.
func (s *State) Admit(e *envelope.Envelope, height unit.Height, now unit.Time) error {
	s = s.AsOf(height + 1)
	if last := e.ID(len(e.Actions) - 1); s.checkID(&e.Seal, last, now, false, s.MayBeLate) == refusal.NonceTooNew {
		return s.explainID(refusal.NonceTooNew, e, last, now)
	}
	if e.IsSalted() && s.ProtocolAt(height+1) < genesis.Protocol3 {
		return refusal.Errorf(refusal.BadRequest, "a salt in the hyperliquidChain needs protocol 3, which this network has yet to begin")
	}
	if e.HasEdit() && s.ProtocolAt(height+1) < genesis.Protocol4 {
		return refusal.Errorf(refusal.BadRequest, "a replacement that keeps its old order needs protocol 4, which this network has yet to begin")
	}
	if e.NeedsProtocol4() && s.ProtocolAt(height+1) < genesis.Protocol4 {
		return refusal.Errorf(refusal.BadRequest, "vaults, builders and referrers need protocol 4, which this network has yet to begin")
	}
	if e.NamesEpoch() && s.ProtocolAt(height+1) < genesis.Protocol5 {
		return refusal.Errorf(refusal.BadRequest, "a deposit that names an epoch needs protocol 5, which this network has yet to begin")
	}
	if e.NeedsProtocol2 && s.ProtocolAt(height+1) < genesis.Protocol2 {
		return refusal.Errorf(refusal.BadRequest, "an action needs protocol 2, and this network has yet to be upgraded")
	}
	if err := s.admitTargets(e, now); err != nil {
		return err
	}
	if e.Lapsed(now) {
		return refusal.Errorf(refusal.Expired, "expiresAfter has passed: the time is %d", now/unit.Millisecond)
	}
	if e.Request != nil && needsOwnChain(s.genesis, s.ProtocolAt(height+1), new(e.Excerpt(0))) {
		const text = "this network's money is real, and anyone could replay a signature from Hyperliquid's testnet: " +
			"sign %s with the hyperliquidChain %q, as the trading screen does"
		return refusal.Errorf(refusal.BadRequest, text, e.Request.Type, genesis.OwnDomain(s.genesis.ChainID))
	}
	if err := s.admitSlot(e); err != nil {
		return err
	}
	account, _ := s.Account(e.Account)
	var hasCancel, actsAtAnyAge bool
	for i := range e.Actions {
		if kind := e.Actions[i].Kind; kind.IsCancel() {
			hasCancel = true
			actsAtAnyAge = actsAtAnyAge || !kind.SetsSafeguard()
		}
	}
	if code := s.checkID(&e.Seal, e.Nonce, now, true, s.MayBeLate); code != refusal.None && !actsAtAnyAge {
		return s.explainID(code, e, e.Nonce, now)
	}
	if !hasCancel && account != nil && e.Nonce < account.since && s.isKeptLong(&e.Seal) {
		return refusal.Errorf(refusal.NonceTooOld, "the nonce is from before the account was opened: sign again with the time as the nonce")
	}
	if account == nil && s.ProtocolAt(height+1) >= genesis.Protocol5 && onlyEndsOrders(e) && s.ownedClosed(&e.Seal) {
		return nil
	}
	if hasCancel {
		return explainSigner(authorize(account, &s.wallets, &e.Seal, envelope.Cancel, now), e)
	}
	hasViableAction := func() bool {
		return slices.ContainsFunc(e.Actions, func(a envelope.Action) bool { return !s.failsAlone(e, &a, height+1, now) })
	}
	for i := range e.Actions {
		a := &e.Actions[i]
		if leavesHolder(&e.Seal, a, &s.wallets, s.ProtocolAt(height+1)) {
			continue
		}
		if account == nil && grantsItself(&e.Seal, a) {
			return s.explainNotFreed(e.Signer)
		}
		if code := authorize(account, &s.wallets, &e.Seal, a.Kind, now); code != refusal.None {
			return explainSigner(code, e)
		}
		if s.failsAlone(e, a, height+1, now) && hasViableAction() {
			continue // A block drops it.
		}
		if err := s.admitAction(e, a, height+1, now); err != nil {
			return err
		}
	}
	if err := s.admitWallet(e, account); err != nil {
		return err
	}
	return s.admitFunding(account, e.Actions)
}

func onlyEndsOrders(e *envelope.Envelope) bool {
	return !slices.ContainsFunc(e.Actions, func(a envelope.Action) bool {
		return !a.Kind.IsCancel() || a.Kind.SetsSafeguard() || a.Kind == envelope.Noop
	})
}

// failsAlone reports whether an action is bound to fail, but must not take the rest of its envelope with it. A bot that has
// not heard of a settlement keeps its orders in other markets, and one quote that is too small leaves no others at stale prices.
func (s *State) failsAlone(e *envelope.Envelope, a *envelope.Action, height unit.Height, now unit.Time) bool {
	isItemOfBatch := e.Request != nil && a.Kind == envelope.Place && a.Order.Link == envelope.Unlinked
	return s.isInSettledMarket(a) || isItemOfBatch && s.checkForm(&a.Order, height, now) == refusal.BelowMinimum
}

func (s *State) isInSettledMarket(a *envelope.Action) bool {
	return a.Kind == envelope.Place && int(a.Order.Market) < len(s.markets) && s.markets[a.Order.Market].spec.IsSettled()
}

// admitTargets refuses a cancel of an ID so far ahead that the book might not remember it until its order comes.
// The book allows one NonceAhead more, since a block's time may be that far behind this validator's clock.
func (s *State) admitTargets(e *envelope.Envelope, now unit.Time) error {
	ahead := 2 * s.genesis.Rules.NonceAhead
	for i := range e.Actions {
		a := &e.Actions[i]
		if target := max(a.Target, a.Order.Replaces); target > unit.ID(now+ahead) {
			const text = "action %d names the order %d, whose ID is over %v in the future; none of the actions was taken: check that ID"
			return refusal.Errorf(refusal.NonceTooNew, text, i, target, ahead.Duration())
		}
	}
	return nil
}

func (s *State) admitAction(e *envelope.Envelope, a *envelope.Action, height unit.Height, now unit.Time) error {
	switch a.Kind {
	case envelope.Place:
		o := s.withLatestExpiry(&e.Seal, &a.Order, s.MayBeLate)
		if code := s.checkForm(o, height, now); code != refusal.None {
			return &refusal.Error{Code: code, Detail: s.explainForm(code, o, height, now) + s.SlowNoncesHint(&e.Seal, now)}
		}
		if a.Order.IsTWAP() && s.slicesAreTooSmall(&a.Order) {
			const text = "each of a TWAP's %d slices must be at least a lot and, unless it is reduce-only, worth %v: " +
				"send more, or make it shorter"
			return refusal.Errorf(refusal.BelowMinimum, text, a.Order.Schedule().Slices, s.genesis.Rules.MinOrderValue)
		}
	case envelope.Decree:
		return s.admitDecree(a.Account.Decree, height, now)
	case envelope.Withdraw, envelope.Transfer, envelope.OpenSubaccount:
		return cmp.Or(a.CheckAmount(), s.payees().checkPayment(e.Account, a))
	case envelope.Deposit:
		if err := a.CheckAmount(); err != nil {
			return err
		}
		if s.DepositCredited(a.Account.Number) {
			return refusal.Errorf(refusal.Replayed, "deposit %d has been credited already", a.Account.Number)
		}
		if _, exists := s.Account(a.Account.Address); !exists && !s.isFund(a.Account.Address) && a.Account.Amount < s.genesis.Rules.MinDeposit {
			return refusal.Errorf(refusal.BadAmount, "a deposit that opens an account must be at least %v", s.genesis.Rules.MinDeposit)
		}
		if s.isOfOtherEpoch(a.Account) {
			return refusal.Errorf(refusal.BadDeposit, "the deposit is attested for the epoch %d, and the ledger's is %d: have it attested again", a.Account.Epoch(), s.epoch)
		}
		if !a.Account.Attested(s.genesis) {
			return refusal.Errorf(refusal.BadDeposit, "a deposit needs a number from 1 and good signatures of %d custodians", s.genesis.Custodians.Threshold)
		}
	}
	return a.CheckArguments()
}

// admitFunding refuses an envelope of nothing but orders that each need more
// margin than the account's whole equity. Anything finer is left to the block,
// by when the account may have changed.
func (s *State) admitFunding(account *Account, actions []envelope.Action) error {
	if actions[0].Kind != envelope.Place {
		return nil
	}
	equity := wide.Max(s.standing(account).equity(), wide.Zero)
	for i := range actions {
		o := &actions[i].Order
		if actions[i].Kind != envelope.Place || o.ReduceOnly || o.Replaces != 0 || o.HasTriggerPrice() {
			return nil
		}
		p := account.position(o.Market)
		if p.Size != 0 && p.ClosingSide() == o.Side || !equity.Less(wide.Product(o.Size, s.markets[o.Market].mark.Initial)) {
			return nil
		}
	}
	o := &actions[0].Order
	m := &s.markets[o.Market]
	return refusal.Errorf(refusal.InsufficientMargin, "the order needs $%v of margin and the account has $%v: deposit more, or send at most %s %s",
		wide.Product(o.Size, m.mark.Initial).Micros(), equity.Micros(), m.spec.FormatSize(unit.Lots(equity.Micros()/m.mark.Initial)), m.spec.Name)
}

// Reduces reports whether the account has a position that an order on that side and market would reduce.
func (s *State) Reduces(address unit.Address, o *envelope.Order) bool {
	account, exists := s.Account(address)
	if !exists {
		return false
	}
	p := account.position(o.Market)
	return p.Size != 0 && p.ClosingSide() == o.Side
}

func explainSigner(code refusal.Code, e *envelope.Envelope) error {
	switch code {
	case refusal.None:
		return nil
	case refusal.UnknownAccount:
		return refusal.Errorf(code, "there is no account %v: deposit to open it", e.Account)
	}
	return refusal.Errorf(code, "%v may not do this for %v: it is not the owner, and a trading key must be unexpired and can only trade", e.Signer, e.Account)
}

func (s *State) explainID(code refusal.Code, e *envelope.Envelope, id unit.ID, now unit.Time) error {
	rules := &s.genesis.Rules
	if code == refusal.BookReset {
		return refusal.Errorf(code, "the book was reset: sign again with a nonce above %d", s.floor)
	}
	return refusal.Errorf(code, "nonce %d is not from %d to %d: use the time in microseconds, and check your clock%s",
		id, now-s.Window(&e.Seal), now+rules.NonceAhead, s.SlowNoncesHint(&e.Seal, now))
}

func (s *State) explainForm(code refusal.Code, o *envelope.Order, height unit.Height, now unit.Time) string {
	if int(o.Market) >= len(s.markets) {
		return fmt.Sprintf("there is no market %d: they are 0 to %d", o.Market, len(s.markets)-1)
	}
	m, rules := s.markets[o.Market].spec, &s.genesis.Rules
	switch code {
	case refusal.UnknownMarket:
		return fmt.Sprintf("%s was settled at %s, and takes no orders", m.Name, m.FormatPrice(m.Settlement))
	case refusal.BadPrice:
		return fmt.Sprintf("%s prices are from %s to %s", m.Name, m.FormatPrice(1), m.FormatPrice(m.MaxPrice()))
	case refusal.BadSize:
		return fmt.Sprintf("%s sizes are from %s to %s, and worth at most %v", m.Name, m.FormatSize(1), m.FormatSize(MaxOrderLots), genesis.MaxMoney)
	case refusal.BelowMinimum:
		return fmt.Sprintf("an order must be worth at least %v unless it is reduce-only", rules.MinOrderValue)
	}
	if deadline, ok := envelope.Deadline(o.Expiry); ok {
		return fmt.Sprintf("the order's deadline %d is not from %d to %d: check your clock", deadline, now, now+rules.MaxSpan())
	}
	return fmt.Sprintf("expiry height %d is not from %d to %d", o.Expiry, height, height+rules.MaxLifetime)
}
