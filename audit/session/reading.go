package session

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

const (
	pagesPerVisit = 12 // a follower then resumes at another validator
	historySpan   = 4 * wire.Million
	// gapPatience is how long a node that has jumped may take to fetch a height that it skipped.
	gapPatience = 10 * time.Second
)

// read follows the chain, and keeps asking random validators about the present and the past.
func (s *session) read(ctx context.Context) {
	for _, method := range []string{"StreamFills", "StreamOutcomes"} {
		s.tasks.Go(func() { s.follow(ctx, method) })
		s.every(ctx, time.Second, func(ctx context.Context) {
			s.visit(ctx, s.anyServer(), method, s.first+rand.N(s.height.Load()-s.first+1), 2)
		})
	}
	s.every(ctx, time.Second, s.visitSocket)
	s.every(ctx, 50*time.Millisecond, s.askStatus)
	if s.Observers > 0 {
		s.every(ctx, 50*time.Millisecond, func(ctx context.Context) { s.ask(ctx, s.anyValidator(), "GetStatus", fields{}) })
	}
	s.every(ctx, 30*time.Millisecond, s.askAccount)
	s.every(ctx, time.Second, s.askMarkets)
	s.every(ctx, 3*time.Second, s.askEvidence)
	s.every(ctx, 7*time.Second, s.askBlock)
	s.every(ctx, 40*time.Millisecond, func(ctx context.Context) {
		method, request := s.anyQuestion()
		s.ask(ctx, s.anyServer(), method, request)
	})
}

// follow reads every height in order. It passes over one only if the nodes keep saying that they have not kept it.
func (s *session) follow(ctx context.Context, method string) {
	var missing gap
	for due := s.first; sleep(ctx, 10*time.Millisecond); {
		next, last := s.visit(ctx, s.anyServer(), method, due, pagesPerVisit)
		if next > due {
			due = next
			missing = gap{}
		} else if strings.Contains(last.Error, "not_kept") {
			missing.noteRefusal(time.Now())
			if missing.isFinal(time.Now(), len(s.Servers())) {
				s.askWholeBlock(ctx, due)
				due++
				missing.refusals = 0
			}
		}
	}
}

// A gap is a run of heights that nodes say they have not kept.
type gap struct {
	met      time.Time // when its first height was first refused
	refusals int       // of the height that is due
}

func (g *gap) noteRefusal(now time.Time) {
	if g.met.IsZero() {
		g.met = now
	}
	g.refusals++
}

// isFinal reports whether to give up on the height that is due.
func (g *gap) isFinal(now time.Time, servers int) bool {
	return g.refusals > 2*servers && now.Sub(g.met) > gapPatience
}

func (s *session) visit(ctx context.Context, validator int, method string, from int64, pages int) (int64, *record.Call) {
	request := fields{"from": wire.Cursor{Height: wire.Int(from)}, "format": "FORMAT_PROVED"}
	if method == "StreamFills" {
		request["markets"] = []string{s.market.Name}
	} else {
		request["accounts"], request["complete"] = s.addresses, true
	}
	c := newCall(validator, method, request)
	c.Height = from
	return s.stream(ctx, *c, pages, func(page *record.Call) bool { return s.proves(ctx, page) })
}

func (s *session) proves(ctx context.Context, c *record.Call) bool {
	var page wire.Page
	if !decode(c, &page) {
		return false
	}
	if c.Method == "StreamFills" {
		got, err := s.verifier.ProveFills(page, c.Height)
		if err == nil && s.needsBody(got.Block) {
			s.tasks.Go(func() { s.askWholeBlock(ctx, c.Height) })
		}
		return err == nil
	}
	_, err := s.verifier.ProveOutcomes(page, c.Height, s.addresses)
	if err == nil {
		raise(&s.followed, c.Height)
	}
	return err == nil
}

// needsBody reports whether a block can be judged only with its body: one that is
// cancel-only and has fills, or one that follows a long gap and is not cancel-only.
func (s *session) needsBody(b *wire.Block) bool {
	lastCut := s.lastCut.Load()
	raise(&s.lastCut, b.Time)
	if b.CancelOnly {
		return b.Fills.Count > 0
	}
	return lastCut != 0 && b.Time-lastCut > s.genesis.Rules.HaltGap
}

func (s *session) askStatus(ctx context.Context) {
	var status struct{ Height wire.Int }
	if v := s.anyServer(); decode(s.ask(ctx, v, "GetStatus", fields{}), &status) && !s.Liar(v) {
		raise(&s.height, int64(status.Height))
	}
}

