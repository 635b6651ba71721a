package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// All accounts are valued together, in a sample. The pause between two samples grows with the
// number of accounts, so that the cost of a second does not: with 20,000 it is ten minutes.
const (
	shortestPause   = 5 * unit.Second
	pausePerAccount = 30 * unit.Millisecond
)

// pauseFor is a round span. A sample is due at each multiple of it, so that nodes value the accounts at the same blocks.
func pauseFor(accounts int) unit.Time {
	least := pausePerAccount * unit.Time(accounts)
	for _, pause := range []unit.Time{shortestPause, 20 * unit.Second, minute, 5 * minute} {
		if pause >= least {
			return pause
		}
	}
	return truncate(least-1, 10*minute) + 10*minute
}

// valueGrains say which samples are kept: the last of each span, for as long as its table is.
var valueGrains = []grain{{dayValues, day}, {tenMinuteValues, 10 * minute}, {recentValues, shortestPause}}

// A Valuation is an account's equity at one block, with its totals so far.
type Valuation struct {
	Time   unit.Time
	Equity unit.Micros
	// Inflow is deposits and transfers in, less withdrawals and transfers out. What genesis gave
	// the account, and any change in the time that is Missed, count as inflow too.
	Inflow unit.Micros
	Volume unit.Micros // the value of its fills
	Missed unit.Time   // the length of this node's absences whose blocks it has not got since; Profit and Volume leave them out
	// UnsampledFrom is set in the first valuation after an absence that has been made good. It is when that began.
	// The totals take in the absence, but this node cannot tell what they were during it.
	UnsampledFrom unit.Time

	IsVault    bool
	SharePrice unit.Decimal // of a vault
}

// notePrice sets the last two fields.
func (v *Valuation) notePrice(state *ledger.State, account unit.Address) {
	vault, isVault := state.Vault(account)
	v.IsVault, v.SharePrice = isVault, vault.SharePrice
}

// Profit is all that trading, fees and funding have brought, whether realised or not.
func (v *Valuation) Profit() unit.Micros { return wide.Of(v.Equity).Sub(wide.Of(v.Inflow)).Micros() }

// A sampler values every account from time to time. Unlike a stream it needs the ledger, of
// which only the newest is kept, so valuations cannot be made again. One goroutine changes it.
//
// A node that jumps over blocks lacks their transfers, and so cannot tell a deposit from a
// profit. It counts no profit from the sample before such a gap to the one after it, until it has
// fetched those blocks: see absences.go.
type sampler struct {
	index   *Index
	reached *watch.Value[unit.Height]

	mu sync.RWMutex
	lastSample
	state  *ledger.State         // nil until the first block
	height unit.Height           // of state
	flows  map[unit.Address]flow // since the last sample

	absences []absence // oldest first
	counting bool      // some absence is open, and its blocks are expected
}

// lastSample is stored in one write with the sample. After a restart, the flows since its height are read again.
type lastSample struct {
	sampled unit.Height // 0 if there has been none
	time    unit.Time
	nextDue unit.Time
	resumed unit.Time // the end of the last gap
	missed  unit.Time // the length of all gaps

	missedFunding bool // a payment of funding lay in a gap, or may have
}

const lastValuationPrefix = "value/"

func lastValuationKey(account unit.Address) []byte {
	return append(metaKey(lastValuationPrefix), account[:]...)
}

func (s *sampler) load() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastSample = lastSample{}
	value, err := s.index.get(metaKey("sample"))
	if value != nil {
		r := wire.NewReader(value)
		s.lastSample.Read(r)
		if r.Close() != nil {
			return fmt.Errorf("%w: its last sample is %w", errUnfit, r.Err())
		}
	}
	s.state, s.height, s.flows = nil, s.sampled, map[unit.Address]flow{}
	s.reached.Store(0)
	return cmp.Or(err, s.loadAbsences())
}

// follow returns only an error.
func (s *sampler) follow(ctx context.Context) error {
	if err := s.listOldAbsences(); err != nil {
		return err
	}
	for wanted := max(s.height, 1); ; wanted = s.height + 1 {
		limit := never
		if s.counting {
			limit = lookEvery
		}
		var state *ledger.State
		var height unit.Height
		hasCome, err := awaitWithin(ctx, limit, func(ctx context.Context) (err error) {
			state, height, err = s.index.options.AwaitLedger(ctx, wanted)
			return err
		})
		if hasCome && err == nil {
			err = s.advance(ctx, state, height)
		}
		if err != nil {
			return err
		}
		if err := unlessUnavailable(s.countMissed(ctx)); err != nil {
			return err
		}
		s.reached.Store(max(height, s.reached.Load()))
	}
}

// advance moves on to a ledger, and takes a sample of it if one is due.
func (s *sampler) advance(ctx context.Context, state *ledger.State, height unit.Height) error {
	if s.sampled == 0 {
		return s.begin(ctx, state, height)
	}
	news, whole, err := s.flowsUpTo(ctx, height)
	if err != nil {
		return err
	}
	if !whole {
		return s.resume(state, height)
	}
	s.mu.Lock()
	s.state, s.height = state, height
	for account, f := range news {
		addFlow(s.flows, account, f)
	}
	s.mu.Unlock()
	if state.Time() < s.nextDue {
		return nil
	}
	return s.sample()
}

