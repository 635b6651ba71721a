package transfer

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// OfferLife is how long a peer's answer is believed.
	OfferLife = 5 * time.Second
	// maxFailures bounds how often the pace is quartered: to about 160 kB/s.
	maxFailures = 3
)

// A Finder gathers the peers' offers of checkpoints, and downloads one.
type Finder struct {
	node     peering.Node
	getKind  mesh.Kind
	download atomic.Pointer[Download]
	failures int // of fetch, in a row

	mu     sync.Mutex
	offers map[unit.Validator]heard
}

type heard struct {
	*Offer
	at time.Time
}

// NewFinder asks for chunks with messages of that kind.
func NewFinder(node peering.Node, getKind mesh.Kind) *Finder {
	return &Finder{node: node, getKind: getKind, offers: map[unit.Validator]heard{}}
}

// OnOffer notes an offer. Its sender joins the download if it has that checkpoint.
func (f *Finder) OnOffer(from unit.Validator, o *Offer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.offers[from] = heard{o, time.Now()}
	if d := f.download.Load(); d != nil && slices.Contains(o.Checkpoints, d.Checkpoint) {
		d.Enlist(from)
	}
}

// OnChunk passes a chunk on to the download, if there is one.
func (f *Finder) OnChunk(from unit.Validator, c *Chunk) {
	if d := f.download.Load(); d != nil {
		d.Receive(from, c)
	}
}

// Survey is the peers' recent answers, and this validator's own.
func (f *Finder) Survey() Survey {
	f.mu.Lock()
	defer f.mu.Unlock()
	offers := map[unit.Validator]*Offer{f.node.Self: {}}
	for v, h := range f.offers {
		if time.Since(h.at) < OfferLife {
			offers[v] = h.Offer
		}
	}
	return Survey{f.node.Sitting(), offers}
}

// Fetch has read consume a checkpoint as it arrives. Each failure quarters the pace
// that the next try demands, in case it is this validator's own link that is slow.
func (f *Finder) Fetch(ctx context.Context, c Checkpoint, donors []unit.Validator, read func(io.Reader) error) error {
	d := newDownload(ctx, c, donors, getter(f.node, f.getKind))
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

// Fetched is how many chunks of the download have been read, if there is one.
func (f *Finder) Fetched() (done, total uint32) {
	d := f.download.Load()
	if d == nil {
		return 0, 0
	}
	return d.Progress()
}
