package hosts

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/lab/judge/report"
	timings "github.com/halyard-exchange/halyard/lab/judge/timing"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// headStart is the time between the end of the preload and time 0, in which every
	// machine hears of it.
	headStart = time.Second
	// auditLead is how far the final height is put beyond the last that was sampled.
	auditLead = 6 * unit.Second
	// traceTimeout bounds the wait for the validators' traces when the load ends. They are fetched again with the rest.
	traceTimeout = 20 * time.Second
)

// collect keeps the machines in step, and writes the record of the whole run in me.Dir.
func (me *member) collect(ctx context.Context) (*report.Report, error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	founded.post(me.board, me.began)
	ideal := report.PlayIdeal(ctx, me.workload)
	g, err := me.genesis(ctx)
	if err != nil {
		return nil, err
	}
	log, err := record.Create(me.Dir, me.workload, g)
	if err != nil {
		return nil, err
	}
	defer log.Close() // for the early returns; merge checks its own Close
	if err := errors.Join(network.ClearRecord(me.Dir), report.Remove(me.Dir)); err != nil {
		return nil, err
	}
	watch := me.watch(ctx, abort)
	defer watch.stop()

	t, err := me.begin(ctx, watch)
	if err != nil {
		return nil, err
	}
	order := network.FaultOrder(me.workload, g, t.Height)
	for _, chore := range me.chores(order) {
		me.Say("%s", chore)
	}
	run := &record.Run{Dir: me.Dir, Workload: me.workload, Genesis: g, Zero: unit.TimeOf(t.Zero)}
	clients, err := me.merge(ctx, run, order, log, ideal)
	if err != nil {
		return nil, err
	}
	drained.post(me.board, nothing{})
	watch.poll(ctx)
	samples := watch.samples()
	origin := watch.origin()
	figures := sync.OnceValues(func() (*report.Report, error) {
		r, err := clients.Report(samples, origin)
		if err == nil {
			me.Figures(r)
		}
		return r, err
	})
	go figures() // so that no machine waits for the ideal engine
	if err := me.timeEarly(ctx, watch, clients, order, origin); err != nil {
		me.Say("where the time went is not known yet: %v", err)
	}

	ends, err := me.end(ctx, watch, g.Rules.BlockInterval)
	if err != nil {
		return nil, err
	}
	applied := me.joinRecords(ends, watch.troubles(), order, t.Zero)
	applied.Origin, applied.Clocks = origin, watch.allClocks()
	if err := record.WriteNetwork(me.Dir, applied, watch.samples()); err != nil {
		return nil, err
	}
	gathered.post(me.board, nothing{})
	me.Say("the record is whole, and no other machine is needed any more")
	return figures()
}

