package match

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// TestScripts runs the rules as scripts. testdata/README.md gives the language.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/rules", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, new(script).run)
	})
}

func TestDocumentedExamples(t *testing.T) {
	for _, example := range testkit.Examples(t, "../../../docs/trading", "match") {
		datadriven.RunTestFromString(t, example, new(script).run)
	}
}

// A script is an exchange with one validator. Every block is properly signed,
// and must pass a voter's checks.
type script struct {
	t       *testing.T
	genesis *genesis.Genesis
	matcher *Matcher
	state   *ledger.State
	height  unit.Height
	prices  []unit.Ticks
	traders map[unit.Address]string
	ids     map[string]unit.ID
	labels  map[unit.ID]string
	sent    map[string]*envelope.Envelope
	sources map[unit.Fingerprint]string // the label of each envelope
}

func (s *script) run(t *testing.T, d *datadriven.TestData) string {
	s.t = t
	switch d.Cmd {
	case "start":
		s.start(d)
		return ""
	case "block":
		return s.block(d)
	case "book":
		return s.book()
	}
	d.Fatalf(t, "unknown command")
	return ""
}

func (s *script) start(d *datadriven.TestData) {
	*s = script{
		t: s.t, genesis: testkit.Genesis(1, 2), traders: map[unit.Address]string{},
		ids: map[string]unit.ID{}, labels: map[unit.ID]string{}, sent: map[string]*envelope.Envelope{},
		sources: map[unit.Fingerprint]string{},
	}
	g := s.genesis
	for i := range g.Markets { // a tick is a dollar and a lot is a contract
		g.Markets[i] = genesis.NewMarket(g.Markets[i].Name, unit.USD, unit.Million, 100*unit.USD)
		g.Markets[i].MakerFee, g.Markets[i].TakerFee = 0, 0
		s.prices = append(s.prices, 100)
	}
	for line := range strings.Lines(d.Input) {
		f := strings.Fields(line)
		a := genesis.Account{Address: testkit.Address(f[0]), Collateral: unit.Micros(s.number(f[1])) * unit.USD}
		if len(f) > 2 {
			a.Positions = []genesis.Position{{Size: unit.Lots(s.number(f[2]))}}
		}
		g.Accounts, s.traders[a.Address] = append(g.Accounts, a), f[0]
	}
	for name, field := range map[string]*unit.Time{"funding": &g.Rules.FundingInterval, "window": &g.Rules.NonceBehind} {
		if v, ok := argument(d, name); ok {
			*field = unit.Time(s.number(v)) * unit.Second
		}
	}
	if v, ok := argument(d, "protocol"); ok {
		g.Upgrade.Founding = genesis.Protocol(s.number(v))
	}
	if err := g.Validate(); err != nil {
		s.t.Fatal(err)
	}
	s.state, s.matcher = ledger.New(g), New(g)
	l := &s.matcher.limits
	for name, field := range map[string]*int{"trades": &l.trades, "steps": &l.steps, "wasted": &l.wasted, "expiries": &l.expiries, "stranded": &l.stranded,
		"trigger-steps": &l.triggerSteps, "slice-steps": &l.sliceSteps, "actions": &l.actions, "strangers": &l.strangers,
		"crumbs": &l.crumbs, "room-to-clear": &l.roomToClear, "sweeps": &l.sweeps, "tied": &l.tied, "firings": &l.firings, "reviews": &l.reviews} {
		d.MaybeScanArgs(s.t, name, field)
	}
}

func argument(d *datadriven.TestData, name string) (string, bool) {
	if a, ok := d.Arg(name); ok {
		return a.Vals[0], true
	}
	return "", false
}

func (s *script) number(text string) int64 {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		s.t.Fatal(err)
	}
	return n
}

// now is the time of the current block: there is one a second.
func (s *script) now() unit.Time { return unit.TimeOf(testkit.Start) + unit.Time(s.height)*unit.Second }

// id gives a label its ID when the script first mentions it.
func (s *script) id(label string) unit.ID {
	if _, ok := s.ids[label]; !ok {
		id := unit.ID(s.now()-unit.Second) + unit.ID(1000*(len(s.ids)+1))
		s.ids[label], s.labels[id] = id, label
	}
	return s.ids[label]
}

func (s *script) block(d *datadriven.TestData) string {
	s.height++
	if v, ok := argument(d, "height"); ok {
		s.height = unit.Height(s.number(v))
	}
	if v, ok := argument(d, "index"); ok {
		s.prices[0] = unit.Ticks(s.number(v))
	}
	in := Input{Height: s.height, Time: s.now(), Cut: s.state.Cut(), Reports: testkit.Reports(s.genesis, s.now(), s.prices...)}
	if d.HasArg("silent") {
		in.Reports = nil
	}
	for line := range strings.Lines(strings.ReplaceAll(d.Input, "\n  ", " + ")) {
		switch f := strings.Fields(line); f[0] {
		case "hold":
			s.sign(f[1:])
		case "send":
			in.Envelopes = append(in.Envelopes, s.sent[f[1]])
		default:
			in.Envelopes = append(in.Envelopes, s.sign(f))
		}
	}
	result := s.matcher.Run(s.state, in)
	if _, err := s.state.Check(s.height, testkit.Certify(s.genesis, result.Header, result.Body)); err != nil {
		s.t.Fatalf("a voter refuses the block: %v", err)
	}
	if err := result.State.Audit(); err != nil {
		s.t.Fatal(err)
	}
	s.matcher.Commit()
	s.state = result.State
	return s.describe(result)
}

