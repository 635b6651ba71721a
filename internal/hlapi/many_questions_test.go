package hlapi

import (
	"fmt"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// Each question waits for a block that does not come, and there is one more than the socket has room for.
func TestACancelDoesNotWaitBehindManyQuestionsOnItsSocket(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 90, "the cancel waited") {
		return
	}
	const questions, questionWait = 33, 4 * time.Second
	const post = `{"method":"post","id":%d,"request":{"type":%q,"payload":%s}}`
	v := newChain(t).serve(func(s *Server) { s.times.trail = questionWait })
	ask := v.rest(ana, sell(1, 1001))
	state, _ := v.Ledger()
	question := fmt.Sprintf(`{"type":"userFillsByTime","user":"%v","startTime":1,"endTime":%d}`, ana.Address(), millis(state.Time())+1)
	socket := v.dial()
	began := time.Now()
	for id := range questions {
		socket.say(post, id, "info", question)
	}
	socket.say(post, questions, "action", v.sign(ana, cancel(ask.ID(0))).json)
	eventually(t, "the cancel is gossiped", func() bool { return v.Gossiped() == 1 })
	if waited := time.Since(began); waited > questionWait/2 {
		t.Errorf("the cancel waited %v behind the questions", waited)
	}
}
