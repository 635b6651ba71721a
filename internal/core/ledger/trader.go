package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bounds on the limits that grow with equity.
const (
	MaxOpenOrders  = genesis.MaxOpenOrders
	MinMessageRate = genesis.MinMessageRate
	MaxMessageRate = 20_000
)

// A Trader is an account within one Draft. It follows the Draft's changes, and
// keeps its standing at hand so that a check costs the same however many
// positions it holds.
type Trader struct {
	draft   *Draft
	address unit.Address
	owned   bool         // this Draft may have changed account
	isCopy  bool         // the account's positions and keys are this Draft's own copies, changed or not
	twin    *Trader      // the same account in the shadow, or nil; see ExpectFill
	page    *accountPage // where the Draft's accounts have it, or nil if the block has opened it
	slot    slot
	standing

	vault  *vault     // nil unless it is one
	agreed *affiliate // see agreements

	beganNearlyEmpty bool
	wasHandedOver    bool // it is a party to the block's fills of a settlement, which it already shows
	wasForced        bool // see roster.forced
	isParty          bool // see Draft.parties
	keepsWait        bool // see listDue
	isRescored       bool // it had changed when the counterparties were ranked
	wasOffered       bool // one of its positions has had its turn at the book in this block
	isClosed         bool // see accountEdits
	knowsTier        bool
	tier             uint8 // see feeTier
	ownsVolume       bool  // see addVolume

	// See holdings.go.
	own     Account // its lists are the parent's until isCopy
	pending pending
}

// Trader finds an account, or returns nil. Call it only after Open.
func (d *Draft) Trader(address unit.Address) *Trader {
	if t := d.knownTrader(&address); t != nil {
		return t
	}
	page, i := d.accounts.locate(&address)
	if i < 0 {
		return nil
	}
	t := d.traderAt(page, i, nil)
	if d.leader != nil {
		t.follow(d.leader.knownTrader(&address))
	}
	return t
}

// traderAt makes the Trader of one of d's accounts. Its standing may be given, to spare valuing it again.
func (d *Draft) traderAt(page *accountPage, i slot, known *standing) *Trader {
	t := d.addTrader(&page.entries[i].address)
	t.page, t.slot = page, i
	if a := page.account(i, &t.own); a != &t.own {
		t.own = *a
	}
	t.begin(known)
	if t.wasHandedOver = page.wasHandedOver.has(i); t.wasHandedOver {
		t.beganNearlyEmpty = page.beganNearlyEmpty.has(i)
	}
	return t
}

// newTrader opens an account.
func (d *Draft) newTrader(address unit.Address, a *Account) *Trader {
	t := d.addTrader(&address)
	t.own = *a
	t.begin(nil)
	return t
}

func (d *Draft) addTrader(address *unit.Address) *Trader {
	t := d.rosterOf(address).traders.add(hashOf(address, 0), d.tradersPerShard)
	t.draft, t.address = d, *address
	return t
}

// begin readies a Trader that has just been given its account.
func (t *Trader) begin(known *standing) {
	if known != nil {
		t.standing = *known
	} else {
		t.standing = t.draft.standing(t.account())
	}
	t.beganNearlyEmpty = t.nearlyEmpty()
	t.findVault()
}

// ExpectTraders makes room for about so many accounts. It changes nothing but speed.
func (d *Draft) ExpectTraders(accounts int) {
	d.tradersPerShard = min(accounts, d.parent.directory.len()) / shard.Count
}

// MayTrade reports whether signer may place and cancel the account's orders.
func (t *Trader) MayTrade(signer unit.Address) bool {
	return t.own.mayTrade(t.address, signer, t.draft.time)
}

// HasKeys reports whether the account lists any trading key.
func (t *Trader) HasKeys() bool { return len(t.own.keys) > 0 }

// IsOwnedBy reports whether signer has full control of the account, as no trading key does.
func (t *Trader) IsOwnedBy(signer unit.Address) bool { return t.own.owns(t.address, signer) }

// Heeds reports whether the actions under a seal may place and cancel the account's orders.
func (t *Trader) Heeds(seal *envelope.Seal) bool {
	return (seal.Signer.Is(&t.address) || t.MayTrade(seal.Signer)) && (seal.Request == nil || isFor(seal, &t.own, t.draft.wallets))
}

// Revokes reports whether x would do nothing but remove one of the account's keys.
func (t *Trader) Revokes(x *envelope.Excerpt) bool {
	a := x.Action.Account
	return slices.ContainsFunc(t.own.keys, func(k Key) bool {
		if x.Action.Kind == envelope.GrantKey && x.Request != nil {
			return a.Address == unit.Address{} && k.Name == a.Name
		}
		return x.Action.Kind == envelope.RevokeKey && k.Address == a.Address
	})
}

// NextKeyExpiry is the first time after this block's at which one of the account's keys
// no longer works, or 0 if it has no live key.
func (t *Trader) NextKeyExpiry() unit.Time { return t.own.nextKeyExpiry(t.draft.time) }

