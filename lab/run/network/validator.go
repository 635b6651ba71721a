package network

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"
	psprocess "github.com/shirou/gopsutil/v4/process"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	sampleInterval = time.Second
	statusTimeout  = 2 * time.Second
	stopGrace      = 20 * time.Second
)

// A validator is one member of the network, through all its restarts. It may be an observer.
type validator struct {
	index  int           // of the node
	seat   int           // the same, until an heir takes over
	heir   *validator    // nil if it has none, or that has taken over; guarded by Network.imposing
	hosts  [2]redirected // of api and admin
	home   config.Home   // only its Dir is set
	launch func() (*process, error)
	api    halyardv1connect.ExchangeClient // direct: the lab's own questions meet no delay or fault
	admin  halyardv1connect.AdminClient

	accountSamples []*halyardv1.GetAccountResponse // written under mu during Run, and read after it
	firstStart     time.Duration                   // how long it took; 0 if this machine has lost power since

	mu           sync.Mutex
	process      *process // nil while it is down
	paused       bool
	harmed       harm          // since it last ran
	pastCPU      time.Duration // of its earlier lives
	pastReceived uint64
	pastSent     uint64
	pastServed   uint64
	latest       record.Sample
	samples      []record.Sample
}

func (v *validator) isHeir() bool { return v.seat != v.index }

// port is v's own of that kind.
func (v *validator) port(p port) port {
	if v.isHeir() {
		return p + ofHeir
	}
	return p
}

// suffer starts, kills, wipes, freezes or thaws the validator to match a.
func (v *validator) suffer(a ailments) (err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.process != nil && v.process.hasExited() {
		v.kill()
	}
	if a.down {
		v.kill()
		if a.disk == v.harmed {
			return nil
		}
		v.harmed = a.disk
		return v.inflict(a.disk)
	}
	if v.harmed = unharmed; v.process == nil {
		if v.process, err = v.launch(); err != nil {
			return err
		}
	}
	if a.paused && !v.paused {
		v.process.signal(syscall.SIGSTOP)
	} else if !a.paused && v.paused {
		v.process.signal(syscall.SIGCONT)
	}
	v.paused = a.paused
	return nil
}

// kill needs v.mu.
func (v *validator) kill() {
	if v.process != nil {
		v.pastCPU += v.process.kill()
		v.pastReceived = v.latest.Received
		v.pastSent = v.latest.Sent
		v.pastServed = v.latest.Served
		v.process, v.paused, v.latest.Up = nil, false, false
	}
}

// stop ends the validator for good, politely if asked to.
func (v *validator) stop(politely bool) (err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if politely && v.process != nil && !v.paused {
		err = v.process.terminate(stopGrace)
	}
	if v.kill(); v.heir != nil {
		return errors.Join(err, v.heir.stop(politely))
	}
	return err
}

func (v *validator) status(ctx context.Context) (*halyardv1.GetStatusResponse, error) {
	return ask(ctx, statusTimeout, v.api.GetStatus, &halyardv1.GetStatusRequest{})
}

// ask makes one API call, within timeout. It slows down if this address is asking too often.
func ask[Q, A any](ctx context.Context, timeout time.Duration,
	call func(context.Context, *connect.Request[Q]) (*connect.Response[A], error), question *Q,
) (*A, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answer, err := call(ctx, connect.NewRequest(question))
	for connect.CodeOf(err) == connect.CodeResourceExhausted && !tooLarge(err) && watch.Sleep(ctx, 10*time.Millisecond) == nil {
		answer, err = call(ctx, connect.NewRequest(question))
	}
	if err != nil {
		return nil, err
	}
	return answer.Msg, nil
}

// watch samples the validator until ctx ends.
func (v *validator) watch(ctx context.Context) {
	for next := time.Now(); watch.Sleep(ctx, time.Until(next)) == nil; {
		next = time.Now().Add(sampleInterval)
		v.mu.Lock()
		asked := v.process
		v.mu.Unlock()
		status, _ := v.status(ctx) // no answer is a finding, not a failure
		if ctx.Err() == nil {
			v.note(asked, status)
		}
	}
}

// note adds a sample. status is the answer of the process asked, or nil.
func (v *validator) note(asked *process, status *halyardv1.GetStatusResponse) {
	v.mu.Lock()
	defer v.mu.Unlock()
	s := v.latest
	s.At, s.Validator, s.RSS = unit.TimeOf(time.Now()), v.index, 0
	s.CPU, s.Host = max(s.CPU, v.pastCPU), readHost(v.home.Dir)
	if v.process != nil {
		if cpu, rss, err := usage(v.process.cmd.Process.Pid); err == nil {
			s.CPU, s.RSS = v.pastCPU+cpu, rss
		}
	}
	if s.Up = status != nil && asked == v.process; s.Up {
		s.Received = v.pastReceived + status.ReceivedBytes
		s.Sent = v.pastSent + status.SentBytes
		s.Served = v.pastServed + status.ServedBytes
		s.Height, s.BookHeight = unit.Height(status.Height), unit.Height(status.BookHeight)
		s.Resting, s.BookDigest = status.BookOrders, status.BookDigest
		s.HasBook, s.Voting = status.HasBook, atWork(status)
		heard := status.GetGossip()
		s.Gossip = record.Gossip{
			Batches: heard.GetBatches(), Bytes: heard.GetBytes(), DistinctBatches: heard.GetDistinctBatches(), DistinctBytes: heard.GetDistinctBytes(),
		}
		s.LedgerRecords, s.Milestones = status.LedgerRecords, nil
		for _, m := range status.Milestones {
			s.Milestones = append(s.Milestones, record.Milestone{Name: m.Name, Count: m.Count, Total: unit.Time(m.TotalUs)})
		}
	}
	v.latest, v.samples = s, append(v.samples, s)
}

// atWork reports whether a validator votes, or an observer answers.
func atWork(status *halyardv1.GetStatusResponse) bool {
	return status.GetVoting() || status.GetObserver() && !status.GetCatchingUp()
}

func (v *validator) sample() record.Sample {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.latest
}

func (v *validator) samplesAfter(t unit.Time) []record.Sample {
	v.mu.Lock()
	defer v.mu.Unlock()
	first := len(v.samples)
	for first > 0 && v.samples[first-1].At > t {
		first--
	}
	return v.samples[first:] // they are only ever appended to
}

func usage(pid int) (cpu time.Duration, rss uint64, err error) {
	p := psprocess.Process{Pid: int32(pid)}
	times, err := p.Times()
	if err != nil {
		return 0, 0, err
	}
	memory, err := p.MemoryInfo()
	if err != nil {
		return 0, 0, err
	}
	return time.Duration((times.User + times.System) * float64(time.Second)), memory.RSS, nil
}

// lagging says why s is not that of a validator fully at work with its book at
// height or beyond. It is nil if it is.
func lagging(s record.Sample, height unit.Height) error {
	switch {
	case !s.Up:
		return errors.New("does not answer")
	case !s.HasBook:
		return fmt.Errorf("has no book, with its ledger at height %d", s.Height)
	case s.BookHeight < height:
		return fmt.Errorf("has its ledger at height %d and its book at %d, short of %d", s.Height, s.BookHeight, height)
	case !s.Voting:
		return fmt.Errorf("does not vote, at height %d", s.Height)
	}
	return nil
}
