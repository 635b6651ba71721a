package bridge

// A restart of the ledger may give up withdrawals that the contract has taken, and their numbers are then used again. So
// the program pays on a timeline only once it has accepted that. One that has lost its file has accepted none.

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/protocol/timeline"
)

const acceptedFile = "timeline.json"

// loadAccepted leaves the timeline of the genesis if there is no file that can be read.
func (p *program) loadAccepted() {
	var saved timeline.List
	if text, err := os.ReadFile(filepath.Join(p.Folder, acceptedFile)); p.Folder != "" && err == nil && json.Unmarshal(text, &saved) == nil {
		p.accepted = saved
	}
}

// acceptTimeline fails unless the ledger's timeline has kept every withdrawal that the contract has taken, or the settings name it.
func (p *program) acceptTimeline(ctx context.Context, s *chainState) error {
	verifier := p.ledger.config.Verifier
	if time.Since(verifier.Place().Time.Clock()) > freshHead {
		_, _ = p.ledger.LastBlock(ctx) // A liar may so far have shown only given-up blocks. A halt stops no payment.
	}
	present := verifier.Place()
	if err := verifier.RolledBack(); err != nil || present.Timelines.Newest() == p.accepted.Newest() {
		return err
	}
	if present.Timelines.Last().Began < p.accepted.Last().Began {
		return fmt.Errorf("no validator has shown a block of the timeline in %s", acceptedFile)
	}
	id, kept := present.Timelines.Newest(), present.Timelines.SharedWith(p.accepted)
	if last := s.latest.LastWithdrawal; last > 0 && p.Timeline != id {
		if w, err := p.ledger.Withdrawal(ctx, last); err != nil || w.Height > kept {
			return fmt.Errorf("the ledger has been restarted, and withdrawal %d, which the contract has taken, is not proved to be in a block up to %d. "+
				"No more are paid until bridge.toml has timeline = '%v': see docs/operating/runbook.md", last, kept, id)
		}
	}
	if p.Folder != "" {
		text, _ := json.Marshal(present.Timelines) // numbers and bytes always marshal
		if err := durable.WriteFile(filepath.Join(p.Folder, acceptedFile), text, 0o644); err != nil {
			return err
		}
	}
	p.Log.Warn("the ledger has been restarted: going on", "timeline", id, "blocks_kept", kept)
	p.accepted = present.Timelines
	return nil
}
