package hlapi

import (
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// buggyBook panics while its bug is on.
type buggyBook struct {
	Node
	bug *atomic.Bool
}

func (n buggyBook) OpenOrders(account unit.Address) ([]match.OpenOrder, unit.Height, error) {
	if n.bug.Load() {
		panic("a planted bug")
	}
	return n.Node.OpenOrders(account)
}

func TestABugInTheFeedEndsItsSocketsAndNotTheValidator(t *testing.T) {
	bug := new(atomic.Bool)
	v := newChain(t).serve(func(s *Server) { s.Node, s.Logger = buggyBook{s.Node, bug}, slog.New(slog.DiscardHandler) })
	socket := v.dial().subscribe(`{"type":"openOrders","user":"%v"}`, ana.Address())
	bug.Store(true)
	v.commit()
	socket.closes("catching_up")

	bug.Store(false)
	socket = v.dial().subscribe(`{"type":"orderUpdates","user":"%v"}`, ana.Address())
	order := v.rest(ana, buy(1, 990))
	socket.next().has("data.0.order.oid", order.Nonce)
}

// Terms that are too few stand for a bug. The history reads them too, and so meets it as well.
func TestABugInReadingABlockCostsItsAnswersAndTheHistoryButNotTheValidator(t *testing.T) {
	v := newChain(t).serve(impatient, func(s *Server) { s.Logger = slog.New(slog.DiscardHandler) })
	lost := v.send(v.sign(ana, buy(1, 990, ioc)))
	r := v.Decide()
	v.Archive.PublishBook(r.Header.Height, r.Statements, []match.Terms{}, r.Depth)
	eventually(t, "the history refuses", func() bool { return v.about(ana, "userFills").status == http.StatusServiceUnavailable })

	answer := v.send(v.sign(ana, buy(1, 990)))
	v.Commit()
	(<-answer).has("status", "ok")

	v.Pass(2 * hour)
	v.Commit()
	(<-lost).has("code", unknownOutcome)
}
