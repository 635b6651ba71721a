package bridge

// This file keeps the program on the ledger's newest timeline, and has it act on what a restart has left to put right.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// placeFile has the first block that the program proved of its newest timeline, so that no liar can lead it back after a start.
	placeFile = "place.json"
	// byHandFile has the timelines that release 0.3.0 accepted. It left it to the custodians to pay what those displaced.
	byHandFile = "timeline.json"
)

// loadTimelines does without any file that cannot be read.
func (p *program) loadTimelines() {
	p.byHand = readSaved[timeline.List](p.Folder, byHandFile)
	place := readSaved[timeline.Place](p.Folder, placeFile)
	if place.Height == 0 {
		place.Timelines = p.byHand
	}
	p.place.Store(&place)
}

func readSaved[T any](folder, name string) (none T) {
	var saved T
	if text, err := os.ReadFile(filepath.Join(folder, name)); folder == "" || err != nil || json.Unmarshal(text, &saved) != nil {
		return none
	}
	return saved
}

// followTimeline fails if the blocks that have been proved may be given up.
func (p *program) followTimeline(ctx context.Context) error {
	verifier := p.ledger.config.Verifier
	if time.Since(verifier.Place().Time.Clock()) > freshHead {
		_, _ = p.ledger.LastBlock(ctx) // A liar may so far have shown only given-up blocks. A halt stops no payment.
	}
	present, saved := verifier.Place(), *p.place.Load()
	if err := cmp.Or(verifier.RolledBack(), checkPlace(present, saved)); err != nil {
		return err
	}
	// Release 0.3.0 saved no block. The first fresh one marks the upgrade, at which paying by hand ends.
	isUpgrade := saved.Height == 0 && saved.Timelines.Count > 0 && time.Since(present.Time.Clock()) <= freshHead
	if present.Timelines.Newest() != saved.Timelines.Newest() {
		p.Log.Warn("the ledger has been restarted", "timeline", present.Timelines.Newest(), "blocks_kept", present.Timelines.Last().Kept)
	} else if !isUpgrade {
		return nil
	}
	p.place.Store(&present)
	if p.Folder != "" {
		text, _ := json.Marshal(present) // numbers and bytes always marshal
		if err := durable.WriteFile(filepath.Join(p.Folder, placeFile), text, 0o644); err != nil {
			p.Log.Warn("the timeline could not be saved", "error", err)
		}
	}
	return nil
}

// checkPlace fails unless the chain has gone on from the saved place to the present one.
func checkPlace(present, saved timeline.Place) error {
	var isOnward bool
	switch timeline.Compare(saved, present) {
	case timeline.Same:
		isOnward = true
	case timeline.Before: // A place with no block is before all, so its timelines decide.
		isOnward = present.Timelines.Last().Began >= saved.Timelines.Last().Began
	case timeline.After: // The validators that answer are behind, or have been restored and wait for a restart.
		isOnward = present.Timelines.Newest() == saved.Timelines.Newest()
	case timeline.Forked:
		isOnward = present.GivesUp(saved)
	case timeline.Unknown: // So many restarts lie between that the header lists none that reaches back. Dates still tell.
		isOnward = present.Follows(saved)
	}
	if !isOnward {
		return errors.New("no validator has shown a block of the newest timeline that this program has seen")
	}
	return nil
}

// watchRestores drops the receipts whose blocks the validators of a halted ledger have lost. No timeline shows that until the chain
// has been restarted, which may take hours. The program then pays none of them, and the guard locks before any that is queued falls due.
// A receipt that any validator still has is proved again.
func (p *program) watchRestores(ctx context.Context) error {
	began := time.Now()
	if isHalted := began.Sub(p.ledger.config.Verifier.Place().Time.Clock()) > freshHead+p.Turn.Duration; !isHalted {
		return nil
	}
	heights, _ := poll(p.validators, len(p.validators), func(validator *Ledger) (unit.Height, error) {
		status, err := validator.Status(ctx)
		return unit.Height(status.GetHeight()), err
	})
	if 2*len(heights) <= len(p.validators) { // So few may all be liars.
		return nil
	}
	if dropped := p.receipts.forgetAbove(slices.Max(heights), began); dropped > 0 {
		p.Log.Error("the validators that answer have lost the blocks of some withdrawals, so those count as unproved", "withdrawals", dropped, "height", slices.Max(heights))
	}
	return nil
}