// sign reads "LABEL[=LABEL] TRADER[/KEY] ACTION...", and then "+ LABEL ACTION..." for each further action.
func (s *script) sign(words []string) *envelope.Envelope {
	parts := strings.Split(strings.Join(words, " "), " + ")
	f := strings.Fields(parts[0])
	trader, key, delegated := strings.Cut(f[1], "/")
	owner, number, isSubaccount := strings.Cut(trader, ".")
	address := testkit.Address(owner)
	if isSubaccount {
		address = address.Subaccount(uint16(s.number(number)))
	}
	if !delegated {
		key = owner
	}
	s.traders[address] = trader
	if target := slices.IndexFunc(f, func(w string) bool { return strings.HasPrefix(w, "replaces=") }); target >= 0 {
		s.id(strings.TrimPrefix(f[target], "replaces="))
	}
	actions := []envelope.Action{s.action(f[2], f[3:])}
	if i := slices.Index(f, "times"); i >= 0 {
		actions = slices.Repeat(actions, int(s.number(f[i+1])))
	}
	for _, part := range parts[1:] {
		more := strings.Fields(part)
		id := s.id(f[0]) + unit.ID(len(actions))
		s.ids[more[0]] = id
		s.labels[id] = more[0]
		actions = append(actions, s.action(more[1], more[2:]))
	}
	label, rival, shadows := strings.Cut(f[0], "=")
	if !shadows {
		rival = label
	}
	e := testkit.SignFor(testkit.Key(key), address, s.id(rival), actions...)
	s.sent[label] = e
	s.sources[e.Fingerprint] = label
	return e
}

func clientID(name string) (id unit.ClientID) {
	copy(id[:], name)
	return id
}

func (s *script) action(verb string, f []string) envelope.Action {
	account := func(kind envelope.Kind, a envelope.AccountAction) envelope.Action {
		return envelope.Action{Kind: kind, Account: &a}
	}
	switch verb {
	case "buy", "sell":
		return testkit.Place(s.order(verb, f))
	case "cancel":
		return envelope.Action{Kind: envelope.Cancel, Target: s.id(f[0])}
	case "shrink":
		return envelope.Action{Kind: envelope.Shrink, Target: s.id(f[0]), Order: envelope.Order{Size: unit.Lots(s.number(f[1]))}}
	case "quote":
		return envelope.Action{Kind: envelope.Quote, Order: envelope.Order{Market: unit.Market(s.number(f[0]))}}
	case "cancel-quotes-after":
		return envelope.Action{Kind: envelope.CancelQuotesAfter, Deadline: s.now() + unit.Time(s.number(f[0]))*unit.Second}
	case "protect":
		return envelope.Protection{Limit: unit.Micros(s.number(f[0])) * unit.USD, Window: unit.Time(s.number(f[1])) * unit.Second}.Action()
	case "with":
		a := envelope.Action{Kind: envelope.WithOptions}
		for _, name := range f {
			a.Options |= 1 << slices.Index([]string{"only-what-is-left", "cancel-taker", "cancel-both", "across-owner", "or-keep-old"}, name)
		}
		return a
	case "subaccount":
		return account(envelope.OpenSubaccount, envelope.AccountAction{Number: uint64(s.number(f[0])), Amount: unit.Micros(s.number(f[1])) * unit.USD})
	case "cancel-name":
		return envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: clientID(f[0])}}
	case "cancel-market":
		return envelope.Action{Kind: envelope.CancelMarket, Order: envelope.Order{Market: unit.Market(s.number(f[0]))}}
	case "cancel-all":
		return envelope.Action{Kind: envelope.CancelAll}
	case "cancel-after":
		return envelope.Action{Kind: envelope.CancelAfter, Deadline: s.now() + unit.Time(s.number(f[0]))*unit.Second}
	case "disarm":
		return envelope.Action{Kind: envelope.CancelAfter}
	case "deposit":
		return testkit.Deposit(uint64(s.number(f[0])), testkit.Address(f[1]), unit.Micros(s.number(f[2]))*unit.USD)
	case "withdraw":
		return account(envelope.Withdraw, envelope.AccountAction{Amount: unit.Micros(s.number(f[0])) * unit.USD, Destination: "bank"})
	case "transfer":
		amount := unit.Micros(s.number(f[1])) * unit.USD
		return account(envelope.Transfer, envelope.AccountAction{Address: testkit.Address(f[0]), Amount: amount})
	case "leverage":
		return account(envelope.SetLeverage, envelope.AccountAction{Leverage: uint16(s.number(f[0]))})
	case "grant":
		life := 3600 * unit.Second
		if len(f) > 1 {
			life = unit.Time(s.number(f[1])) * unit.Second
		}
		return account(envelope.GrantKey, envelope.AccountAction{Address: testkit.Address(f[0]), Until: s.now() + life})
	case "revoke":
		return account(envelope.RevokeKey, envelope.AccountAction{Address: testkit.Address(f[0])})
	}
	s.t.Fatalf("unknown action %q", verb)
	return envelope.Action{}
}

