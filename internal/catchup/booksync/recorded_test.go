package booksync

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// signingGenesis is that of a network whose snapshots are proved by signatures. With those a test can prove any bytes at any time.
func signingGenesis(validators, markets int, traders ...string) *genesis.Genesis {
	g := testkit.Genesis(validators, markets, traders...)
	g.Upgrade.Founding = genesis.Protocol3
	return g
}

// A stallOverRetirement is a siege in which trading stopped at siegeHead, and a validator retired long afterwards.
// In block 3 the liars voted for a false book, and in block 4 they and the leaver for the true one.
type stallOverRetirement struct {
	*siege
	trueBook, falseBook []byte
	batches             [][]byte // the sections of blocks 3 to 5
}

func newStallOverRetirement(t *testing.T) *stallOverRetirement {
	s := &stallOverRetirement{siege: newSiege(t)}
	g := testkit.WithOperators(testkit.Genesis(siegeValidators, 1, "ana"))
	retire := testkit.Enact(testkit.Amend(charter.Founding(g), testkit.Replace(siegeLiars, siegeValidators)))
	var state *ledger.State
	var matcher *match.Matcher
	blocks := map[unit.Height][][]byte{}
	commit := func(in match.Input) {
		result := matcher.Run(state, in)
		matcher.Commit()
		state, blocks[in.Height] = result.State, block.Txs(&result.Header, result.EncodedBody, nil)
	}
	next := func(height unit.Height, cut block.Cut, batches ...*lane.Batch) match.Input {
		return replica.InputOf(height, state.Time()+unit.Second, cut, spanOf(state.Charters(), batches, nil))
	}
	runToAnchor := func(ask unit.Ticks) (book []byte, digest uint64) {
		state, matcher = ledger.New(g), match.New(g)
		in := next(1, state.NextCut())
		order := testkit.Place(envelope.Order{Side: unit.Sell, Price: ask, Size: 1, Expiry: 1000})
		in.Reports = testkit.Reports(g, in.Time)
		in.Envelopes = []*envelope.Envelope{testkit.Sign(testkit.Key("ana"), unit.ID(in.Time), order), testkit.Sign(testkit.Key("clerk"), unit.ID(in.Time), retire)}
		commit(in)
		commit(next(siegeAnchor, state.NextCut()))
		var written bytes.Buffer
		captured := matcher.Checkpoint()
		defer captured.Release()
		_, err := captured.WriteTo(&written)
		s.anchorLedger.Reset()
		s.check(errors.Join(err, statesync.WriteLedger(&s.anchorLedger, state)))
		return written.Bytes(), matcher.Summary().Digest
	}
	vote := func(height unit.Height, voters int, book []byte) {
		cut, section := append(block.Cut(nil), state.NextCut()...), []byte(nil)
		var batches []*lane.Batch
		for v := range voters {
			header := lane.Header{Origin: unit.Validator(v), Incarnation: 1, Number: cut[v].Number + 1, Previous: cut[v].Hash}
			snapshot := &block.Snapshot{Height: siegeAnchor, Chunks: chunked(t, book).Chunks, IsAnchor: true}
			b := lane.Seal(g.ChainID, testkit.ValidatorKey(v), header, &lane.Contents{Charter: state.Charters().At(height), Vote: snapshot})
			batches, cut[v], section = append(batches, b), b.Tip(), wire.AppendBytes(section, b.Raw)
		}
		commit(next(height, cut, batches...))
		s.batches = append(s.batches, section)
	}
	falseBook, falseDigest := runToAnchor(falseAsk)
	trueBook, trueDigest := runToAnchor(trueAsk)
	s.trueBook, s.falseBook = trueBook, addToDigest(falseBook, trueDigest-falseDigest)
	vote(3, siegeLiars, s.falseBook)
	vote(4, siegeLiars+1, s.trueBook)
	vote(siegeHead, 0, nil)

	head := voter.Head{Height: siegeHead + charter.Notice, State: state, Idle: int(charter.Notice)}
	s.cfg.Genesis, s.cfg.Seats = g, seatsOf(t, g, state.Charters())
	s.cfg.Head.Store(head)
	require.True(t, s.cfg.Sitting().IsRetired(siegeLiars))
	s.cfg.Blocks = func(height unit.Height) ([][]byte, error) { return blocks[height], nil }
	s.loseBook()
	return s
}

// loseBook starts the validator with a ledger and no book.
func (s *stallOverRetirement) loseBook() {
	head := s.cfg.Head.Load()
	s.cfg.Replica = replica.New(replica.Config{Lanes: noLanes{}, Logger: s.cfg.Logger}, head.Height, head.State)
	s.Service = New(s.cfg)
}

// Bug 1012. The copy is first offered after the change.
func TestTheLastCopyIsTakenThoughItsVoterRetiredDuringTheStall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStallOverRetirement(t)
		s.offer(0, s.copySignedBy(0, -1, s.trueBook, s.batches...))
		s.run()
		require.True(t, s.hasBook(), "it consents to a reset, though the true book is on offer")
		s.requireTrueBook()
		require.NotNil(t, s.cfg.provenAnchor(), "it could not pass the book on")
	})
}

