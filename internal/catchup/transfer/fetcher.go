package transfer

// This file chooses what to fetch. Whatever a third of the power offers has an honest donor, so the newest such
// snapshot is fetched alone. Failing that, a liar's offer cannot be told from that of an honest survivor on a slow link.
// So every donor's is tried at once, and none waits for another. No try is given up for being slow: see progress.go.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// OfferLife is how long a peer's answer is believed.
	OfferLife = 5 * time.Second
	// A try that a third of the power offered runs alone for aloneFor, and each chunk adds goodPace, which is 10 MB/s.
	aloneFor, goodPace = 5 * time.Second, 50 * time.Millisecond
	// failedRest is how long a listing is left alone after its try has failed, and so is a donor that alone stood for it.
	failedRest = 5 * time.Second
)

// A Fetcher gathers the peers' offers, and runs tries of them. Only one goroutine may call Begin and Cancel.
type Fetcher struct {
	// Unweighed, if set before Begin, says that the peers are not the validators, and so have no power.
	Unweighed bool
	// NeedsBook, likewise, says that only the offer of a donor with a book has weight. One without may lack the batches since.
	NeedsBook bool

	node    peering.Node
	getKind mesh.Kind

	mu     sync.Mutex
	offers map[unit.Validator]heard
	tries  map[Listing]*Try
	failed map[*Try]time.Time
}

type heard struct {
	*Offer
	at time.Time
}

// A Try is one attempt to fetch and use a listing.
type Try struct {
	Listing
	Began time.Time
	// Donor is the peer for whose offer it was begun. A peer has one try at a time, beside those that a third offer.
	Donor unit.Validator

	fetcher *Fetcher
	pace    time.Duration // 0 unless a third of the power offered it
	cancel  context.CancelFunc
	ended   chan struct{}

	// The fetcher's lock guards these.
	download      *download
	chunks        uint32 // that have come
	aloneUntil    time.Time
	receivesUntil time.Time
	sendsUntil    map[unit.Validator]time.Time // by donor
	stallsAt      time.Time                    // zero while it waits for no peer
}

// NewFetcher asks for chunks with messages of that kind.
func NewFetcher(node peering.Node, getKind mesh.Kind) *Fetcher {
	return &Fetcher{node: node, getKind: getKind, offers: map[unit.Validator]heard{}, tries: map[Listing]*Try{}, failed: map[*Try]time.Time{}}
}

// OnOffer notes an offer. Its sender joins the downloads of what it lists.
func (f *Fetcher) OnOffer(from unit.Validator, o *Offer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.offers[from] = heard{o, time.Now()}
}

// A Survey is what each peer that has answered lately says that it has.
type Survey struct {
	Validators genesis.Validators
	Offers     map[unit.Validator]*Offer
}

