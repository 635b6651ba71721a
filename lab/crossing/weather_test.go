package crossing

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/devnet/anvil"
	"github.com/halyard-exchange/halyard/internal/testkit"
)

// weather draws the ordinary faults of an EVM endpoint at random, for each request.
type weather struct {
	*rig
	mu           sync.Mutex
	dice         *rand.Rand
	drawn        map[string]int
	stalledUntil map[*provider]time.Time
}

// odds are out of 10,000 requests.
var odds = []struct {
	fault string
	count int
}{{"rate limit", 200}, {"bare status", 100}, {"no result", 100}, {"reset", 100}, {"stale or mixed", 400}, {"silence", 3}, {"stalled finality", 5}}

func (w *weather) draw(p *provider) (fault string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	lot := w.dice.IntN(10_000)
	for _, o := range odds {
		if lot -= o.count; lot < 0 {
			fault = o.fault
			break
		}
	}
	if w.drawn[fault]++; fault == "stalled finality" {
		w.stalledUntil[p] = time.Now().Add(faultTime)
	}
	p.stalled.Store(time.Now().Before(w.stalledUntil[p]))
	return fault
}

func (w *weather) over(p *provider) meddler {
	return func(out http.ResponseWriter, q *rpcRequest) bool {
		switch w.draw(p) {
		case "rate limit":
			io.WriteString(out, `{"jsonrpc":"2.0","id":1,"error":{"code":-32005,"message":"limit exceeded"}}`)
		case "bare status":
			http.Error(out, `{"message":"Too Many Requests"}`, http.StatusTooManyRequests)
		case "no result":
			io.WriteString(out, `{"jsonrpc":"2.0","id":1}`)
		case "reset":
			panic(http.ErrAbortHandler)
		case "silence":
			<-w.Context().Done()
		case "stale or mixed":
			w.age(q)
			return false
		default:
			return false
		}
		return true
	}
}

// age has a request answered from a recent block that it did not name, which may be on either side of the one that it did.
func (w *weather) age(q *rpcRequest) {
	head, _ := w.chain.Node.Number(w.Context(), "eth_blockNumber")
	w.mu.Lock()
	other := fmt.Sprintf("%#x", head-min(head, 1+w.dice.Uint64N(2*anvil.FinalityDepth)))
	w.mu.Unlock()
	if q.asksFor(evm.Latest) {
		q.Params[0] = other
	} else if q.Method == "eth_call" || q.Method == "eth_getTransactionCount" {
		q.Params[1] = other
	}
}

func (s *storm) addWeather() *weather {
	w := &weather{rig: s.rig, dice: rand.New(rand.NewPCG(*seed, 2)), drawn: map[string]int{}, stalledUntil: map[*provider]time.Time{}}
	for _, p := range s.providers {
		p.meddle(w.over(p))
	}
	return w
}

func TestBehindEndpointsThatFailAtRandomAllArrivesAndOnlyForgeriesAreLocked(t *testing.T) {
	s := newStorm(t)
	w := s.addWeather()
	s.run()

	s.setBlockClock(0)
	for _, m := range s.programs {
		m.kill()
	}
	honest := s.view().LastWithdrawal
	for i, m := range s.programs { // each guards alone, and starts only after the batch
		s.forgeOne(testkit.Address("thief"))
		s.install(i)
		s.skip(s.dispute / 2)
		s.awaitLock()
		m.kill()
		s.govern(func(o *contract.Order) { o.KeepWithdrawals = honest })
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	t.Log("requests by fault:", w.drawn)
}

func TestInEachFaultOfTheStormAForgeryIsLocked(t *testing.T) {
	s := newStorm(t)
	s.addWeather()
	s.setBlockClock(0)
	mine := func() { must(t, s.chain.Node.Do(t.Context(), nil, "evm_mine")) }
	for _, fault := range s.faults() {
		for i := range s.programs {
			s.install(i)
		}
		end := sync.OnceFunc(fault())
		s.forgeOne(testkit.Address("thief"))
		s.skip(s.dispute - 4*time.Second)
		if !s.canAnyProgramLock() {
			end()
		}
		s.whileNothingIsMined(func() {
			s.await("the first lock", func() bool { mine(); return s.view().Locked })
			must(t, s.chain.Node.Do(t.Context(), nil, "anvil_reorg", 1, []any{}))
		})
		s.awaitLock()
		end()

		for _, m := range s.programs {
			m.kill()
		}
		s.awaitFinal("the lock", func(v *contract.View) bool { return v.Locked })
		s.govern(func(o *contract.Order) { o.KeepWithdrawals = 0 })
		s.whileNothingIsMined(func() {
			for range lagBlocks + 2*anvil.FinalityDepth { // so that no endpoint shows this forgery to the next programs
				mine()
			}
		})
		s.await("every validator to be back", s.allValidatorsAreCurrent)
	}
}

func (s *storm) canAnyProgramLock() bool {
	for i, m := range s.programs {
		if m.cmd != nil && !m.isCut && !s.providers[i].fails.Load() {
			return true
		}
	}
	return false
}
