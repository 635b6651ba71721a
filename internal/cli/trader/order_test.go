package trader

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// session signs for the maker's account, while the chain goes on committing blocks.
func (m *maker) session() *session {
	ctx := m.t.Context()
	var committing sync.WaitGroup
	committing.Go(func() {
		for ticks := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-ticks {
			m.chain.Commit()
		}
	})
	m.t.Cleanup(committing.Wait)
	cmd := new(cobra.Command)
	cmd.SetContext(ctx)
	return &session{cmd: cmd, out: io.Discard, client: m.connect(testkit.Key("ana")), verifier: client.NewVerifier(m.chain.Genesis), genesis: m.chain.Genesis, timeout: time.Minute}
}

func (m *maker) place(f orderFlags, order envelope.Action) error {
	ctx, cancel := context.WithTimeout(m.t.Context(), time.Minute)
	defer cancel()
	order.Order.Expiry = 0
	return f.place(ctx, m.session(), order)
}

func TestAnOrderThatIsCancelledOnArrivalFails(t *testing.T) {
	m := newMaker(t)
	ahead := unit.ID(unit.TimeOf(time.Now()) + m.chain.Genesis.Rules.NonceAhead - unit.Second)
	m.chain.Commit(testkit.Sign(testkit.Key("ana"), ahead, client.CancelAll()))
	if err := m.place(orderFlags{}, bid(1, 0)); err == nil || !strings.Contains(err.Error(), "was cancelled") || errors.Is(err, ErrDoneInPart) {
		t.Errorf("the command gave: %v", err)
	}
}

// A move that overtakes its order is dropped, and cancels that on its arrival. One that comes too late does nothing.
func TestADroppedMoveIsDoneInPartIfItCancelledTheOldOrder(t *testing.T) {
	for hadEnded, reason := range map[bool]refusal.Code{false: refusal.OrderUnseen, true: refusal.OrderClosed} {
		m := newMaker(t)
		old := m.sign(bid(1, 0))
		m.chain.Commit()
		if hadEnded {
			m.chain.Commit(old)
			m.chain.Commit(m.sign(client.Cancel(old.Nonce)))
		}
		err := m.place(orderFlags{options: optionFlags{parsed: envelope.OnlyWhatIsLeft}}, bid(1, old.Nonce))
		if refusal.CodeOf(err) != reason || errors.Is(err, ErrDoneInPart) == hadEnded {
			t.Errorf("the old order had ended: %v. The command gave: %v", hadEnded, err)
		}
	}
}

func TestAnOrderWhoseBlocksCannotBeReadHasAnUnknownOutcome(t *testing.T) {
	m := newMaker(t)
	ended := client.Result{Outcome: client.Outcome{Cursor: client.Cursor{Height: m.chain.Commit().Header.Height}}}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := m.session().checkSelfTrades(ctx, &envelope.Order{}, 0, ended, ended)
	if !errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, ErrDoneInPart) {
		t.Errorf("the command gave: %v", err)
	}
}

func TestAMarketThatHasNoIndexYetIsRefused(t *testing.T) {
	m := newMaker(t)
	m.chain.Commit()
	s, terms := m.session(), *m.chain.Genesis
	terms.Markets = append(slices.Clone(terms.Markets), terms.Markets[0])
	s.genesis = &terms
	if _, err := s.indexPrice(t.Context(), unit.Market(len(terms.Markets)-1)); refusal.CodeOf(err) != refusal.UnknownMarket {
		t.Errorf("the command gave: %v", err)
	}
}

func TestAShrinkFindsTheMarketOfAnOrderBeyondTheFirstPage(t *testing.T) {
	m := newMaker(t)
	for range 11 {
		m.chain.Commit(m.sign(slices.Repeat([]envelope.Action{bid(1, 0)}, 100)...))
	}
	s, last := m.session(), m.next-1
	right := s.checkMarketOf(t.Context(), last, s.genesis.Markets[0].Name)
	wrong := s.checkMarketOf(t.Context(), last, "OTHER")
	if right != nil || refusal.CodeOf(wrong) != refusal.BadRequest {
		t.Errorf("its own market gave %v, and another %v", right, wrong)
	}
}
