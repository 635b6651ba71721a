package health

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/protocol/block"
)

var (
	blocks = promauto.NewCounter(prometheus.CounterOpts{Name: "halyard_blocks_total", Help: "Blocks applied."})
	empty  = promauto.NewCounter(prometheus.CounterOpts{Name: "halyard_empty_blocks_total", Help: "Blocks whose proposer found no witnesses in time."})
	rounds = promauto.NewCounter(prometheus.CounterOpts{Name: "halyard_lost_rounds_total", Help: "Consensus rounds that decided nothing."})
	resets = promauto.NewCounter(prometheus.CounterOpts{Name: "halyard_book_resets_total", Help: "Blocks that declared the order book lost."})
	fills  = promauto.NewCounter(prometheus.CounterOpts{Name: "halyard_fills_total", Help: "Fills in the blocks applied."})
	gaps   = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "halyard_block_interval_seconds", Help: "Time between applying one block and the next.",
		Buckets: []float64{.1, .2, .25, .3, .35, .4, .5, .75, 1, 1.5, 2, 3, 5, 10},
	})
)

// CountBlock notes a block that was decided in that round, so long after the one
// before, or 0 if that is not known. An empty block has a zero header.
func CountBlock(header *block.Header, round int32, after time.Duration) {
	blocks.Inc()
	empty.Add(oneIf(header.Height == 0))
	rounds.Add(float64(round))
	resets.Add(oneIf(header.Reset))
	fills.Add(float64(header.Fills.Count))
	if after > 0 {
		gaps.Observe(after.Seconds())
	}
}

// collector exports a fresh Report at each scrape.
type collector func() Report

// Describe sends nothing, since which metrics there are depends on the report.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	r, out := c(), exporter(metrics)
	out.gauge("info", "Always 1.", 1, "name", r.Name, "chain_id", r.ChainID, "version", r.Version)
	if r.Observer != nil {
		out.gauge("observer_serving", "1 if this observer's ledger and order book are current.", oneIf(r.WhyNotReady() == ""))
		out.observer(r.Observer)
	} else {
		out.gauge("voting", "1 if this validator signs votes.", oneIf(r.Ledger.Voting))
		out.gauge("witnessing", "1 if it votes and its order book keeps up.", oneIf(r.Witnessing()))
	}
	out.gauge("backfill_unfinished", "1 while this node fetches blocks, receipts or outcomes that it missed.", oneIf(r.Backfill.Unfinished))
	out.gauge("downstreams", "Observers that follow this node.", float64(r.Downstreams))
	out.machine(r.Machine)
	if r.Started {
		out.chain(r.Ledger, r.Book)
		out.gauge("timelines", "How often operators have restarted the chain, which may have given blocks up.", float64(r.Ledger.Timelines.Count))
		out.network(r.Network)
		out.protocols(&r)
		out.traffic(r.Traffic)
		out.storage(r.Storage)
		out.venue(r.Venue)
	}
	if r.Prices != nil {
		out.prices(r.Prices)
	}
	if r.Work != nil {
		out.work(r.Work)
	}
}

type exporter chan<- prometheus.Metric

func (e exporter) chain(l Ledger, b Book) {
	e.gauge("height", "The ledger's height.", float64(l.Height))
	e.gauge("proven_height", "The highest block known to be decided.", float64(l.Proven))
	e.gauge("block_age_seconds", "Time since the last block was applied, or else since the start.", l.Age.Seconds())
	e.gauge("signer_away", "1 if a remote signer is configured and not connected.", oneIf(l.SignerAway))
	e.gauge("stale_markets", "Markets for which no quorum has lately reported a price.", float64(l.StaleMarkets))
	e.gauge("book_height", "The order book's height, or 0 if there is none.", oneIf(b.Held)*float64(b.Height))
	e.gauge("book_orders", "Orders in the book.", float64(b.Orders))
}

