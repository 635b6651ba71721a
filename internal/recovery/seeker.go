package recovery

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/replica"
	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// askEvery is how often a validator with no book asks its peers.
	askEvery = 500 * time.Millisecond
	// offerLife is how long a peer's answer is believed.
	offerLife = 5 * time.Second
	// despairAfter is how long recovery must look hopeless, without a break,
	// before this validator signs for a reset. It lets slow holders be heard.
	despairAfter = 3 * time.Second
)

// seeker finds a book whenever the replica has none.
type seeker struct {
	Config
	resets   *resets
	download atomic.Pointer[download]

	mu     sync.Mutex
	offers map[unit.Validator]heard
}

type heard struct {
	*offer
	at time.Time
}

func newSeeker(cfg Config, resets *resets) *seeker {
	return &seeker{Config: cfg, resets: resets, offers: map[unit.Validator]heard{}}
}

func (s *seeker) onOffer(from unit.Validator, o *offer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.offers[from] = heard{o, time.Now()}
}

func (s *seeker) onChunk(from unit.Validator, c *chunk) {
	if d := s.download.Load(); d != nil {
		d.receive(from, c)
	}
}

func (s *seeker) run(ctx context.Context) error {
	for {
		if _, err := s.Replica.Position.Await(ctx, func(p replica.Position) bool { return !p.HasBook }); err != nil {
			return err
		}
		s.Logger.Info("no book: asking peers for a checkpoint")
		if err := s.seek(ctx); err != nil {
			return err
		}
	}
}

// seek returns once there is a book, from a checkpoint or from a reset.
func (s *seeker) seek(ctx context.Context) error {
	for lastHope := time.Now(); !s.Replica.Position.Load().HasBook; {
		s.Control.Broadcast(kindWant, nil)
		if err := watch.Sleep(ctx, askEvery); err != nil {
			return err
		}
		offers := s.survey()
		if best, donors := offers.best(s.Replica.CanAdopt); donors != nil {
			s.adopt(ctx, best, donors)
			lastHope = time.Now()
		} else if !offers.hopeless() {
			lastHope = time.Now()
		} else if time.Since(lastHope) >= despairAfter {
			s.resets.sign()
		}
	}
	return nil
}

func (s *seeker) adopt(ctx context.Context, c checkpoint, donors []unit.Validator) {
	began := time.Now()
	d := newDownload(ctx, c, donors, func(from unit.Validator, g get) { s.Control.Send(int(from), kindGet, g.Append(nil)) })
	s.download.Store(d)
	defer s.download.Store(nil)
	if err := s.Replica.Adopt(c.Height, d); err != nil {
		s.Logger.Warn("could not fetch a checkpoint", "height", c.Height, "err", err)
		return
	}
	s.Logger.Info("recovered the book", "height", c.Height, "chunks", c.Chunks.Count, "took", time.Since(began))
}

// survey is the peers' recent answers, and this validator's own.
func (s *seeker) survey() survey {
	s.mu.Lock()
	defer s.mu.Unlock()
	offers := map[unit.Validator]*offer{s.Self: {}}
	for v, h := range s.offers {
		if time.Since(h.at) < offerLife {
			offers[v] = h.offer
		}
	}
	return survey{s.Genesis.Validators, offers}
}

// survey is what each validator that answered says that it has.
type survey struct {
	validators genesis.Validators
	offers     map[unit.Validator]*offer
}

// best is the newest usable checkpoint for which f+1 vouch, and who they are.
func (s survey) best(usable func(unit.Height) bool) (best checkpoint, donors []unit.Validator) {
	vouchers, power := map[checkpoint][]unit.Validator{}, map[checkpoint]int64{}
	for _, v := range slices.Sorted(maps.Keys(s.offers)) {
		for _, c := range s.offers[v].Checkpoints {
			if !slices.Contains(vouchers[c], v) {
				vouchers[c], power[c] = append(vouchers[c], v), power[c]+s.validators[v].Power
			}
		}
	}
	for c, vs := range vouchers {
		if power[c] >= s.validators.OneHonest() && c.Height > best.Height && usable(c.Height) {
			best, donors = c, vs
		}
	}
	return best, donors
}

// hopeless reports whether a quorum say that they have no book, which leaves
// too few to vouch for a checkpoint.
func (s survey) hopeless() bool {
	var without int64
	for v, o := range s.offers {
		if !o.HasBook {
			without += s.validators[v].Power
		}
	}
	return without >= s.validators.Quorum()
}
