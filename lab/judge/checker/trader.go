package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A trader is what one account's client has sent, as far as the log has been read.
type trader struct {
	address   unit.Address
	part      int                   // of the work that is shared out by trader
	number    uint32                // in the workload
	orders    []filed               // by rising ID, less those that are forgotten
	cancels   []cancel              // the same
	transfers map[unit.ID]*transfer // every account action
	leader    unit.Address          // zero unless it is a vault, whose requests its leader's client sends
	desk      *desk                 // nil unless it has sent a market maker's action

	// oldCancels has the IDs of cancels up to some time, and so of all that are forgotten.
	// A copy of one may get an outcome however late it comes.
	oldCancels []unit.ID
	racing     bool // it makes a mass cancel, so nothing of it is forgotten

	statedThrough unit.Height   // the last height of which it was told its outcomes
	toldThrough   unit.Height   // the last height of which it was told a fill
	gaps          []*record.Gap // the heights whose fills it knows that it missed
}

// An order is a placement as it was sent, and what the chain has said of it so far.
type order struct {
	id           unit.ID
	price        unit.Ticks
	size, filled unit.Lots
	expiry       unit.Height
	expiresAfter unit.Time // the last time at which it may arrive, or 0
	cancelSent   unit.Time // when its first cancel was signed, or 0
	// The heights at which it came to rest, at which a cancel of it was committed and at
	// which it ended, or 0.
	rested, cancelled, ended unit.Height

	level *level // while it is in the model of the book
	terms *terms // nil if it is a plain order

	owner         uint32
	sentTo        unit.Validator // first
	market        unit.Market
	side          unit.Side
	timeInForce   envelope.TimeInForce
	reduceOnly    bool
	index, count  uint8        // its place in its envelope
	end           block.Status // if it has ended
	isRequestsIOC bool         // see lastExpiry
	wasReplaced   bool         // the cancel of a replacement has ended it
	succeeded     bool         // a replacement has taken its place
	wasWhole      bool         // it was signed for the whole position, and size is now what that came to
}

// filed has an order's ID beside it, so that a search touches no other.
type filed struct {
	id unit.ID
	*order
}

type cancel struct {
	id, target unit.ID
	answered   bool // a block is known to have read it
}

type transfer struct {
	action   []byte
	signer   unit.Address
	done     bool
	answered bool // a block has given it an outcome
}

func (o *order) String() string {
	return fmt.Sprintf("order %d of account %d (%v %d at %d in market %d, expiry %d; filled %d, rested at %d)",
		o.id, o.owner, o.side, o.size, o.price, o.market, o.expiry, o.filled, o.rested)
}

// lapsed reports whether o may no longer arrive in a block of that time.
func (o *order) lapsed(t unit.Time) bool { return o.expiresAfter != 0 && t > o.expiresAfter }

func (o *order) signed() envelope.Order {
	signed := envelope.Order{
		Market: o.market, Side: o.side, TimeInForce: o.timeInForce, ReduceOnly: o.reduceOnly,
		Price: o.price, Size: o.size, Expiry: o.expiry,
	}
	if t := o.terms; t != nil {
		signed.Trigger = t.trigger
		signed.TriggerPrice = t.triggerPrice
		signed.Size += t.cut
		signed.Link = t.link
		signed.Replaces = t.replaces
	}
	return signed
}

// signer is the address of the key that signed an order of that account.
func (o *order) signer(account unit.Address) unit.Address {
	if o.terms == nil {
		return account
	}
	return cmp.Or(o.terms.signer, account)
}

func (c *checker) trader(address unit.Address) *trader {
	t := c.traders[address]
	if t == nil {
		t = &trader{address: address, part: len(c.traders) % parts, transfers: map[unit.ID]*transfer{}}
		c.traders[address] = t
	}
	return t
}

// unfiled is a request that its trader has yet to take.
type unfiled struct {
	*record.Sent
	trader *trader
}

// maxUnfiled bounds the requests that wait in one part.
const maxUnfiled = 1 << 12

func (c *checker) addSent(s *record.Sent) error {
	t := c.numbered[s.Account]
	if t == nil || t.address != s.Address {
		t = c.trader(s.Address)
		if t.number = s.Account; t.leader == (unit.Address{}) {
			c.numbered[s.Account] = t
		}
	}
	if len(s.Actions) > 0 && s.Actions[0].Kind == envelope.OpenVault {
		c.trader(s.Address.Vault(s.ID(0))).leader = s.Address
	}
	if c.unfiled[t.part] = append(c.unfiled[t.part], unfiled{s, t}); len(c.unfiled[t.part]) == maxUnfiled {
		return c.fileSent()
	}
	return nil
}

// fileSent brings the traders up to date with the log.
func (c *checker) fileSent() error {
	var errs [parts]error
	inParts(func(part int) {
		for _, s := range c.unfiled[part] {
			key := s.trader.leader
			if s.Key != 0 {
				key = keyring.DelegateAddress(c.Workload.Seed, int(s.Account), int(s.Key), s.Wallet)
			}
			for i := range s.Actions {
				if !s.trader.add(&c.Genesis.Rules, s.Sent, key, i) {
					errs[part] = fmt.Errorf("request %d: the checker has no model of action %+v", s.Request, s.Actions[i])
				}
			}
		}
		c.unfiled[part] = c.unfiled[part][:0]
	})
	return cmp.Or(errs[:]...)
}

