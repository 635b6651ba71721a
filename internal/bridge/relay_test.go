package bridge

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// withWaitingWithdrawals is a program that proved three an hour ago, and has just seen somebody's batch.
func withWaitingWithdrawals() (*program, *contract.View) {
	p, v := new(program), &contract.View{Block: new(evm.Block), PostedAt: time.Unix(0, 0)}
	p.HotKey, p.Turn.Duration, p.BatchEvery.Duration = testkit.Wallet("hot"), 12*time.Second, time.Minute
	old := receipt{Withdrawal: contract.Withdrawal{Amount: 1}, provedAt: time.Now().Add(-time.Hour)}
	p.receipts.proved = map[uint64]receipt{1: old, 2: old, 3: old}
	p.chain.Store(&chainState{latest: v})
	return p, v
}

func TestAStrangersBatchDoesNotPutOffTheCustodians(t *testing.T) {
	p, v := withWaitingWithdrawals()
	require.True(t, p.isWorthPosting(p.batch(span{Withdrawals: paymentsPerBatch}), v))
}

func TestNoBatchIsSignedThatLeavesOutWhatHasLongWaited(t *testing.T) {
	p, _ := withWaitingWithdrawals()
	p.receipts.put(4, contract.Withdrawal{Amount: 1}, 1)
	for s, want := range map[span]error{{Withdrawals: 1}: errTooShort, {LastWithdrawal: 3, Withdrawals: 1}: errTooShort, {Withdrawals: 3}: nil} {
		_, err := p.sign(s)
		require.Equal(t, want, err, s)
	}
}

// Behind a slow validator a program's readings take seconds, so it has fewer withdrawals ready than its peers.
func TestTheBatchOfAProgramWhoseReadingsAreSlowIsSignedForAWhile(t *testing.T) {
	for _, ownReading := range []time.Duration{0, 6 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			p, _ := withWaitingWithdrawals()
			p.Turn.Duration = 100 * time.Millisecond
			p.receipts.put(4, contract.Withdrawal{Amount: 1}, 1)
			time.Sleep(time.Millisecond)
			began := time.Now()
			time.Sleep(ownReading)
			p.receipts.noteReading(began)
			time.Sleep(12 * time.Second)
			_, err := p.sign(span{Withdrawals: 3})
			require.NoError(t, err, ownReading)

			time.Sleep(20 * time.Second)
			p.receipts.noteReading(time.Now())
			_, err = p.sign(span{Withdrawals: 3})
			require.Equal(t, errTooShort, err, ownReading)
		})
	}
}

func TestADepositThatIsLongCrowdedOutIsRefunded(t *testing.T) {
	p, _ := withWaitingWithdrawals()
	p.deposits.add([]contract.Deposit{{Number: 1}, {Number: 2}}, true)
	busy, now := refusal.Errorf(refusal.RateLimited, "slow down"), time.Now()
	for hours := range time.Duration(2) {
		require.False(t, p.isCrowdedOut(1, busy, now.Add(hours*time.Hour)), "nothing has passed it")
	}
	p.deposits.credited(Credit{Number: 2})
	require.False(t, p.isCrowdedOut(1, busy, now.Add(2*time.Hour)))
	require.True(t, p.isCrowdedOut(1, busy, now.Add(3*time.Hour)))
}

func TestTheLongerNoBatchIsPostedTheSmallerOneIsSigned(t *testing.T) {
	p, v := withWaitingWithdrawals()
	for number := range uint64(paymentsPerBatch) {
		p.receipts.proved[number+1] = p.receipts.proved[1]
	}
	for turns, least := range map[time.Duration]int{0: 16, 2: 16, 3: 8, 9: 2, 12: 1, 100_000: 1} {
		v.PostedAt = v.Time().Add(-turns * p.Turn.Duration)
		_, err := p.sign(span{Withdrawals: least})
		require.NoError(t, err, turns)
		_, err = p.sign(span{Withdrawals: least - 1})
		require.Equal(t, errTooShort, err, turns)
	}
}

func TestASmallerBatchIsOneThatPeersMakeToo(t *testing.T) {
	for _, withdrawals := range []int{0, 1, 20, paymentsPerBatch} {
		for _, refundEvery := range []int{1, 7, 1000} {
			whole := &contract.Batch{Withdrawals: make([]contract.Withdrawal, withdrawals)}
			for i := range depositsPerBatch {
				whole.Refunds = append(whole.Refunds, i%refundEvery == refundEvery-1)
			}
			whole = cutTo(whole, paymentsPerBatch+refundsPerBatch)
			require.Len(t, whole.Withdrawals, withdrawals)
			require.Equal(t, whole, cutTo(whole, sizeOf(whole)))
			for size := 1; size < sizeOf(whole); size++ {
				b := cutTo(whole, size)
				require.LessOrEqual(t, sizeOf(b), size)
				require.Positive(t, sizeOf(b))
				require.GreaterOrEqual(t, len(b.Withdrawals), min(withdrawals, size-size/11), "refunds must not crowd out withdrawals")
				require.Equal(t, b, cutTo(b, paymentsPerBatch+refundsPerBatch))
			}
		}
	}
}