func (a *Account) nextKeyExpiry(now unit.Time) (next unit.Time) {
	for _, k := range a.keys {
		if k.Until > now && (next == 0 || k.Until < next) {
			next = k.Until
		}
	}
	return next
}

// setKeys replaces the account's keys, with its subaccounts' copies, and notes it if a live one has gone.
func (t *Trader) setKeys(keys []Key) {
	for _, old := range t.own.keys {
		stays := slices.ContainsFunc(keys, func(k Key) bool { return k.Address == old.Address })
		if !stays && old.Until > t.draft.time {
			t.draft.lostKeys = append(t.draft.lostKeys, t.address)
		}
	}
	shares := !t.own.isSubaccount() && (slices.ContainsFunc(t.own.keys, isShared) || slices.ContainsFunc(keys, isShared))
	t.edit().keys = keys
	if shares {
		for sub := range t.subaccounts() {
			t.shareWalletsWith(sub)
		}
	}
}

// TakeLostKeys returns the accounts that have lost a live key since it was last called.
func (d *Draft) TakeLostKeys() []unit.Address {
	accounts := d.lostKeys
	d.lostKeys = nil
	return accounts
}

// Changed reports whether the account may differ from the parent's. Until it
// does, CheckOrder gives an order the same answer at any point after Open.
func (t *Trader) Changed() bool { return t.owned || t.wasHandedOver }

// Equity is that of all the account's pools.
func (t *Trader) Equity() unit.Micros { return t.equity().Micros() }

// isDue reports whether any of the account's pools is below its maintenance margin.
func (t *Trader) isDue() bool {
	if t.cross.Due() || t.isolatedPools == 0 {
		return t.cross.Due()
	}
	return slices.ContainsFunc(t.account().positions, func(p margin.Position) bool {
		return p.Isolated && p.Excess(&t.draft.markets[p.Market].mark).Negative()
	})
}

// Position is the size held in m.
func (t *Trader) Position(m unit.Market) unit.Lots {
	if p := t.position(m); p != nil {
		return p.Size
	}
	return 0
}

// MaxOpenOrders is how many orders the account's equity lets it keep on the book.
func (t *Trader) MaxOpenOrders() int { return maxOpenOrders(t.Equity(), t.draft.rules) }

// MessageRate is how many messages a second the account's equity lets it send.
func (t *Trader) MessageRate() int { return messageRate(t.Equity(), t.draft.rules) }

func maxOpenOrders(equity unit.Micros, rules *genesis.Rules) int {
	return int(min(max(equity, 0)/rules.EquityPerOrder, MaxOpenOrders))
}

func messageRate(equity unit.Micros, rules *genesis.Rules) int {
	return MinMessageRate + int(min(max(equity, 0)/rules.EquityPerMessage, MaxMessageRate-MinMessageRate))
}

// credit adds to the cross pool's balance.
func (t *Trader) credit(amount wide.Int) {
	a := t.editFields()
	a.balance, t.cross.Equity = a.balance.Add(amount), t.cross.Equity.Add(amount)
}

// A stake is all of an account that a change in one market can touch. Changes
// are tried on a stake, which is a copy, and stored only if they pass.
type stake struct {
	trader   *Trader
	ticket   *Ticket // of the order whose fill it is for, or nil
	market   *market
	position margin.Position
	balance  wide.Int // the cross pool's
	rest     standing // without position and balance

	hasTraded bool
	moved     move // by that trade
}

func (t *Trader) stake(m unit.Market) (s stake) {
	s.take(t, m)
	return s
}

// take makes s a Trader's stake. It spares a trade the copying of one.
func (s *stake) take(t *Trader, m unit.Market) {
	s.trader, s.market, s.balance, s.rest = t, &t.draft.markets[m], t.own.balance, t.standing
	if p := s.stored(m); p != nil {
		s.position = *p
		s.rest.exclude(&s.position, &s.market.mark)
	} else {
		s.position = margin.Position{Market: m}
	}
	s.rest.cross.Equity = s.rest.cross.Equity.Sub(s.balance)
}

// stored is the position as the account has it, or nil.
func (s *stake) stored(m unit.Market) *margin.Position {
	if p := s.ticket.pendingPosition(m); p != nil {
		return p
	}
	return s.trader.position(m)
}

func (s *stake) storedSize() unit.Lots {
	if p := s.stored(s.position.Market); p != nil {
		return p.Size
	}
	return 0
}

func (s *stake) standing() (all standing) {
	s.putStanding(&all)
	return all
}

func (s *stake) putStanding(all *standing) {
	*all = s.rest
	all.cross.Equity = all.cross.Equity.Add(s.balance)
	all.include(&s.position, &s.market.mark)
}

// equity is that of all the account's pools.
func (s *stake) equity() wide.Int {
	return s.rest.cross.Equity.Add(s.rest.isolated).Add(s.balance).Add(s.position.Equity(&s.market.mark))
}