// askAccount is also how the audit learns the index of each height.
func (s *session) askAccount(ctx context.Context) {
	var a struct {
		Height    wire.Int
		Positions []struct{ IndexPrice wire.Decimal }
	}
	v := s.anyServer()
	if decode(s.ask(ctx, v, "GetAccount", fields{"account": oneOf(s.addresses...)}), &a) &&
		!s.Liar(v) && len(a.Positions) > 0 && int64(a.Height) >= s.height.Load() {
		s.index.Store(int64(a.Positions[0].IndexPrice / s.market.Tick))
	}
}

// askMarkets asks several at once, so that some answer as of the same height.
func (s *session) askMarkets(ctx context.Context) {
	for range 3 {
		s.tasks.Go(func() { s.ask(ctx, s.anyServer(), "GetMarkets", fields{}) })
	}
}

// askBlock fetches one whole. At the peak it is over a megabyte, so few are.
func (s *session) askBlock(ctx context.Context) {
	height := max(s.first, s.height.Load()-2)
	s.ask(ctx, s.anyServer(), "GetBlock", fields{"height": height, "format": "FORMAT_PROVED", "headerOnly": true, "withTxs": true})
}

// askWholeBlock fetches a block's body and its fills in every market, from the first honest validator that gives them.
func (s *session) askWholeBlock(ctx context.Context, height int64) {
	request := fields{"height": height, "format": "FORMAT_PROVED", "withTxs": true}
	for sleep(ctx, 100*time.Millisecond) {
		v := s.anyServer()
		if !s.Liar(v) && decode(s.ask(ctx, v, "GetBlock", request), &struct{}{}) {
			return
		}
	}
}

// askEvidence has a validator back one of its accusations.
func (s *session) askEvidence(ctx context.Context) {
	type lie struct {
		Validator int
		Kind      string
	}
	var list struct{ Lies []lie }
	v := s.anyValidator()
	decode(s.ask(ctx, v, "ListLies", fields{}), &list)
	lies := slices.DeleteFunc(list.Lies, func(l lie) bool { return l.Kind != wire.InvalidProposal && l.Kind != wire.DoubleVote })
	if len(lies) > 0 {
		l := oneOf(lies...)
		s.ask(ctx, v, "GetEvidence", fields{"validator": l.Validator, "kind": l.Kind})
	}
}

// anyQuestion draws one. Half of those about history are about its last few seconds.
func (s *session) anyQuestion() (method string, request fields) {
	account, zero := oneOf(s.addresses...), s.zero.UnixMicro()
	from := oneOf(now()-historySpan/2, zero+rand.N(max(1, now()-zero))) / 1000 * 1000
	span := fields{"from": from, "to": from + historySpan, "limit": 5000, "oldestFirst": true}
	order, withdrawal := s.anySent(wire.Place), s.anySent(wire.Withdraw)
	switch rand.N(20) {
	case 0, 1, 2:
		return "ListAccountFills", fields{"account": account, "range": span}
	case 3, 4, 5:
		return "ListOrders", fields{"account": account, "range": span}
	case 6, 7:
		return "ListTransfers", fields{"account": account, "range": span}
	case 8, 9:
		return "GetOpenOrders", fields{"account": account}
	case 10, 11:
		return "GetDepth", fields{"market": s.market.Name, "levels": 10000}
	case 12, 13:
		return "GetOrder", fields{"account": order.account, "id": order.id}
	case 14:
		return "GetWithdrawal", fields{"account": withdrawal.account, "id": withdrawal.id}
	case 15:
		return "ListLies", fields{}
	case 16, 17:
		return "/info", fields{"type": "orderStatus", "user": order.account, "oid": order.id}
	}
	return "/info", fields{"type": "userFillsByTime", "user": account, "startTime": from / 1000, "endTime": (from + historySpan) / 1000}
}

// recount asks one validator for every fill of the guests' market, going on while it has more.
func (s *session) recount(ctx context.Context, validator int) {
	for from := (wire.Cursor{Height: wire.Int(s.first)}); ; {
		var list struct {
			Next wire.Cursor
			More bool
		}
		request := fields{"from": from, "markets": []string{s.market.Name}, "format": "FORMAT_CANONICAL"}
		if decode(s.ask(ctx, validator, "ListFills", request), &list) {
			if from = list.Next; !list.More {
				return
			}
		} else if !sleep(ctx, time.Second) {
			return
		}
	}
}
