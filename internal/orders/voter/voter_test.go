package voter

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// matchOneFill matches block 1, in which Ben buys from Ana. Spoil may change Ana's envelope first.
func matchOneFill(t *testing.T, parent *ledger.State, spoil func(*envelope.Envelope)) (*ledger.Result, [][]byte) {
	g := parent.Genesis()
	now := parent.Time() + unit.Second
	order := envelope.Order{Side: unit.Sell, Price: 100_000, Size: 2, Expiry: 1}
	sell := testkit.Sign(testkit.Key("ana"), unit.ID(now), testkit.Place(order))
	spoil(sell)
	order.Side = unit.Buy
	buy := testkit.Sign(testkit.Key("ben"), unit.ID(now), testkit.Place(order))
	r := match.New(g).Run(parent, match.Input{
		Height: 1, Time: now, Cut: parent.Cut(), Reports: testkit.Reports(g, now),
		Envelopes: []*envelope.Envelope{sell, buy},
	})
	if len(r.Fills) != 1 {
		t.Fatalf("the block has %d fills", len(r.Fills))
	}
	return r.Result, testkit.Certify(g, r.Header, r.Body).Txs()
}

// A validator that has matched a block and one that has seen no gossip must vote alike. That holds
// even if a forged order is in the book, as more than f liars could bring about.
func TestARehearsalChangesNoVerdict(t *testing.T) {
	parent := ledger.New(testkit.Genesis(4, 1, "ana", "ben"))
	honest, txs := matchOneFill(t, parent, func(*envelope.Envelope) {})
	forged, forgedTxs := matchOneFill(t, parent, func(e *envelope.Envelope) { e.Signature[0]++ })
	withLastByteChanged := func(tx int) [][]byte {
		changed := slices.Clone(txs)
		changed[tx] = slices.Clone(txs[tx])
		changed[tx][len(txs[tx])-1]++
		return changed
	}
	for name, c := range map[string]struct {
		matched *ledger.Result
		txs     [][]byte
		height  unit.Height
		passes  bool
	}{
		"the block that was matched": {honest, txs, 1, true},
		"another than was matched":   {forged, txs, 1, true},
		"a forged order":             {forged, forgedTxs, 1, false},
		"another header":             {honest, withLastByteChanged(0), 1, false},
		"another body":               {honest, withLastByteChanged(1), 1, false},
		"a bad certificate":          {honest, withLastByteChanged(2), 1, false},
		"no certificate":             {honest, txs[:2], 1, false},
		"a later height":             {honest, txs, 2, false},
	} {
		for _, rehearsed := range []bool{false, true} {
			v := New(c.height-1, parent)
			if rehearsed {
				v.Rehearse(0, parent, c.matched)
			}
			result, err := v.Check(c.height, c.txs)
			if passed := err == nil; passed != c.passes || passed && result.State.Root() != honest.State.Root() {
				t.Errorf("%s, rehearsed %v: %v", name, rehearsed, err)
			}
		}
	}
}

// The matcher has a bug: it writes a fill of more than was ordered into a block whose signatures are all good.
func TestAWitnessChecksItsOwnMatchAsAVoterWould(t *testing.T) {
	parent := ledger.New(testkit.Genesis(4, 1, "ana", "ben"))
	matched, _ := matchOneFill(t, parent, func(*envelope.Envelope) {})
	matched.Body.Matches[0].Size++
	matched.EncodedBody = matched.Body.Append(nil)
	matched.Header.Body = unit.Sum(matched.EncodedBody)
	txs := testkit.Certify(parent.Genesis(), matched.Header, matched.Body).Txs()
	for _, rehearsed := range []bool{false, true} {
		v := New(0, parent)
		if rehearsed {
			v.Rehearse(0, parent, matched)
		}
		if _, err := v.Check(1, txs); err == nil {
			t.Errorf("rehearsed %v: the overfill passes", rehearsed)
		}
	}
}

// A certificate spares a voter its own match, and is the only way to reset the book.
func TestACertificateCountsTheSeatsOfItsHeight(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(4, 1))
	founding, matcher := ledger.New(g), match.New(g)
	now := founding.Time() + unit.Second
	decree := testkit.Sign(testkit.Key("clerk"), unit.ID(now), testkit.Enact(testkit.Amend(founding.Charters(), testkit.Replace(0, 4))))
	parent := matcher.Run(founding, match.Input{Height: 1, Time: now, Cut: founding.Cut(), Envelopes: []*envelope.Envelope{decree}}).State
	matcher.Commit()
	height := parent.Charters()[parent.Charters().Last()].Height
	matched := matcher.Run(parent, match.Input{Height: height, Time: now + unit.Second, Cut: parent.NextCut()}).Result
	reset := parent.Reset(height)

	witnessing, consent := block.WitnessMessage(g.ChainID, matched.Header.Hash()), block.ResetMessage(g.ChainID, parent.Root())
	for name, c := range map[string]struct {
		made    *ledger.Result
		message []byte
		signers []unit.Validator
		passes  bool
	}{
		"a reset with the newcomer": {reset, consent, []unit.Validator{1, 2, 4}, true},
		"a reset with the leaver":   {reset, consent, []unit.Validator{0, 1, 2}, false},
		"a match with the newcomer": {matched, witnessing, []unit.Validator{1, 4}, true},
		"a match with the leaver":   {matched, witnessing, []unit.Validator{0, 1}, false},
	} {
		b := block.Block{Header: c.made.Header, Body: c.made.Body}
		for _, v := range c.signers {
			b.Certificate = append(b.Certificate, block.Endorsement{Validator: v, Signature: signature.Sign(testkit.ValidatorKey(int(v)), c.message)})
		}
		for _, rehearsed := range []bool{false, true} {
			v := New(height-1, parent)
			if rehearsed {
				v.Rehearse(1, parent, c.made)
			}
			if _, err := v.Check(height, b.Txs()); (err == nil) != c.passes {
				t.Errorf("%s, rehearsed %v: %v", name, rehearsed, err)
			}
		}
	}
}

// The engine takes HashOf's word, so a matcher that is wrong about its body's hash must not get a vote.
func TestHashOfKnowsOnlyTheVeryBodyThatWasRehearsed(t *testing.T) {
	parent := ledger.New(testkit.Genesis(4, 1, "ana", "ben"))
	matched, txs := matchOneFill(t, parent, func(*envelope.Envelope) {})
	matched.Header.Body[0]++
	v := New(0, parent)
	v.Rehearse(0, parent, matched)
	if v.HashOf(txs[1]) != matched.Header.Body {
		t.Error("it has hashed the body again")
	}
	changed := slices.Clone(txs[1])
	changed[len(changed)-1]++
	for _, tx := range [][]byte{changed, txs[0], nil} {
		if v.HashOf(tx) != unit.Sum(tx) {
			t.Errorf("it gives a wrong hash for %x", tx)
		}
	}
	if _, err := v.Check(1, testkit.Certify(parent.Genesis(), matched.Header, matched.Body).Txs()); err == nil {
		t.Error("a block passes whose header has the wrong hash")
	}
}
