package crossing

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const rollbacks, rollbackTraders = 3, 4

// A rollbackStorm moves money while the ledger goes back. Each trader withdraws only to a payee of its own.
type rollbackStorm struct {
	*storm
	paidIn   map[unit.Address]unit.Micros
	madeGood unit.Micros
	hoard    hoard
}

func payeeOf(account unit.Address) unit.Address {
	return testkit.Address(fmt.Sprint("payee of ", account))
}

func TestThroughRollbacksAtRandomPointsTheContractLacksOnlyWhatIsListed(t *testing.T) {
	s := newRollbackStorm(t, 3)
	for round := range rollbacks {
		s.trade(s.dice.IntN(4), true)
		s.backUp()
		s.trade(6+s.dice.IntN(10), true)
		if isTold := round%2 == 0; isTold {
			s.lock()
		}
		s.install(s.dice.IntN(len(s.programs)))
		s.rollBack()
		s.trade(s.dice.IntN(4), false)
		s.settle()
		s.trade(6, true)
		s.awaitRest()
		s.checkBooks()
	}
	require.NotZero(t, s.madeGood, "no rollback gave up a payment")
}

// Bug 4282. The second and third rollbacks each undo what the programs did to put the last one right.
func TestThroughRollbacksThatUndoEachOthersRepairsTheContractLacksOnlyWhatIsListed(t *testing.T) {
	s := newRollbackStorm(t, 4)
	s.backUp()
	s.trade(8+s.dice.IntN(4), true)
	s.awaitRest()
	for again := range rollbacks {
		s.lock()
		s.rollBack()
		if keepsThisTimeline := again == 1; keepsThisTimeline {
			s.backUp()
		}
		s.trade(2+s.dice.IntN(4), false)
		s.settle()
		s.trade(s.dice.IntN(4), true)
		s.awaitRest()
		s.checkBooks()
	}
	require.NotZero(t, s.hoard.giveBacks(), "no rollback gave up a give-back")
}

// rollBack has a courier keep all that the ledger has credited, and bring it again afterwards.
func (s *rollbackStorm) rollBack() {
	s.hoard.gather(s.rig)
	s.rig.rollBack()
	s.connect()
	s.hoard.replay(s.rig)
}

func newRollbackStorm(t *testing.T, stream uint64) *rollbackStorm {
	r := newRig(t, plan{
		validators: 1, custodians: 4, threshold: 3, turn: 400 * time.Millisecond, dispute: time.Hour,
		blockClock: 10 * time.Minute, ledgerBlock: 100 * unit.Millisecond, cuttable: true,
	})
	s := &rollbackStorm{storm: &storm{rig: r, dice: rand.New(rand.NewPCG(*seed, stream))}, paidIn: map[unit.Address]unit.Micros{}}
	for i := range r.programs {
		r.install(i)
	}
	r.send(r.wallet, r.view().Approve(plenty))
	s.connect()
	for _, c := range s.clients {
		s.payIn(payment{c.Account(), 10_000 * unit.USD})
	}
	r.awaitRest()
	return s
}

func (s *rollbackStorm) connect() {
	for _, c := range s.clients {
		c.Close()
	}
	s.clients = nil
	for i := range rollbackTraders {
		s.clients = append(s.clients, s.trader(testkit.Key(fmt.Sprint("trader ", i)), 0))
	}
}

func (s *rollbackStorm) payIn(list ...payment) {
	s.mine(list, 0)
	for _, p := range list {
		s.paidIn[p.account] += p.amount
	}
}

// trade makes a deposit, a refund and some withdrawals at each step. Their amounts often repeat, as they do when traders try again.
func (s *rollbackStorm) trade(steps int, deposits bool) {
	for range steps {
		c := s.clients[s.dice.IntN(len(s.clients))]
		if deposits {
			s.payIn(payment{c.Account(), s.unique(100)}, payment{testkit.Address(fmt.Sprint("stranger ", s.serial.Load())), s.unique(5)})
		}
		actions := []envelope.Action{client.Withdraw(s.unique(20), payeeOf(c.Account()).String()), client.Withdraw(unit.Micros(30+s.dice.IntN(2))*unit.USD, "IBAN")}
		s.dice.Shuffle(len(actions), func(i, j int) { actions[i], actions[j] = actions[j], actions[i] })
		for _, action := range actions {
			s.await("a withdrawal", func() bool { _, err := c.Do(s.Context(), action); return err == nil })
		}
		time.Sleep(time.Duration(s.dice.Int64N(int64(4 * blockTime))))
	}
}

// settle does what the runbook asks of the custodians, who send the contract only what the programs report.
func (s *rollbackStorm) settle() {
	s.await("the lock", func() bool {
		_, isLocked := s.try("bridge lock --wallet %s.key", hotName("founder", 0)) // A program's own may overtake it.
		return isLocked
	})
	s.awaitCredits()
	var lost unit.Micros
	for _, loss := range s.books().Losses {
		lost += loss.Amount
	}
	s.makeGood(lost - s.madeGood)
	s.madeGood = lost
	for i := range s.programs {
		s.await("a program to report that, and no shortfall", func() bool {
			return s.dollarsIn(i, "rollback_losses_usd") == lost && s.dollarsIn(i, "shortfall_usd") == 0
		})
	}
	s.sendDraft(0, "not locked")
}

// checkBooks requires that each trader has what it paid in, and what is listed as its loss, and that the contract backs that.
func (s *rollbackStorm) checkBooks() {
	extra := map[unit.Address]unit.Micros{}
	for _, loss := range s.books().Losses {
		extra[loss.Account] += loss.Amount
	}
	var accounts, kept unit.Micros
	for _, c := range s.clients {
		account := c.Account()
		equity := s.equity(account)
		require.Equal(s.T, s.paidIn[account]+extra[account], equity+s.tokens(payeeOf(account)), "%v", account)
		accounts, kept = accounts+equity, kept+s.paidIn[account]
	}
	require.Equal(s.T, accounts, s.view().Balance)
	require.Equal(s.T, plenty-kept, s.tokens(s.wallet.Key.Address()), "each stranger's deposit has been refunded once")
	s.Logf("the losses so far are %v USD, and the refund account has %v", s.madeGood, s.equity(bridge.RefundAccount))
}

// dollarsIn reads one of a program's metrics. It is negative if there is none.
func (r *rig) dollarsIn(program int, metric string) unit.Micros {
	var dollars float64
	_, value, _ := strings.Cut(r.metrics(program), "\nhalyard_bridge_"+metric+" ")
	if _, err := fmt.Sscan(value, &dollars); err != nil {
		return -1
	}
	return unit.Micros(math.Round(dollars * float64(unit.USD)))
}