// Survey has an offer of this node's too, which is empty unless OnOffer has been given one.
func (f *Fetcher) Survey() Survey {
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

// Only leaves out the listings that are of no use.
func (s Survey) Only(isUsable func(unit.Validator, Listing) bool) Survey {
	offers := map[unit.Validator]*Offer{}
	for v, o := range s.Offers {
		usable := slices.DeleteFunc(slices.Clone(o.Listings), func(l Listing) bool { return !isUsable(v, l) })
		offers[v] = &Offer{o.HasBook, usable}
	}
	return Survey{s.Validators, offers}
}

// Donors is the peers that offer each listing, in the order of their numbers.
func (s Survey) Donors() map[Listing][]unit.Validator {
	donors := map[Listing][]unit.Validator{}
	for _, v := range slices.Sorted(maps.Keys(s.Offers)) {
		for _, l := range s.Offers[v].Listings {
			if !slices.Contains(donors[l], v) {
				donors[l] = append(donors[l], v)
			}
		}
	}
	return donors
}

// Vouched is the newest listing that over a third of the power offers, and one who does.
func (s Survey) Vouched() (best Listing, donor unit.Validator, found bool) {
	for l, donors := range s.Donors() {
		var power int64
		for _, v := range donors {
			power += s.Validators[v].Power
		}
		if power >= s.Validators.OneHonest() && (!found || l.Height > best.Height) {
			best, donor, found = l, donors[0], true
		}
	}
	return best, donor, found
}

// Begin starts the tries that are due of those offers, each on a goroutine of its own.
// Unless mayRace is set, it tries only what a third of the power offers.
func (f *Fetcher) Begin(ctx context.Context, usable Survey, mayRace bool, run func(context.Context, *Try) error) {
	if f.IsBusy() {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cancelAbandoned(usable)
	usable = f.withoutBusyDonors(usable)
	hasTry := map[unit.Validator]bool{}
	maps.DeleteFunc(f.failed, func(_ *Try, at time.Time) bool { return time.Since(at) >= failedRest })
	for try := range f.failed {
		usable = usable.Only(func(_ unit.Validator, l Listing) bool { return l != try.Listing })
		hasTry[try.Donor] = hasTry[try.Donor] || try.pace == 0
	}
	for _, try := range f.tries {
		if try.pace == 0 {
			hasTry[try.Donor] = true
		}
	}
	if !f.Unweighed {
		weighed := usable.Only(func(v unit.Validator, _ Listing) bool { return !f.NeedsBook || usable.Offers[v].HasBook })
		if best, donor, found := weighed.Vouched(); found && f.tries[best] == nil {
			f.begin(ctx, &Try{Listing: best, Donor: donor, pace: goodPace, aloneUntil: time.Now().Add(aloneFor)}, run)
			return
		}
	}
	for v, o := range usable.Offers {
		if n := len(o.Listings); mayRace && n > 0 && !hasTry[v] && f.tries[o.Listings[n-1]] == nil {
			f.begin(ctx, &Try{Listing: o.Listings[n-1], Donor: v}, run)
		}
	}
}

// begin needs the lock.
func (f *Fetcher) begin(ctx context.Context, try *Try, run func(context.Context, *Try) error) {
	ctx, try.cancel = context.WithCancel(ctx)
	try.fetcher, try.Began, try.ended = f, time.Now(), make(chan struct{})
	try.sendsUntil = map[unit.Validator]time.Time{}
	f.tries[try.Listing] = try
	go func() {
		defer close(try.ended)
		defer try.cancel()
		err := run(ctx, try)
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.tries, try.Listing)
		if err != nil && ctx.Err() == nil {
			f.node.Logger.Warn("could not use a snapshot", "kind", f.getKind, "height", try.Height, "donor", try.Donor, "err", err)
			f.failed[try] = time.Now()
		}
	}()
}

// Tries lists those that are running.
func (f *Fetcher) Tries() []*Try {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Values(f.tries))
}

// IsBusy reports whether a try is running alone. There is then no need to ask for offers.
func (f *Fetcher) IsBusy() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(f.tries)), func(try *Try) bool { return time.Now().Before(try.aloneUntil) })
}

// Cancel ends some tries, and waits until they have.
func (f *Fetcher) Cancel(isUnwanted func(*Try) bool) {
	unwanted := slices.DeleteFunc(f.Tries(), func(try *Try) bool { return !isUnwanted(try) })
	for _, try := range unwanted {
		try.cancel()
	}
	for _, try := range unwanted {
		<-try.ended
	}
}

// Stop ends every try.
func (f *Fetcher) Stop() { f.Cancel(func(*Try) bool { return true }) }

// Fetched is how many chunks have come, of how many, in the try that has got furthest. Both are 0 unless one is running.
func (f *Fetcher) Fetched() (done, total uint32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, try := range f.tries {
		if try.chunks >= done {
			done, total = try.chunks, try.Chunks.Count+try.Ledger.Count
		}
	}
	return done, total
}
