package bridge

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const weiPerEther = 1e18

// metrics are what deploy/bridge-alerts.yml watches.
type metrics struct {
	registry               *prometheus.Registry
	succeeded              *prometheus.GaugeVec
	withdrawalFee          *prometheus.GaugeVec // with no label, so that it is absent until it is known
	failures, transactions *prometheus.CounterVec

	lost prometheus.Gauge

	locked, alarmed, unproved, shortfall, seated, gas, reserve, blockTime, finalTime    prometheus.Gauge
	balance, room, unpaid, overdue, uncredited, held, depositWait, unbatched, outOfStep prometheus.Gauge
}

func newMetrics() *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(m.registry)
	const prefix = "halyard_bridge_"
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	counters := func(name, label, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{label})
	}
	m.succeeded = factory.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + "step_time_seconds", Help: "When each loop last ran without a failure."}, []string{"loop"})
	m.withdrawalFee = factory.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + "withdrawal_fee_usd", Help: "What the ledger charges for a withdrawal."}, nil)
	m.failures = counters("failures_total", "loop", "Steps that failed.")
	m.transactions = counters("transactions_total", "call", "Transactions sent.")
	m.locked = gauge("locked", "1 if the contract is locked.")
	m.alarmed = gauge("alarmed", "1 if the contract holds something that the ledger does not bear out.")
	m.unproved = gauge("unproved", "Numbers in batches that this program has not proved yet.")
	m.shortfall = gauge("shortfall_usd", "How much more is owed than the contract holds, beyond the setting unbacked.")
	m.lost = gauge("rollback_losses_usd", "What rollbacks have let accounts have twice, whether or not it has been made good.")
	m.seated = gauge("seated", "1 if the hot key is one of the contract's signers.")
	m.outOfStep = gauge("out_of_step", "1 if the contract's signers are not the ledger's custodians, in their order.")
	m.gas = gauge("gas_ether", "What the hot key has left for gas.")
	m.reserve = gauge("reserve_ether", "What the hot key keeps for a lock at the going fee. With less, the program relays nothing.")
	m.blockTime = gauge("block_time_seconds", "The time of the EVM node's latest block.")
	m.finalTime = gauge("finalized_time_seconds", "The time of the EVM node's finalized block.")
	m.balance = gauge("balance_usd", "The tokens in the contract.")
	m.room = gauge("room_usd", "What the cap lets out now.")
	m.unpaid = gauge("unpaid_usd", "The payments that are queued in the contract.")
	m.overdue = gauge("overdue_seconds", "How long ago the oldest unpaid withdrawal fell due.")
	m.uncredited = gauge("uncredited_deposits", "Final deposits that the ledger has not been proved to credit.")
	m.held = gauge("held_deposits", "Other deposits, which wait for the key of an API wallet to free itself.")
	m.depositWait = gauge("deposit_wait_seconds", "How long this program has known of the oldest of those.")
	m.unbatched = gauge("unbatched_withdrawals", "Proved withdrawals that are in no batch.")
	return m
}

func (m *metrics) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{}))
	return mux
}

func (p *program) measure(ctx context.Context, s *chainState) error {
	m, v := p.metrics, s.latest
	m.locked.Set(oneIf(v.Locked))
	m.seated.Set(oneIf(s.committee.Seat(contract.Signer.HotKey, p.HotKey.Address()) >= 0))
	m.blockTime.Set(v.Block.Time.Float())
	if s.final != nil {
		m.finalTime.Set(s.final.Block.Time.Float())
	}
	m.balance.Set(dollars(v.Balance))
	m.room.Set(dollars(v.Room))
	var unpaid float64
	var overdue, depositWait time.Duration
	for _, payment := range s.unpaid {
		unpaid += dollars(payment.Amount)
		if !v.IsRefund(payment.Number) {
			overdue = max(overdue, v.Time().Sub(payment.Due))
		}
	}
	m.unpaid.Set(unpaid)
	m.overdue.Set(overdue.Seconds())
	waiting := p.deposits.uncredited()
	uncredited := slices.DeleteFunc(waiting, func(d deposit) bool { return d.isHeld() })
	m.held.Set(float64(len(waiting) - len(uncredited)))
	if len(uncredited) > 0 {
		depositWait = time.Since(uncredited[0].seen)
	}
	m.uncredited.Set(float64(len(uncredited)))
	m.depositWait.Set(depositWait.Seconds())
	m.unbatched.Set(float64(len(p.receipts.runFrom(v.LastWithdrawal, maxReceipts))))

	wei, err := p.EVM.Node.Wei(ctx, p.HotKey.Address())
	if err != nil {
		return err
	}
	m.gas.Set(wei / weiPerEther)
	return nil
}

func dollars(amount unit.Micros) float64 { return float64(amount) / float64(unit.USD) }

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
