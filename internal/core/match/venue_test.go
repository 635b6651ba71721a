package match_test

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A venue runs the real matcher with the default rules and limits. Every envelope
// must pass the gate's check of the ledger, and every block a voter and the audit.
type venue struct {
	t       testing.TB
	g       *genesis.Genesis
	matcher *match.Matcher
	state   *ledger.State
	height  unit.Height // of the block that is being made
	time    unit.Time
	nonce   unit.ID
	index   unit.Ticks // of M0
	// unsettled has the validators report that they have just been out of touch, as after a halt.
	unsettled bool
}

func newVenue(t testing.TB, g *genesis.Genesis) *venue {
	if err := g.Validate(); err != nil {
		t.Fatal(err)
	}
	return &venue{t: t, g: g, matcher: match.New(g), state: ledger.New(g), height: 1, time: unit.TimeOf(g.Time) + g.Rules.BlockInterval, index: 100_000}
}

func (v *venue) sign(name string, actions ...envelope.Action) *envelope.Envelope {
	v.nonce = max(v.nonce, unit.ID(v.time-100*unit.Millisecond)) + unit.ID(len(actions))
	return testkit.Sign(testkit.Key(name), v.nonce-unit.ID(len(actions)), actions...)
}

func (v *venue) commit(envelopes ...*envelope.Envelope) *match.Result {
	v.t.Helper()
	for _, e := range envelopes {
		if err := v.state.Admit(e, v.height-1, v.time); err != nil {
			v.t.Fatalf("the gate refuses an envelope: %v", err)
		}
	}
	return v.commitPastTheGate(envelopes...)
}

// commitPastTheGate is commit for envelopes that a lying validator has put in its lane.
func (v *venue) commitPastTheGate(envelopes ...*envelope.Envelope) *match.Result {
	v.t.Helper()
	r := v.matcher.Run(v.state, match.Input{Height: v.height, Time: v.time, Cut: v.state.Cut(), Reports: v.reports(), Envelopes: envelopes})
	if _, err := v.state.Check(v.height, testkit.Certify(v.g, r.Header, r.Body)); err != nil {
		v.t.Fatal(err)
	}
	if err := r.State.Audit(); err != nil {
		v.t.Fatal(err)
	}
	v.matcher.Commit()
	v.state, v.height, v.time = r.State, v.height+1, v.time+v.g.Rules.BlockInterval
	return r
}

func (v *venue) reports() []block.Report {
	reports := testkit.Reports(v.g, v.time, v.index)
	if !v.unsettled {
		return reports
	}
	for i := range reports {
		reports[i].Load.Unsettled = true
		reports[i].Signature = signature.Sign(testkit.ValidatorKey(i), reports[i].Message(v.g.ChainID))
	}
	return reports
}

func (v *venue) equity(names ...string) (sum unit.Micros) {
	for _, name := range names {
		view, _ := v.state.View(testkit.Address(name))
		sum += view.Equity
	}
	return sum
}

// outcome is the last that a block gives an envelope's first action, as text.
func (v *venue) outcome(r *match.Result, e *envelope.Envelope) string {
	text := "none"
	for _, s := range r.Statements {
		for _, o := range s.Outcomes {
			if s.Account == e.Account && o.ID == e.Nonce && (o.Envelope.IsZero() || o.Envelope == e.Fingerprint) {
				text = strings.TrimSpace(o.Status.String() + " " + o.Reason.String())
			}
		}
	}
	return text
}

// addAccount adds an account to g, with a position of so many lots of M0.
func addAccount(g *genesis.Genesis, name string, dollars int64, lots unit.Lots) {
	a := genesis.Account{Address: testkit.Address(name), Collateral: unit.Micros(dollars) * unit.USD}
	if lots != 0 {
		a.Positions = []genesis.Position{{Size: lots}}
	}
	g.Accounts = append(g.Accounts, a)
}