// order reads "SIZE @ PRICE OPTION...".
func (s *script) order(side string, f []string) envelope.Order {
	o := envelope.Order{Size: envelope.WholePosition, Price: unit.Ticks(s.number(f[2])), Expiry: s.height + 1000}
	if f[0] != "all" {
		o.Size = unit.Lots(s.number(f[0]))
	}
	if side == "sell" {
		o.Side = unit.Sell
	}
	for _, option := range f[3:] {
		switch name, value, _ := strings.Cut(option, "="); name {
		case "post-only":
			o.TimeInForce = envelope.PostOnly
		case "ioc":
			o.TimeInForce = envelope.IOC
		case "fok":
			o.TimeInForce = envelope.FOK
		case "reduce-only":
			o.ReduceOnly = true
		case "entry":
			o.Link = envelope.Entry
		case "exit":
			o.Link = envelope.EntryExit
			o.ReduceOnly = true
		case "position-exit":
			o.Link = envelope.PositionExit
			o.ReduceOnly = true
		case "stop":
			o.Trigger, o.TriggerPrice = envelope.Stop, unit.Ticks(s.number(value))
		case "take-profit":
			o.Trigger, o.TriggerPrice = envelope.TakeProfit, unit.Ticks(s.number(value))
		case "twap":
			var schedule envelope.Schedule
			var percent unit.Decimal
			if _, err := fmt.Sscanf(value, "%dx%ds/%d%%", &schedule.Slices, &schedule.Seconds, &percent); err != nil {
				s.t.Fatalf("twap=%s: %v", value, err)
			}
			schedule.Slippage = percent * unit.Million / 100
			schedule.Uneven = slices.Contains(f, "uneven")
			o.SetSchedule(schedule)
		case "uneven":
		case "market":
			o.Market = unit.Market(s.number(value))
		case "expiry":
			o.Expiry = unit.Height(s.number(value))
		case "replaces":
			o.Replaces = s.id(value)
		case "name":
			o.ClientID = clientID(value)
		case "times":
			return o
		default:
			s.t.Fatalf("unknown option %q", option)
		}
	}
	return o
}

func (s *script) party(p block.Party) string {
	if p.Order == 0 {
		return s.traders[p.Account]
	}
	return s.label(p.Order)
}

// label names an ID. The actions that "times" repeats share one name.
func (s *script) label(id unit.ID) string { return cmp.Or(s.labels[id], s.labels[id-id%1000]) }

func (s *script) describe(result *Result) string {
	var lines []string
	for _, m := range result.Body.Impacts {
		lines = append(lines, fmt.Sprintf("impact bid=%d ask=%d", m.Bid, m.Ask))
	}
	for _, f := range result.Fills {
		lines = append(lines, fmt.Sprintf("%v maker=%s taker=%s %d @ %d", f.Kind, s.party(f.Maker), s.party(f.Taker), f.Size, f.Price))
	}
	statements := slices.SortedFunc(slices.Values(result.Statements), func(x, y block.Statement) int {
		return strings.Compare(s.traders[x.Account], s.traders[y.Account])
	})
	for _, statement := range statements {
		for _, o := range statement.Outcomes {
			label := s.label(o.ID)
			if source := s.sources[o.Envelope]; source != "" && s.sent[source].Nonce == s.ids[label] {
				label = source // it may have been signed under another label's ID
			}
			line := fmt.Sprintf("%s: %s %v", s.traders[statement.Account], label, o.Status)
			if o.Reason != refusal.None {
				line += fmt.Sprintf(" (%v)", o.Reason)
			}
			if o.Filled != 0 && o.Status != block.Filled {
				line += fmt.Sprintf(" filled=%d", o.Filled)
			}
			if o.ClientID != (unit.ClientID{}) {
				line += " name=" + strings.TrimRight(string(o.ClientID[:]), "\x00")
			}
			lines = append(lines, line)
		}
	}
	return joinCounting(lines)
}

// joinCounting writes a run of equal lines once.
func joinCounting(lines []string) string {
	var text strings.Builder
	for len(lines) > 0 {
		n := 1
		for n < len(lines) && lines[n] == lines[0] {
			n++
		}
		if text.WriteString(lines[0]); n > 1 {
			fmt.Fprintf(&text, " times %d", n)
		}
		text.WriteByte('\n')
		lines = lines[n:]
	}
	return text.String()
}

func (s *script) book() string {
	var text strings.Builder
	bids, asks := s.matcher.Depth(0, 100)
	slices.Reverse(asks)
	for _, l := range append(asks, bids...) {
		fmt.Fprintf(&text, "%v %d @ %d\n", l.Side, l.Size, l.Price)
	}
	return text.String()
}
