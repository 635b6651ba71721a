package booksync

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// The prices of the one order in the true book, and in the false one.
const trueAsk, falseAsk unit.Ticks = 100_100, 100_200

// seatsWithout has one of the founders retired since the block after siegeAnchor.
func seatsWithout(t *testing.T, founders, leaver int) *seating.Record {
	g := testkit.WithOperators(testkit.Genesis(founders, 1))
	state := chartered{charters: testkit.Reseated(charter.Founding(g), testkit.Replace(leaver, founders), siegeAnchor+1)}
	seats, err := seating.Open(filepath.Join(t.TempDir(), "seats"), g, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, seats.Applied(siegeHead, nil, state, state))
	return seats
}

// newSiegeAfterRetirement is a siege in which one of the f+1 who sign in copyOf has retired, and the last idle blocks were empty.
// The false book has the true one's digest, and so gives the same headers until its order trades.
func newSiegeAfterRetirement(t *testing.T, idle int) (s *siege, trueBook, falseBook []byte) {
	s = newSiege(t)
	g := testkit.Genesis(siegeValidators, 1, "ana")
	var state *ledger.State
	blocks := map[unit.Height][][]byte{}
	runChain := func(ask unit.Ticks) (anchorBook []byte, digest uint64) {
		var book bytes.Buffer
		matcher := match.New(g)
		state = ledger.New(g)
		for height := unit.Height(1); height <= siegeHead; height++ {
			in := replica.InputOf(height, state.Time()+unit.Second, state.Cut(), spanOf(charter.Founding(g), nil, nil))
			if height == 1 {
				order := testkit.Place(envelope.Order{Side: unit.Sell, Price: ask, Size: 1, Expiry: 20})
				in.Reports, in.Envelopes = testkit.Reports(g, in.Time), []*envelope.Envelope{testkit.Sign(testkit.Key("ana"), unit.ID(in.Time), order)}
			}
			result := matcher.Run(state, in)
			matcher.Commit()
			state, blocks[height] = result.State, block.Txs(&result.Header, result.EncodedBody, nil)
			if height == siegeAnchor {
				captured := matcher.Checkpoint()
				_, err := captured.WriteTo(&book)
				captured.Release()
				s.check(err)
				s.anchorLedger.Reset()
				s.check(statesync.WriteLedger(&s.anchorLedger, state))
			}
		}
		return book.Bytes(), matcher.Summary().Digest
	}
	falseBook, falseDigest := runChain(falseAsk)
	trueBook, trueDigest := runChain(trueAsk)

	s.cfg.Genesis, s.cfg.Seats = g, seatsWithout(t, siegeValidators, siegeLiars)
	s.cfg.Head.Store(voter.Head{Height: siegeHead, State: state, Idle: idle})
	s.cfg.Replica = replica.New(replica.Config{Lanes: noLanes{}, Logger: s.cfg.Logger}, siegeHead, state)
	s.cfg.Blocks = func(height unit.Height) ([][]byte, error) {
		if height == 1 {
			return nil, errors.New("not kept")
		}
		return blocks[height], nil
	}
	s.Service = New(s.cfg)
	return s, trueBook, addToDigest(falseBook, trueDigest-falseDigest)
}

// addToDigest changes the last number of a checkpoint's first frame: the part of its digest that no order accounts for.
func addToDigest(book []byte, more uint64) []byte {
	frame, rest := book[1:1+book[0]], book[1+book[0]:]
	at := 1
	for range 5 {
		_, size := binary.Uvarint(frame[at:])
		at += size
	}
	history, _ := binary.Uvarint(frame[at:])
	return append(wire.AppendBytes(nil, binary.AppendUvarint(slices.Clone(frame[:at]), history+more)), rest...)
}

func (s *siege) requireTrueBook() {
	_, asks, _, err := s.cfg.Replica.Depth(0, 1)
	require.NoError(s.t, err)
	require.Equal(s.t, trueAsk, asks[0].Price)
	require.False(s.t, s.consented.Load(), "it has consented to a reset")
}

func TestRetiredKeysGiveAValidatorNoBookWhileTradingGoesOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, trueBook, falseBook := newSiegeAfterRetirement(t, 0)
		s.offer(0, s.copyOf(falseBook, nil, nil, nil))
		require.GreaterOrEqual(t, s.run(), noBooksWait, "the false copy has hastened a reset")
		require.False(t, s.hasBook(), "it has taken the false book")
		s.consented.Store(false) // It may consent while no true book is on offer.
		s.offer(0, s.copySignedFrom(siegeLiars+1, trueBook, nil, nil, nil))
		s.run()
		s.requireTrueBook()
	})
}

func TestASlowCopyThatSittingValidatorsSignedGoesBeforeThatOfRetiredKeys(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, trueBook, falseBook := newSiegeAfterRetirement(t, stalledAfter)
		s.offer(0, s.copyOf(falseBook, nil, nil, nil))
		s.offer(2*time.Second, s.copySignedFrom(siegeLiars+1, trueBook, nil, nil, nil)).pace = copySlack - peering.AskEvery
		s.run()
		s.requireTrueBook()
	})
}

