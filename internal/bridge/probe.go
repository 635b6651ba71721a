package bridge

import "time"

// longestLock is beyond the time after which an attempt to lock is given up, at the longest turn.
const longestLock = 10 * time.Minute

// probe is for systemd. Only the guard can be stuck: other loops may rightly take long to catch up, and a restart would
// begin that again. Their failures have alerts.
func (p *program) probe() (status string, isStuck bool) {
	switch s := p.chain.Load(); {
	case p.guarding.IsStillFor(time.Duration(p.guardPatience.Load())):
		return "the guard is stuck", true
	case s == nil:
		return "waiting for the EVM node to show the contract", false
	case p.alarmed.Load():
		return "ALARMED: the contract holds what the ledger does not bear out", false
	case s.latest.Locked:
		return "the contract is locked", false
	default:
		return "guarding the contract, as read " + time.Since(s.readAt).Round(time.Second).String() + " ago", false
	}
}
