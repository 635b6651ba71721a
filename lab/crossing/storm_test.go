package crossing

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/devnet/anvil"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	traders = 50
	// Each fault has its own share of the deposits and of the withdrawals, however slow the machine is.
	perFault, perBlock = 500, 50
	lagBlocks          = 12
	faultTime          = 2 * time.Second
)

const usualSeed = 1

var seed = flag.Uint64("seed", usualSeed, "of the payments through faults; any other also shuffles the faults")

// A storm moves money while things fail.
type storm struct {
	*rig
	dice    *rand.Rand
	clients []*client.Client
	blocked unit.Address
	serial  atomic.Int64 // makes every amount unique
	undone  int          // deposits that reorganisations removed
}

// faults each start something, and return what ends it. Each hits a custodian's side and often a validator too.
func (s *storm) faults() []func() (end func()) {
	kill := func(m *machine) func() { m.kill(); return m.start }
	cut := func(m *machine) func() { m.cut(true); return func() { m.cut(false) } }
	reinstall := func(i int) func() { s.programs[i].kill(); return func() { s.install(i) } }
	wipe := func(m *machine) func() {
		m.kill()
		must(s.T, os.RemoveAll(filepath.Join(m.dir, "data")))
		return m.start
	}
	fail := func(i int) func() {
		s.providers[i].fails.Store(true)
		return func() { s.providers[i].fails.Store(false) }
	}
	lag := func(i int) func() { s.providers[i].lag.Store(lagBlocks); return func() { s.providers[i].lag.Store(0) } }
	all := func(ends ...func()) func() {
		return func() {
			for _, end := range ends {
				end()
			}
		}
	}
	p, v := s.programs, s.validators
	return []func() func(){
		func() func() { return all(kill(p[0])) },
		func() func() { return all(fail(1), kill(v[0])) },
		func() func() { return all(lag(2), lag(3)) },
		func() func() { return all(cut(p[3]), cut(v[1])) },
		func() func() { return all(reinstall(0), reinstall(1), reinstall(2), reinstall(3)) },
		func() func() { return all(fail(0), fail(1), fail(2), fail(3)) },
		func() func() { return all(reinstall(1), wipe(v[2])) },
		func() func() { return all(cut(p[0]), cut(p[2]), lag(1)) },
		func() func() { return all(kill(v[0]), kill(v[1]), kill(v[2]), kill(v[3]), reinstall(2)) },
		func() func() { return all(lag(0), kill(p[3]), cut(v[3])) },
	}
}

func TestTenThousandPaymentsArriveOnceThroughFaults(t *testing.T) { newStorm(t).run() }

func newStorm(t *testing.T) *storm {
	r := newRig(t, plan{validators: 4, custodians: 4, threshold: 3, turn: 600 * time.Millisecond, dispute: time.Hour, blockClock: 10 * time.Minute, cuttable: true})
	return &storm{rig: r, dice: rand.New(rand.NewPCG(*seed, 1)), blocked: testkit.Address("blocked")}
}

func (s *storm) run() {
	r, t := s.rig, s.T
	for i := range r.programs {
		r.install(i)
	}
	r.blockAddress(s.blocked)
	r.send(r.wallet, r.view().Approve(plenty))
	var opening []payment
	for i := range traders {
		s.clients = append(s.clients, r.trader(testkit.Key(fmt.Sprint("trader ", i)), i))
		opening = append(opening, payment{s.clients[i].Account(), 10_000 * unit.USD})
	}
	s.mine(opening, 0)
	r.await("the first deposits", func() bool { return r.equity(s.clients[traders-1].Account()) > 0 })

	began := time.Now()
	faults := s.faults()
	if *seed != usualSeed {
		s.dice.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	}
	for i, fault := range faults {
		var withdrawing sync.WaitGroup
		for trader, c := range s.clients {
			withdrawing.Go(func() { s.withdraw(c, trader+i) })
		}
		s.deposit(perFault / 2)
		end := fault()
		least := time.After(faultTime)
		s.deposit(perFault / 2)
		<-least
		end()
		withdrawing.Wait()
		r.await("every validator to be back", s.allValidatorsAreCurrent)
		v := r.view()
		t.Logf("%v: fault %d is over; %d deposits made, %d settled, %d withdrawals posted",
			time.Since(began).Round(time.Second), i, v.LastDeposit-v.DepositBase, v.LastSettled-v.DepositBase, v.LastWithdrawal)
		if t.Failed() || v.Locked {
			t.Fatalf("locked: %t", v.Locked)
		}
	}
	r.await("nothing to be owed", func() bool {
		v := r.view()
		if v.LastSettled < v.LastDeposit {
			return false
		}
		debts, err := bridge.Owed(t.Context(), r.ledger, v)
		return err == nil && len(debts) == 0
	})
	t.Logf("%v: all has arrived; reorganisations undid %d deposits", time.Since(began).Round(time.Second), s.undone)
	s.audit(10 * perFault)
}