// flowsUpTo sums the blocks after s.height. It is not whole if this node did not apply them all itself.
func (s *sampler) flowsUpTo(ctx context.Context, height unit.Height) (flows map[unit.Address]flow, whole bool, err error) {
	flows = map[unit.Address]flow{}
	for h := s.height + 1; h <= height; h++ {
		if found, err := s.addFlowsOf(ctx, h, flows); !found {
			return nil, false, err
		}
	}
	return flows, true, nil
}

// sample stores a valuation of every account in s.state, and of those that have been emptied since the last.
func (s *sampler) sample() error {
	return s.store(s.state, s.height, s.lastSample, s.flows, s.present)
}

// accountsOf lists the accounts that exist or have had a flow.
func accountsOf(state *ledger.State, flows map[unit.Address]flow) []unit.Address {
	accounts := slices.Collect(state.Addresses())
	for account := range flows {
		if _, exists := state.Account(account); !exists {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// maxFirstBlocks is how many blocks the first sample may read so as to count from genesis.
const maxFirstBlocks = 1024

// begin takes the first sample. Unless it can count from genesis, all the time since then is missed.
func (s *sampler) begin(ctx context.Context, state *ledger.State, height unit.Height) error {
	if height > maxFirstBlocks {
		return s.resume(state, height)
	}
	flows, whole, err := s.flowsUpTo(ctx, height)
	if err != nil {
		return err
	}
	if !whole {
		return s.resume(state, height)
	}
	s.addOpeningBalances(flows)
	return s.store(state, height, lastSample{}, flows, func(account unit.Address) (Valuation, error) {
		total := flows[account]
		return Valuation{Time: state.Time(), Equity: state.Equity(account), Inflow: total.inflow.Micros(), Volume: total.volume.Micros()}, nil
	})
}

// resume takes the first sample after a gap.
func (s *sampler) resume(state *ledger.State, height unit.Height) error {
	next := s.lastSample
	next.resumed = state.Time()
	gapBegan := s.time
	if s.sampled == 0 {
		gapBegan = min(unit.TimeOf(s.index.genesis.Time), state.Time()-1)
	}
	next.missed += state.Time() - gapBegan
	next.missedFunding = next.missedFunding || lastFundingDue(state) > gapBegan
	return s.store(state, height, next, nil, func(account unit.Address) (Valuation, error) {
		v, err := s.last(account)
		v.revalue(state.Equity(account))
		v.Time, v.Missed = state.Time(), next.missed
		return v, err
	})
}

// revalue changes the equity, and leaves the profit as it is.
func (v *Valuation) revalue(equity unit.Micros) {
	v.Inflow = wide.Of(equity).Sub(wide.Of(v.Profit())).Micros()
	v.Equity = equity
}

// store writes a sample of state, and moves on to it. flows are those since the last sample.
func (s *sampler) store(
	state *ledger.State, height unit.Height, next lastSample, flows map[unit.Address]flow, value func(unit.Address) (Valuation, error),
) error {
	if err := s.index.saveArchive(height); err != nil {
		return err
	}
	accounts := accountsOf(state, flows)
	next.sampled, next.time = height, state.Time()
	next.missedFunding = next.missedFunding || state.IsCallingRoll() // The rest of it may lie in a gap that begins here.
	pause := pauseFor(len(accounts))
	next.nextDue = truncate(next.time, pause) + pause
	b := s.index.db.NewBatch()
	defer b.Close()
	for _, account := range accounts {
		v, err := value(account)
		v.notePrice(state, account)
		if err == nil && v.IsVault {
			err = s.putDrawdown(b, state, height, account)
		}
		if err = cmp.Or(err, putValuation(b, account, &v)); err != nil {
			return err
		}
	}
	if err := s.putFunding(b, flows); err != nil {
		return err
	}
	if err := b.Set(metaKey("sample"), next.Append(nil), nil); err != nil {
		return err
	}
	absences := s.absences
	if next.missed > s.missed {
		var err error
		if absences, err = s.putAbsenceUpTo(b, state, next); err != nil {
			return err
		}
	}
	return s.commit(b, func() {
		s.counting = s.counting || len(absences) > len(s.absences)
		s.lastSample, s.state, s.height, s.flows = next, state, height, map[unit.Address]flow{}
		s.absences = absences
	})
}

// commit stores a batch and makes the matching change in memory, so that a query sees both or neither.
func (s *sampler) commit(b *kv.Batch, change func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := b.Commit(pebble.NoSync); err != nil {
		return err
	}
	change()
	return nil
}

func putValuation(b *kv.Batch, account unit.Address, v *Valuation) error {
	value := v.Append(nil)
	err := b.Set(lastValuationKey(account), value, nil)
	for _, g := range valueGrains {
		key := series{g.kind, account}.appendKey(nil, truncate(v.Time, g.span))
		err = cmp.Or(err, b.Set(key, value, nil))
	}
	return err
}

// last is an account's newest stored valuation, or zero.
func (s *sampler) last(account unit.Address) (Valuation, error) {
	stored, err := s.index.get(lastValuationKey(account))
	if stored == nil {
		return Valuation{}, err
	}
	return decodeValuation(stored)
}

// atLastSample brings an account's newest stored valuation up to the last sample.
func (s *sampler) atLastSample(last Valuation) Valuation {
	if last.Time < s.resumed { // it did not exist when the last gap ended
		last.revalue(0)
	}
	return last
}

// present values an account in s.state, without corrections. The caller is the sampler's goroutine, or holds its lock.
func (s *sampler) present(account unit.Address) (Valuation, error) {
	last, err := s.last(account)
	last = s.atLastSample(last)
	since := s.flows[account]
	return Valuation{
		Time: s.state.Time(), Equity: s.state.Equity(account), Missed: s.missed,
		Inflow: since.inflow.Add(wide.Of(last.Inflow)).Micros(),
		Volume: since.volume.Add(wide.Of(last.Volume)).Micros(),
	}, err
}

// AwaitValuations waits until the accounts have been valued at a height, or a later one.
func (x *Index) AwaitValuations(ctx context.Context, height unit.Height) error {
	_, err := x.values.reached.Await(ctx, func(reached unit.Height) bool { return reached >= height })
	return err
}

// Valuations lists all that are kept of an account, oldest first, and then one of the newest
// block. The older they are, the further apart. An account that never had anything has none.
// It refuses while the blocks of an absence are being fetched and counted.
func (x *Index) Valuations(ctx context.Context, account unit.Address) (all []Valuation, err error) {
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = x.AwaitValuations(waiting, x.archive.Height()) // the last valuation's time says how far it came
	err = x.fills.read(ctx, 0, nil, func(v *view) error {
		s := x.values
		s.mu.RLock()
		defer s.mu.RUnlock()
		if s.state == nil {
			return errUnavailable
		}
		if s.counting {
			return errStillCounting
		}
		now, err := s.present(account)
		now.notePrice(s.state, account)
		for _, g := range valueGrains {
			walkErr := v.walk(series{g.kind, account}, window{to: now.Time, oldest: true}, func(value []byte) bool {
				past, malformed := decodeValuation(value)
				if past.Time < now.Time {
					all = append(all, past)
				}
				err = cmp.Or(err, malformed)
				return err == nil
			})
			err = cmp.Or(err, walkErr)
		}
		slices.SortFunc(all, func(a, b Valuation) int { return cmp.Compare(a.Time, b.Time) })
		if err != nil {
			return err
		}
		all, err = s.corrected(account, append(slices.Compact(all), now))
		if len(all) == 1 && all[0] == (Valuation{Time: all[0].Time, Missed: all[0].Missed}) {
			all = nil
		}
		return err
	})
	return all, err
}

// Valuation is that of the newest block that the index has read. It never waits.
func (x *Index) Valuation(account unit.Address) (Valuation, error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.isUnavailable() {
		return Valuation{}, errUnavailable
	}
	s := x.values
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.state == nil {
		return Valuation{}, errUnavailable
	}
	now, err := s.present(account)
	if err != nil {
		return Valuation{}, err
	}
	corrected, err := s.corrected(account, []Valuation{now})
	if err != nil {
		return Valuation{}, err
	}
	return corrected[0], nil
}

// Append encodes l.
func (l *lastSample) Append(b []byte) []byte {
	b = wire.AppendUint(b, l.sampled)
	for _, t := range []unit.Time{l.time, l.nextDue, l.resumed, l.missed} {
		b = wire.AppendInt(b, t)
	}
	return wire.AppendBool(b, l.missedFunding)
}

// Read decodes l.
func (l *lastSample) Read(r *wire.Reader) {
	l.sampled = wire.Uint[unit.Height](r)
	for _, t := range []*unit.Time{&l.time, &l.nextDue, &l.resumed, &l.missed} {
		*t = wire.Int[unit.Time](r)
	}
	l.missedFunding = r.Bool()
}

// Append encodes v.
func (v *Valuation) Append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendInt(b, v.Time), v.Missed)
	b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, v.Equity), v.Inflow), v.Volume)
	if v.IsVault {
		b = wire.AppendInt(b, v.SharePrice)
	}
	return b
}

func decodeValuation(value []byte) (Valuation, error) {
	r := wire.NewReader(value)
	v := Valuation{Time: wire.Int[unit.Time](r), Missed: wire.Int[unit.Time](r)}
	v.Equity, v.Inflow, v.Volume = wire.Int[unit.Micros](r), wire.Int[unit.Micros](r), wire.Int[unit.Micros](r)
	if v.IsVault = len(r.Rest()) > 0; v.IsVault {
		v.SharePrice = wire.Int[unit.Decimal](r)
	}
	if r.Close() != nil {
		return Valuation{}, fmt.Errorf("%w: a valuation is %w", errUnfit, r.Err())
	}
	return v, nil
}
