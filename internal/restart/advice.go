package restart

import (
	"fmt"
	"strings"

	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// Advise says what a running validator has, what the network needs, what a go-ahead would give up, and what to do next.
func Advise(home string, r *health.Report, found []Finding) string {
	var out strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&out, "%-13s%s\n", label, fmt.Sprintf(format, args...))
	}
	l := r.Ledger
	line("Validator:", "%s has block %d, with the root %s", r.Name, l.Height, l.Root)
	line("Its record:", "%s", describeRecord(l))
	if l.Timelines.Count > 0 {
		line("Restarts:", "%d so far. The last kept the blocks up to %d", l.Timelines.Count, l.Timelines.Last().Kept)
	}
	highest, flags, hasLaterTimeline := l.Shown, "", l.ShowsLaterTimeline
	for _, f := range found {
		if highest = max(highest, f.Height); f.IsOfLaterTimeline {
			hasLaterTimeline = true
			line("Elsewhere:", "%s holds block %d of a LATER TIMELINE: the network has given this validator's newest blocks up", f.Source, f.Height)
		} else if f.WasGivenUp {
			line("Elsewhere:", "%s holds block %d, which an earlier restart gave up", f.Source, f.Height)
		} else if f.Height > 0 {
			line("Elsewhere:", "%s holds block %d", f.Source, f.Height)
		}
		if f.Unread != nil {
			line("Elsewhere:", "%s may hold later blocks: %v", f.Source, f.Unread)
		}
		if f.Unread != nil && f.Source == theStore {
			flags = " --give-up-store"
		}
	}
	switch {
	case l.ShowsLaterTimeline:
		line("Elsewhere:", "the validator has been shown a block of a LATER TIMELINE, by an observer or by this command")
	case l.Shown > 0:
		line("Elsewhere:", "the validator has been shown the commit of block %d, by an observer or by this command", l.Shown)
	case len(found) == 0 && l.InDoubt:
		line("Elsewhere:", "no copy in data/, cold store or observer shows a later block")
	}
	if l.InDoubt || len(l.GoneAhead) > 0 {
		line("Network:", "a restart needs a power of %d that has a go-ahead or a trusted record, and has %d", r.Network.QuorumPower, l.Backing)
	}
	if len(l.GoneAhead) > 0 {
		line("Go-aheads:", "%s", strings.Join(l.GoneAhead, ", "))
	}
	if len(l.Unheard) > 0 {
		line("Not heard:", "%s. Each is down, or knows of later blocks: ask its operator", strings.Join(l.Unheard, ", "))
	}

	command := "halyard recover --home " + home
	switch {
	case l.Voting:
		line("Next:", "nothing: it votes")
	case r.HasSignedGivenUpBlocks():
		line("Next:", "a restart has given up the blocks that it signed. Stop this validator alone, and run this before it starts again:\n\n  %s --forget", command)
	case l.SignedAt > 0 || l.Proven > l.Height:
		line("Next:", "blocks up to %d were decided, and it waits for a peer that has them. If none has, restore a backup.", max(l.Proven, max(l.SignedAt, 1)-1))
		line("", "To give them up, all operators stop their validators, and each then runs:\n\n  %s --forget", command)
	case l.AwaitsSeat:
		line("Next:", "nothing here: its seat has not begun, so its go-ahead would count for nothing")
	case l.AwaitsGoAheads:
		line("Next:", "nothing here: it waits for the other operators")
	case !l.AllInDoubt && l.Shown == 0 && len(l.Unheard) == 0:
		line("Next:", "no go-ahead is needed so far: %s", r.WhyNotVoting())
	default:
		loss := "any later block that is in no source which was read"
		if hasLaterTimeline {
			loss, flags = "every block of that timeline, with its fills and withdrawals, and "+loss, fmt.Sprint(" --give-up ", highest, flags)
		} else if highest > l.Height {
			loss, flags = fmt.Sprintf("blocks %d to %d with their fills and withdrawals, and %s", l.Height+1, highest, loss), fmt.Sprint(" --give-up ", highest, flags)
		}
		line("Given up:", "%s", loss)
		if warning := WarnOfSilentRestart(r.Protocol); warning != "" {
			line("Protocol:", "%s", warning)
		}
		if flags != "" || len(found) > 0 {
			line("Next:", "restore the later blocks, or make their source readable. Only if that cannot be done, and the other operators agree:")
		} else {
			line("Next:", "if no operator, observer or custodian has a later block:")
		}
		fmt.Fprintf(&out, "\n  %s --height %d --root %s%s\n", command, l.Height, l.Root, flags)
	}
	return out.String()
}

// WarnOfSilentRestart is empty unless a restart from a ledger of that protocol begins no timeline.
func WarnOfSilentRestart(protocol genesis.Protocol) string {
	if protocol == 0 || protocol >= genesis.Protocol4 {
		return ""
	}
	return fmt.Sprintf("this ledger is of protocol %d, so a restart from it begins NO TIMELINE, even if the network has since had a later protocol. "+
		"If blocks are given up, tell the traders and custodians, and move data/ away on every node that has them", protocol)
}

func describeRecord(l health.Ledger) string {
	switch {
	case l.SignedAt > 0:
		return fmt.Sprintf("it has signed at height %d, above its blocks", l.SignedAt)
	case l.InDoubt:
		return "not trusted, so it may have signed what it has forgotten"
	}
	return "trusted"
}
