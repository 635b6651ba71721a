package check

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

// good is a real run's record. For speed, it keeps only one in four of the commonest questions.
var good = sync.OnceValues(func() ([]record.Entry, error) {
	entries, err := record.Read("testdata/short.zst")
	n, rare := 0, []string{"ListFills", "/info", "GetBlock", "GetEvidence", "GetMarkets"}
	return slices.DeleteFunc(entries, func(e record.Entry) bool {
		n++
		return e.Call != nil && e.Call.Height == 0 && e.Call.ID == 0 && !slices.Contains(rare, e.Call.Method) && n%4 != 0
	}), err
})

// A corruption changes the record's entries or, where only a quorum could forge the lie, the chain that they prove.
type corruption struct {
	name   string
	breaks Promise
	start  func(*record.Start)
	signed func(*record.Signed, *wire.Action)
	call   func(*record.Call)
	block  func(*block)
}

func (x corruption) judge(t *testing.T) *Verdict {
	entries, err := good()
	if err != nil {
		t.Fatal(err)
	}
	entries = slices.Clone(entries)
	for i := range entries {
		switch e := &entries[i]; {
		case e.Start != nil && x.start != nil:
			e.Start = new(*e.Start)
			x.start(e.Start)
		case e.Signed != nil && x.signed != nil:
			e.Signed = new(*e.Signed)
			e.Signed.Actions = slices.Clone(e.Signed.Actions)
			x.signed(e.Signed, &e.Signed.Actions[0])
		case e.Call != nil && x.call != nil:
			e.Call = new(*e.Call)
			x.call(e.Call)
		}
	}
	c, err := load(entries)
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range c.blocks {
		if x.block != nil {
			x.block(b)
		}
	}
	c.judge()
	return c.Verdict
}

func answers(method, pattern, replacement string) func(*record.Call) {
	re := regexp.MustCompile(pattern)
	return func(c *record.Call) {
		if c.Method == method && c.Response != nil {
			c.Response = re.ReplaceAll(c.Response, []byte(replacement))
		}
	}
}

var refuseEveryEnvelope = refuseEveryEnvelopeWith("overloaded")

func refuseEveryEnvelopeWith(code string) func(*record.Call) {
	return answers("Submit", `"received":\s*true`, `"refusal":{"code":"`+code+`"}`)
}

// allWipedLongAgo has every validator lose its disk at time 0, which it moves to minutes before the first block.
func allWipedLongAgo(s *record.Start) {
	s.Zero -= 180 * wire.Million
	s.Faults = []record.Fault{{Kind: "wipe", To: time.Second, Validators: []int{0, 1, 2, 3}}}
}

// askedLater makes the answers to a method stale, by moving their questions.
func askedLater(method string, by time.Duration) func(*record.Call) {
	return func(c *record.Call) {
		if c.Method == method {
			c.At += by.Microseconds()
			c.Done += by.Microseconds()
		}
	}
}

func nobodyLies(s *record.Start) {
	s.Faults = slices.DeleteFunc(slices.Clone(s.Faults), func(f record.Fault) bool { return f.Kind == "lie" })
}

func allCrash(s *record.Start) {
	s.Faults = append(slices.Clone(s.Faults), record.Fault{Kind: "crash", To: s.Duration, Validators: []int{0, 1, 2, 3}})
}

func by(validator int, change func(*record.Call)) func(*record.Call) {
	return func(c *record.Call) {
		if c.Validator == validator {
			change(c)
		}
	}
}

func pages(method string, change func(*wire.Page)) func(*record.Call) {
	return func(c *record.Call) {
		var page wire.Page
		if c.Method == method && c.Height%8 == 0 && json.Unmarshal(c.Response, &page) == nil {
			change(&page)
			c.Response, _ = json.Marshal(page)
		}
	}
}

func outcomes(change func(*wire.Outcome)) func(*block) {
	return func(b *block) {
		for i := range b.outcomes {
			change(&b.outcomes[i])
		}
	}
}

func TestARealRecordKeepsEveryPromise(t *testing.T) {
	if v := (corruption{}).judge(t); v.Err() != nil {
		t.Fatal(v)
	}
}

