package ledger_test

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// TestScripts runs testdata; -rewrite records it again. Amounts are in dollars
// and sizes in contracts. ana/1 is ana's first subaccount. The commands are
//
//	genesis [insurance=USD] [maker_fee=RATE] [grace=BLOCKS] [protocol=NUMBER]
//	        [cap=USD] [insurance_per_day=USD] [tier=USD:INITIAL:MAINTENANCE] [withdrawal_floor=USD]
//	  NAME USD [long|short SIZE MARKET]...
//	block
//	  wait DURATION | index MARKET=PRICE... | silence | impact MARKET BID ASK
//	  NAME buy|sell SIZE MARKET @ PRICE [ioc|fok] [reduce] [stop=PRICE] [expiry=HEIGHT]
//	  NAME deposit USD NUMBER | withdraw USD | transfer USD NAME | open NUMBER USD
//	  NAME grant KEY DURATION | revoke KEY | leverage MARKET N [isolated] | margin MARKET USD
//	  backstop NAME fee=RATE margin=RATE slippage=RATE cap=USD [MARKET=USD] (a decree) | NAME consent
//	  settle MARKET PRICE (a decree) | cancel NAME | replay (the last account action)
//	show NAME|MARKET|funds...
//
// A line may end with by=KEY. An index of 0 is not reported, and silence is no
// reports at all. A block prints its refusals, then its receipts and fills.
// There are more words in script_vaults_test.go.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) { datadriven.RunTest(t, path, new(script).run) })
}

func TestTheExamplesInTheDocs(t *testing.T) {
	for _, example := range testkit.Examples(t, "../../../docs/trading", "ledger") {
		datadriven.RunTestFromString(t, example, new(script).run)
	}
}

