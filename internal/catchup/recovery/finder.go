package recovery

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// offerLife is how long a peer's answer is believed.
	offerLife = 5 * time.Second
	// maxFailures bounds how often the pace is quartered: to about 160 kB/s.
	maxFailures = 3
)

// A finder gathers the peers' offers of checkpoints, and downloads one.
type finder struct {
	Config
	getKind  mesh.Kind
	download atomic.Pointer[download]
	failures int // of fetch, in a row

	mu     sync.Mutex
	offers map[unit.Validator]heard
}

type heard struct {
	*offer
	at time.Time
}

func newFinder(cfg Config, getKind mesh.Kind) *finder {
	return &finder{Config: cfg, getKind: getKind, offers: map[unit.Validator]heard{}}
}

func (f *finder) onOffer(from unit.Validator, o *offer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.offers[from] = heard{o, time.Now()}
	if d := f.download.Load(); d != nil && slices.Contains(o.Checkpoints, d.checkpoint) {
		d.enlist(from)
	}
}

func (f *finder) onChunk(from unit.Validator, c *chunk) {
	if d := f.download.Load(); d != nil {
		d.receive(from, c)
	}
}

// survey is the peers' recent answers, and this validator's own.
func (f *finder) survey() survey {
	f.mu.Lock()
	defer f.mu.Unlock()
	offers := map[unit.Validator]*offer{f.Self: {}}
	for v, h := range f.offers {
		if time.Since(h.at) < offerLife {
			offers[v] = h.offer
		}
	}
	return survey{f.seats(), offers}
}

// fetch has read consume a checkpoint as it arrives. Each failure quarters the pace
// that the next try demands, in case it is this validator's own link that is slow.
func (f *finder) fetch(ctx context.Context, c checkpoint, donors []unit.Validator, read func(io.Reader) error) error {
	d := newDownload(ctx, c, donors, func(from unit.Validator, g get) { f.Control.Send(int(from), f.getKind, g.Append(nil)) })
	d.unvouched = len(donors) == 1
	d.pace = leastPace << (2 * f.failures)
	f.download.Store(d)
	defer f.download.Store(nil)
	if err := read(d); err != nil {
		f.failures = min(f.failures+1, maxFailures)
		return err
	}
	f.failures = 0
	return nil
}

// fetched is how many chunks of the download have been read, if there is one.
func (f *finder) fetched() (done, total uint32) {
	d := f.download.Load()
	if d == nil {
		return 0, 0
	}
	return d.progress()
}