// The anchor has the fewest signatures that outlast a retirement: the leaver's and f+1 more.
func TestTheLastCopyIsTakenThoughALeaverIsAmongItsSigners(t *testing.T) {
	for liarPromisesAnother, within := range map[bool]time.Duration{false: noBooksWait, true: unprovenWait} {
		bubble.Test(t, func(t *testing.T) {
			s, trueBook, _ := newSiegeAfterRetirement(t, stalledAfter)
			last := s.copySignedBy(0, siegeLiars+1, trueBook, nil, nil, nil)
			s.offer(0, last)
			if liarPromisesAnother {
				s.offer(0, last).anchor = 0
			}
			require.Less(t, s.run(), within+longestTry(1))
			s.requireTrueBook()
		})
	}
}

// The anchor has only f+1 signatures, as one that was just fetched has, and one of them is the leaver's.
func TestTheLastCopyIsTakenThoughALeaverSignedIt(t *testing.T) {
	if knownbug.Open(t, 1012, "it consents to a reset, though the true book is on offer") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		s, trueBook, _ := newSiegeAfterRetirement(t, stalledAfter)
		s.offer(0, s.copyOf(trueBook, nil, nil, nil))
		took := s.run()
		require.True(t, s.hasBook(), "it consents to a reset, though the true book is on offer")
		require.Less(t, took, noBooksWait+longestTry(1))
		s.requireTrueBook()
	})
}

func TestRetiredKeysCannotBlockAReset(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _, _ := newSiegeAfterRetirement(t, stalledAfter)
		junk := s.copyOf([]byte("not a book"), nil, nil, nil)
		for range siegeLiars {
			s.offer(0, junk)
		}
		require.Less(t, s.run(), unprovenWait)
		require.True(t, s.consented.Load())
	})
}

func signedByFirstTwo(c transfer.Checkpoint) certified {
	signed := certified{Checkpoint: c}
	for v := range 2 {
		endorsement := signature.Sign(testkit.ValidatorKey(v), checkpointMessage(testkit.ChainID, c))
		signed.Signers = append(signed.Signers, block.Endorsement{Validator: unit.Validator(v), Signature: endorsement})
	}
	return signed
}

func TestAHolderIsNotSatisfiedWithALeaversSignature(t *testing.T) {
	for leaver, isSatisfied := range map[int]bool{0: false, 3: true} {
		d, head := newHolder(t, nil)
		cfg := d.Config
		cfg.Seats, cfg.Head, cfg.Control = seatsWithout(t, 4, leaver), watch.New(head), silence{}
		cfg.Self, cfg.Key = 1, testkit.ValidatorKey(1)
		h := &holder{seeker: newSeeker(cfg, nil), agent: newAgent(newDonor(cfg))}
		defer h.agent.Close()
		item, err := h.agent.Write(siegeAnchor, func(w io.Writer) error { return statesync.WriteLedger(w, head.State) })
		require.NoError(t, err)
		h.agent.Restock(item)
		h.agent.heard[0] = attestations{{item.Checkpoint, signedByFirstTwo(item.Checkpoint).Signers[0].Signature}}
		require.Equal(t, isSatisfied, h.passOnSignatures(), "with validator %d retired", leaver)
	}
}

func TestRetiredKeysGiveAValidatorNoBookThoughNoOtherComes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, _, falseBook := newSiegeAfterRetirement(t, stalledAfter)
		s.offer(0, s.copyOf(falseBook, nil, nil, nil))
		s.run()
		require.False(t, s.hasBook(), "it has taken the false book")
	})
}

func TestACheckpointThatNeedsALeaversSignatureIsRefused(t *testing.T) {
	cfg := Config{Node: newSiege(t).cfg.Node}
	cfg.Seats = seatsWithout(t, 4, 0)
	offers := newCertifiedOffers(cfg)
	signed := signedByFirstTwo(transfer.Checkpoint{Height: siegeAnchor, Chunks: block.List{Count: 1}})
	offers.onCertified(1, wire.AppendList(nil, []certified{signed}))
	_, donors := offers.newest(transfer.Survey{}, func(unit.Height) bool { return true })
	require.Empty(t, donors)
}

func TestAnAnchorOutlivesItsFirstSigners(t *testing.T) {
	d, head := newHolder(t, nil)
	a := newAnchorer(d.Config)
	a.Seats, a.Head = seatsWithout(t, 4, 0), watch.New(head)
	c := transfer.Checkpoint{Height: siegeAnchor, Chunks: block.List{Count: 1}}
	a.own = &attestation{Checkpoint: c}
	for v := range 3 {
		a.onAnchor(unit.Validator(v), &attestation{c, signature.Sign(testkit.ValidatorKey(v), anchorMessage(testkit.ChainID, c))})
	}
	require.False(t, a.restsOnRetired(<-a.certificates), "the last true copy would be refused")
}