var corruptions = []corruption{
	{name: "a vote is spoilt", breaks: Committed, call: pages("StreamFills", func(p *wire.Page) {
		p.Block.Proof.SignedHeader = p.Block.Proof.SignedHeader[:len(p.Block.Proof.SignedHeader)-250]
	})},
	{name: "a statement is hidden", breaks: Committed, call: pages("StreamOutcomes", func(p *wire.Page) { p.Leaves = nil })},
	{name: "the liar was honest", breaks: Committed, start: nobodyLies},
	{name: "a block is replaced", breaks: NoFork, block: func(b *block) { b.Hash += "0" }},
	{name: "fills are reverted", breaks: SameFills, call: answers("ListFills", `"leaves"`, `"lost"`)},
	{
		name: "collateral is negative", breaks: Solvent,
		call: answers("GetAccount", `"collateral":\s*"`, `"collateral":"-`),
	},
	{name: "a book drifts", breaks: SameBook, call: answers("GetStatus", `"bookOrders":\s*"`, `"bookOrders":"1`)},
	{name: "an order was never signed", breaks: Signed, signed: func(e *record.Signed, _ *wire.Action) { e.ID += 500 }},
	{name: "a stranger signed", breaks: Signed, signed: func(e *record.Signed, _ *wire.Action) { e.Attack = "a stranger signs it" }},
	{name: "less was signed", breaks: WithinOrder, signed: func(_ *record.Signed, a *wire.Action) { a.Size-- }},
	{name: "a better price was signed", breaks: WithinOrder, signed: func(_ *record.Signed, a *wire.Action) { a.Price++ }},
	{name: "a cancel that won is said to have lost", breaks: Cancels, block: outcomes(func(o *wire.Outcome) {
		if o.Status == wire.Cancelled {
			o.Status = wire.Resting
		}
	})},
	{name: "the dead-man switch gives no reason", breaks: Reasons, block: outcomes(func(o *wire.Outcome) { o.Reason = 0 })},
	{name: "a cancel is blamed on the dead-man switch", breaks: Reasons, block: outcomes(func(o *wire.Outcome) {
		if o.Status == wire.Cancelled {
			o.Reason = deadMan
		}
	})},
	{name: "a cancelled order is called rejected", breaks: Hyperliquid, call: answers("/info", `"canceled"`, `"rejected"`)},
	{name: "a first copy is called a replay", breaks: Hyperliquid, call: answers("/exchange", `\{"resting":`, `{"code":"replayed","resting":`)},
	{name: "an order is forgotten", breaks: OrderStatus, call: answers("/info", `"status":"order"`, `"status":"unknownOid"`)},
	{name: "an order fills a block late", breaks: Expiry, signed: func(_ *record.Signed, a *wire.Action) { a.Expiry-- }},
	{name: "a deposit is credited twice", breaks: Once, signed: func(_ *record.Signed, a *wire.Action) { a.Number = 1 }},
	{name: "a replay takes effect", breaks: Once, block: func(b *block) { b.outcomes = append(b.outcomes, b.outcomes...) }},
	{name: "a fill is hidden", breaks: Outcomes, block: func(b *block) { b.fills = b.fills[:len(b.fills)/2] }},
	{name: "the newest order fills first", breaks: Priority, block: func(b *block) { slices.Reverse(b.fills) }},
	{name: "a rich maker is dropped for margin", breaks: FairDrops, block: outcomes(func(o *wire.Outcome) { o.Reason = insufficientMargin })},
	{name: "a key trades with no grant", breaks: Keys, signed: func(_ *record.Signed, a *wire.Action) { a.Until = 0 }},
	{name: "a trigger fires early", breaks: Triggers, signed: func(_ *record.Signed, a *wire.Action) { a.TriggerPrice += 15 }},
	{name: "an account is overdrawn", breaks: Solvent, signed: func(_ *record.Signed, a *wire.Action) { a.Amount += a.Amount / 400 }},
	{name: "isolated margin leaks", breaks: Isolated, call: answers("GetAccount", `"margin":\s*"([1-9])`, `"margin":"1$1`)},
	{name: "another fee was published", breaks: Fees, start: func(s *record.Start) {
		s.Genesis = regexp.MustCompile(`0\.00035`).ReplaceAll(s.Genesis, []byte("0.00034"))
	}},
	{name: "a millionth is lost", breaks: Balances, signed: func(_ *record.Signed, a *wire.Action) { a.Amount++ }},
	{name: "a receipt pays another", breaks: Receipts, signed: func(_ *record.Signed, a *wire.Action) { a.Destination = "thief" }},
	{name: "bids vanish", breaks: OpenOrders, call: answers("GetDepth", `"bids"`, `"lost"`)},
	{name: "history has a silent gap", breaks: History, call: answers("ListAccountFills", `"fills"`, `"lost"`)},
	{name: "a reply overstates a fill", breaks: Hyperliquid, call: answers("/exchange", `"totalSz":"`, `"totalSz":"1`)},
	{name: "old answers pass as current", breaks: Current, call: answers("GetStatus", `"height":\s*"1(\d\d)"`, `"height":"$1"`)},
	{name: "accounts are a second old", breaks: Current, call: askedLater("GetAccount", time.Second)},
	{name: "depth is a second old", breaks: Current, call: askedLater("GetDepth", time.Second)},
	{name: "an observer answers during a halt", breaks: Current, start: func(s *record.Start) { s.Observers = len(s.Endpoints) }},
	{name: "an honest validator is accused", breaks: NoSlander, start: nobodyLies},
	{name: "the chain stops early", breaks: Live, start: func(s *record.Start) { s.Duration += longestWait }},
	{name: "half of the validators commit", breaks: Halts, start: func(s *record.Start) {
		s.Faults = append(slices.Clone(s.Faults), record.Fault{Kind: "crash", To: s.Duration, Validators: []int{0, 1}})
	}},
	{name: "half of them commit after a partition", breaks: Halts, start: func(s *record.Start) {
		s.Faults = []record.Fault{{Kind: "crash", From: 35 * time.Second, To: s.Duration, Validators: []int{0, 1}}}
		for at := 35 * time.Second; at < s.Duration; at += time.Second {
			s.Faults = append(s.Faults, record.Fault{Kind: "partition", From: at, To: at + time.Second, Validators: []int{2}})
		}
	}},
	{name: "blocks come, but nothing fills", breaks: Trading, block: func(b *block) { b.fills = nil }},
	{name: "a block carries orders that do not fill", breaks: OnlyFills, block: func(b *block) { b.fills = nil }},
	{name: "a fill lacks its signed orders", breaks: OnlyFills, signed: func(e *record.Signed, _ *wire.Action) {
		e.Signature = slices.Clone(e.Signature)
		slices.Reverse(e.Signature)
	}},
	{name: "a body is swapped", breaks: Committed, call: answers("GetBlock", `("txs":\s*\["[^"]*",\s*")`, `${1}AAAA`)},
	{name: "longs do not add up", breaks: Markets, call: answers("GetMarkets", `"openInterest":\s*"`, `"openInterest":"1`)},
	{name: "one has another treasury", breaks: Markets, call: by(1, answers("GetMarkets", `"treasury":\s*"`, `"treasury":"1`))},
	{name: "one has another index", breaks: Markets, call: by(1, answers("GetAccount", `"indexPrice":\s*"`, `"indexPrice":"1`))},
	{name: "a laggard falls behind, and admits it", breaks: Laggards, call: answers("GetStatus",
		`"height":\s*"1(\d\d)"(.*)"catchingUp":\s*false`, `"height":"$1"$2"catchingUp":true`)},
	{name: "the book is reset for no cause", breaks: BookKept, block: func(b *block) { b.Reset = true }},
	{
		name: "the book is reset after a mere crash of all", breaks: BookKept,
		start: allCrash, block: func(b *block) { b.Reset = b.Height == 101 },
	},
	{
		name: "the book is reset for disks that were lost long ago", breaks: BookKept,
		start: allWipedLongAgo, block: func(b *block) { b.Reset = b.Height == 101 },
	},
	{name: "outcomes are lost in a mere crash of all", breaks: Outcomes, start: allCrash, block: func(b *block) {
		b.hasOutcomes = b.hasOutcomes && b.Height != 100
		b.Reset = b.Height == 101
	}},
	{name: "one never gives all its fills again", breaks: Recovers, call: by(1, answers("ListFills", `"more":\s*false`, `"more":true`))},
	{name: "evidence is of another validator", breaks: Evidence, call: func(c *record.Call) {
		c.Request = regexp.MustCompile(`"validator":\d`).ReplaceAll(c.Request, []byte(`"validator":1`))
	}},
	{
		name: "an ordinary block leaves due triggers armed", breaks: Triggers,
		block: func(b *block) { b.CancelOnly = false },
	},
	{name: "takers trade straight after a halt", breaks: CancelOnly, block: func(b *block) { b.CancelOnly = false }},
	{name: "an ordinary block turns takers away", breaks: FairDrops, block: func(b *block) {
		for i, o := range b.outcomes {
			if o.Reason == wouldCross && !b.CancelOnly {
				b.outcomes[i].Reason = cancelOnly
			}
		}
	}},
	{name: "a guest trades in a cancel-only block", breaks: CancelOnly, block: func(b *block) {
		b.CancelOnly = b.CancelOnly || len(b.fills) > 0 && b.Height%8 == 0
	}},
	{name: "another market trades in a cancel-only block", breaks: CancelOnly, block: func(b *block) {
		if b.CancelOnly {
			b.Fills.Count++
		}
	}},
	{name: "outcomes are lost while books are not", breaks: Outcomes, block: func(b *block) {
		b.hasOutcomes = b.hasOutcomes && b.Height != 100
		b.Reset = b.Height == 101
	}},
	{name: "a cancel of an open order is shed", breaks: CancelsPass, call: refuseEveryEnvelope},
	{name: "a cancel of an open order is left until the node is current", breaks: CancelsPass, call: refuseEveryEnvelopeWith("catching_up")},
	{name: "a cancel of an open order is held to a rate", breaks: CancelsPass, call: refuseEveryEnvelopeWith("rate_limited")},
	{name: "a refused envelope takes effect", breaks: Refusals, call: refuseEveryEnvelope},
	{name: "a request that was not sent takes effect", breaks: Refusals, call: func(c *record.Call) {
		if c.Method == "/exchange" {
			c.Status = http.StatusServiceUnavailable
		}
	}},
	{name: "an outcome names another envelope", breaks: Fingerprints, signed: func(e *record.Signed, _ *wire.Action) {
		e.Fingerprint += "0"
	}},
	{name: "exits are armed before their entry fills", breaks: Exits, block: outcomes(func(o *wire.Outcome) {
		if o.Status == wire.Waiting {
			o.Status = wire.Armed
		}
	})},
	{name: "an exit outlives its sibling", breaks: Exits, block: func(b *block) {
		b.outcomes = slices.DeleteFunc(b.outcomes, func(o wire.Outcome) bool { return o.Reason == siblingFilled })
	}},
	{name: "an exit outlives its position", breaks: Exits, block: func(b *block) {
		b.outcomes = slices.DeleteFunc(b.outcomes, func(o wire.Outcome) bool { return o.Reason == positionClosed })
	}},
	{name: "an exit is dropped for a sibling that did not fill", breaks: FairDrops, block: outcomes(func(o *wire.Outcome) {
		if o.Reason == entryUnfilled {
			o.Reason = siblingFilled
		}
	})},
	{
		name: "a withdrawal is paid during a pause", breaks: Receipts,
		start: func(s *record.Start) {
			pause := regexp.MustCompile(`"withdrawal_pause_us":\s*\d+`)
			s.Genesis = pause.ReplaceAll(s.Genesis, []byte(`"withdrawal_pause_us":9000000000000000`))
		},
		call: answers("GetMarkets", `"withdrawalsPausedUntil":\s*"0"`, `"withdrawalsPausedUntil":"9000000000000000"`),
	},
	{
		name: "more may leave than is free", breaks: Balances,
		call: answers("GetAccount", `"transferable":\s*"`, `"transferable":"1`),
	},
}