// The false book gives every header since its anchor, and has signatures that would have proved it under protocol 3.
func TestACopyWhoseAnchorTheLedgerLacksIsRefusedWhoeverSignsIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStallOverRetirement(t)
		s.offerNamed(s.copySignedBy(0, -1, s.trueBook, s.batches...)).copy = s.copySignedBy(0, siegeLiars+1, s.falseBook, s.batches...)
		s.run()
		require.False(t, s.hasBook())
	})
}

// ledgerAfter is that of four validators, once a block has read so many of their votes for a snapshot.
func ledgerAfter(voters int, s block.Snapshot) voter.Head {
	state := ledger.New(testkit.Genesis(4, 1))
	d := state.Begin(s.Height+1, state.Time()+unit.Second, state.NextCut())
	d.Open(nil, nil)
	var votes []block.SnapshotVote
	for v := range unit.Validator(voters) {
		votes = append(votes, block.SnapshotVote{Validator: v, Snapshot: s})
	}
	d.CountVotes(votes)
	return voter.Head{Height: s.Height + 1, State: d.Seal().State}
}

func configAt(t *testing.T, head voter.Head) Config {
	return Config{Node: peering.Node{Genesis: head.State.Genesis(), Head: watch.New(head), Control: silence{}, Dir: t.TempDir()}}
}

func TestACheckpointIsFetchedOnlyOnceItIsRecorded(t *testing.T) {
	c := transfer.Checkpoint{Height: 8, Chunks: block.List{Count: 1}}
	offeredBy := func(cfg Config, holders ...unit.Validator) transfer.Survey {
		offers := map[unit.Validator]*transfer.Offer{}
		for _, v := range holders {
			offers[v] = &transfer.Offer{HasBook: true, Checkpoints: []transfer.Checkpoint{c}}
		}
		return transfer.Survey{Validators: cfg.Sitting(), Offers: offers}
	}
	isUsable := func(unit.Height) bool { return true }
	for voters, isRecorded := range map[int]bool{1: false, 2: true} {
		cfg := configAt(t, ledgerAfter(voters, block.Snapshot{Height: c.Height, Chunks: c.Chunks}))
		s := newSeeker(cfg, nil)
		_, donors := s.provenIn(offeredBy(cfg, 1, 2, 3), make(signatures, 4)).Best(isUsable)
		require.Equal(t, isRecorded, donors != nil, "from all")
		_, donors = s.lone.newest(offeredBy(cfg, 3), isUsable)
		require.Equal(t, isRecorded, donors != nil, "from one")
		signed := signedByFirstTwo(c)
		require.Equal(t, isRecorded, cfg.isProven(&signed), "by an observer")
	}
}

func TestAHolderIsSatisfiedOnlyWithACheckpointThatIsRecorded(t *testing.T) {
	book := []byte("a book")
	for voters, isRecorded := range map[int]bool{1: false, 2: true} {
		head := ledgerAfter(voters, block.Snapshot{Height: 8, Chunks: chunked(t, book).Chunks})
		cfg := configAt(t, head)
		cfg.Replica = replica.New(replica.Config{Lanes: noLanes{}}, head.Height, head.State)
		h := &holder{seeker: newSeeker(cfg, nil), agent: newAgent(newDonor(cfg))}
		defer h.agent.Close()
		item, err := h.agent.Write(8, func(w io.Writer) error { _, err := w.Write(book); return err })
		require.NoError(t, err)
		h.agent.Restock(item)
		require.Equal(t, isRecorded, h.hasProvenCheckpoint())
	}
}

func TestTheLastAnchorIsKeptUntilTheNextIsRecorded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		next := block.Snapshot{Height: 256, Chunks: block.List{Count: 1}, IsAnchor: true}
		unrecorded := ledgerAfter(1, next)
		cfg := configAt(t, unrecorded)
		cfg.Anchors = newAnchors(t)
		require.NoError(t, errors.Join(cfg.Anchors.adoptEmpty(voter.Head{State: unrecorded.State}), cfg.Anchors.expect(next.Height)))
		a := newAnchorer(cfg)
		a.unrecorded.Store(&transfer.Checkpoint{Height: next.Height, Chunks: next.Chunks})
		go a.adoptRecorded(t.Context())
		synctest.Wait()
		require.Zero(t, cfg.provenAnchor().Height)

		cfg.Head.Store(ledgerAfter(2, next))
		synctest.Wait()
		require.Equal(t, next.Height, cfg.provenAnchor().Height)

		cfg.Head.Store(unrecorded)
		require.Zero(t, cfg.provenAnchor().Height, "after a restore of an older ledger")
	})
}

func TestAVoteIsRepeatedUntilTheLedgerHasIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := block.Snapshot{Height: 8, Chunks: block.List{Count: 1}}
		b, sent := &ballot{Config: configAt(t, ledgerAfter(0, s))}, 0
		b.Vote = func(block.Snapshot) { sent++ }
		b.cast(s)
		for _, step := range []struct {
			after        time.Duration
			voters, sent int
		}{{0, 0, 1}, {repeatVoteAfter, 0, 2}, {0, 0, 2}, {repeatVoteAfter, 1, 2}, {repeatVoteAfter, 0, 2}} {
			time.Sleep(step.after)
			b.repeatOne(ledgerAfter(step.voters, s))
			require.Equal(t, step.sent, sent)
		}
	})
}