// reckon renews the reckoning, and takes up the withdrawals that are to be given back.
func (p *program) reckon(ctx context.Context) error {
	s := p.chain.Load()
	if s == nil {
		return nil
	}
	present, err := p.ledger.confirmedPlace(ctx)
	if err = cmp.Or(err, checkPlace(present, *p.place.Load())); err != nil {
		return err
	}
	r, err := p.reckoner.reckon(ctx, p.ledger, present, s.latest, cmp.Or(s.final, s.latest))
	if err != nil {
		return err
	}
	last := cmp.Or(p.reckoning.Swap(r), new(Reckoning))
	var lost float64
	for _, loss := range r.Losses {
		if lost += dollars(loss.Amount); !slices.Contains(last.Losses, loss) {
			p.Log.Error("a rollback has left an account money that it has had already", "kind", loss.Kind, "number", loss.Number, "account", loss.Account, "usd", loss.Amount)
		}
	}
	p.metrics.lost.Set(lost)
	if s.final == nil {
		return nil
	}
	from := p.byHandBelow(present.Timelines)
	for _, d := range r.displaced {
		if w := d.successor; w.Height < from && !slices.ContainsFunc(last.displaced, func(known stray) bool { return known.Number == d.Number }) {
			p.Log.Warn("a displaced withdrawal is left to the custodians to pay by hand, because of timeline.json or the setting timeline", "number", w.Number, "usd", w.Amount)
		}
	}
	return p.takeUpGiveBacks(ctx, s.final, r.displaced, from)
}

// takeUpGiveBacks makes a deposit of each displaced withdrawal from some height on, once the contract has closed its number for good.
func (p *program) takeUpGiveBacks(ctx context.Context, final *contract.View, displaced []stray, from unit.Height) error {
	var numbers []uint64
	for _, s := range displaced {
		numbers = append(numbers, s.Number)
	}
	payments, err := final.Payments(ctx, numbers)
	if err != nil {
		return fmt.Errorf("reading the payments that have displaced withdrawals: %w", err)
	}
	done := map[uint64]bool{}
	for _, d := range p.deposits.where(func(d *deposit) bool { return isGiveBack(d.Number) }) {
		done[d.Number] = true
	}
	for i, s := range displaced {
		if w := s.successor; payments[i].IsClosed() && !Pays(payments[i], *w) && w.Height >= from {
			d := giveBackOf(w)
			if !done[d.Number] {
				p.Log.Warn("the contract has closed a withdrawal's number for one that was given up, so it goes back to its account", "number", w.Number, "deposit", d.Number)
			}
			delete(done, d.Number)
			p.deposits.add([]contract.Deposit{d}, true)
		}
	}
	p.deposits.forget(done)
	return nil
}

// byHandBelow is the height below which the custodians pay displaced withdrawals themselves. Release 0.3.0 accepted a timeline
// without being told to, so its file speaks only for the withdrawals from before the upgrade.
func (p *program) byHandBelow(timelines timeline.List) (height unit.Height) {
	for i, restart := range timelines.Starts {
		if restart.ID != p.Timeline && !slices.Contains(p.byHand.Starts, restart) {
			continue
		}
		if height = math.MaxUint64; i+1 < len(timelines.Starts) {
			height = timelines.Starts[i+1].Kept
		} else if saved := p.place.Load(); restart.ID != p.Timeline && saved.Height > 0 && saved.Timelines.Newest() == restart.ID {
			height = saved.Height + 1
		}
	}
	return height
}

// presentReckoning is nil unless there is one of the timeline that the ledger is on.
func (p *program) presentReckoning() *Reckoning {
	if r := p.reckoning.Load(); r != nil && r.timeline == p.ledger.config.Verifier.Place().Timelines.Newest() {
		return r
	}
	return nil
}
