// Package gate decides which envelopes enter this validator's lane. Every
// API that takes orders passes them through the same Gate.
//
// Only the signature check is a duty: one bad signature would void a whole
// batch at every peer. The rest saves the network useless work and tells the
// trader early; the book checks it all again.
//
// Cheap checks come first. Nothing is remembered of an envelope, or charged to
// its account, until its signature has proved good. An envelope that the lane
// will most likely never carry may be checked later instead; see Keeper.
package gate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// MaxEnvelopes is how many one request may bring.
const MaxEnvelopes = 4096

// ErrCatchingUp refuses whatever needs a current ledger.
var ErrCatchingUp = refusal.Errorf(refusal.CatchingUp, "this validator is behind the chain; try another")

var (
	errReplayed     = refusal.Errorf(refusal.Replayed, "this validator has already received that very envelope; its outcome will be in a block")
	errBadSignature = refusal.Errorf(refusal.BadSignature, "the signature is not that key's over these actions; check the chain id")
)

// Node is the validator behind a Gate. Its methods are called concurrently, for
// every submission, and must not wait for the book.
type Node interface {
	// Ledger is the newest committed state.
	Ledger() (*ledger.State, unit.Height)
	// CatchingUp reports whether that state is too old to judge envelopes by.
	CatchingUp() bool
	publisher
}

// Gate is safe for concurrent use.
type Gate struct {
	node     Node
	verifier *verifier
	doubt    *rate.Limiter // of signatures that no caller's credit covers
	reserve  *reserve      // for the signatures of cancels, once the doubt is spent
	// lateReserve is for late cancels that cannot be told from replays, once those have spent the account's allowance.
	lateReserve *reserve

	recoveries recoveryCores
	forwarder  Forwarder     // nil on a validator
	inquirer   Inquirer      // likewise
	lane       HeldLane      // nil on an observer. Its lock comes before mu, and covers every call of the publisher, keeper and appraiser.
	inLine     chan struct{} // has a token for each call that waits for that lock, or has it
	publisher  publisher
	keeper     Keeper    // nil on an observer
	appraiser  Appraiser // nil on an observer
	expecter   Expecter  // nil on an observer
	assurer    Assurer
	bookkeeper Bookkeeper // or nil. If there is a lane, its lock covers this too.

	// mu makes remembering and publishing one step. Otherwise a resend could be
	// called a replay of an envelope that the lane then refused.
	mu     sync.Mutex
	recent *recent
	// charged has the keys of envelopes that were charged to their accounts, and are not in recent. Anyone who has
	// seen an envelope can send it again, so it is charged only once. It also has the deposits that have come alone.
	charged *recent
	limiter *limiter

	counters counters
}

// New returns a Gate to node's lane. node.Ledger must already work.
func New(node Node) *Gate {
	forwarder, _ := node.(Forwarder)
	inquirer, _ := node.(Inquirer)
	keeper, _ := node.(Keeper)
	appraiser, _ := node.(Appraiser)
	expecter, _ := node.(Expecter)
	assurer, _ := node.(Assurer)
	bookkeeper, _ := node.(Bookkeeper)
	verifier := newVerifier()
	if rememberer, remembers := node.(Rememberer); remembers {
		verifier.known = rememberer.GoodSignatures()
	}
	g := &Gate{
		publisher:  node,
		counters:   newCounters(),
		forwarder:  forwarder,
		inquirer:   inquirer,
		keeper:     keeper,
		appraiser:  appraiser,
		expecter:   expecter,
		assurer:    assurer,
		bookkeeper: bookkeeper,

		node: node, verifier: verifier, doubt: rate.NewLimiter(doubtedRate, doubtedBurst),
		recent: newRecent(recentEnvelopes), charged: newRecent(chargedEnvelopes),
		reserve: newReserve(), lateReserve: newReserve(), limiter: newLimiter(), recoveries: newRecoveryCores(),
	}
	if owner, hasLane := node.(LaneOwner); hasLane {
		g.lane, g.inLine = owner.Lane(), make(chan struct{}, inLineAtOnce)
		g.publisher, g.keeper, g.appraiser, g.bookkeeper = g.lane, g.lane, g.lane, g.lane
	}
	return g
}

// candidate is an envelope on its way through the gate.
type candidate struct {
	*envelope.Envelope
	terms       *genesis.Genesis // by which it is judged
	fingerprint fingerprint
	cancels     int  // how much of its Weight
	late        bool // older than the nonce window, which only a cancel or a request to trade survives
	onlyCloses  bool // it has nothing but orders that would reduce positions at once
	doubted     bool // its caller had no credit for it
	isBacklog   bool // it has waited too long for its turn
	verdict     *error
	index       int // among the arrivals of its call

	allowance *allowance // its account's, if the gate had one when it came
	isRecent  bool       // the gate had taken it by then

	cancelsPaid, othersPaid bool // by an earlier copy
	isCountersNext          bool // it may be late, and its wallet has sent no much higher nonce here: see counters.go
	isNewDeposit            bool // it has nothing but one deposit, which no earlier envelope has brought
}

