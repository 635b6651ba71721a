package ledger

// This file keeps what accounts have agreed about builders and referrers, and what those have earned. The fees are charged in feeshares.go.

import (
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// An affiliate is one account's record. It goes when the account closes.
type affiliate struct {
	// These hold for an owner's subaccounts too, but not for its vaults.
	builders []BuilderApproval
	referrer unit.Address // or zero

	code                           string   // in capitals; empty unless it is a referrer
	referred                       uint64   // how many have named that code
	asBuilder, asReferrer, claimed wide.Int // without what is on the tab: see earnedBy
}

// A BuilderApproval is the most that a builder may charge an owner, as a share of each fill's value.
type BuilderApproval struct {
	Builder unit.Address
	Rate    unit.Decimal
	// Key is zero if the approval is for orders that name the builder and their fee. Otherwise all that key's orders pay the Rate.
	Key unit.Address
}

// Append encodes a.
func (a *BuilderApproval) Append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendInt(append(b, a.Builder[:]...), a.Rate), a.hasKey())
	if a.hasKey() {
		b = append(b, a.Key[:]...)
	}
	return b
}

// Read decodes a.
func (a *BuilderApproval) Read(r *wire.Reader) {
	r.Fill(a.Builder[:])
	if a.Rate = wire.Int[unit.Decimal](r); r.Bool() {
		r.Fill(a.Key[:])
	}
}

func (a *BuilderApproval) hasKey() bool { return a.Key != unit.Address{} }

func (a *affiliate) Append(b []byte) []byte {
	b = wire.AppendBytes(append(wire.AppendList(b, a.builders), a.referrer[:]...), a.code)
	return a.claimed.Append(a.asReferrer.Append(a.asBuilder.Append(wire.AppendUint(b, a.referred))))
}

func (a *affiliate) Read(r *wire.Reader) {
	a.builders = wire.List[BuilderApproval](r, envelope.MaxApprovals)
	r.Fill(a.referrer[:])
	a.code, a.referred = string(r.Bytes(envelope.MaxCode)), wire.Uint[uint64](r)
	a.asBuilder, a.asReferrer, a.claimed = wide.Read(r), wide.Read(r), wide.Read(r)
}

func (a *affiliate) unclaimed() wide.Int { return a.asBuilder.Add(a.asReferrer).Sub(a.claimed) }

// affiliateAt is a copy of an account's record, which is blank if it has none.
func affiliateAt(r registry, account unit.Address) *affiliate {
	if a := lookUp[affiliate](r, affiliateSection.key(account[:])); a != nil {
		return a
	}
	return new(affiliate)
}

func (d *Draft) saveAffiliate(account unit.Address, a *affiliate) {
	d.registry.Set(affiliateSection.key(account[:]), a.Append(nil))
}

func codeKey(code string) []byte { return codeSection.key([]byte(strings.ToUpper(code))) }

// mayAgree says whether t may approve a builder or name a referrer.
func (t *Trader) mayAgree() refusal.Code {
	if t.own.isSubaccount() {
		return refusal.KeyNotAllowed // It follows its owner.
	}
	if t.dust() && !t.walletsServeSubaccounts() {
		return refusal.InsufficientFunds
	}
	return refusal.None
}

// approveBuilder replaces the approval for that key, or with no key that of the builder. A rate of 0 with no key revokes all of the builder's.
func (d *Draft) approveBuilder(t *Trader, args *envelope.AccountAction) refusal.Code {
	a, approval := affiliateAt(d.registry, t.address), BuilderApproval{args.Address, args.Rate, args.Key}
	before := len(a.builders)
	a.builders = slices.DeleteFunc(a.builders, func(old BuilderApproval) bool {
		if approval.hasKey() {
			return old.Key == approval.Key
		}
		return old.Builder == approval.Builder && (!old.hasKey() || approval.Rate == 0)
	})
	if len(a.builders) == before { // What an account has approved, it can always change.
		if code := t.mayAgree(); code != refusal.None || approval.Rate == 0 {
			return code
		}
	}
	if approval.Rate > 0 {
		a.builders = append(a.builders, approval)
	}
	if len(a.builders) > envelope.MaxApprovals {
		return refusal.TooManyBuilders
	}
	d.saveAffiliate(t.address, a)
	return refusal.None
}

func (d *Draft) registerReferrer(t *Trader, code string) refusal.Code {
	a := affiliateAt(d.registry, t.address)
	_, isTaken := d.registry.Get(codeKey(code))
	switch {
	case a.code != "":
		return refusal.AlreadySet
	case isTaken:
		return refusal.CodeTaken
	case t.dust():
		return refusal.InsufficientFunds
	}
	a.code = strings.ToUpper(code)
	d.saveAffiliate(t.address, a)
	d.registry.Set(codeKey(code), slices.Clone(t.address[:]))
	return refusal.None
}

func (d *Draft) setReferrer(t *Trader, code string) refusal.Code {
	a := affiliateAt(d.registry, t.address)
	holder, isKnown := d.registry.Get(codeKey(code))
	switch {
	case a.referrer != unit.Address{}:
		return refusal.AlreadySet
	case !isKnown || unit.Address(holder) == t.address:
		return refusal.UnknownCode
	}
	if code := t.mayAgree(); code != refusal.None {
		return code
	}
	a.referrer = unit.Address(holder)
	d.saveAffiliate(t.address, a)
	referrer := affiliateAt(d.registry, a.referrer)
	referrer.referred++
	d.saveAffiliate(a.referrer, referrer)
	return refusal.None
}

func (d *Draft) claimRewards(t *Trader, id unit.ID) refusal.Code {
	a := affiliateAt(d.registry, t.address)
	amount := earnedBy(d.registry, t.address).unclaimed()
	if !amount.Positive() {
		return refusal.InsufficientFunds
	}
	a.claimed = a.claimed.Add(amount)
	d.saveAffiliate(t.address, a)
	d.hold(amount.Neg())
	d.receiver(t.address).credit(amount)
	d.noteTransfer(Transfer{Kind: envelope.ClaimRewards, ID: id, To: t.address, Amount: amount.Micros()})
	return refusal.None
}

// forgetAffiliate is for an account that closes. Its rewards are less than dust, and go to the treasury.
func (d *Draft) forgetAffiliate(account unit.Address) {
	if tabIn(d.registry).has(account) {
		d.postTab()
	}
	key := affiliateSection.key(account[:])
	if a := lookUp[affiliate](d.registry, key); a != nil {
		d.hold(a.unclaimed().Neg())
		d.treasury = d.treasury.Add(a.unclaimed())
		d.registry.Delete(key)
		d.registry.Delete(codeKey(a.code))
	}
}
