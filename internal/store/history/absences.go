package history

// This file makes an account's totals the same at a node that has been away as at any other.
//
// When the sampler comes to blocks that the archive lacks, it must go on without their transfers. For the time being it
// takes each account's whole change of equity for inflow. As the archive fetches those blocks, it works out by how much
// that was wrong: the account's correction. Stored valuations are never rewritten. Once all the blocks of an absence have
// been counted, its corrections are added to the later valuations as those are read.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// countBlocks is how many missed blocks are counted after each new one.
const countBlocks = 512

var errStillCounting = refusal.Errorf(refusal.CatchingUp, "this node is still adding up the blocks that it missed; ask another")

// An absence is the stretch between two samples, if the sampler could not read all of its blocks.
type absence struct {
	from, to  unit.Time   // of those samples
	missed    unit.Time   // what it has added to the Missed of later valuations
	low, high unit.Height // the blocks that are yet to be counted, which is done from the top down
}

func (a absence) isOpen() bool { return a.low <= a.high }

var absencesKey = metaKey("absences")

// correctionKey is that of an account's correction for the absence with that index.
func correctionKey(absence int, account unit.Address) []byte {
	return append(wire.AppendUint(metaKey("correction/"), uint64(absence)), account[:]...)
}

func (s *sampler) loadAbsences() error {
	value, err := s.index.get(absencesKey)
	s.absences, s.counting = nil, false
	if value == nil {
		return err
	}
	r := wire.NewReader(value)
	s.absences = wire.List[absence](r, math.MaxInt32)
	if r.Close() != nil {
		return fmt.Errorf("%w: its list of absences is %w", errUnfit, r.Err())
	}
	s.counting = slices.ContainsFunc(s.absences, s.mayBeCounted)
	return nil
}

// putAbsenceUpTo is putAbsence for the one from the last sample to the next, which is of that ledger.
func (s *sampler) putAbsenceUpTo(b *kv.Batch, state *ledger.State, next lastSample) ([]absence, error) {
	corrections := map[unit.Address]flow{}
	for account := range state.Addresses() {
		addFlow(corrections, account, flow{inflow: wide.Of(-state.Equity(account))})
	}
	err := s.eachLast(func(account unit.Address, last Valuation) error {
		addFlow(corrections, account, flow{inflow: wide.Of(last.Equity)})
		return nil
	})
	if err != nil {
		return nil, err
	}
	missed := next.missed - s.missed
	return s.putAbsence(b, absence{from: next.time - missed, to: next.time, missed: missed, low: s.sampled + 1, high: next.sampled}, corrections)
}

// putAbsence adds a new absence to a batch, with corrections that take back what has been assumed of it.
// It returns the longer list of absences.
func (s *sampler) putAbsence(b *kv.Batch, a absence, corrections map[unit.Address]flow) ([]absence, error) {
	if a.low == 1 {
		s.addOpeningBalances(corrections)
	}
	all := append(slices.Clone(s.absences), a)
	return all, s.putCorrections(b, all, len(all)-1, corrections)
}

// putCorrections adds to a batch the list of absences, and more for the corrections of one of them.
func (s *sampler) putCorrections(b *kv.Batch, all []absence, absence int, more map[unit.Address]flow) error {
	for account, f := range more {
		if f.isZero() {
			continue
		}
		earlier, _, err := s.correction(absence, account)
		sum := earlier.plus(f)
		if err := cmp.Or(err, b.Set(correctionKey(absence, account), sum.Append(nil), nil)); err != nil {
			return err
		}
	}
	return b.Set(absencesKey, wire.AppendList(nil, all), nil)
}

// correction is not found if nothing is known to have happened to the account in that absence.
func (s *sampler) correction(absence int, account unit.Address) (f flow, found bool, err error) {
	value, err := s.index.get(correctionKey(absence, account))
	if value == nil {
		return f, false, err
	}
	r := wire.NewReader(value)
	f.Read(r)
	if r.Close() != nil {
		return f, false, fmt.Errorf("%w: a correction is %w", errUnfit, r.Err())
	}
	return f, true, nil
}

// eachLast visits the newest stored valuation of every account that has ever had one.
func (s *sampler) eachLast(visit func(unit.Address, Valuation) error) (err error) {
	prefix := metaKey(lastValuationPrefix)
	end := slices.Clone(prefix)
	end[len(end)-1]++
	it, err := s.index.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: end})
	if err != nil {
		return nameDamage(err)
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		var v Valuation
		if v, err = decodeValuation(it.Value()); err == nil {
			err = visit(unit.Address(it.Key()[len(prefix):]), s.atLastSample(v))
		}
	}
	return errors.Join(err, nameDamage(it.Close()))
}