func TestACorruptRecordBreaksItsPromise(t *testing.T) {
	for _, x := range corruptions {
		t.Run(x.name, func(t *testing.T) {
			t.Parallel()
			if v := x.judge(t); v.Findings[x.breaks].Violations == 0 {
				t.Errorf("%s was not noticed to be broken:\n%v", x.breaks, v)
			}
		})
	}
}

func TestCancelOnlyTimeIsBounded(t *testing.T) {
	const halt = "------"
	repeat := strings.Repeat
	// Each character is one second: an ordinary block (o), a cancel-only one (c), or none (-).
	for seconds, kept := range map[string]bool{
		"o" + halt + "cco":                                    true,
		"o" + halt + "c" + halt + "o":                         false, // Nothing shows that the second gap was no halt.
		"o" + halt + "o":                                      false,
		"o" + halt + repeat("c", 21) + "o":                    true,
		"o" + halt + repeat("c", 45) + "o":                    false,
		"o" + repeat("c", 20) + "o":                           true,
		repeat("o", 300) + repeat("c", 23):                    false,
		repeat("o"+repeat("c", 15), 2):                        false,
		repeat("o"+repeat("c", 15)+repeat("o", 150), 3) + "o": true,
	} {
		c := &checker{Verdict: &Verdict{Findings: map[Promise]Finding{}, Seen: map[string]int{}}, Start: &record.Start{}}
		c.genesis.Rules.HaltGap = 5 * wire.Million
		for i, kind := range seconds {
			if kind != '-' {
				c.checkCancelOnly(&block{Block: &wire.Block{Time: int64(i+1) * wire.Million, CancelOnly: kind == 'c'}})
			}
		}
		if got := c.Findings[CancelOnly].Violations == 0; got != kept {
			t.Errorf("%s: kept is %v, not %v", seconds, got, kept)
		}
	}
}

