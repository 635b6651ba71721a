// Package admission decides what enters this validator's lane, and in which order.
//
// The ledger gives the lane a share of the work (see package budget), and pace.go makes
// a rate of that. While traders ask for less, every envelope goes straight into the
// next batch. When they ask for more, envelopes are sorted by what they do (route.go):
//
//   - One that cancels an open order is urgent. It is never refused, and it goes
//     ahead of all others. If there is no room for the placements beside the cancel,
//     the envelope is carried as "cancels only", and the sender is told so.
//   - Any other waits its turn for about half a second at most, or is refused.
//     In a burst or a short silence it may wait for seconds (patience.go).
//     The accounts that send most are refused first. Its cancels are still kept for
//     some seconds, and become urgent if their orders appear (early.go).
//     If they repeat an urgent one, they are carried while the lane has room to spare.
//
// Urgent envelopes cannot grow without bound, because each needs an open order,
// and orders are opened only as fast as placements are admitted. Those that set
// a switch or a protection are urgent too, at a bounded rate (safeguards.go).
//
// A bot may send an envelope to further validators as a backup. One without a cancel
// is held back, and carried only if no other lane gets it into a block (standby.go).
// So is the retry of a cancel, while blocks are slow (retries.go).
//
// Most cancels that are kept are never carried, so their signatures may be
// left unchecked until they are (kept.go).
//
// To take a cancel is not yet to call it received (standing.go).
//
// The package reads no clock and does no I/O. A Queue belongs to one goroutine at a time.
package admission