// listOldAbsences is for an index that has missed time without listing its absences, as the first release did.
// It makes one absence of all the blocks up to the last sample, so that every total is counted again from genesis.
func (s *sampler) listOldAbsences() error {
	if s.missed == 0 || len(s.absences) > 0 {
		return nil
	}
	corrections := map[unit.Address]flow{}
	err := s.eachLast(func(account unit.Address, last Valuation) error {
		funding, err := s.storedFunding(account)
		for market, total := range funding {
			funding[market] = -total
		}
		corrections[account] = flow{wide.Of(-last.Inflow), wide.Of(-last.Volume), funding}
		return err
	})
	if err != nil {
		return err
	}
	b := s.index.db.NewBatch()
	defer b.Close()
	whole := absence{from: unit.TimeOf(s.index.genesis.Time), to: s.resumed, missed: s.missed, low: 1, high: s.sampled}
	all, err := s.putAbsence(b, whole, corrections)
	if err != nil {
		return err
	}
	return s.commit(b, func() { s.absences, s.counting = all, s.mayBeCounted(whole) })
}

// mayBeCounted reports whether an absence is open, and the archive is to keep all of its blocks.
func (s *sampler) mayBeCounted(a absence) bool {
	return a.isOpen() && a.low >= s.index.archive.KeptFrom()
}

// countMissed counts some blocks of the newest absence of which the archive has any more.
func (s *sampler) countMissed(ctx context.Context) error {
	if !slices.ContainsFunc(s.absences, absence.isOpen) {
		return nil
	}
	// This is asked first, since the last block may come, and the fetching end, at any moment.
	expectsMore := s.index.isFetching()
	for i, a := range slices.Backward(s.absences) {
		if !s.mayBeCounted(a) {
			continue
		}
		if err := s.countTopOf(ctx, i); err != nil {
			return err
		}
		if s.absences[i] != a {
			expectsMore = true
			break
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counting = expectsMore && slices.ContainsFunc(s.absences, s.mayBeCounted)
	return nil
}

func (s *sampler) countTopOf(ctx context.Context, absence int) error {
	a := s.absences[absence]
	flows := map[unit.Address]flow{}
	for n := 0; n < countBlocks && a.isOpen(); n++ {
		found, err := s.addFlowsOf(ctx, a.high, flows)
		if err != nil {
			return err
		}
		if !found {
			break
		}
		a.high--
	}
	if a == s.absences[absence] {
		return nil
	}
	all := slices.Clone(s.absences)
	all[absence] = a
	b := s.index.db.NewBatch()
	defer b.Close()
	if err := s.putCorrections(b, all, absence, flows); err != nil {
		return err
	}
	return s.commit(b, func() { s.absences = all })
}

// corrected applies the absences that have been counted to some of an account's valuations, which are in order of time.
// The caller holds the lock.
func (s *sampler) corrected(account unit.Address, all []Valuation) ([]Valuation, error) {
	for i, a := range s.absences {
		if a.isOpen() {
			continue
		}
		correction, found, err := s.correction(i, account)
		if err != nil {
			return nil, err
		}
		// Only listOldAbsences makes an absence with samples inside it. Those that had missed time cannot be put right.
		all = slices.DeleteFunc(all, func(v Valuation) bool { return a.from < v.Time && v.Time < a.to && v.Missed > 0 })
		first := slices.IndexFunc(all, func(v Valuation) bool { return v.Time >= a.to })
		if first < 0 {
			continue
		}
		if found {
			all[first].UnsampledFrom = cmp.Or(all[first].UnsampledFrom, a.from)
		}
		for j := first; j < len(all); j++ {
			v := &all[j]
			v.Inflow = correction.inflow.Add(wide.Of(v.Inflow)).Micros()
			v.Volume = correction.volume.Add(wide.Of(v.Volume)).Micros()
			v.Missed -= a.missed
		}
	}
	return all, nil
}

// Append encodes a.
func (a *absence) Append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, a.from), a.to), a.missed)
	return wire.AppendUint(wire.AppendUint(b, a.low), a.high)
}

// Read decodes a.
func (a *absence) Read(r *wire.Reader) {
	a.from, a.to, a.missed = wire.Int[unit.Time](r), wire.Int[unit.Time](r), wire.Int[unit.Time](r)
	a.low, a.high = wire.Uint[unit.Height](r), wire.Uint[unit.Height](r)
}
