package health

import (
	"fmt"
	"time"
)

// Backfill is what the node has missed of the past. Its answers meanwhile name what they lack.
type Backfill struct {
	Unfinished bool     `json:"unfinished"`
	Fetching   []Lack   `json:"fetching"`
	Gone       []Lack   `json:"gone"`      // every peer has said that it lacks these too
	Unvouched  uint64   `json:"unvouched"` // the newest block whose finished orders too few peers have, or 0
	Untied     []Untied `json:"untied,omitempty"`

	// These say more of why it is Unfinished.
	Stuck       bool `json:"stuck,omitempty"` // All who answer have been asked in vain.
	AwaitsStore bool `json:"awaits_store,omitempty"`
	Refetching  bool `json:"refetching,omitempty"` // Some peer has yet to be asked for what the cold store has lost.
	Indexing    bool `json:"indexing,omitempty"`
}

// A Lack is the newest item of one part of the past that the node does not have.
type Lack struct {
	Part   string `json:"part"`
	Number uint64 `json:"number"` // of a withdrawal for receipts, and otherwise a height
}

// An Untied is a block that is offered for what is gone, and to which no headers lead from the node's own.
type Untied struct {
	Block string    `json:"block"` // as halyard import-blocks takes it
	Time  time.Time `json:"time"`
}

func (b Backfill) warnOfUntied(warn func(applies bool, format string, args ...any)) {
	for _, u := range b.Untied {
		warn(len(b.Gone) > 0 || b.Stuck, "a block of %s is on offer, but is untied: nothing shows that it is of this chain. "+
			"If you know that it was never given up, run `halyard import-blocks %s`", u.Time.Format(time.RFC3339), u.Block)
	}
}

// WhyStillFetching is empty once nothing more of the past can be had.
func (r *Report) WhyStillFetching() string {
	b := r.Backfill
	if !b.Unfinished {
		return ""
	}
	why := "it is fetching what it missed"
	for _, lack := range b.Fetching {
		why += fmt.Sprintf("; %s from %d down", lack.Part, lack.Number)
	}
	if b.Stuck {
		why += "; no peer gives those now, but one that is silent, or whose cold store is down, may have them"
	}
	if b.AwaitsStore {
		why += "; it waits for its cold store"
	}
	if b.Refetching {
		why += "; it asks its peers for what its cold store has lost"
	}
	if b.Indexing {
		why += "; its history has yet to take that in"
	}
	return why
}

// WhyNotWhole is empty if the node has all of the past that it is set to keep.
func (r *Report) WhyNotWhole() string {
	switch b := r.Backfill; {
	case b.Unfinished:
		return r.WhyStillFetching()
	case r.Observer != nil && !r.Ledger.Current:
		return "no upstream has lately shown it how far the chain has come"
	case r.Ledger.hasLostBlocks():
		return "it lacks the newest blocks"
	case r.Ledger.AllInDoubt || len(r.Ledger.Unheard) > 0:
		return "it may have gone back, and cannot yet tell how far the chain had come"
	case len(b.Gone) > 0 || b.Unvouched > 0:
		return "it has all that can be had, and the warnings say what is missing"
	case r.Storage.LacksFiles():
		return "its cold store does not give all that has moved there"
	}
	return ""
}

// hasLostBlocks reports whether a validator that does not vote knows of blocks beyond its own.
func (l Ledger) hasLostBlocks() bool {
	return !l.Voting && (l.Proven > l.Height+1 || l.Shown > 0 || l.SignedAt > 0)
}
