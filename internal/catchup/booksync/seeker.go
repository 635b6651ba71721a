package booksync

import (
	"context"
	"io"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/reset"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// leapAfter is the lag beyond which a checkpoint replaces a book that is not
	// catching up. The old book is kept until the new one is whole.
	leapAfter = 20 * time.Second
	// A book that is over longestReplay blocks of the usual interval behind is replaced however fast it gains.
	// At the design peak, replaying that many takes about as long as fetching a checkpoint.
	longestReplay = 256
	// Every peer writes a checkpoint for whoever asks. So that a machine which cannot
	// keep up does not drag the others behind too, a book must last for firstRest
	// before it is replaced, and twice as long each time that it has to be.
	firstRest, longestRest = 30 * time.Second, 16 * time.Minute
)

// seeker finds a book whenever the replica has none, or one that is far behind.
type seeker struct {
	Config
	*transfer.Finder
	lone   *loneOffers
	copies *copySeeker // nil for an observer, as agent and resets are
	agent  *agent
	resets *reset.Consents
	rest   rest
	trend  trend
}

func newSeeker(cfg Config, resets *reset.Consents) *seeker {
	return &seeker{Config: cfg, Finder: transfer.NewFinder(cfg.Node, mesh.KindGet), lone: newLoneOffers(cfg), resets: resets}
}

// A rest is the time after a checkpoint in which its book is not given up for lagging.
type rest struct {
	until time.Time
	span  time.Duration
}

func (r *rest) begin(now time.Time) {
	if r.span = min(2*r.span, longestRest); now.Sub(r.until) > r.span {
		r.span = firstRest // the last book lasted well
	}
	r.until = now.Add(r.span)
}

func (s *seeker) run(ctx context.Context, syncing func() bool) error {
	for ctx.Err() == nil {
		if !s.needed() {
			awhile, cancel := context.WithTimeout(ctx, peering.AskEvery)
			_, _ = s.Replica.Position.Await(awhile, func(p replica.Position) bool { return !p.HasBook && !p.Restoring })
			cancel()
			continue
		}
		if s.Replica.Position.Load().HasBook {
			s.Logger.Info("the book is far behind: asking peers for a checkpoint")
		} else {
			s.Logger.Info("no book: asking peers for a checkpoint")
		}
		if err := s.seek(ctx, syncing); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// needed reports whether to seek a checkpoint. The seeker calls it about twice a second, and so watches the lag.
func (s *seeker) needed() bool {
	if at := s.Replica.Position.Load(); !at.HasBook {
		s.trend = trend{}
		return !at.Restoring
	}
	lag, now := s.Replica.Backlog(), time.Now()
	s.trend.observe(lag, now)
	replayWillDo := s.trend.catchingUp && s.Replica.BlocksBehind() <= s.Genesis.Rules.Blocks(longestReplay)
	return lag > leapAfter && !replayWillDo && now.After(s.rest.until)
}

// stillNeeded is needed for a seeker that has asked. Its peers are writing a checkpoint by then, so it takes that even
// if its own book has begun to gain. A replay often gains at first and then stalls, and all would have to write another.
func (s *seeker) stillNeeded() bool {
	return s.needed() || s.Replica.Position.Load().HasBook && s.Replica.Backlog() > leapAfter && time.Now().After(s.rest.until)
}

// seek returns once there is a recent book, however that came about. The
// ledger goes first: votes need it, and a checkpoint would only age meanwhile.
func (s *seeker) seek(ctx context.Context, syncing func() bool) error {
	defer s.copies.stop()
	defer s.copies.keepBlocksFor(nil)
	for waiting := (despair{}); s.stillNeeded(); {
		if !syncing() {
			s.ask()
		}
		if err := watch.Sleep(ctx, peering.AskEvery); err != nil {
			return err
		}
		offers := s.Survey()
		if s.tryCheckpoint(ctx, offers) {
			waiting = despair{}
			continue
		}
		if at := s.Replica.Position.Load(); !at.HasBook && !at.Restoring && hasTooFewBooks(offers) {
			s.copies.tryOwn(ctx, s.keepAsking)
		}
		state := s.Head.Load().State
		overdue := waiting.enough(offers, time.Now()) && !s.lone.hasPutOff()
		mayGetCopy := s.copies.seek(ctx, overdue, s.keepAsking)
		if at := s.Replica.Position.Load(); overdue && !mayGetCopy && !at.HasBook && !at.Restoring {
			s.resets.Sign(state)
		} else if s.copies.isFetching() {
			s.repeatConsent()
		}
	}
	return nil
}

// tryCheckpoint fetches a checkpoint that is proven, and prefers one that f+1 offer.
// It reports whether there was one to try.
func (s *seeker) tryCheckpoint(ctx context.Context, offers transfer.Survey) bool {
	heard := s.agent.signatures()
	if best, donors := s.provenIn(offers, heard).Best(s.Replica.CanAdopt); donors != nil {
		signed, _ := heard.certificate(best, s.TermsAt(best.Height).Validators)
		s.adopt(ctx, &signed, donors)
		return true
	}
	best, donors := s.lone.newest(offers, s.Replica.CanAdopt)
	if donors == nil {
		return false
	}
	adopted := s.adopt(ctx, &best, donors)
	if !adopted {
		s.lone.failed()
	}
	return true
}

// keepAsking is called while a book is being rebuilt from a copy, which may yet prove false. Otherwise liars could
// keep every seeker busy, and no honest holder would see the need for a copy.
func (s *seeker) keepAsking() {
	s.ask()
	s.repeatConsent()
}

// repeatConsent is called while a copy is being tried. A mere offer of one takes back no consent to a reset, or liars
// could keep one validator after another busy, and no quorum would consent at one time.
func (s *seeker) repeatConsent() {
	if !s.Replica.Position.Load().HasBook {
		s.resets.Repeat(s.Head.Load().State)
	}
}

// ask leaves out the peers whose chunks could not arrive, so that they write none.
func (s *seeker) ask() {
	s.agent.expectAnswers()
	w := transfer.Want{From: s.Replica.AdoptsFrom()}
	for v := range s.Sitting() {
		if time.Since(s.Orders.LastHeard(v)) < transfer.OfferLife {
			s.Control.Send(v, mesh.KindWant, w.Append(nil))
		}
	}
}

func (s *seeker) adopt(ctx context.Context, c *certified, donors []unit.Validator) (adopted bool) {
	began := time.Now()
	if err := s.Fetch(ctx, c.Checkpoint, donors, func(r io.Reader) error { return s.adoptAsAnchor(c, r) }); err != nil {
		s.Logger.Warn("could not fetch a checkpoint", "height", c.Height, "err", err)
		return false
	}
	s.rest.begin(time.Now())
	s.Logger.Info("recovered the book", "height", c.Height, "chunks", c.Chunks.Count, "took", time.Since(began))
	return true
}

// provenIn leaves out the checkpoints that the ledger has not recorded, or that need a signature which their offerer has not given.
func (s *seeker) provenIn(all transfer.Survey, heard signatures) transfer.Survey {
	offers := map[unit.Validator]*transfer.Offer{}
	for v, o := range all.Offers {
		offers[v] = &transfer.Offer{HasBook: o.HasBook}
		for _, c := range o.Checkpoints {
			if _, signed := heard.of(v, c); signed && s.needsSigners(c.Height) || s.isRecorded(c) {
				offers[v].Checkpoints = append(offers[v].Checkpoints, c)
			}
		}
	}
	return transfer.Survey{Validators: all.Validators, Offers: offers}
}