func newCandidate(e *envelope.Envelope, state *ledger.State, now unit.Time, verdict *error) candidate {
	return candidate{
		Envelope: e, fingerprint: fingerprintOfEnvelope(e), cancels: countCancels(e), onlyCloses: onlyCloses(e, state), verdict: verdict,
		terms: state.Terms(), late: e.Nonce.Time() < now-state.Genesis().Rules.NonceBehind,
	}
}

// key tells an envelope from the same one without its placements.
func (c candidate) key() fingerprint {
	if c.CancelsOnly {
		return c.fingerprint.ofCancels()
	}
	return c.fingerprint
}

// charges is what the envelope takes from its account's allowance of cancels, and from that of other actions.
func (c candidate) charges() (cancels, others int) {
	cancels, others = c.cancels, c.Weight()-c.cancels
	if c.isNewDeposit {
		// Only custodians can make a new deposit, so those are no flood. Anyone can repeat one, under any number of keys.
		others -= c.AttestedWeight()
	}
	if c.CancelsOnly {
		cancels, others = max(c.cancels, 1), 0
	}
	if c.cancelsPaid {
		cancels = 0
	}
	if c.othersPaid {
		others = 0
	}
	return cancels, others
}

// credit notes what earlier copies of a candidate have paid. It needs the lock.
func (g *Gate) credit(c candidate) candidate {
	c.othersPaid = g.charged.has(c.fingerprint)
	c.cancelsPaid = c.othersPaid || g.charged.has(c.fingerprint.ofCancels())
	deposit, isLone := c.loneDeposit()
	c.isNewDeposit = isLone && !g.charged.has(deposit)
	return c
}

// loneDeposit names the deposit that is c's only action, whoever sends it. The ledger admits no such envelope once that is credited.
func (c candidate) loneDeposit() (_ fingerprint, isLone bool) {
	if len(c.Actions) != 1 || c.Actions[0].Kind != envelope.Deposit {
		return fingerprint{}, false
	}
	a := c.Actions[0].Account
	return fingerprintOf(envelope.DepositMessageIn(a.Epoch(), "", a.Number, a.Address, a.Amount)), true
}

func (c candidate) refused() bool { return *c.verdict != nil }

var errForgedDeposit = refusal.Errorf(refusal.BadDeposit, "the custodians have not attested a deposit; send the cancels without it")

// isAttested reports whether c has a deposit or a decree, whose check takes more signatures than the envelope's own.
func (c candidate) isAttested() bool {
	return slices.ContainsFunc(c.Actions, func(a envelope.Action) bool { return a.Kind.AnyoneMaySend() })
}

// Verdicts is what the gate has decided of some envelopes.
type Verdicts struct {
	Errors     []error     // for each, nil or the reason why it was not taken. A refusal may be provisional: see Review.
	Assurances []Assurance // for each, what that verdict must wait for
	Height     unit.Height // of the ledger that they were judged by
}

// Admit publishes what it can, in order, on the credit of ctx's connection. At an observer it does not wait for the
// upstreams, so that the caller can go on to its next envelopes. Await does, and must be called exactly once.
func (g *Gate) Admit(ctx context.Context, arrivals []Arrival) (await func() Verdicts) {
	return g.admitInTurns(ctx, arrivals, g.view())
}

// AdmitCancels takes only the cancels, as a node that is behind does, even if this one has just caught up.
// It is for envelopes whose sender is turned away, and gets no verdict.
func (g *Gate) AdmitCancels(ctx context.Context, arrivals []Arrival) {
	v := view{closed: true}
	v.state, v.height = g.node.Ledger()
	g.admitInTurns(ctx, arrivals, v)()
}

// AdmitForwarded is Admit for what an observer passes on. It takes the observer's word for nothing.
// The observer's next envelopes wait for these verdicts, so it asks apart for the Standings of the cancels, and for the
// Entries of the envelopes whose verdict is admission.ErrWaiting. Those have been taken.
func (g *Gate) AdmitForwarded(ctx context.Context, arrivals []Arrival) []error {
	givesWayAt := time.Now().Add(MaxBacklog)
	for i := range arrivals {
		arrivals[i].GivesWayAt = givesWayAt
	}
	all := g.Admit(ctx, arrivals)()
	for i, a := range all.Assurances {
		all.Errors[i] = a.qualifyForObserver(all.Errors[i])
	}
	return all.Errors
}

// TookCancels reports whether an envelope with that verdict had its cancels received, if it has any.
func TookCancels(verdict error) bool {
	return verdict == nil || refusal.CodeOf(verdict) == refusal.PlacementsShed
}

