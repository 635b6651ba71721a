package play

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/homing"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const smallWorkload = `
network = {validators = 3, regions = ["here"], rtt_ms = [[0]]}
accounts.count = 24
book.resting_orders = 200
flow = {rate = 300, mix = {post_only = 0.45, limit = 0, ioc = 0.2, reduce_only = 0, cancel = 0.35}}
phase = [{duration_s = 1.5}]
`

// With patient clients, no test can see a failover that only a slow machine caused.
const (
	patientClients = "clients.failover_ms = 600000\n"
	hastyClients   = "clients.failover_ms = 300\n"
	seekingClients = "clients.seek_outcomes = true\n"
)

// A rig is a player, and the toy exchange that it plays against.
type rig struct {
	*testing.T
	*Player
	dir        string
	chain      *toyChain
	validators []*toyValidator
	entries    []record.Entry
}

func newRig(t *testing.T, extra string) *rig {
	t.Parallel()
	r := &rig{T: t, dir: t.TempDir()}
	w, err := workload.Parse([]byte(smallWorkload+extra), workload.Overrides{})
	r.must(err)
	g, err := network.Genesis(w, time.Now())
	r.must(err)
	r.chain = newToyChain(t, w.Seed, *g)
	for range w.Network.Validators {
		r.validators = append(r.validators, newToyValidator(t, r.chain))
	}
	writer, err := record.Create(r.dir, w, g)
	r.must(err)
	r.Player = New(Config{Workload: w, Genesis: r.chain.genesis, Endpoint: func(_, v int) string { return r.validators[v].server.URL }, Record: writer})
	t.Cleanup(r.Close)
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// play runs the workload, calling between after the preload, and reads back the record.
func (r *rig) play(between func()) {
	r.must(r.Preload(r.Context()))
	between()
	r.must(r.Player.Run(r.Context(), time.Now()))
	r.Close()
	r.must(r.Record.Close())
	run, err := record.Open(r.dir)
	r.must(err)
	for entry, err := range run.Entries() {
		r.must(err)
		r.entries = append(r.entries, entry)
	}
}

func entries[E record.Entry](r *rig) (found []E) {
	for _, entry := range r.entries {
		if e, ok := entry.(E); ok {
			found = append(found, e)
		}
	}
	return found
}

func (r *rig) taken(e *record.Sent) bool {
	r.chain.mu.Lock()
	defer r.chain.mu.Unlock()
	_, ok := r.chain.taken[block.Party{Account: e.Address, Order: e.Nonce}]
	return ok
}

// checkSent checks that the chain took every honest request, and that each cancel
// names an order of its own account.
func (r *rig) checkSent() {
	placed := map[block.Party]bool{}
	for _, e := range entries[*record.Sent](r) {
		if e.Bogus {
			continue
		}
		if !r.taken(e) {
			r.Fatalf("request %d never reached the chain", e.Request)
		}
		for i, a := range e.Actions {
			placed[block.Party{Account: e.Address, Order: e.ID(i)}] = a.Kind == envelope.Place
			if a.Kind == envelope.Cancel && !placed[block.Party{Account: e.Address, Order: a.Target}] {
				r.Fatalf("request %d cancels %d, which is no order of its account", e.Request, a.Target)
			}
		}
	}
}

// checkFills checks that both parties were told of every fill of the chain once, and
// of nothing else.
func (r *rig) checkFills() {
	type side struct {
		height   unit.Height
		sequence uint32
		taker    bool
	}
	told := map[side]int{}
	for _, d := range entries[*record.Delivery](r) {
		b, _ := r.chain.block(uint64(d.Height))
		for _, f := range d.Fills {
			if f.Fill != b.fills[f.Sequence] {
				r.Fatalf("a client believed %+v", f)
			}
			if f.ByMaker {
				told[side{d.Height, f.Sequence, false}]++
			}
			if f.ByTaker {
				told[side{d.Height, f.Sequence, true}]++
			}
		}
	}
	if len(told) == 0 {
		r.Fatal("no fills")
	}
	for _, a := range r.accounts {
		for height := unit.Height(1); height < a.places[fillFeed].next; height++ {
			b, _ := r.chain.block(uint64(height))
			for i, f := range b.fills {
				for taker, party := range map[bool]block.Party{false: f.Maker, true: f.Taker} {
					if n := told[side{height, uint32(i), taker}]; party.Account == a.address && r.reads(a) && n != 1 {
						r.Fatalf("account %d was told %d times of fill %d at height %d", a.Number, n, i, height)
					}
				}
			}
		}
	}
}

func (r *rig) checkLeft(validator unit.Validator, cause record.Cause) {
	if !slices.ContainsFunc(entries[*record.Failover](r), func(f *record.Failover) bool { return f.From == validator && f.Cause == cause }) {
		r.Errorf("no account left validator %d for %v", validator, cause)
	}
}

func TestEverythingIsSentAndHeard(t *testing.T) {
	r := newRig(t, patientClients+`clients.copies = 2
		event = [
			{kind = "transfer", at_s = 0, direction = "deposit", count = 3, duration_s = 1},
			{kind = "transfer", at_s = 0, direction = "withdraw", count = 3, duration_s = 1},
			{kind = "flood", at_s = 0, style = "bad_signature", rate = 20, accounts = 2, duration_s = 1},
			{kind = "flood", at_s = 0, style = "replay", rate = 20, accounts = 2, duration_s = 1},
		]`)
	r.play(func() {})
	r.checkSent()
	r.checkFills()

	refused := map[refusal.Code]int{}
	for _, receipts := range entries[*record.Receipts](r) {
		for _, item := range receipts.Items {
			refused[item.Refusal]++
		}
	}
	sent := len(entries[*record.Sent](r))
	if refused[refusal.BadSignature] != 20 || refused[refusal.None] != 2*(sent-40)+20 {
		t.Errorf("%d requests got receipts %v", sent, refused)
	}
	for _, f := range entries[*record.Failover](r) {
		t.Errorf("a failover with no fault: %+v", f)
	}
}

func TestThePreloadRetriesAndClientsSkipWhatNobodyKept(t *testing.T) {
	r := newRig(t, patientClients+seekingClients)
	r.validators[0].overloadedFor.Store(3)
	r.play(func() {
		height, _ := r.prover.head()
		for _, v := range r.validators {
			v.outcomesKeptFrom.Store(uint64(height) + 10)
		}
	})
	r.checkLeft(0, record.HeightNotKept)
	r.checkSent()
	r.checkFills()
	if len(entries[*record.Gap](r)) == 0 || !r.allHaveRead(unit.Height(r.validators[1].outcomesKeptFrom.Load())) {
		t.Error("clients did not go on after the outcomes that were not kept")
	}
}

func TestThePreloadSendsAgainWhatAFailedConnectionNeverAnswered(t *testing.T) {
	r := newRig(t, hastyClients)
	r.validators[0].turnsAwayAfter.Store(int64(3 * r.Workload.Clients.Failover))
	r.must(r.Preload(t.Context()))
	progress := r.Progress()
	if progress.Preloaded != progress.Sent || !strings.HasPrefix(progress.Failure, "validator 0: ") {
		t.Errorf("%v", progress)
	}
}

func TestACrashLosesNothing(t *testing.T) {
	r := newRig(t, patientClients)
	r.play(func() {
		r.validators[0].dropsOrders.Store(true) // so that only resending can save them
		time.AfterFunc(500*time.Millisecond, r.validators[0].crash)
	})
	r.checkLeft(0, record.ConnectionFailed)
	r.checkSent()
	r.checkFills()
}

func TestAForgedFillIsNotBelieved(t *testing.T) {
	r := newRig(t, patientClients)
	r.play(func() { r.validators[0].forges.Store(true) })
	if forgeries := entries[*record.Forgery](r); len(forgeries) == 0 || forgeries[0].Validator != 0 {
		t.Errorf("forgeries %v", forgeries)
	}
	r.checkFills()
}

// A toy validator answers no call for handovers.
func TestABadProofIsRecordedThoughItsSenderListsNoHandovers(t *testing.T) {
	r := newRig(t, patientClients)
	r.prover.seatsChange = true
	r.play(func() { r.validators[0].forgesProofs.Store(true) })
	if forgeries := entries[*record.Forgery](r); len(forgeries) == 0 || forgeries[0].Validator != 0 || len(forgeries[0].Proof) == 0 {
		t.Errorf("forgeries %v", forgeries)
	}
}

func TestClientsLeaveASilentValidator(t *testing.T) {
	r := newRig(t, hastyClients)
	r.play(func() { r.validators[0].silent.Store(true) })
	r.checkLeft(0, record.NoBlocks)
	r.checkFills()
}

func TestClientsStayWhereTheyAreInAHalt(t *testing.T) {
	if moves, accounts := movesInAHalt(t, patientClients); moves != 1 {
		t.Errorf("%d of %d accounts moved", moves, accounts)
	}
}

func TestRestlessClientsMoveInAHalt(t *testing.T) {
	if moves, accounts := movesInAHalt(t, patientClients+"clients.restless = true\n"); moves <= accounts/2 {
		t.Errorf("%d of %d accounts moved", moves, accounts)
	}
}

func movesInAHalt(t *testing.T, clients string) (moves, accounts int) {
	r := newRig(t, clients)
	r.must(r.Preload(r.Context()))
	r.chain.halted.Store(true)
	r.locked(func() { r.progress.Running = true })
	last := unit.Height(0)
	for _, ok := r.chain.block(uint64(last + 1)); ok; _, ok = r.chain.block(uint64(last + 1)) {
		last++
	}
	r.locked(func() {
		before, later := r.progress.Failovers, time.Now().Add(time.Hour)
		for _, a := range r.accounts {
			a.places[fillFeed].next = last + 2 // as if each had the last block
			r.tend(a, later)
		}
		moves = r.progress.Failovers - before
	})
	return moves, len(r.accounts)
}

func TestClientsLeaveASlowValidatorAndResendWhatItRefused(t *testing.T) {
	r := newRig(t, patientClients)
	r.play(func() {
		r.validators[0].slow.Store(true)
		r.validators[0].overloadedFor.Store(1 << 30)
	})
	r.checkLeft(0, record.Slow)
	r.checkSent()
	r.checkFills()
}

func TestClientsComeToRestIfAllValidatorsAreSlow(t *testing.T) {
	r := newRig(t, patientClients)
	r.play(func() {
		for _, v := range r.validators {
			v.slow.Store(true)
		}
	})
	r.checkLeft(0, record.Slow)
	left := map[[2]int]unit.Time{}
	for _, move := range entries[*record.Failover](r) {
		key := [2]int{int(move.Account), int(move.From)}
		if last, again := left[key]; again && (move.At-last).Duration() < client.SlowPause {
			t.Fatalf("account %d left validator %d twice in %v", move.Account, move.From, (move.At - last).Duration())
		}
		left[key] = move.At
	}
	r.checkSent()
	r.checkFills()
}

func TestByTheFormatClientsStayWithAValidatorThatLacksOutcomes(t *testing.T) {
	r := newRig(t, patientClients)
	r.play(func() {
		height, _ := r.prover.head()
		r.validators[1].outcomesKeptFrom.Store(uint64(height) + 10)
		r.validators[0].bookless.Store(true)
		time.AfterFunc(time.Second, func() { r.validators[0].bookless.Store(false) })
	})
	r.checkFills()
	if moves := entries[*record.Failover](r); len(moves) > 0 {
		t.Errorf("an account moved: %+v", moves[0])
	}
	gaps := entries[*record.Gap](r)
	if len(gaps) == 0 || slices.ContainsFunc(gaps, func(g *record.Gap) bool { return g.Validator != 1 || g.Fills }) {
		t.Errorf("gaps %v, want only validator 1's outcomes", gaps)
	}
}

func TestSeekingClientsLeaveAValidatorWithNoBook(t *testing.T) {
	r := newRig(t, patientClients+seekingClients)
	r.play(func() { r.validators[0].bookless.Store(true) })
	r.checkLeft(0, record.BookBehind)
	r.checkSent()
	r.checkFills()
	if gaps := entries[*record.Gap](r); len(gaps) > 0 {
		t.Errorf("clients went without outcomes: %+v", gaps[0])
	}
}

func TestAnUnansweredTakerIsSentAgain(t *testing.T) {
	a := &account{Account: &workload.Account{Number: 1, Validators: []int{0}}}
	r := newRig(t, hastyClients)
	sent := time.Now()
	old, taker := &request{sent: sent.Add(-time.Millisecond)}, &request{sent: sent}
	a.recent, a.takers = []*request{old, taker}, []waitingTaker{{1, taker, sent}}
	r.locked(func() {
		r.progress.Running = true
		r.connect(a, []int{0}, sent.Add(200*time.Millisecond))
		taker.receivedOn = a.lines[0] // which does not make a backup of it
		if r.tend(a, sent.Add(299*time.Millisecond)); a.lines[0].validator != 0 {
			t.Error("the account moved early")
		}
		r.tend(a, sent.Add(320*time.Millisecond))
		if l := a.lines[0]; l.validator == 0 || !slices.Equal(l.queue, []queued{{request: taker}}) {
			t.Errorf("the account is at validator %d with %d requests queued", l.validator, len(l.queue))
		}
		a.lines[0].queue = nil
	})
}

func TestALatePlayerBlamesNoValidatorForASilence(t *testing.T) {
	r := newRig(t, patientClients+"clients.restless = true\n")
	r.must(r.Preload(r.Context()))
	r.locked(func() {
		r.progress.Running = true
		for want, lateness := range []time.Duration{2 * maxLateness, 0} {
			r.lateness.Store(int64(lateness))
			if r.tend(r.accounts[0], time.Now().Add(time.Hour)); r.progress.Failovers != want {
				t.Errorf("%v late, it made %d moves", lateness, r.progress.Failovers)
			}
		}
	})
}

func TestAnOldCancelInDoubtIsSentAgainWhenItsValidatorGoes(t *testing.T) {
	r := newRig(t, hastyClients)
	r.must(r.Preload(r.Context()))
	r.locked(func() {
		a, now := r.accounts[0], time.Now()
		tooOld, old := r.doubt(a, 10, now.Add(-doubtLife-time.Second)), r.doubt(a, 20, now.Add(-6*time.Second))
		r.failOver(a, record.ConnectionFailed, homing.Failed, time.Now(), time.Now())
		if len(tooOld.queuedOn) != 0 || !slices.Equal(old.queuedOn, a.lines) {
			t.Errorf("the cancels wait on %d and %d lines", len(tooOld.queuedOn), len(old.queuedOn))
		}
	})
}

// Bug 3024.
func TestACancelThatOutlastsItsSignatureIsSignedAgainWithoutItsOrder(t *testing.T) {
	r := newRig(t, patientClients)
	r.must(r.Preload(r.Context()))
	a := r.accounts[0]
	cancel := envelope.Action{Kind: envelope.Cancel, Target: 10}
	order := placement(workload.Message{Kind: workload.PostOnly, Market: 1, Price: 1, Size: 1}, 100)
	r.locked(func() {
		old := r.doubt(a, 10, time.Now().Add(-time.Minute))
		old.raw = must(envelope.Sign(r.Genesis.ChainID, keyring.Account(r.Workload.Seed, a.Number), a.address, 11, cancel, order)).Raw
		r.progress.Running = true
		r.offerDoubtsElsewhere(a, time.Now().Add(time.Hour))
	})
	r.flush()
	isCancelled := func() bool {
		return slices.ContainsFunc(a.doubts.queue, func(d doubt) bool {
			e := must(envelope.Decode(d.raw))
			return d.source == workload.FromResigning && d.isSettled && len(e.Actions) == 1 && e.Actions[0].Target == 10
		})
	}
	if !r.await(r.Context(), time.Minute, isCancelled) {
		t.Error("no block carried out a new cancel")
	}
}

func TestACancelOfAnOrderThatNoBlockCanTakeIsSentNoMore(t *testing.T) {
	r := newRig(t, patientClients)
	r.must(r.Preload(r.Context()))
	r.locked(func() {
		a, old := r.accounts[0], unit.ID(now())-unit.ID(60*unit.Second)
		r.progress.Running = true
		r.noteSent(&request{account: a}, old, []envelope.Action{{Kind: envelope.Place}, {Kind: envelope.Place}})
		r.noteOutcomes(a, []block.Outcome{{ID: old + 1, Status: block.Resting}})
		var cancels [2]*request
		for i := range cancels {
			id := unit.ID(i)
			cancels[i] = &request{account: a, sent: time.Now().Add(time.Hour), cancel: cancel{old + 2 + id, old + id}}
			r.noteSent(cancels[i], old+2+id, []envelope.Action{{Kind: envelope.Cancel, Target: old + id}})
			cancels[i].resendAt = time.Now()
			a.doubts.queue[i].at = cancels[i].resendAt
		}
		r.offerDoubtsElsewhere(a, time.Now())
		if shed, resting := cancels[0], cancels[1]; !shed.isSettled || len(shed.queuedOn) != 0 || len(resting.queuedOn) != 1 {
			t.Errorf("the cancel of the shed order waits on %v, and that of the resting one on %v", shed.queuedOn, resting.queuedOn)
		}
	})
}

// doubt has a validator answer unknown_outcome to a cancel of that order.
func (r *rig) doubt(a *account, target unit.ID, sent time.Time) *request {
	q := &request{account: a, source: workload.FromFlow, endsOrders: true, cancel: cancel{target + 1, target}, sent: sent}
	a.doubts.add(q, time.Now().Add(r.Workload.Clients.Failover))
	r.refuse(q, refusal.UnknownOutcome)
	return q
}

func TestACancelInDoubtGoesToAnotherValidatorUntilItHasAnOutcome(t *testing.T) {
	r := newRig(t, hastyClients)
	r.must(r.Preload(r.Context()))
	r.locked(func() {
		a, now := r.accounts[0], time.Now()
		lost, cancelled, refused := r.doubt(a, 10, now), r.doubt(a, 20, now), r.doubt(a, 30, now)
		r.noteOutcomes(a, []block.Outcome{{ID: 10, Status: block.Resting}, {ID: 20, Status: block.Cancelled}, {ID: 31, Status: block.Refused}})
		if r.offerDoubtsElsewhere(a, now); len(lost.queuedOn) > 0 {
			t.Error("it was sent again at once")
		}
		r.offerDoubtsElsewhere(a, time.Now().Add(time.Second))
		if len(lost.queuedOn) != 1 || lost.queuedOn[0] == a.lines[0] {
			t.Errorf("the cancel with no outcome waits on %v", lost.queuedOn)
		}
		if len(cancelled.queuedOn)+len(refused.queuedOn) > 0 {
			t.Error("a cancel that had its outcome was sent again")
		}
	})
}

func TestACancelsTimeRunsFromItsAnswerAsInTheShippedClients(t *testing.T) {
	r := newRig(t, patientClients)
	r.must(r.Preload(r.Context()))
	r.locked(func() {
		a, sent, limit := r.accounts[0], time.Now(), r.Workload.Clients.Failover
		answers := []refusal.Code{refusal.None, refusal.UnknownOutcome, refusal.PlacementsShed, refusal.Overloaded}
		var cancels []*request
		for i := range answers {
			cancels = append(cancels, r.doubt(a, unit.ID(10*(1+i)), sent))
		}
		for i, code := range answers {
			r.noteAnswer(cancels[i], record.Receipt{Refusal: code}, sent.Add(limit/2))
		}
		if due := a.doubts.takeDue(sent.Add(limit+time.Minute), sent.Add(2*limit)); !slices.Equal(due, cancels[3:]) {
			t.Errorf("%d are due, and not only the one that nobody has", len(due))
		}
		if due := a.doubts.takeDue(sent.Add(limit*3/2), sent.Add(3*limit)); !slices.Equal(due, cancels[:3]) {
			t.Errorf("%d are due a failover after their answers", len(due))
		}
	})
}

func TestALatePlayerSendsNoCopies(t *testing.T) {
	r := newRig(t, patientClients)
	r.must(r.Preload(r.Context()))
	r.locked(func() {
		r.progress.Running = true
		waiting := r.doubt(r.accounts[0], 10, time.Now().Add(time.Hour)) // so that it is not stale by then
		r.lateness.Store(int64(2 * maxLateness))
		if r.tend(r.accounts[0], time.Now().Add(time.Hour)); len(waiting.queuedOn) > 0 {
			t.Error("it sent a cancel again whose outcome it may only have yet to read")
		}
	})
}

func TestAnAccountMovesToTheNearestValidatorThatItHasNotLeft(t *testing.T) {
	w := must(workload.Parse([]byte("network.validators = 10\naccounts.count = 24\nphase = [{duration_s = 1}]"), workload.Overrides{}))
	p := &Player{Config: Config{Workload: w}, random: rand.New(rand.NewPCG(1, 2))}
	a, now := &account{Account: &workload.Account{Validators: []int{0}}, lines: []*line{{}}}, time.Now()
	var regions []int
	for i := range 10 {
		next := p.leave(a, homing.Failed, now.Add(time.Duration(i)))[0]
		a.lines[0].validator = unit.Validator(next)
		regions = append(regions, w.Network.RegionOf[next])
	}
	if want := []int{0, 1, 1, 2, 2, 3, 3, 4, 4, 0}; !slices.Equal(regions, want) {
		t.Errorf("it went through regions %v, want %v", regions, want)
	}
}

func TestSubscriptionsMerge(t *testing.T) {
	r := newRig(t, patientClients)
	r.play(func() {
		var l *line
		for _, a := range r.accounts {
			r.locked(func() {
				r.connect(a, []int{0}, time.Now())
				r.subscribe(fillFeed)
				l = a.lines[0]
			})
		}
		if !r.await(t.Context(), patience, func() bool { return len(l.subscriptions[fillFeed]) < mergeAt }) {
			t.Error("the line keeps a subscription for each account")
		}
	})
	r.checkFills()
}

func TestALargeRequestIsSplitWithAWarning(t *testing.T) {
	r := newRig(t, patientClients)
	if warnings := Warnings(r.Workload); warnings != nil {
		t.Fatal(warnings)
	}
	r.Workload.Phases[0].Flow.Batch = []workload.Weighted{{Value: envelope.MaxActions + 1, Weight: 1}}
	if warnings := Warnings(r.Workload); len(warnings) != 1 || !strings.Contains(warnings[0], "phase 1") {
		t.Errorf("warnings %q", warnings)
	}
	r.play(func() {})
	r.checkSent()
	if flow := r.Progress().Sent - r.Workload.Book.RestingOrders; flow == 0 || flow%(envelope.MaxActions+1) != 0 {
		t.Errorf("the flow sent %d messages", flow)
	}
}

func TestACancelThatAStalledValidatorNeverAnsweredIsNotForgotten(t *testing.T) {
	r := newRig(t, hastyClients)
	r.must(r.Preload(r.Context()))
	r.locked(func() {
		a, now := r.accounts[0], time.Now()
		lost := &request{account: a, endsOrders: true, cancel: cancel{11, 10}, sent: now.Add(-4 * time.Second)}
		a.recent, r.progress.Running = []*request{lost}, true
		r.noteSent(lost, 11, nil)
		r.failOver(a, record.ConnectionFailed, homing.Failed, now, now)
		if !slices.Equal(lost.queuedOn, a.lines) {
			t.Errorf("after the move it waits on %v", lost.queuedOn)
		}
		if r.offerDoubtsElsewhere(a, now.Add(time.Second)); len(lost.queuedOn) != 2 {
			t.Errorf("it waits on %d lines", len(lost.queuedOn))
		}
	})
}

func TestAnAccountWhoseTakersAreRefusedEverywhereSoonStays(t *testing.T) {
	r := newRig(t, hastyClients)
	r.must(r.Preload(r.Context()))
	r.locked(func() {
		a, now := r.accounts[0], time.Now()
		_, cut := r.prover.head()
		var taker *request
		for range 5 {
			taker = &request{account: a, sent: now, refused: true}
			a.takers = []waitingTaker{{1, taker, cut.Clock().Add(-time.Second)}}
			r.tendTakers(a, now)
		}
		if r.progress.Failovers != 3 || len(taker.queuedOn) != 1 || taker.queuedOn[0] == a.lines[0] {
			t.Errorf("it moved %d times, and the last taker waits on %v", r.progress.Failovers, taker.queuedOn)
		}
		a.takers = nil
	})
}
