package witness

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// neverRead is the gossip of a validator that gets no cut's batches in time.
type neverRead struct{ Lanes }

func (neverRead) Read(ctx context.Context, _, _ block.Cut, _ unit.Validator) (gossip.Span, error) {
	<-ctx.Done()
	return gossip.Span{}, ctx.Err()
}

func TestAValidatorThatTrailsHasWordsAndTheBodyBeforeTheProposal(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	slow := n.validators[3]
	slow.Lanes = neverRead{slow.Lanes}
	forLong := time.Now().Add(time.Hour) // however slow the machine
	slow.NoteProposed(0, &block.Header{Height: 1})
	for _, v := range n.validators[:3] {
		meshtest.Eventually(t, "it has said that it trails", func() bool {
			v.words.mu.Lock()
			defer v.words.mu.Unlock()
			hasSaid := !v.words.trailedAt[3].IsZero()
			if hasSaid {
				v.words.trailedAt[3] = forLong
			}
			return hasSaid
		})
	}
	slow.words.mu.Lock()
	slow.words.saidTrailed = forLong
	slow.words.mu.Unlock()

	txs := n.propose(0)
	b, err := block.Decode(txs)
	require.NoError(t, err)
	require.True(t, slow.hasWitnessed(txs, time.Minute))
	require.True(t, slow.AwaitSaved(t.Context(), txs))
	require.Equal(t, txs[1], slow.voter.Recall(t.Context(), b.Header.Body))
	require.False(t, slow.witnessed.Load().isOwn(b.Header.Hash()))
	n.decide(0, txs)
}

// A listener is a validator among seven that has asked for words. It notes whom it asks for bodies.
type listener struct {
	*Service
	deafMesh
	asked []int
}

func (l *listener) Send(to int, kind mesh.Kind, _ []byte) bool {
	if kind == mesh.KindAskBody {
		l.asked = append(l.asked, to)
	}
	return true
}

func newListener() *listener {
	l, g := new(listener), testkit.Genesis(7, 1)
	state := ledger.New(g)
	l.Service = New(Config{Genesis: g, Control: l, Head: watch.New(voter.Head{State: state}), Previewer: voter.New(0, state)})
	l.words.saidTrailed = time.Now().Add(time.Hour)
	return l
}

func TestWordsCountOnlyFromTwoMoreThanMayLie(t *testing.T) {
	l, header := newListener(), &block.Header{Height: 1}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, from := range []unit.Validator{1, 2, 3, 3, 3, 7} {
		l.onWord(from, header)
	}
	l.onWord(4, &block.Header{Height: 1, Time: 1})
	require.False(t, l.AwaitWitnessed(ended, header.Hash()), "with three words, repeats, one of no seat, and one for another block")
	l.onWord(5, header)
	require.True(t, l.AwaitWitnessed(ended, header.Hash()))
}

func TestALiarsPreviewCostsOneCheck(t *testing.T) {
	l := newListener()
	invented, true1 := &block.Header{Height: 1, Body: unit.Sum([]byte("lie"))}, &block.Header{Height: 1, Ledger: unit.Hash{1}}
	for _, header := range []*block.Header{invented, {Height: 1, Time: 2}, {Height: 1 + wordsAhead}} {
		l.onWord(6, header)
	}
	for from := range unit.Validator(5) {
		l.onWord(1+from, true1)
	}
	require.Equal(t, []int{6, 4}, l.asked, "the first word, and the one that makes f+2")
	for _, c := range []struct {
		from      unit.Validator
		body      string
		isAwaited bool
	}{{5, "lie", false}, {6, "other", false}, {6, "lie", true}, {6, "lie", false}} {
		_, isAwaited := l.previews.take(c.from, []byte(c.body))
		require.Equal(t, c.isAwaited, isAwaited, c)
	}

	l.previews.review(1, true1.Ledger)
	l.onWord(6, &block.Header{Height: 2})
	l.onWord(1, &block.Header{Height: 2, Time: 1})
	require.Equal(t, []int{6, 4, 1}, l.asked)
}

func TestAWitnessRationsTheBodiesThatItSends(t *testing.T) {
	var p previews
	served := 0
	for ask := range 300 {
		if p.mayServe(unit.Validator(ask/10), 1) {
			served++
		}
	}
	require.Equal(t, previewCopies, served)
	require.EqualValues(t, previewsEach, p.served[0])
	require.True(t, p.mayServe(0, 2))
}

func TestWithNoVoteToSpareALateValidatorVotesOnWordsThatItNeverAskedFor(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	slow := n.validators[3]
	slow.Lanes = neverRead{slow.Lanes}
	for _, v := range n.validators {
		v.outlook.Store(Outlook{Voters: []bool{true, true, false, true}})
	}
	txs := n.propose(0)
	b, err := block.Decode(txs)
	require.NoError(t, err)
	require.True(t, slow.hasWitnessed(txs, time.Minute))
	require.Nil(t, slow.recallAtOnce(b.Header.Body), "no body is fetched before a sketch needs it")
	require.Equal(t, txs[1], slow.Recall(t.Context(), b.Header.Body))
	require.False(t, slow.Trails())
	n.decide(0, txs)
}

func TestOnlyANeighbourIsAskedForTheBodyOfASketch(t *testing.T) {
	l, header := newListener(), &block.Header{Height: 1, Body: unit.Hash{1}}
	l.words.saidTrailed = time.Time{}
	l.Head.Load().State.Charters().Newest().Validators[1].Region = "far"
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	l.onWord(1, header)
	l.onWord(2, &block.Header{Height: 1, Body: unit.Hash{2}})
	require.Nil(t, l.Recall(ended, header.Body))
	require.Empty(t, l.asked)
	l.onWord(3, header)
	l.onWord(4, header)
	require.Equal(t, []int{3}, l.asked)
}