// health is that of the pool that the position is in.
func (s *stake) health() (h margin.Health) {
	if !s.position.Isolated {
		h = s.rest.cross
		h.Equity = h.Equity.Add(s.balance)
	}
	h.Include(&s.position, &s.market.mark)
	return h
}

// credit adds to the balance of the pool that the position is in.
func (s *stake) credit(amount wide.Int) {
	if s.position.Isolated {
		s.position.Margin = s.position.Margin.Add(amount)
	} else {
		s.balance = s.balance.Add(amount)
	}
}

// isolate moves money from the cross pool to the isolated position.
func (s *stake) isolate(amount wide.Int) {
	s.balance, s.position.Margin = s.balance.Sub(amount), s.position.Margin.Add(amount)
}

// trade changes the position at a price, with no check.
func (s *stake) trade(change unit.Lots, price unit.Ticks) {
	start := s.position.Size
	closed, funding := s.position.Trade(&s.market.mark, change, margin.LotValue(s.market.spec, price))
	s.hasTraded, s.moved = true, move{start, closed.Micros()}
	s.credit(closed.Sub(funding))
}

// tryFill trades and pays a fee, and reports whether margin allows that.
func (s *stake) tryFill(change unit.Lots, price unit.Ticks, fee wide.Int) bool {
	before := s.health()
	held := s.position.Size
	reduces := s.position.ReducedBy(change)
	s.trade(change, price)
	s.credit(fee.Neg())
	if s.position.Isolated && !reduces {
		return s.fundNewLots(before, held, change)
	}
	after := s.health()
	if before.Allows(after, reduces) {
		return true
	}
	// Closing part of a position that is held to the least margin frees no margin, so its fee alone
	// would fail that rule. A stranger could then end a stop with a bid for one lot.
	cost := before.Equity.Sub(after.Equity)
	isCheap := !wide.Product(max(change, -change), s.market.mark.Maintenance).Less(cost)
	return reduces && isCheap && !after.Due()
}

// fundNewLots draws from the cross pool what the lots that a fill has opened need in
// their isolated pool, and reports whether it could. It never draws for the lots that
// were held before, or their losses would reach the cross pool.
func (s *stake) fundNewLots(before margin.Health, held, change unit.Lots) bool {
	after := s.health()
	lacking := after.Free().Neg()
	turnsRound := held != 0 && (held > 0) != (change > 0)
	if turnsRound {
		cost := before.Equity.Sub(after.Equity)
		costOfClosing := wide.Ceil(cost, wide.Of(held).Abs(), wide.Of(change).Abs())
		if before.Equity.Less(costOfClosing) {
			return false
		}
	} else {
		if before.Due() {
			return false
		}
		lackingBefore := wide.Max(before.Free().Neg(), wide.Zero)
		lacking = lacking.Sub(lackingBefore)
	}
	draw := wide.Max(lacking, wide.Zero)
	if s.standing().cross.Withdrawable().Less(draw) {
		return false
	}
	s.isolate(draw)
	return !s.health().Due()
}

// longsAdded is what storing s would add to its market's open interest.
func (s *stake) longsAdded() unit.Lots {
	return longsAdded(s.storedSize(), s.position.Size)
}

func longsAdded(before, after unit.Lots) unit.Lots { return max(after, 0) - max(before, 0) }

// store writes s to its account. A closed position gives back its margin.
func (s *stake) store() {
	before := s.storedSize()
	s.noteIfClosed(before)
	s.market.openInterest += longsAdded(before, s.position.Size)
	if s.position.Size == 0 {
		s.isolate(s.position.Margin.Neg())
	}
	if v := s.trader.vault; v != nil {
		v.lost = v.lost.Add(s.trader.equity()).Sub(s.equity())
	}
	s.trader.editFields().balance = s.balance
	if p := s.ticket.pendingPosition(s.position.Market); p != nil {
		*p = s.position
	} else {
		s.trader.setPosition(&s.position)
	}
	s.putStanding(&s.trader.standing)
	if s.hasTraded {
		r := s.trader.draft.rosterOf(&s.trader.address)
		r.moves, s.hasTraded = append(r.moves, storedMove{s.trader, s.moved}), false
		if s.ticket == nil {
			s.trader.noteForced()
		}
	}
}

// noteForced is for a fill with no order of t's.
func (t *Trader) noteForced() {
	if !t.wasForced {
		r := t.draft.rosterOf(&t.address)
		r.forced, t.wasForced = grow.Append(r.forced, t), true
	}
}

// restoreForced follows the rollback of such fills, if no other Trader has had one since.
func (t *Trader) restoreForced(wasForced bool) {
	if t.wasForced && !wasForced {
		r := t.draft.rosterOf(&t.address)
		r.forced, t.wasForced = r.forced[:len(r.forced)-1], false
	}
}

// Owner is the account of which t is a subaccount, or else t's own.
func (t *Trader) Owner() unit.Address {
	if t.own.owner == (unit.Address{}) {
		return t.address
	}
	return t.own.owner
}
