package transfer

// This file tells the tries that move from those that have stalled. One that moves keeps its donors to itself, since
// a second try would only share the link with it. One that has stalled is given up once its donor has moved on.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// stalledAfter is how long a try may wait for peers with nothing arriving. On a link that is slow with each chunk it has longer.
const stalledAfter = 10 * time.Second

// Moved says that a try has got further, and now waits for more from its peers. Download says so by itself.
func (t *Try) Moved() {
	t.fetcher.mu.Lock()
	defer t.fetcher.mu.Unlock()
	t.stallsAt = time.Now().Add(stalledAfter)
}

// Works says that a try waits for no peer until the next Moved, and so cannot stall.
func (t *Try) Works() {
	t.fetcher.mu.Lock()
	defer t.fetcher.mu.Unlock()
	t.stallsAt = time.Time{}
}

// hasStalled needs the fetcher's lock.
func (t *Try) hasStalled() bool { return !t.stallsAt.IsZero() && time.Now().After(t.stallsAt) }

// occupies reports whether chunks are coming, and that peer sends some or still offers them. It needs the fetcher's lock.
func (t *Try) occupies(v unit.Validator) bool {
	now := time.Now()
	return now.Before(t.sendsUntil[v]) || now.Before(t.receivesUntil) && t.fetcher.stillOffers(v, t.Listing)
}

// Using is for Want.Using. A download is named even if it has stalled, since it can go on with any donor that has the file.
func (f *Fetcher) Using() (heights []unit.Height) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, try := range f.tries {
		if try.download != nil || !try.hasStalled() {
			heights = append(heights, try.Height)
		}
	}
	slices.Sort(heights)
	heights = slices.Compact(heights)
	return heights[:min(len(heights), maxUsing)]
}

// stillOffers reports whether a peer's last offer is recent, and has the listing. It needs the lock.
func (f *Fetcher) stillOffers(v unit.Validator, l Listing) bool {
	h, found := f.offers[v]
	return found && time.Since(h.at) < OfferLife && slices.Contains(h.Listings, l)
}

// withoutBusyDonors leaves out all that is offered by the donors of a try that is receiving. It needs the lock.
// So a liar that trickles can hide only its own offers.
func (f *Fetcher) withoutBusyDonors(usable Survey) Survey {
	for _, try := range f.tries {
		usable = usable.Only(func(v unit.Validator, _ Listing) bool { return !try.occupies(v) })
	}
	return usable
}

// cancelAbandoned ends each try that has stalled, if its donor offers a newer snapshot in its place. It needs the lock.
func (f *Fetcher) cancelAbandoned(usable Survey) {
	for _, try := range f.tries {
		isNewer := func(l Listing) bool { return l.Height > try.Height }
		offer := usable.Offers[try.Donor]
		hasMovedOn := offer != nil && slices.ContainsFunc(offer.Listings, isNewer) && !f.stillOffers(try.Donor, try.Listing)
		if try.hasStalled() && hasMovedOn {
			f.node.Logger.Info("giving up a snapshot of which nothing more comes", "kind", f.getKind, "height", try.Height, "donor", try.Donor)
			try.cancel()
		}
	}
}