func (s *storm) allValidatorsAreCurrent() bool {
	for _, endpoint := range s.endpoints {
		c, err := client.New(client.Config{Genesis: s.genesis, Endpoints: []string{endpoint}})
		must(s.T, err)
		status, err := c.Status(s.Context())
		if c.Close(); err != nil || status.CatchingUp {
			return false
		}
	}
	return true
}

type payment struct {
	account unit.Address
	amount  unit.Micros
}

func (s *storm) unique(dollars unit.Micros) unit.Micros {
	return dollars*unit.USD + unit.Micros(s.serial.Add(1))
}

// deposit makes that many deposits for good. First it makes some that a reorganisation undoes, along with whatever
// the custodians had in those blocks, so that their numbers go to others.
func (s *storm) deposit(count int) {
	some := func() (list []payment) {
		for range perBlock {
			// A few traders are far busier than the rest, and one deposit in 50 is too small to open its account.
			p := payment{s.clients[s.dice.IntN(1+s.dice.IntN(traders))].Account(), s.unique(100)}
			if s.dice.IntN(50) == 0 {
				p = payment{testkit.Address(fmt.Sprint("stranger ", p.amount)), s.unique(5)}
			}
			list = append(list, p)
		}
		return list
	}
	s.mine(some(), 1+s.dice.IntN(anvil.FinalityDepth))
	s.undone += perBlock
	for range count / perBlock {
		s.mine(some(), 0)
		time.Sleep(blockTime)
	}
}

// mine puts deposits in a block. With a depth, it buries that block so deep, lets the programs see it, and undoes it.
func (s *storm) mine(list []payment, depth int) {
	s.mining.Lock()
	defer s.mining.Unlock()
	ctx, node := s.Context(), s.chain.Node
	for _, p := range list {
		call := s.contract.Deposit(p.account, p.amount)
		must(s.T, node.Do(ctx, nil, "eth_sendTransaction", map[string]any{"from": s.wallet.Key.Address(), "to": call.To, "data": call.Data, "gas": "0x40000"}))
	}
	for range max(1, depth) {
		must(s.T, node.Do(ctx, nil, "evm_mine"))
	}
	if depth > 0 {
		time.Sleep(s.turn / 2)
		must(s.T, node.Do(ctx, nil, "anvil_reorg", depth, []any{}))
	}
}

// withdraw goes on until blocks have proved a trader's share of withdrawals. One whose outcome stays unknown may be extra.
func (s *storm) withdraw(c *client.Client, round int) {
	deadline := time.Now().Add(patience)
	for left := perFault / traders; left > 0 && s.Context().Err() == nil; time.Sleep(blockTime) {
		if time.Now().After(deadline) {
			s.Errorf("%v cannot withdraw", c.Account())
			return
		}
		var actions []envelope.Action
		for ; len(actions) < min(left, 2); round += 7 {
			to := testkit.Address(fmt.Sprint("payee ", round%200)).String()
			if round%97 == 0 {
				to = "IBAN " + strings.Repeat("9", 20)
			} else if round%89 == 0 {
				to = s.blocked.String()
			}
			actions = append(actions, client.Withdraw(s.unique(20), to))
		}
		ctx, cancel := context.WithTimeout(s.Context(), 2*faultTime)
		tickets, _ := c.Send(ctx, actions...) // the tickets tell
		for _, ticket := range tickets {
			if result, err := ticket.First(ctx); err == nil && result.Status == block.Done {
				left--
			}
		}
		cancel()
	}
}
