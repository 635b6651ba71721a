// Package skip decides whether a validator waits for a round's proposer.
//
// CometBFT waits the whole propose timeout for a proposer that is down. Halyard instead skips such a round: it
// prevotes and precommits nil at once, and starts the next round. That is the same as a timeout of zero, so a wrong
// decision costs time and never safety.
//
// [Decide] is the whole decision, and the engine and the simulator both call it. Others only gather its [Facts]:
// the engine knows the connections and the votes, and package conduct counts who suspects whom.
package skip

// A Reason says why a validator does not wait for a proposer. Its text is for the log.
type Reason string

// None means that there is no reason, so the validator goes on waiting.
const None Reason = ""

// For these reasons the round is skipped.
const (
	// Declined: this validator is the proposer, and has let its turn go.
	Declined Reason = "declined"
	// Suspected: over half of the voting power reports that the proposer was late or has lied.
	Suspected Reason = "suspected"
	// BookTrails: the proposer says that its book is too far behind for it to propose promptly.
	BookTrails Reason = "book_trails"
	// Silent: nothing has been heard from the proposer lately.
	Silent Reason = "silent"
	// Disconnected: the connection to the proposer has closed.
	Disconnected Reason = "disconnected"
	// SittingOut: the proposer has restarted, and says that it does not sign at this height.
	SittingOut Reason = "sitting_out"
	// GaveUp: the proposer has itself prevoted nil in this round, or has prevoted in a later one.
	GaveUp Reason = "gave_up"
	// Spoiled: the proposer has signed a malformed block for this round, or two different blocks.
	Spoiled Reason = "spoiled"
	// NoQuorum: so many have left the round that the rest who are up could not decide a block in it. With f
	// validators down, that is so as soon as a few skip a proposer whom the others would wait for.
	NoQuorum Reason = "no_quorum"
)

// For these reasons the round has failed. The validator prevotes nil, but it then waits for the others' votes as
// Tendermint usually does, and the timeouts of later rounds grow.
const (
	// Overdue: the proposer has missed its deadline, or the propose timeout has run out.
	Overdue Reason = "overdue"
	// Deserted: over half of the voting power either suspects the proposer or has left the round. Without this, a
	// liar could get some validators to skip it, who then find no fault with it, and keep the rest waiting.
	Deserted Reason = "deserted"
	// Hopeless: the round is too late to be skipped, but no block can come of it. The proposer is both silent and
	// disconnected, or has itself given the round up or spoiled it.
	Hopeless Reason = "hopeless"
)

// Skips reports whether the round is skipped, as opposed to waited for or failed.
func (r Reason) Skips() bool {
	return r != None && r != Overdue && r != Deserted && r != Hopeless
}

// Facts are what a validator knows about one round and its proposer at one moment. The zero value is a first round
// whose proposer nothing is known against.
type Facts struct {
	Round      int32
	Validators int // how many there are

	TimedOut bool // the propose timeout has run out
	// PastDeadline says that the block is later than this validator thinks it need be. The deadline is usually far
	// shorter than the timeout, and is an opinion; see package conduct.
	PastDeadline bool

	Own      bool // this validator is the proposer
	Declined bool // this validator has let its turn in this round go

	// These are described at the Reason of the same name.
	Silent       bool
	Disconnected bool
	SittingOut   bool
	GaveUp       bool
	Spoiled      bool

	// NoQuorum says that a quorum is up, but too few of them are still in the round, which has only just begun.
	NoQuorum bool

	Tally Tally
}

// A Tally is what all the validators, this one included, currently say about a proposer. Amounts are voting power.
type Tally struct {
	Total int64
	// Suspecting is the power that reports the proposer as late or lying.
	Suspecting int64
	// SuspectingOrLeft is the power that suspects the proposer, has left its round, or both.
	SuspectingOrLeft int64
	// BookTrails says that the proposer reports its own book to be behind.
	BookTrails bool
	// BooksCurrent is the power that reports its own book to be current.
	BooksCurrent int64
}

// Decide returns the reason not to wait for a proposer, or None.
func Decide(f Facts) Reason {
	switch {
	case f.TimedOut:
		return Overdue
	case f.Own && f.Declined:
		return Declined
	case f.Round > LastRound(f.Validators):
		return decideLateRound(f)

	// It takes a majority to skip a proposer that is up. With f validators down, a block needs every other vote, so
	// one validator that acted on its own suspicion would fail the round for all.
	case f.Tally.majority(f.Tally.Suspecting):
		return Suspected
	// A block needs witnesses with a third of the power. If fewer have current books, then all must take their turns.
	case f.Tally.BookTrails && f.Tally.enoughBooks():
		return BookTrails

	// The rest is what one validator can observe about another.
	case f.Own:
		return None
	case f.Silent:
		return Silent
	case f.Disconnected:
		return Disconnected
	case f.SittingOut:
		return SittingOut
	case f.GaveUp:
		return GaveUp
	case f.Spoiled:
		return Spoiled
	case f.NoQuorum:
		return NoQuorum
	case f.Tally.majority(f.Tally.SuspectingOrLeft):
		return Deserted
	// With too few books, an honest proposer waits for witnesses in vain before it offers an empty block.
	case f.PastDeadline && f.Tally.enoughBooks():
		return Overdue
	}
	return None
}

// decideLateRound trusts no opinion, since opinions may be what has kept the height open so long. An honest proposer
// that can be reached is always waited for, which is all that Tendermint needs in order to decide.
func decideLateRound(f Facts) Reason {
	gone := f.Silent && f.Disconnected
	if !f.Own && (gone || f.GaveUp || f.Spoiled) {
		return Hopeless
	}
	return None
}

func (t Tally) majority(power int64) bool {
	return 2*power > t.Total
}

func (t Tally) enoughBooks() bool {
	return 3*t.BooksCurrent >= t.Total
}

// LastRound is the last round of a height that may be skipped. A network that can trade has a third of its
// validators fit to propose. So if two thirds of them have had their turn in vain, the decisions must be wrong, and
// Tendermint's ordinary, growing timeouts take over.
func LastRound(validators int) int32 {
	return int32(2 * validators / 3)
}

// FirstAwaited returns the first round of a height, starting at from, that is not skipped.
func FirstAwaited(from int32, facts func(round int32) Facts) int32 {
	round := from
	for Decide(facts(round)).Skips() {
		round++
	}
	return round
}
