package api

import (
	"context"
	"net/http"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/orders/mirror"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Port is all that a validator serves to strangers: the Exchange service, and
// any other API that is added to it. They share one gate and one set of
// budgets, so a second API is no way round the limits of the first.
type Port struct {
	exchange *exchange
	calls    *http.ServeMux // metered
	all      *http.ServeMux
}

func (p *Port) ServeHTTP(w http.ResponseWriter, r *http.Request) { p.all.ServeHTTP(w, r) }

// Handle serves calls within the port's bounds on calls and on bytes.
func (p *Port) Handle(pattern string, handler http.Handler) { p.calls.Handle(pattern, handler) }

// HandleUpgrade serves requests that take over their connection. The handler must hold at most UpgradeLimit, and bound their bytes.
func (p *Port) HandleUpgrade(pattern string, handler http.Handler) {
	p.all.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if open, isCounted := r.Context().Value(connectionCountKey{}).(*connectionCount); isCounted {
			defer keepCounting(&open.upgrades)()
		}
		handler.ServeHTTP(w, r)
	})
}

// UpgradeLimit is how many connections may be taken over. If the process has too few files for both kinds, upgrades
// may have the places of other connections, but for a quarter of those.
func UpgradeLimit() int64 { return min(portLimit()-connectionLimit()/4, maxUpgrades) }

// ConfirmCurrent must come before each answer about the present. It returns the
// height that the answer must take in, or refuses with catching_up.
func (p *Port) ConfirmCurrent(ctx context.Context) (unit.Height, error) {
	return p.exchange.confirmCurrent(ctx)
}

// ConfirmBook is ConfirmCurrent for an answer that reads the book.
func (p *Port) ConfirmBook(ctx context.Context) (unit.Height, error) {
	return p.exchange.confirmBook(ctx)
}

// AwaitBook is what ConfirmBook adds to ConfirmCurrent, for the height that this gave.
func (p *Port) AwaitBook(ctx context.Context, confirmed unit.Height) error {
	return p.exchange.awaitBookAt(ctx, confirmed)
}

// FollowOrders subscribes to a market's orders, from the present until ctx ends. It must end, even after an error.
func (p *Port) FollowOrders(ctx context.Context, market unit.Market) (*mirror.Snapshot, *mirror.Subscription, error) {
	return p.exchange.followOrders(ctx, market)
}

// RateLeft is how much an account could send through this port at once. It is zero if there is no such account.
func (p *Port) RateLeft(state *ledger.State, account unit.Address) gate.RateLeft {
	left, _ := p.exchange.gate.RateLeft(state, account)
	return left
}

// Render runs a small piece of a stream's work when its turn comes. It reports false if ctx ends first.
func (p *Port) Render(ctx context.Context, work func()) bool {
	return p.exchange.renders.run(ctx, work)
}

// Query runs a costly read, of which little is kept, when its turn comes, or refuses as overloaded.
// read must use the context that it is given, and may be run more than once.
func (p *Port) Query(ctx context.Context, read func(context.Context) error) error {
	ctx, release := p.Lease(ctx)
	defer release()
	return p.exchange.answer(ctx, p.exchange.queries, read)
}

// Lease gives the context for one Answer or Search on a connection that has been taken over. The answer's memory is
// held until release. A call that Handle serves has such a context already, and holds the memory until it ends.
func (p *Port) Lease(ctx context.Context) (_ context.Context, release func()) {
	ctx, answer := withLease(ctx, p.exchange.answers, freeBytes/2)
	return ctx, answer.release
}

// Answer is Query for a read whose text is to be sent. A read that may make much must first call Reserve.
func (p *Port) Answer(ctx context.Context, read func(context.Context) ([]byte, error)) ([]byte, error) {
	return p.answerAmong(ctx, p.exchange.queries, read)
}

// Search is Answer for a search for one order. However many of those wait, they hold up no other query.
func (p *Port) Search(ctx context.Context, read func(context.Context) ([]byte, error)) ([]byte, error) {
	return p.answerAmong(ctx, p.exchange.searches, read)
}

func (p *Port) answerAmong(ctx context.Context, among *Turns, read func(context.Context) ([]byte, error)) (text []byte, err error) {
	err = p.exchange.answer(ctx, among, func(ctx context.Context) error {
		built, err := read(ctx)
		if err != nil {
			return err
		}
		if err := leaseOf(ctx).cover(int64(len(built))); err != nil {
			return err
		}
		text = built
		return nil
	})
	return text, err
}

// Admit passes through the gate an envelope whose signer is learnt only by
// recovering it from the signature. That is the costly step, and the first, so
// open, which takes it, runs only on the credit of ctx's connection and on a
// bounded share of the cores. The envelope that open returns must be verified.
func (p *Port) Admit(ctx context.Context, open func() (*envelope.Envelope, error)) gate.Ruling {
	return p.exchange.gate.AdmitRecovered(ctx, open)
}

// Review makes a provisional verdict of Admit final. ConfirmCurrent or ConfirmBook must have succeeded since Admit was called.
func (p *Port) Review(verdict error) error { return p.exchange.gate.Review(verdict) }

// AdmitForwarded passes through the gate the envelopes that an observer forwards.
// Its refusals are not reviewed, since an observer gives no upstream's refusal to a trader as final.
func (p *Port) AdmitForwarded(ctx context.Context, envelopes []gate.Arrival) []error {
	p.exchange.awaitCurrent(ctx) // if it is not, the gate says so
	return p.exchange.gate.AdmitForwarded(ctx, envelopes)
}

// Standings is that of the gate.
func (p *Port) Standings(ctx context.Context, envelopes []unit.Fingerprint, wait time.Duration) []admission.Standing {
	return p.exchange.gate.Standings(ctx, envelopes, wait)
}

// Entries is that of the gate.
func (p *Port) Entries(ctx context.Context, envelopes []unit.Fingerprint, wait time.Duration) []admission.Standing {
	return p.exchange.gate.Entries(ctx, envelopes, wait)
}
