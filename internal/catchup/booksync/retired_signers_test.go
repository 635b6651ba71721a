package booksync

import (
	"bufio"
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
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// The prices of the one order in the true book, and in the false one.
const trueAsk, falseAsk unit.Ticks = 100_100, 100_200

// seatsWithout has one of the founders retired since the block after siegeAnchor.
func seatsWithout(t *testing.T, founders, leaver int) *seating.Record {
	g := testkit.WithOperators(signingGenesis(founders, 1))
	return seatsOf(t, g, testkit.Reseated(charter.Founding(g), testkit.Replace(leaver, founders), siegeAnchor+1))
}

func seatsOf(t *testing.T, g *genesis.Genesis, charters charter.History) *seating.Record {
	state := chartered{charters: charters}
	seats, err := seating.Open(filepath.Join(t.TempDir(), "seats"), g, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, seats.Applied(charters[charters.Last()].Height+2, nil, state, state))
	return seats
}

// The first block retires one of the f+1 who sign in copyOf, from this height on.
const siegeRetirement = 1 + charter.Notice

// newSiegeAfterRetirement is a siege in which trading went on until the retirement, and the last idle blocks were empty.
func newSiegeAfterRetirement(t *testing.T, idle int) (s *siege, trueBook, falseBook []byte) {
	return newSiegeWithLastCut(t, siegeRetirement-1, idle)
}

// newSiegeWithLastCut has three cuts since the anchor, and then idle empty blocks. The false book has the true one's digest,
// and so gives the same headers until its order trades or a block holds its hash.
func newSiegeWithLastCut(t *testing.T, last unit.Height, idle int) (s *siege, trueBook, falseBook []byte) {
	s = newSiege(t)
	g := testkit.WithOperators(signingGenesis(siegeValidators, 1, "ana"))
	retire := testkit.Enact(testkit.Amend(charter.Founding(g), testkit.Replace(siegeLiars, siegeValidators)))
	var state *ledger.State
	blocks := map[unit.Height][][]byte{}
	runChain := func(ask unit.Ticks) (anchorBook []byte, digest uint64) {
		var book bytes.Buffer
		matcher := match.New(g)
		state = ledger.New(g)
		for _, height := range []unit.Height{1, siegeAnchor, 3, 4, last} {
			in := replica.InputOf(height, state.Time()+unit.Second, state.NextCut(), spanOf(state.Charters(), nil, nil))
			if height == 1 {
				order := testkit.Place(envelope.Order{Side: unit.Sell, Price: ask, Size: 1, Expiry: 1000})
				in.Reports, in.Envelopes = testkit.Reports(g, in.Time), []*envelope.Envelope{testkit.Sign(testkit.Key("ana"), unit.ID(in.Time), order)}
				in.Envelopes = append(in.Envelopes, testkit.Sign(testkit.Key("clerk"), unit.ID(in.Time), retire))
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

	head := last + unit.Height(idle)
	require.True(t, state.Charters().TermsAt(siegeRetirement).Validators.IsRetired(siegeLiars))
	s.cfg.Genesis, s.cfg.Seats = g, seatsOf(t, g, state.Charters())
	s.cfg.Head.Store(voter.Head{Height: head, State: state, Idle: idle})
	s.cfg.Replica = replica.New(replica.Config{Lanes: noLanes{}, Logger: s.cfg.Logger}, head, state)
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
		require.Equal(t, isSatisfied, h.hasProvenCheckpoint(), "with validator %d retired", leaver)
	}
}

func TestRetiredKeysGiveAValidatorNoBookThoughNoOtherComes(t *testing.T) {
	for _, lastCut := range []unit.Height{siegeHead, siegeRetirement - 9, siegeRetirement - 8, siegeRetirement - 1, siegeRetirement + 20} {
		bubble.Test(t, func(t *testing.T) {
			s, _, falseBook := newSiegeWithLastCut(t, lastCut, int(charter.Notice))
			s.offerNamed(s.copyOf(falseBook, nil, nil, nil))
			s.run()
			require.False(t, s.hasBook(), "it has taken the false book, with the last cut at %d", lastCut)
		})
	}
}

// offerNamed adds a donor that names its certificate.
func (s *siege) offerNamed(of *transfer.Shelf) *siegeDonor {
	r := &copyReader{bufio.NewReader(of.Offered()[0].Contents()), s.cfg}
	anchor, err := r.certificate(s.cfg.Head.Load())
	s.check(err)
	d := s.offer(0, of)
	d.names = anchor.hash()
	return d
}

func TestAnyBlockThatHoldsTheBooksHashProvesTheLastCopy(t *testing.T) {
	for _, lastCut := range []unit.Height{siegeRetirement - 8, siegeRetirement + 20} {
		bubble.Test(t, func(t *testing.T) {
			s, trueBook, _ := newSiegeWithLastCut(t, lastCut, int(charter.Notice))
			s.offer(0, s.copyOf(trueBook, nil, nil, nil))
			s.run()
			s.requireTrueBook()
		})
	}
}

// Trading stopped long before the retirement, so no block holds the book's hash.
func TestASignerMayRetireWhileTheLastCopyIsWritten(t *testing.T) {
	for _, isSwapped := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			s, trueBook, falseBook := newSiegeWithLastCut(t, siegeHead, stalledAfter)
			d := s.offerNamed(s.copyOf(trueBook, nil, nil, nil))
			d.writes = writingWait / 2
			if isSwapped {
				d.copy = s.copyOf(falseBook, nil, nil, nil)
			}
			time.AfterFunc(writingWait/4, func() { s.cfg.Head.Store(voter.Head{Height: siegeRetirement, State: s.cfg.Head.Load().State}) })
			for height := s.cfg.Head.Load().Height + 1; height <= siegeRetirement; height++ {
				s.cfg.Replica.Committed(height, 0, nil, s.cfg.Head.Load().State)
			}
			s.run()
			require.Equal(t, !isSwapped, s.hasBook(), "with another book than it named: %t", isSwapped)
		})
	}
}

func TestACheckpointThatNeedsALeaversSignatureIsRefused(t *testing.T) {
	cfg := Config{Node: newSiege(t).cfg.Node}
	cfg.Seats = seatsWithout(t, 4, 0)
	offers := newLoneOffers(cfg)
	signed := signedByFirstTwo(transfer.Checkpoint{Height: siegeAnchor, Chunks: block.List{Count: 1}})
	offers.onCertified(1, wire.AppendList(nil, []certified{signed}))
	_, donors := offers.newest(transfer.Survey{}, func(unit.Height) bool { return true })
	require.Empty(t, donors)
}

func TestAnAnchorOutlivesItsFirstSigners(t *testing.T) {
	d, head := newHolder(t, nil)
	a := newAnchorSigner(d.Config)
	a.Seats, a.Head = seatsWithout(t, 4, 0), watch.New(head)
	c := transfer.Checkpoint{Height: siegeAnchor, Chunks: block.List{Count: 1}}
	a.own = &attestation{Checkpoint: c}
	for v := range 3 {
		a.onAnchor(unit.Validator(v), &attestation{c, signature.Sign(testkit.ValidatorKey(v), anchorMessage(testkit.ChainID, c))})
	}
	require.False(t, a.restsOnRetired(<-a.certificates), "the last true copy would be refused")
}