func TestBlocksMayComeBetweenTwoHaltsAndInNeither(t *testing.T) {
	halt := func(from, to time.Duration) record.Fault {
		return record.Fault{Kind: "pause", From: from * time.Second, To: to * time.Second, Validators: []int{2, 3}}
	}
	plan := record.Plan{Duration: time.Minute, Endpoints: make([]string, 4), Faults: []record.Fault{halt(6, 21), halt(23, 40)}}
	for second, kept := range map[time.Duration]bool{12: false, 20: true, 22: true, 23: true, 30: false} {
		c := &checker{Verdict: &Verdict{Findings: map[Promise]Finding{}}, Start: &record.Start{Plan: plan}}
		c.checkHalts([]time.Duration{second * time.Second})
		if got := c.Findings[Halts].Violations == 0; got != kept {
			t.Errorf("with a block at %d s, kept is %v", second, got)
		}
	}
}

func TestAGapOfOverTenSecondsNeedsTooManyFaults(t *testing.T) {
	for _, x := range []struct {
		gap  time.Duration
		down []int
		kept bool
	}{
		{10 * time.Second, []int{0}, true},
		{11 * time.Second, []int{0}, false},
		{11 * time.Second, []int{0, 1}, true},
	} {
		crash := record.Fault{Kind: "crash", From: time.Second, To: 2 * time.Second, Validators: x.down}
		plan := record.Plan{Duration: time.Minute, Endpoints: make([]string, 4), Faults: []record.Fault{crash}}
		c := &checker{Verdict: &Verdict{Findings: map[Promise]Finding{}}, Start: &record.Start{Plan: plan}}
		c.checkGaps([]time.Duration{time.Second, time.Second + x.gap})
		if got := c.Findings[Live].Violations == 0; got != x.kept {
			t.Errorf("for a gap of %v with %v down, kept is %v", x.gap, x.down, got)
		}
	}
}