// keptCancels is TookCancels, and also holds if the lane has the cancels but cannot say when it will carry them.
func keptCancels(verdict error) bool {
	return TookCancels(verdict) || errors.Is(verdict, admission.ErrCancelsShelved)
}

// checkRoom refuses what publish would, were the signature good, and so spares
// an overloaded validator the check. It changes nothing.
func (g *Gate) checkRoom(c candidate, state *ledger.State, clock time.Time) error {
	now := unit.TimeOf(clock)
	c = g.counters.date(c, state, now)
	if c.allowance != nil && !c.late {
		var err error
		if c, _, err = g.fit(g.credit(c), c.allowance, clock); err != nil {
			return err
		}
	}
	if c.isCountersNext && now-c.Nonce.Time() > unit.Second && g.counters.after(c, now).came == now {
		return nil // Its coming must be noted, or a later copy would pass for new, and a doubt of its wallet would never end.
	}
	return g.publisher.Admits(c.Envelope)
}

// fit returns as much of c as the allowance covers. If that is nothing, an open order pays for its own cancel,
// so that a trader who has spent its rate can still withdraw. It needs both locks.
func (g *Gate) fit(c candidate, a *allowance, now time.Time) (_ candidate, ordersPay bool, _ error) {
	covered, err := a.fit(c, now)
	if err == nil || g.bookkeeper == nil || !g.bookkeeper.OrdersWouldPay(c.Envelope) {
		return covered, false, err
	}
	c.cancelsPaid = true
	c, err = a.fit(c, now)
	return c, true, err
}

// stake returns the first candidates whose signatures are to be checked, and the rest. Those wait for the
// credit that the first will earn. A candidate is refused only if no earlier one can earn it any.
func (g *Gate) stake(ctx context.Context, from *caller, candidates []candidate) (staked, rest []candidate) {
	for i, c := range candidates {
		c.doubted = !from.stake()
		switch {
		case !c.doubted, g.checksOnDoubt(ctx, 1, c.HasCancel()):
			staked = append(staked, c)
		case len(staked) > 0:
			return staked, candidates[i:]
		default:
			*c.verdict = errDoubted
		}
	}
	return staked, nil
}

// settle follows the verdict on a candidate that was staked, and that took so much if it was doubted.
// The doubt bounds the checks that are wasted, so it gets back what an envelope that was taken has cost it.
func (g *Gate) settle(from *caller, c candidate, doubt int) {
	from.settle(c)
	if c.doubted && keptCancels(*c.verdict) {
		g.doubt.AllowN(time.Now(), -doubt)
	}
}

// sift gives each candidate check's verdict, and returns those that pass.
func sift(candidates []candidate, check func(candidate) error) []candidate {
	for _, c := range candidates {
		*c.verdict = check(c)
	}
	return slices.DeleteFunc(candidates, candidate.refused)
}

func (g *Gate) checkNew(c candidate) error {
	if g.recent.has(c.fingerprint) && !g.wasDropped(c) {
		return errReplayed
	}
	return nil
}

func (g *Gate) publish(ctx context.Context, c candidate, v view) error {
	if err := g.checkNew(c); err != nil { // a copy may have passed meanwhile
		return err
	}
	now := time.Now()
	g.counters.note(c, unit.TimeOf(now))
	c = g.credit(g.counters.date(c, v.state, unit.TimeOf(now)))
	allowance, replaysSpendIt := g.allowanceFor(c, v.state, now)
	if replaysSpendIt && !c.cancelsPaid && !allowance.coversCancels(c, now) {
		c.cancelsPaid = g.lateReserve.pays(ctx, max(c.cancels, 1), now)
	}
	c, ordersPay, err := g.fit(c, allowance, now)
	if err != nil {
		return err
	}
	err = g.publisher.Publish(c.Envelope)
	if !keptCancels(err) {
		return err
	}
	if ordersPay {
		g.bookkeeper.ChargeOrders(c.Envelope)
	}
	if err != nil || c.CancelsOnly {
		// The envelope is not remembered, so that it can be sent again for the sake of the rest.
		c.Envelope = c.WithoutPlacements()
		allowance.spend(c, now)
		g.charged.add(c.key())
		return cmp.Or(err, error(admission.ErrPlacementsShed))
	}
	milestone.Admitted.Passed(c.Envelope)
	allowance.spend(c, now)
	if deposit, isLone := c.loneDeposit(); isLone {
		g.charged.add(deposit)
	}
	if g.forwarder == nil && !v.closed && !c.IsBackup {
		g.recent.add(c.fingerprint)
	} else {
		g.charged.add(c.key()) // It is not yet sure to reach a lane, so it can be sent again.
	}
	return nil
}

func countCancels(e *envelope.Envelope) (n int) {
	if e.Request != nil && e.Request.Type.Cancels() {
		return e.Weight()
	}
	for i := range e.Actions {
		if e.Actions[i].Kind.IsCancel() {
			n++
		}
	}
	return n
}
