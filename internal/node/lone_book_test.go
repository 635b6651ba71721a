package node

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The others wait over 3 s for a cut that they cannot witness, and would vote for an empty block at once.
func TestTheOnlyValidatorWithABookOffersAnEmptyBlockAfterAHalt(t *testing.T) {
	const validators, head, round, halt = 4, 361, 2, 17 * time.Second
	m := hostedMonitor(t, validators)
	m.voter.Head.Store(voter.Head{Height: head, State: m.voter.Head.Load().State})
	m.started = time.Now().Add(-halt)
	for peer := unit.Validator(1); peer < validators; peer++ {
		if height := m.gossip.BookHeight(peer); height != 0 {
			t.Fatalf("validator %d claims the book of block %d", peer, height)
		}
	}

	// The earlier proposers were down, or declined for want of a book.
	m.Expect(engine.Turn{Rota: m.turn().Rota, Height: head + 1, Round: round, Excused: round})
	if !m.newApp().givesUpOnCuts(head+1, round) {
		t.Errorf("%v after the last block, it offers a cut that no peer can witness", halt)
	}
}
