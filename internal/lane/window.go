package lane

import "github.com/halyard-exchange/halyard/protocol/unit"

const (
	// A lane is congested when lateBlocks in a row have each left behind a batch
	// older than targetDelay. One late block may be a slow proposer's, and after
	// a stall each block leaves much less than the last; only overload keeps it up.
	targetDelay = 1500 * unit.Millisecond
	lateBlocks  = 3
	// A cut leaves nothing older than promptDelay behind unless its proposer is slow to verify.
	promptDelay = 250 * unit.Millisecond

	// minWindow is the least that the window for orders shrinks to.
	minWindow = MaxBatchWork / 4

	// The reserve is open however late the blocks are, but only to accounts that
	// hold less than lightWork in all. It carries them while a flood's backlog drains.
	reserveSize = 2 * MaxBatchWork
	lightWork   = reserveSize / 32

	// shareHalvings is how often an account's share of a window is halved as
	// the window goes from empty to full.
	shareHalvings = 8
)

// A window bounds the uncommitted work of one kind that a lane holds. The
// fuller it is, the less of it one account may have, so whoever sends most is
// refused first, and floods cannot take the room that is left for the others.
type window struct {
	size, held Work
	accounts   map[unit.Address]Work // of those that hold any
}

func newWindow(size Work) *window { return &window{size: size, accounts: map[unit.Address]Work{}} }

func (w *window) admits(account unit.Address) bool {
	return w.held < w.size && w.accounts[account] < w.size>>(shareHalvings*w.held/w.size)
}

// A charge is what one envelope holds of a window until it is committed.
type charge struct {
	window  *window
	account unit.Address
	work    Work
}

func (c charge) take() {
	c.window.held += c.work
	c.window.accounts[c.account] += c.work
}

func (c charge) release() {
	c.window.held -= c.work
	if c.window.accounts[c.account] -= c.work; c.window.accounts[c.account] == 0 {
		delete(c.window.accounts, c.account)
	}
}

// A throttle sizes a lane's windows by what the network really commits, much
// as TCP does: no constant can say what validators on unknown machines can carry.
// Cancels have a window of their own, which shrinks later and less.
type throttle struct {
	limits                   limits
	orders, cancels, reserve *window
	// copies is for envelopes that another lane already carries. They are needed
	// only if its origin lies, so they get little room however much there is.
	copies *window

	late  int       // blocks in a row
	delay unit.Time // what the last block left behind
	peak  Work      // the most that orders has held since the last block
}

func newThrottle(l limits) *throttle {
	return &throttle{
		limits: l, orders: newWindow(l.orders), cancels: newWindow(l.cancels - l.orders),
		reserve: newWindow(reserveSize), copies: newWindow(min(l.quota/8, reserveSize/4)),
	}
}

// room returns a window that has room for an account, or nil. A cancel may use
// any that an order could, and the second half of the reserve is for cancels
// alone. With stale set, orders have only the reserve.
func (t *throttle) room(account unit.Address, cancel, stale bool) *window {
	switch {
	case cancel && t.cancels.admits(account):
		return t.cancels
	case (cancel || !stale) && t.orders.admits(account):
		return t.orders
	case !cancel && t.reserve.held >= reserveSize/2:
	case t.orders.accounts[account]+t.cancels.accounts[account]+t.reserve.accounts[account] < lightWork && t.reserve.admits(account):
		return t.reserve
	}
	return nil
}

// observe takes the age of the oldest batch that a block has left behind, and reports whether it shrank.
func (t *throttle) observe(delay unit.Time) (shrank bool) {
	draining := delay < t.delay-t.delay/8
	if t.delay = delay; delay <= targetDelay {
		t.late = 0
	} else if !draining {
		t.late++
	}
	shrank = t.late >= lateBlocks && !draining
	switch size := t.orders.size; {
	case shrank:
		t.shrink()
	case t.late > 0:
	case t.peak < size/4, delay <= promptDelay: // unused, or the cuts take all that there is
		t.resize(size + size/4)
	default: // in use, so near the limit, which takes some blocks to show
		t.resize(size + size/16)
	}
	t.peak = t.orders.held
	return shrank
}

// shrink starts from what was used: a window that was never filled bounded nothing.
func (t *throttle) shrink() { t.resize(min(t.orders.size, 3*t.peak/2) * 2 / 3) }

func (t *throttle) resize(size Work) {
	t.orders.size = min(max(size, minWindow), t.limits.orders)
	t.cancels.size = min(4*t.orders.size, t.limits.cancels-t.limits.orders)
}
