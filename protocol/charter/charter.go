package charter

import (
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Number is a charter's place in the History.
type Number uint32

// The charters that no decree makes.
const (
	OfGenesis Number = 0 // protocol 1, which has no operators and no decrees
	OfUpgrade Number = 1 // what genesis.Upgrade says
)

// A Charter is one edition of the network's terms. It is immutable.
type Charter struct {
	Height  unit.Height // of the first block under it
	Decree  unit.Hash   // of the decree that made it, or zero
	Changes Changes

	terms *genesis.Genesis // see History.Terms
}

// History is every charter, by number. The last may be pending, which is to say that its height is still to come.
// It is immutable.
type History []Charter

// Founding is the History of a network that has had no decree. A fee at the founding is a third charter, which
// also begins with the first block: clients that know only the genesis take no terms from the first two.
func Founding(g *genesis.Genesis) History {
	h := History{
		OfGenesis: {Changes: Changes{ProtocolTerm(genesis.Protocol1)}, terms: g.Founding()},
		OfUpgrade: {
			Height:  max(g.Upgrade.Height, 1),
			Changes: Changes{ProtocolTerm(g.Upgrade.Protocol()), operatorsTerm(g.Upgrade.Operators, len(g.Founding().Validators))},
			terms:   g.Founding(),
		},
	}
	if fee := g.Upgrade.WithdrawalFee; fee != 0 {
		terms := g.Founding().Amendable()
		terms.WithdrawalFee = fee
		h = append(h, Charter{Height: 1, Changes: foundingFee(g).Changes(), terms: terms})
	}
	return h
}

// Last is the number of the newest charter, whether or not it is pending.
func (h History) Last() Number { return Number(len(h) - 1) }

// At is the number of the charter that governs the block at a height.
func (h History) At(height unit.Height) Number {
	n := h.Last()
	for n > OfGenesis && h[n].Height > max(height, 1) {
		n--
	}
	return n
}

// Protocol is that of a charter.
func (h History) Protocol(n Number) genesis.Protocol { return h.term(n, KindProtocol).Protocol() }

// ProtocolAt is that of the block at a height.
func (h History) ProtocolAt(height unit.Height) genesis.Protocol { return h.Protocol(h.At(height)) }

// Pending gives the protocol and first height of a charter that begins after the block at a height. Both are 0 if none does.
func (h History) Pending(height unit.Height) (genesis.Protocol, unit.Height) {
	if last := h.Last(); h.At(height) != last {
		return h.Protocol(last), h[last].Height
	}
	return 0, 0
}

// Operators are the keys that may amend a charter, by seat. That of a retired seat is listed, but does not count.
func (h History) Operators(n Number) []unit.Key {
	return append(h.term(n, KindOperators).operators(), h.addedOperators(n)...)
}

// term is the latest of its kind up to charter n, or zero if there is none.
func (h History) term(n Number, kind Kind) Term {
	for _, c := range slices.Backward(h[:n+1]) {
		if t, found := c.Changes.Find(kind); found {
			return t
		}
	}
	return Term{}
}

// CheckProtocol returns an error that wraps genesis.ErrUpgradeNeeded if this binary cannot execute the block at a height.
func (h History) CheckProtocol(height unit.Height) error {
	n := h.At(height)
	if h.Protocol(n) <= genesis.Newest {
		return nil
	}
	return &genesis.MissingProtocolError{Protocol: h.Protocol(n), Begins: h[n].Height}
}

// Hash is what the ledger's root holds of h.
func (h History) Hash() unit.Hash { return unit.Sum(h.Append(nil)) }

// Append encodes h.
func (h History) Append(b []byte) []byte { return wire.AppendList(b, h) }

// Read decodes h.
func (h *History) Read(r *wire.Reader) {
	*h = wire.List[Charter](r, math.MaxInt32)
	if len(*h) <= int(OfUpgrade) {
		r.Fail("the founding charters are missing")
	}
}

// Append encodes c.
func (c *Charter) Append(b []byte) []byte {
	b = wire.AppendUint(b, c.Height)
	b = append(b, c.Decree[:]...)
	return wire.AppendList(b, c.Changes)
}

// Read decodes c.
func (c *Charter) Read(r *wire.Reader) {
	c.Height = wire.Uint[unit.Height](r)
	r.Fill(c.Decree[:])
	c.Changes = readChanges(r)
}
