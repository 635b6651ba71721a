package hlapi

import (
	"net/http"
	"testing"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestANodeThatIsBehindDeniesNoCoin(t *testing.T) {
	v := newChain(t).serve()
	for behind, code := range map[bool]string{false: "unknown_market", true: "catching_up"} {
		v.Behind.Store(behind)
		v.info(`{"type":"l2Book","coin":"KITE"}`).has("code", code)
	}
	v.Behind.Store(true)
	socket := v.dial().say(`{"method":"subscribe","subscription":{"type":"trades","coin":"KITE"}}`)
	socket.next().says("data", "catching_up")
}

func TestARepeatIsReplayedAfterItsMarketHasBeenSettled(t *testing.T) {
	c := newChain(t, func(g *genesis.Genesis) { testkit.WithOperators(g) })
	v := c.serve(func(s *Server) { s.lookups = rate.NewLimiter(0, 0) })
	v.rest(ana, sell(1, 1000))
	filled := v.rest(ben, buy(1, 1000))
	v.Enact(charter.Amendment{Settlements: charter.Settlements{{Name: "M0", Price: 1000 * unit.USD}}})
	v.commit()
	v.post("/exchange", filled.json).is(http.StatusOK).has("code", "replayed")
	v.post("/exchange", v.sign(ben, buy(1, 1000)).json).is(http.StatusOK).has("code", "unknown_market")
}