// add files action i of e, and reports whether it is of a kind that the models cover.
// key is the trading key or API wallet that signed e, or zero.
func (t *trader) add(rules *genesis.Rules, e *record.Sent, key unit.Address, i int) bool {
	switch a := &e.Actions[i]; a.Kind {
	case envelope.Place:
		o := &order{
			id: e.ID(i), owner: t.number, sentTo: e.Validator, index: uint8(i), count: uint8(len(e.Actions)),
			market: a.Order.Market, side: a.Order.Side, timeInForce: a.Order.TimeInForce, reduceOnly: a.Order.ReduceOnly,
			price: a.Order.Price, size: a.Order.Size, expiry: a.Order.Expiry,
		}
		t.orders = append(t.orders, filed{o.id, o})
		var options envelope.Options
		if i > 0 && e.Actions[i-1].Kind == envelope.WithOptions {
			options = e.Actions[i-1].Options
		}
		if o.signed() != a.Order || options != 0 || key != (unit.Address{}) || o.reduceOnly && o.timeInForce.Rests() {
			o.terms = &terms{
				trigger: a.Order.Trigger, triggerPrice: a.Order.TriggerPrice, link: a.Order.Link,
				replaces: a.Order.Replaces, options: options,
				signer: key, byWallet: e.Wallet,
			}
			t.link(o)
			t.noteCancelSent(a.Order.Replaces, e)
		}
		modelled := o.signed() == a.Order && o.timeInForce != envelope.FOK
		if e.Wallet {
			o.expiry = deadline(rules, o.id, e.ExpiresAfter, &a.Order)
			o.expiresAfter = e.ExpiresAfter
			o.isRequestsIOC = o.timeInForce == envelope.IOC && a.Order.Trigger == envelope.NoTrigger
		}
		return modelled
	case envelope.Cancel:
		t.addCancel(cancel{id: e.ID(i), target: a.Target})
		t.noteCancelSent(a.Target, e)
		return e.ExpiresAfter == 0
	case envelope.Shrink, envelope.Quote, envelope.Protect, envelope.CancelQuotesAfter, envelope.WithOptions:
		t.fileDeskAction(e.ID(i), *a)
		return true
	case envelope.Deposit, envelope.Withdraw, envelope.Transfer,
		envelope.GrantKey, envelope.RevokeKey, envelope.SetLeverage, envelope.MoveMargin,
		envelope.OpenVault, envelope.VaultDeposit, envelope.VaultWithdraw, envelope.ConfigureVault, envelope.VaultDistribute,
		envelope.ApproveBuilder, envelope.RegisterReferrer, envelope.SetReferrer, envelope.ClaimRewards:
		t.transfers[e.ID(i)] = &transfer{action: a.Append(nil), signer: cmp.Or(key, t.address)}
		return true
	}
	return false
}

// addCancel keeps the cancels in order of ID. One that a client signed again may be logged a little out of turn.
func (t *trader) addCancel(c cancel) {
	at := len(t.cancels)
	for at > 0 && t.cancels[at-1].id > c.id {
		at--
	}
	t.cancels = slices.Insert(t.cancels, at, c)
}

func (t *trader) noteCancelSent(target unit.ID, e *record.Sent) {
	if o := t.order(target); o != nil && o.cancelSent == 0 {
		o.cancelSent = e.Nonce.Time()
	}
}

// order is the one with that ID, or nil.
func (t *trader) order(id unit.ID) *order {
	i := sort.Search(len(t.orders), func(i int) bool { return t.orders[i].id >= id })
	if i == len(t.orders) || t.orders[i].id != id {
		return nil
	}
	return t.orders[i].order
}

// cancelsAmong is the cancels whose IDs are among the count that start at first.
func (t *trader) cancelsAmong(first unit.ID, count uint8) []cancel {
	from := sort.Search(len(t.cancels), func(i int) bool { return t.cancels[i].id >= first })
	to := from
	for to < len(t.cancels) && t.cancels[to].id < first+unit.ID(count) {
		to++
	}
	return t.cancels[from:to]
}

// sentOldCancel reports whether id is that of a cancel which may have been forgotten.
func (t *trader) sentOldCancel(id unit.ID) bool {
	_, found := slices.BinarySearch(t.oldCancels, id)
	return found
}

// forget drops the orders that ended below a height, and the cancels from before a time
// that name no order which is left. No check is lost. Any later fill or outcome of such an
// order would have broken a promise, and still does, as that of an order never sent.
func (t *trader) forget(below unit.Height, before unit.Time) {
	if t.racing {
		return
	}
	t.orders = slices.DeleteFunc(t.orders, func(o filed) bool { return o.ended != 0 && o.ended < below })
	t.cancels = slices.DeleteFunc(t.cancels, func(c cancel) bool {
		if c.id.Time() >= before {
			return false
		}
		if n := len(t.oldCancels); n == 0 || t.oldCancels[n-1] < c.id {
			t.oldCancels = append(t.oldCancels, c.id)
		}
		return t.order(c.target) == nil
	})
}

// wasOwed reports whether t's stream of fills went past height h with no admitted gap there.
func (t *trader) wasOwed(h unit.Height) bool {
	return h <= t.toldThrough && !slices.ContainsFunc(t.gaps, func(g *record.Gap) bool { return g.From <= h && h < g.To })
}