func (e exporter) network(n Network) {
	for _, state := range census.States {
		e.gauge("validators", "Validators, by their state as seen from here.", float64(n.States[state]), "state", string(state))
	}
	e.gauge("peers", "Validators connected to this one.", float64(n.Peers))
	e.gauge("quorum_power", "The power that a block needs.", float64(n.QuorumPower))
	e.gauge("voting_power", "The power of the validators that say that they vote.", float64(n.VotingPower))
	e.gauge("liars", "Validators against which this one holds proof of a lie.", float64(n.Liars))
	e.gauge("books_differing", "Validators that report a book other than the committed one.", float64(n.BooksDiffer))
	e.gauge("passed_over", "1 if most validators do not wait for this one's turns to propose: they suspect it, or its book trails.", oneIf(n.PassedOver))
}

func (e exporter) machine(m Machine) {
	e.gauge("disk_free_bytes", "Room left on the fullest disk that holds data.", float64(m.DiskFreeBytes))
	e.gauge("disk_size_bytes", "The size of that disk.", float64(m.DiskBytes))
	e.gauge("damaged_folders", "How many data/damaged-* folders there are.", float64(m.DamagedFolders))
	e.gauge("clock_ahead_seconds", "This clock less the median peer's, plus the way from that peer.", m.ClockAhead.Seconds())
	e.gauge("clock_wrong", "1 if this validator is not ready, since its clock is too far from most of its peers'.", oneIf(m.ClockIsWrong))
	if !m.CertificateExpires.IsZero() || m.CertificateTrouble != "" {
		const help = "When the API's TLS certificate expires, or 0 if none could be had."
		e.gauge("certificate_expiry_timestamp_seconds", help, float64(max(m.CertificateExpires.Unix(), 0)))
	}
}

func (e exporter) traffic(t Traffic) {
	e.send(prometheus.CounterValue, "outcomes_total", "Outcomes of orders and other actions, in the blocks that the book followed.", float64(t.Outcomes))
	e.send(prometheus.CounterValue, "peer_received_bytes_total", "Bytes received from other validators.", float64(t.ReceivedBytes))
	e.send(prometheus.CounterValue, "peer_sent_bytes_total", "Bytes sent to other validators.", float64(t.SentBytes))
	e.send(prometheus.CounterValue, "gossip_pulls_total", "Requests for gossip that did not arrive unasked.", float64(t.Pulls))
	e.send(prometheus.CounterValue, "gossip_vouched_total",
		"Batches that were taken unverified, on the word of a committed block.", float64(t.Vouched))
	e.gauge("gossip_backlog", "Work in this validator's lane that no block has taken yet.", float64(t.Backlog))
	e.gauge("work_budget", "The work a second that all lanes together may carry.", float64(t.Budget))
	e.gauge("work_lane_rate", "This validator's lane's part of that budget.", float64(t.LaneRate))
	e.gauge("work_demand", "The work a second that traders offer this validator.", float64(t.Demand))
	e.gauge("work_capacity", "The work a second that this validator could verify and match.", float64(t.Capacity))
	e.gauge("cancels_backed_up", "1 if cancels of open orders wait for room in this validator's lane.", oneIf(t.CancelsBackedUp))
	e.gauge("cancel_only", "1 if the newest block is cancel-only.", oneIf(t.CancelOnly))
	e.gauge("gossip_retained_bytes", "Gossip kept for validators that trail.", float64(t.RetainedBytes))
	e.gauge("api_connections", "Open connections to the public API.", float64(t.APIConnections))
}

func (e exporter) gauge(name, help string, value float64, labels ...string) {
	e.send(prometheus.GaugeValue, name, help, value, labels...)
}

// send takes labels as pairs of a name and a value.
func (e exporter) send(kind prometheus.ValueType, name, help string, value float64, labels ...string) {
	var names, values []string
	for i := 0; i < len(labels); i += 2 {
		names, values = append(names, labels[i]), append(values, labels[i+1])
	}
	if metric, err := prometheus.NewConstMetric(prometheus.NewDesc("halyard_"+name, help, names, nil), kind, value, values...); err == nil {
		e <- metric // the only error is a label that is not UTF-8
	}
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