// timeEarly writes the tables of where the time went as soon as the load is over, since the rest of the record can take minutes.
func (me *member) timeEarly(ctx context.Context, watch *watcher, clients *report.Clients, order []int, origin record.Origin) error {
	traces := make([][]string, len(me.hosts))
	for i, m := range me.hosts {
		for _, v := range m.validators {
			if !me.workload.Network.IsObserver(v) {
				traces[i] = append(traces[i], record.TracePath("", v))
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, traceTimeout)
	defer cancel()
	soFar := &record.Network{Origin: origin, Clocks: watch.allClocks(), FaultOrder: order, Failure: "the record was never gathered"}
	if err := errors.Join(me.fetch(ctx, traces), clients.WriteCrossings(me.Dir), record.WriteNetwork(me.Dir, soFar, watch.samples())); err != nil {
		return err
	}
	if _, err := timings.Write(me.Dir); err != nil {
		return err
	}
	me.Say("%s shows where the time went", filepath.Join(me.Dir, timings.File))
	return nil
}

// begin sees the validators started and the book preloaded, and sets time 0.
func (me *member) begin(ctx context.Context, watch *watcher) (t timing, err error) {
	w := me.workload
	me.Say("waiting for %d validators on %d machines: scale %v, seed %d, %v of load", w.Network.Validators, len(me.hosts), w.Scale, w.Seed, w.Duration())
	if _, err := started.awaitAll(ctx, me, me.hosts); err != nil {
		return t, err
	}
	open.post(me.board, nothing{})
	me.Say("preloading %d orders from %d machines", w.Book.RestingOrders, len(me.shards))
	if _, err := preloaded.awaitAll(ctx, me, me.shards); err != nil {
		return t, err
	}
	t = timing{time.Now().Add(headStart), watch.progress().Height}
	if me.ZeroAfter != 0 {
		if needed := t.Zero.Sub(me.began); needed > me.ZeroAfter {
			return t, fmt.Errorf("time 0 was to be %v after the start, but the preload ended after %v", me.ZeroAfter, needed.Round(time.Second))
		}
		t.Zero = me.began.Add(me.ZeroAfter)
	}
	timed.post(me.board, t)
	me.Timed(t.Zero)
	me.Say("time 0 is %s, %v after the start", t.Zero.UTC().Format("15:04:05.000 MST"), t.Zero.Sub(me.began).Round(time.Second))
	return t, nil
}

// merge follows the shards' logs to their ends, writing them as one and working out
// their figures as it goes. It closes log.
func (me *member) merge(
	ctx context.Context, run *record.Run, faultOrder []int, log *record.Writer, ideal report.Ideal,
) (*report.Clients, error) {
	if err := log.SetZero(run.Zero); err != nil {
		return nil, err
	}
	var logs []io.Reader
	for _, m := range me.shards {
		body, err := me.get(ctx, m, logPath)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		logs = append(logs, body)
	}
	clients, err := report.ReadClients(ctx, run, faultOrder, log.Tee(record.Merge(logs...)), ideal)
	if err := errors.Join(context.Cause(ctx), err, log.Close()); err != nil {
		return nil, err
	}
	cpu, err := played.awaitAll(ctx, me, me.shards)
	var uses []string
	for i, m := range me.shards {
		uses = append(uses, fmt.Sprintf("%s %.1f", m.name, cpu[i].Seconds()/me.workload.Duration().Seconds()))
	}
	me.Say("the load is over; cores that the lab used on each client machine: %s", strings.Join(uses, ", "))
	return clients, err
}

// end has every validator audited at one height and stopped, and fetches what the hosts saved.
func (me *member) end(ctx context.Context, watch *watcher, blockInterval unit.Time) ([]hostRecord, error) {
	me.Say("waiting for every validator to catch up, then saving what each one serves")
	if _, err := caughtUp.awaitAll(ctx, me, me.hosts); err != nil {
		return nil, err
	}
	watch.poll(ctx)
	aimed.post(me.board, watch.progress().Height+unit.Height(auditLead/blockInterval))
	lists, err := served.awaitAll(ctx, me, me.hosts)
	if err != nil {
		return nil, err
	}
	watch.stop()
	watch.poll(ctx)
	audited.post(me.board, nothing{})
	if _, err := restarted.awaitAll(ctx, me, me.hosts); err != nil {
		return nil, err
	}
	released.post(me.board, nothing{})
	ends, err := stopped.awaitAll(ctx, me, me.hosts)
	if err != nil {
		return nil, err
	}
	for i := range lists {
		lists[i] = append(lists[i], ends[i].Logs...)
	}
	return ends, me.fetch(ctx, lists)
}

// joinRecords makes one account of the faults and failures out of every host's.
func (me *member) joinRecords(ends []hostRecord, failures []string, order []int, zero time.Time) *record.Network {
	all := &record.Network{FaultOrder: order}
	for i, f := range me.workload.Faults {
		applied := record.Fault{Kind: f.Kind, Validators: f.Slice(order)}
		if f.From < f.To {
			applied.Began, applied.Ended = unit.TimeOf(zero.Add(f.At)), unit.TimeOf(zero.Add(min(f.End(), me.workload.Duration())))
		}
		due := applied.Began
		for _, m := range me.hostsOf(applied.Validators) {
			switch end := ends[slices.Index(me.hosts, m)]; {
			case f.Kind == workload.PowerLoss && end.Resumed < due:
				failures = append(failures, fmt.Sprintf("%s did not lose power for fault %d", m.name, i+1))
			case end.Resumed == 0: // or else it has forgotten what it did before
				applied.Began = max(applied.Began, end.Network.Faults[i].Began)
			}
		}
		all.Faults = append(all.Faults, applied)
	}
	for i, end := range ends {
		all.Relays.Add(end.Network.Relays)
		all.Restarts = append(all.Restarts, end.Network.Restarts...)
		if end.Network.Failure != "" {
			failures = append(failures, me.hosts[i].name+": "+end.Network.Failure)
		}
	}
	all.Failure = strings.Join(failures, "\n")
	return all
}
