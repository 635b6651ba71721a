package engine

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// A voteErrorCounter counts the lines in which CometBFT says that it could not add a vote.
type voteErrorCounter struct {
	slog.Handler
	refused, ofAnotherRound *atomic.Int32
}

func (voteErrorCounter) Enabled(context.Context, slog.Level) bool { return true }
func (c voteErrorCounter) WithAttrs([]slog.Attr) slog.Handler     { return c }

func (c voteErrorCounter) Handle(_ context.Context, line slog.Record) error {
	line.Attrs(func(a slog.Attr) bool {
		text := fmt.Sprint(a.Value)
		if a.Key == "err" && strings.Contains(text, "error adding vote") {
			c.refused.Add(1)
		}
		if a.Key == "err" && strings.Contains(text, "unexpected step") {
			c.ofAnotherRound.Add(1)
		}
		return true
	})
	return nil
}

// CometBFT logs "error adding vote" after failed rounds. The cause is a precommit of another round, which was still in
// its queue when the height was decided. CometBFT tries it on the commit, which rightly refuses it. No harm is done.
func TestAPrecommitOfAnotherRoundThatIsQueuedAtACommitIsOnlyLogged(t *testing.T) {
	const victim, sender, otherRound = 0, 1, 50
	w := newNetwork(t, 4)
	log := voteErrorCounter{slog.DiscardHandler, new(atomic.Int32), new(atomic.Int32)}
	w.configs[victim].Logger = slog.New(log)
	var started atomic.Pointer[Engine]
	w.apps[victim].onApply = func(d Decided) error {
		e := started.Load()
		if e == nil {
			return nil
		}
		index, _ := e.validators.GetByAddress(e.addresses[sender])
		vote := &types.Vote{
			Type: cmtproto.PrecommitType, Height: int64(d.Height), Round: otherRound, Timestamp: time.Now().UTC(),
			ValidatorAddress: e.addresses[sender], ValidatorIndex: index,
		}
		vote.Signature = ed25519.Sign(testKey(sender), types.VoteSignBytes("test", vote.ToProto()))
		comet.QueueVote(e.state, vote)
		return nil
	}
	w.start(w.all()...)
	w.reach(2, w.all()...)
	started.Store(w.engines[victim])

	await(t, "the error to be logged, with its cause", func() bool { return log.refused.Load() >= 3 && log.ofAnotherRound.Load() >= 3 })
	w.engines[sender].Stop() // From here on, no block commits without the victim's vote.
	w.reach(w.apps[victim].height()+3, victim, 2, 3)
}
