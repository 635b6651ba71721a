// Package lanetest makes envelopes and batches, honest or not, for tests.
package lanetest

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ChainID is the chain that everything here is signed for.
const ChainID = "lane-test"

// Key is the key that goes with a name.
func Key(name string, number int) ed25519.PrivateKey {
	seed := unit.Sum(fmt.Appendf(nil, "%s %d", name, number))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Genesis has as much as lanes need: equal validators with these keys, and two markets.
func Genesis(keys []ed25519.PrivateKey) *genesis.Genesis {
	g := &genesis.Genesis{ChainID: ChainID, Markets: make([]genesis.Market, 2)}
	for _, key := range keys {
		g.Validators = append(g.Validators, genesis.Validator{Key: signature.KeyOf(key), Power: 1})
	}
	return g
}

// Budget gives every lane the same rate, and a block's worth of credit.
func Budget(validators int, rate lane.Work) budget.Budget {
	share := budget.Lane{Rate: rate, Credit: lane.MaxBlockWork}
	return budget.Budget{Total: rate * lane.Work(validators), Lanes: slices.Repeat([]budget.Lane{share}, validators)}
}

var trader = Key("trader", 0)

// Orders is an envelope of count placements.
func Orders(nonce unit.ID, count int) *envelope.Envelope {
	order := envelope.Order{Price: 100_000, Size: 50, Expiry: 100_000}
	return sign(nonce, count, envelope.Action{Kind: envelope.Place, Order: order})
}

// Cancels is an envelope of count cancels.
func Cancels(nonce unit.ID, count int) *envelope.Envelope {
	return sign(nonce, count, envelope.Action{Kind: envelope.Cancel, Target: nonce})
}

// ReplacementOfAGuard is an envelope with one replacement, which cannot be split.
func ReplacementOfAGuard(nonce unit.ID) *envelope.Envelope {
	order := envelope.Order{Price: 1, Size: 1, Expiry: 1, ReduceOnly: true, Replaces: nonce - 1}
	return sign(nonce, 1, envelope.Action{Kind: envelope.Place, Order: order})
}

func sign(nonce unit.ID, count int, action envelope.Action) *envelope.Envelope {
	actions := slices.Repeat([]envelope.Action{action}, count)
	e, err := envelope.Sign(ChainID, trader, signature.KeyOf(trader).Address(), nonce, actions...)
	if err != nil {
		panic(err)
	}
	return e
}

// Tampered is a well-formed envelope that nobody signed.
func Tampered(nonce unit.ID) *envelope.Envelope {
	raw := slices.Clone(Cancels(nonce, 1).Raw)
	raw[len(raw)-1]++ // the cancel's target
	e, err := envelope.Decode(raw)
	if err != nil {
		panic(err)
	}
	return e
}

// An Origin signs whatever it is told to. Copy one to fork its lane.
type Origin struct {
	Self unit.Validator
	Key  ed25519.PrivateKey
	Tip  block.Tip
}

// Next seals the lane's next batch.
func (o *Origin) Next(stamp unit.Time, envelopes ...*envelope.Envelope) *lane.Batch {
	return o.Carry(stamp, &lane.Contents{Envelopes: envelopes})
}

// Carry is Next for any contents.
func (o *Origin) Carry(stamp unit.Time, contents *lane.Contents) *lane.Batch {
	b := lane.Seal(ChainID, o.Key, lane.Header{
		Origin: o.Self, Incarnation: o.Tip.Incarnation, Number: o.Tip.Number + 1, Previous: o.Tip.Hash, Stamp: stamp,
	}, contents)
	o.Tip = b.Tip()
	return b
}

// Nonces lists a span's envelopes.
func Nonces(span lane.Span) (nonces []unit.ID) {
	for _, e := range span.Envelopes {
		nonces = append(nonces, e.Nonce)
	}
	return nonces
}