type script struct {
	*chain
	out    strings.Builder
	names  map[unit.Address]string
	prices []unit.Ticks
	last   *envelope.Excerpt
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func usd(s string) unit.Micros    { return must(unit.ParseMicros(s)) }
func integer(s string) int        { return must(strconv.Atoi(s)) }
func span(s string) unit.Time     { return unit.Time(must(time.ParseDuration(s)).Microseconds()) }
func market(s string) unit.Market { return unit.Market(integer(s[1:])) }

// All of a script's markets have these steps.
var steps = testkit.Genesis(1, 1).Markets[0]

func price(s string) unit.Ticks { return must(steps.ParsePrice(s)) }
func size(s string) unit.Lots   { return must(steps.ParseSize(s)) }

// option is the value of the word key=value, if there is one.
func option(words []string, key string) string {
	for _, word := range words {
		if value, ok := strings.CutPrefix(word, key+"="); ok {
			return value
		}
	}
	return ""
}

func (s *script) address(name string) unit.Address {
	owner, n, sub := strings.Cut(name, "/")
	address := testkit.Address(owner)
	if later, isLater := s.laterAddress(owner); isLater {
		address = later
	}
	if sub {
		address = address.Subaccount(uint16(integer(n)))
	}
	s.names[address] = name
	return address
}

func (s *script) printf(format string, args ...any) { fmt.Fprintf(&s.out, format, args...) }

func (s *script) run(t *testing.T, d *datadriven.TestData) string {
	s.out.Reset()
	var args []string
	for _, arg := range d.CmdArgs {
		args = append(args, arg.String())
	}
	var lines [][]string
	for line := range strings.Lines(d.Input) {
		lines = append(lines, strings.Fields(line))
	}
	switch d.Cmd {
	case "genesis":
		s.genesis(t, args, lines)
	case "block":
		s.block(lines)
	case "idle":
		for range integer(args[0]) {
			s.block(nil)
		}
	case "show":
		for _, what := range args {
			s.show(what)
		}
	default:
		d.Fatalf(t, "unknown command")
	}
	return s.out.String()
}

func (s *script) genesis(t *testing.T, args []string, lines [][]string) {
	g := testkit.WithOperators(testkit.Genesis(4, 3))
	g.Rules.DecreeNotice = 16
	if number := option(args, "protocol"); number != "" {
		g.Upgrade.Founding = genesis.Protocol(integer(number))
	}
	g.Insurance = usd(cmp.Or(option(args, "insurance"), "0"))
	if rate := option(args, "maker_fee"); rate != "" {
		g.Markets[0].MakerFee = unit.Decimal(usd(rate))
	}
	if blocks := option(args, "grace"); blocks != "" {
		g.Rules.LiquidationGrace = uint32(integer(blocks))
	}
	setRiskOptions(g, args)
	s.names, s.prices = map[unit.Address]string{}, slices.Repeat([]unit.Ticks{steps.StartPrice()}, len(g.Markets))
	for _, w := range lines {
		a := genesis.Account{Address: s.address(w[0]), Collateral: usd(w[1])}
		for p := range slices.Chunk(w[2:], 3) {
			sign := map[string]unit.Lots{"long": 1, "short": -1}[p[0]]
			a.Positions = append(a.Positions, genesis.Position{Market: market(p[2]), Size: sign * size(p[1])})
		}
		g.Accounts = append(g.Accounts, a)
	}
	s.chain = newChain(t, g)
	s.evicted = func(o *order, code refusal.Code) {
		s.printf("%s's order at %s leaves the book: %v\n", s.names[o.Account], steps.FormatPrice(o.Action.Order.Price), code)
	}
}

// setRiskOptions applies a script's bounds to every market.
func setRiskOptions(g *genesis.Genesis, args []string) {
	set := func(key string, field *unit.Micros) {
		if value := option(args, key); value != "" {
			*field = usd(value)
		}
	}
	set("withdrawal_floor", &g.Rules.WithdrawalFloor)
	for i := range g.Markets {
		m := &g.Markets[i]
		set("cap", &m.OpenInterestCap)
		set("insurance_per_day", &m.InsurancePerDay)
		if tier := strings.Split(option(args, "tier"), ":"); len(tier) == 3 {
			m.Tiers = []genesis.Tier{{
				Above:             usd(tier[0]),
				InitialMargin:     unit.Decimal(usd(tier[1])),
				MaintenanceMargin: unit.Decimal(usd(tier[2])),
			}}
		}
	}
}

func (s *script) block(lines [][]string) {
	var wait unit.Time
	var impacts []block.Impact
	var messages [][]string
	s.silent = false
	for _, w := range lines {
		switch w[0] {
		case "wait":
			wait = span(w[1])
		case "silence":
			s.silent = true
		case "absent":
			s.absent = w[1:]
		case "misses":
			s.misses[w[1]] = nil
			for _, seat := range w[2:] {
				s.misses[w[1]] = append(s.misses[w[1]], unit.Validator(integer(seat[1:])))
			}
		case "impact":
			impacts = append(impacts, block.Impact{Market: market(w[1]), Bid: price(w[2]), Ask: price(w[3])})
		case "index":
			for _, pair := range w[1:] {
				m, p, _ := strings.Cut(pair, "=")
				s.prices[market(m)] = price(p)
			}
		default:
			messages = append(messages, w)
		}
	}
	s.open(wait, s.prices, impacts...)
	for _, w := range messages {
		if code := s.send(w); code != refusal.None {
			s.printf("%s: %v\n", strings.Join(w, " "), code)
		}
	}
	parent := s.state
	r := s.commit(s.seal())
	s.printBlock(r)
	s.printMovements(r.Notes(parent))
}

func (s *script) send(w []string) refusal.Code {
	switch w[0] {
	case "replay":
		return s.draft.Act(s.last)
	case "share":
		return s.shareFees(w)
	case "backstop":
		return s.nameBackstop(w)
	case "settle":
		settlement := charter.Settlement{Name: w[1], Price: usd(w[2])}
		return enact(s.draft, testkit.Amend(s.state.Charters(), charter.Amendment{Settlements: charter.Settlements{settlement}}))
	case "cancel":
		s.book = slices.DeleteFunc(s.book, func(o *order) bool { return o.Account == s.address(w[1]) })
		return refusal.None
	}
	owner, _, _ := strings.Cut(strings.Replace(w[0], ":", "/", 1), "/")
	signer, account := cmp.Or(option(w, "by"), owner), s.address(w[0])
	if w[1] == "buy" || w[1] == "sell" {
		return s.place(s.signLine(w, signer, account, testkit.Place(parseOrder(w))))
	}
	s.last = s.signLine(w, signer, account, s.parseAction(account, w[1], w[2:]))
	return s.draft.Act(s.last)
}

func (s *script) nameBackstop(w []string) refusal.Code {
	terms := charter.Backstop{
		Account: s.address(w[1]), FeeShare: rate(option(w, "fee")), MarginShare: rate(option(w, "margin")),
		Slippage: rate(option(w, "slippage")), Cap: usd(option(w, "cap")),
	}
	for _, word := range w[2:] {
		if name, own, _ := strings.Cut(word, "="); name[0] == 'M' {
			terms.Caps = append(terms.Caps, charter.MarketCap{Name: name, Cap: usd(own)})
		}
	}
	return enact(s.draft, testkit.Amend(s.state.Charters(), charter.Amendment{Backstop: terms}))
}

func parseOrder(w []string) envelope.Order {
	o := envelope.Order{
		Market: market(w[3]), Size: size(w[2]), Price: price(w[5]), ReduceOnly: slices.Contains(w, "reduce"),
		Expiry: unit.Height(integer(cmp.Or(option(w, "expiry"), "1000"))),
	}
	if w[1] == "sell" {
		o.Side = unit.Sell
	}
	if slices.Contains(w, "ioc") {
		o.TimeInForce = envelope.IOC
	} else if slices.Contains(w, "fok") {
		o.TimeInForce = envelope.FOK
	}
	if at := option(w, "stop"); at != "" {
		o.Trigger, o.TriggerPrice = envelope.Stop, price(at)
	}
	return o
}

func (s *script) parseAction(account unit.Address, verb string, w []string) envelope.Action {
	type args = envelope.AccountAction
	action := func(kind envelope.Kind, a args) envelope.Action { return envelope.Action{Kind: kind, Account: &a} }
	switch verb {
	case "deposit":
		return testkit.Deposit(uint64(integer(w[1])), account, usd(w[0]))
	case "withdraw":
		return action(envelope.Withdraw, args{Amount: usd(w[0]), Destination: "bank"})
	case "transfer":
		return action(envelope.Transfer, args{Amount: usd(w[0]), Address: s.address(w[1])})
	case "open":
		return action(envelope.OpenSubaccount, args{Number: uint64(integer(w[0])), Amount: usd(w[1])})
	case "grant":
		return action(envelope.GrantKey, args{Address: s.address(w[0]), Until: s.draft.Time() + span(w[1])})
	case "consent":
		return testkit.AgreeToBackstop()
	case "revoke":
		return action(envelope.RevokeKey, args{Address: s.address(w[0])})
	case "leverage":
		return action(envelope.SetLeverage, args{Market: market(w[0]), Leverage: uint16(integer(w[1])), Isolated: slices.Contains(w, "isolated")})
	case "margin":
		return action(envelope.MoveMargin, args{Market: market(w[0]), Amount: usd(w[1])})
	}
	return s.parseLaterAction(account, verb, w)
}

func (s *script) printBlock(r *ledger.Result) {
	for _, w := range r.Withdrawals {
		s.printf("receipt %d: %v to %s\n", w.Number, w.Amount, s.names[w.Account])
	}
	for _, f := range r.Fills {
		s.printf("%v: %s (fee %v) %vs %s M%d @ %s with %s (fee %v)\n", f.Kind, s.names[f.Taker.Account], f.Taker.Fee,
			f.TakerSide, steps.FormatSize(f.Size), f.Market, steps.FormatPrice(f.Price), s.names[f.Maker.Account], f.Maker.Fee)
	}
}

func (s *script) show(what string) {
	switch {
	case s.showLater(what):
	case what == "funds":
		f := s.state.Funds()
		s.printf("insurance %v, treasury %v, custody %v\n", f.Insurance, f.Treasury, f.Custody)
	case what[0] == 'M':
		m := s.state.Market(market(what))
		s.printf("%s: index %s, stale %v, open interest %s, premium %v, last premium %v, funding a lot %v\n",
			what, steps.FormatPrice(m.Price), m.Stale, steps.FormatSize(m.OpenInterest), m.Premium, m.LastPremium, m.FundingTotal)
	default:
		s.showAccount(what)
	}
}

func (s *script) showAccount(name string) {
	v, ok := s.state.View(s.address(name))
	if !ok {
		s.printf("%s: no account\n", name)
		return
	}
	s.printf("%s: equity %v, balance %v, initial %v, maintenance %v, withdrawable %v\n",
		name, v.Equity, v.Balance, v.InitialMargin, v.MaintenanceMargin, v.Withdrawable)
	for _, p := range v.Positions {
		if p.Size == 0 {
			continue
		}
		s.printf("  %s M%d from %s, unrealised %v, liquidation at %s", steps.FormatSize(p.Size), p.Market,
			steps.FormatPrice(p.EntryPrice), p.Unrealised, steps.FormatPrice(p.LiquidationPrice))
		if p.FundingOwed != 0 {
			s.printf(", funding owed %v", p.FundingOwed)
		}
		if p.Isolated {
			s.printf(", isolated with %v", p.Margin)
		}
		s.printf("\n")
	}
}