func TestARichGuestLacksMarginOnlyIfItsIsolatedPoolIsPoor(t *testing.T) {
	const price = 100
	for name, x := range map[string]struct {
		size, margin int64
		fair         bool
	}{
		"it has no position": {0, 0, false},
		"its pool is rich":   {1, 50 * wire.Million, false},
		"its pool is poor":   {1, 5 * wire.Million, true},
	} {
		rich := &account{balance: 100_000 * wire.Million, isolated: true, leverage: 10, size: x.size, margin: x.margin}
		c := &checker{accounts: map[wire.Address]*account{"": rich}, last: &block{Block: &wire.Block{Height: 1}}}
		c.index = map[int64]int64{1: price}
		c.market.Tick, c.market.Lot = wire.Million, wire.Million
		rich.cost = x.size * c.market.Value(price)
		drop := report{action: new(action), Outcome: wire.Outcome{Status: wire.Dropped, Reason: insufficientMargin}}
		drop.Price = price
		if got := c.fairDrop(drop, nil); got != x.fair {
			t.Errorf("%s: that the drop is fair is %v", name, got)
		}
	}
}

func TestEveryLieMustBeToldAndMustFail(t *testing.T) {
	for row, want := range map[string]string{
		`"behaviour": "censor", "attempts": 2, "proposals": {"refused": {"certificate": 1}}`:                 "<nil>",
		`"behaviour": "censor", "attempts": 2, "proposals": {"refused": {"certificate": 1}, "committed": 1}`: "broken: [lies_fail]; not exercised: []",
		`"behaviour": "censor", "attempts": 2`:                                                               "broken: [lies_told]; not exercised: []",
		`"behaviour": "fork_lane", "attempts": 0`:                                                            "broken: [lies_told]; not exercised: [lies_fail]",
	} {
		v := &Verdict{Findings: map[Promise]Finding{}, Seen: map[string]int{}}
		if err := v.AddLies([]byte(`{"lies": [{` + row + `}]}`)); err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(v.Err()); got != want {
			t.Errorf("%s: %s, not %s", row, got, want)
		}
	}
}
