package checker

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestGoodRecordKeepsEveryPromise(t *testing.T) {
	s := newStory(t)
	v := must(s.tell().judge())
	varied := must(newVariedStory(t).tell().judge())
	for p, f := range v.Findings {
		if f.Checked+varied.Findings[p].Checked == 0 || f.Violations > 0 {
			t.Errorf("%v: %+v", Promise(p), f)
		}
	}
	if want := (Race{Quotes: 4, Filled: 1, Cancelled: 2, Dropped: 1, Agreeing: validators}); !slices.Equal(v.Races, []Race{want}) {
		t.Errorf("races %+v, want %+v", v.Races, want)
	}
	if haircut := s.at(7).Fills[0].Maker.Fee; !slices.Contains(v.Measures, fmt.Sprint("1 winners were deleveraged, with haircuts of ", haircut)) {
		t.Errorf("a haircut of %v is not among %q", haircut, v.Measures)
	}
	if v.Fills != 4 || s.state.Market(0).FundingTotal == 0 {
		t.Errorf("%d fills, and funding of %v", v.Fills, s.state.Market(0).FundingTotal)
	}
}

// A corruption breaks a promise, and must be caught with evidence that has some words in it.
type corruption struct {
	name     string
	promise  Promise
	evidence string
	story    func(*story)
	telling  func(*telling)
}

// fork has validator 3 serve an empty block 8, committed in some round.
func fork(round int32) func(*telling) {
	return func(r *telling) { r.served[3].Blocks[7] = r.serve(8, nil, round, 3) }
}

func withoutFills(h int) func(*story) {
	return func(s *story) { b := s.at(h); b.Fills, b.Body.Matches, b.Body.Orders = nil, nil, nil }
}

func dropped(reason refusal.Code) func(*story) {
	return func(s *story) { o := s.outcome(5, "a4"); o.Status, o.Reason = block.Dropped, reason }
}

func fault(s *story, kind workload.FaultKind, validators ...int) {
	s.network.Faults = append(s.network.Faults, record.Fault{Kind: kind, Validators: validators, Began: s.time(0), Ended: s.time(8)})
}

// briefLie has validator 0 lie from block 1 to block 2, so that blocks 5 and 6 are due at the usual pace.
func briefLie(s *story) {
	s.network.Faults = append(s.network.Faults,
		record.Fault{Kind: workload.Lie, Validators: []int{0}, Began: s.time(1), Ended: s.time(2)})
}

// keepEveryDisk has all validators merely crash where the story has a book lost.
func keepEveryDisk(r *telling) {
	lost := &r.network.Faults[len(r.network.Faults)-1]
	lost.Kind, lost.Validators = workload.Crash, []int{0, 1, 2, 3}
}

// loseTheBookLongAgo moves the story's lost book to well before its first block, and has the whole disk go with it.
func loseTheBookLongAgo(r *telling) {
	lost := &r.network.Faults[len(r.network.Faults)-1]
	lost.Kind = workload.Wipe
	lost.Began = r.time(0) - 2*settlingTime
	lost.Ended = lost.Began
}

var corruptions = []corruption{
	{"a commit of half", Committed, "power 2", nil, func(r *telling) { r.served[1].Blocks[2] = r.serve(3, r.at(3), 0, 2) }},
	{"a client believes half", Committed, "a client believed", nil, func(r *telling) {
		r.log = append(r.log, r.commitEntry(r.serve(3, r.at(3), 0, 2)))
	}},
	{"a client believes a block that is not the next one's parent", Committed, "not the parent", nil, func(r *telling) {
		orphan := r.commitEntry(r.served[1].Blocks[0])
		orphan.Height = 2
		orphan.Later = [][]byte{r.commitEntry(r.served[1].Blocks[2]).Proof}
		r.log = append(r.log, orphan)
	}},
	{"another block's header", Committed, "not the one that was signed", nil, func(r *telling) {
		r.served[1].Blocks[2].Block.Proof.Header = r.served[1].Blocks[1].Block.Proof.Header
	}},
	{"a fork", NoFork, "FORK", nil, fork(1)},
	{"a fork by more than f liars", NoFork, "FORK", func(s *story) { fault(s, workload.Lie, 0, 1) }, fork(0)},
	{"a block that a client held is reverted", NoFork, "a client of", nil, func(r *telling) {
		r.log = append(r.log, r.commitEntry(r.serve(3, nil, 1, 3)))
	}},
	{"two votes in a round", NoDoubleSign, "validator 0", nil, fork(0)},
	{"evidence against the honest", NoDoubleSign, "against honest validator 1", nil, func(r *telling) {
		r.served[2].Lies = []*halyardv1.Lie{{Validator: 1, Kind: "double_vote"}}
	}},
	{"fills in another order", SameChain, "validator 2 served fills", nil, func(r *telling) {
		r.served[2].Blocks[2].Fills = r.list(encodeAll([]block.Fill{r.at(3).Fills[1], r.at(3).Fills[0]}))
	}},
	{"other outcomes", SameChain, "validator 2 served outcomes", nil, func(r *telling) { r.served[2].Blocks[2].Statements = r.list(nil) }},
	{"another ledger root", SameChain, "summary", nil, func(r *telling) { r.served[2].Blocks[2].Block.LedgerRoot = "00" }},
	{"lost blocks", SameChain, "this much", nil, func(r *telling) { r.served[2].Blocks = r.served[2].Blocks[:4] }},
	{"lost transactions", SameChain, "lacks the transactions", nil, func(r *telling) { r.served[2].Blocks[2].Txs = record.NotKept }},
	{"transactions lost after a crash", SameChain, "lacks the transactions", func(s *story) { fault(s, workload.Crash, 2) }, func(r *telling) {
		r.served[2].Blocks[2].Txs = record.NotKept
	}},
	{"a ledger that jumps", SameChain, "starts from", func(s *story) { s.at(5).Header.Parent[0]++ }, nil},
	{"a client holds an invented fill", Told, "fill 1", nil, func(r *telling) { r.delivery(3, true).Fills[1].Size++ }},
	{"a client misses a fill", Told, "0 times", nil, func(r *telling) { r.delivery(5, true).Fills[0].ByTaker = false }},
	{"a client holds invented outcomes", Told, "holds outcomes", nil, func(r *telling) { r.delivery(3, false).Statements[0].First++ }},
	{"an honest validator forges", Told, "could not prove", nil, func(r *telling) { r.log = append(r.log, &record.Forgery{}) }},
	{"a false proof whose sender then fails", Told, "could not prove", nil, func(r *telling) {
		r.log = append(r.log, &record.Forgery{Height: 3, Proof: r.commitEntry(r.serve(3, r.at(3), 0, 2)).Proof})
	}},
	{"a bad signature", Signed, "did not sign", func(s *story) { s.at(3).Body.Orders[0].Signature[0]++ }, nil},
	{"an order that was never sent", Signed, "never sent", func(s *story) { s.sent = s.sent[1:] }, nil},
	{"beyond the size", WithinOrder, "not allowed", func(s *story) { s.at(3).Fills[0].Size++; s.at(3).Body.Matches[0].Size++ }, nil},
	{"beyond the limit", WithinOrder, "not allowed", func(s *story) { s.at(3).Fills[0].Price-- }, nil},
	{"after its cancel", NoDeadFill, "cancelled at 3", func(s *story) { s.trade(5, "a2", "d1") }, nil},
	{"after its expiry", NoDeadFill, "expiry 2", func(s *story) { s.trade(3, "a3", "d1") }, nil},
	{"after a reset", NoDeadFill, "cancelled at 0, ended at 0", func(s *story) {
		s.matcher = match.New(s.genesis)
		s.commit(70_000)
		s.trade(9, "b1", "d1")
	}, nil},
	{"an order that does not fill", OnlyFills, "does not fill", func(s *story) {
		s.at(3).Body.Orders = append(s.at(3).Body.Orders, s.excerpt("a4"))
	}, nil},
	{"an order ends twice", Outcomes, "was cancelled at height 3", func(s *story) { s.outcome(5, "a4").ID = s.ids["a2"] }, nil},
	{"an outcome hides a fill", Outcomes, "disagree", func(s *story) { s.outcome(3, "c1").Filled-- }, nil},
	{"a cancel that nobody sent", Outcomes, "no cancel", func(s *story) { s.outcome(2, "a3").Status = block.Cancelled }, nil},
	{"an early expiry", Outcomes, "has not come", func(s *story) { s.outcome(3, "a2").Status = block.Expired }, nil},
	{"an order vanishes", Outcomes, "the header says", func(s *story) { s.at(3).Header.Book.Orders-- }, nil},
	{"a fill beats a cancel of its block", CancelsFirst, "same block", func(s *story) { s.trade(3, "a2", "d1") }, nil},
	{"a cancel is refused though its order rests", CancelsFirst, "still rests", func(s *story) {
		*s.outcome(3, "a2") = block.Outcome{ID: s.ids["cancel a2"], Status: block.Refused, Reason: refusal.OrderClosed}
	}, nil},
	{"a taker passes a cancel that a validator had received", NoStaleFill, "before the taker", nil, receiveEarlyCancel},
	{"the younger order fills first", Priority, "passing over", func(s *story) {
		slices.Reverse(s.at(3).Fills)
		slices.Reverse(s.at(3).Body.Matches)
	}, nil},
	{"the worse price fills first", Priority, "passing over", func(s *story) { s.trade(3, "a4", "c1") }, nil},
	{"a taker stops short", Priority, "found no liquidity", func(s *story) {
		*s.outcome(3, "c1") = block.Outcome{ID: s.ids["c1"], Status: block.Dropped, Reason: refusal.NoLiquidity}
	}, nil},
	{"a false want of margin", FairDrops, "insufficient_margin", dropped(refusal.InsufficientMargin), nil},
	{"a false self-trade", FairDrops, "self_trade", dropped(refusal.SelfTrade), nil},
	{"a false band", FairDrops, "outside_band", dropped(refusal.OutsideBand), nil},
	{"a book differs at the end", SameBook, "validator 3's book is", nil, func(r *telling) { r.served[3].BookHash = "other" }},
	{"a book differs on the way", SameBook, "the block says", nil, func(r *telling) { r.samples[2].BookDigest++ }},
	{"an overdraft", Solvent, "equity of -", func(s *story) { s.genesis.Accounts[0].Collateral = 1001 * unit.USD }, nil},
	{"a bankrupt is not made whole", Solvent, "equity of -0.000001", func(s *story) { s.at(7).Fills[0].Taker.Fee++ }, nil},
	{"a fill without margin", Margin, "fill 0 takes", func(s *story) { s.genesis.Accounts[0].Collateral = 1020 * unit.USD }, nil},
	{"a withdrawal of too much", Margin, "withdrew", func(s *story) { s.genesis.Accounts[0].Collateral = 999 * unit.USD }, nil},
	{"a wrong fee", Fees, "a fee of", func(s *story) { s.at(3).Fills[0].Maker.Fee++ }, nil},
	{"a wrong charge", Fees, "charges", func(s *story) { s.at(5).Fills[0].Taker.Fee-- }, nil},
	{"money from nowhere", Conserved, "its history gives", nil, func(r *telling) { r.accounts[0].Equity += "1" }},
	{"a fund that leaks", Conserved, "treasury 0 ", nil, func(r *telling) { r.markets.Treasury = "0" }},
	{"longs without shorts", Conserved, "open interest", nil, func(r *telling) { r.markets.Markets[0].OpenInterest = "1" }},
	{"a deposit twice", Conserved, "twice", func(s *story) { s.at(3).Body.Actions = []envelope.Excerpt{s.excerpt("deposit")} }, nil},
	{"liars set the index", Index, "outside the honest", func(s *story) {
		fault(s, workload.Lie, 0, 1)
		copy(s.at(1).Body.Reports, testkit.Reports(s.genesis, s.time(1), 99_999)[:2])
	}, nil},
	{"a forged report", Index, "forged", func(s *story) { s.at(1).Body.Reports[0].Signature[0]++ }, nil},
	{"an index that is not the median", Index, "the reports give", nil, func(r *telling) { r.markets.Markets[0].IndexPrice = "701" }},
	{"a sound account is liquidated", OnlyDue, "no grounds", func(s *story) { s.genesis.Accounts[1].Collateral *= 2 }, nil},
	{"a liquidation goes too far", OnlyDue, "more than it must", func(s *story) { s.at(5).Fills[0].Size++ }, nil},
	{"a haircut is too large", Fees, "haircut", func(s *story) { s.at(7).Fills[0].Maker.Fee += 1e6 * unit.USD }, nil},
	{"a due account is not offered to the book", AllDue, "would take", withoutFills(5), nil},
	{"a bankrupt is not deleveraged", AllDue, "not deleveraged", withoutFills(7), nil},
	{"a stall with f down", Live, "none followed", func(s *story) { fault(s, workload.Crash, 0) }, func(r *telling) { r.stall(3) }},
	{"no recovery", Live, "for 20s", func(s *story) {
		fault(s, workload.Crash, 0, 1)
		s.network.Faults[0].Ended = s.time(4)
	}, func(r *telling) { r.stall(1) }},
	{"only empty blocks", Trading, "none followed", func(s *story) { clear(s.blocks[3:7]) }, nil},
	{"no trading 10 s after a lie", Recovers, "0.0 blocks a second", func(s *story) {
		briefLie(s)
		clear(s.blocks[4:6])
	}, nil},
	{"a slow restart", Recovers, "took 32s", func(s *story) { s.network.Restarts[0].After = 32 * time.Second }, nil},
	{"a crash resets the book", SameBook, "kept its disk", nil, keepEveryDisk},
	{"a crash loses outcomes", Outcomes, "kept its disk", nil, func(r *telling) {
		keepEveryDisk(r)
		for v := range r.served {
			r.served[v].Blocks[1].Statements = record.NotKept
		}
	}},
	{"a lost book loses outcomes", Outcomes, "kept its disk", nil, func(r *telling) {
		for v := range r.served {
			r.served[v].Blocks[1].Statements = record.NotKept
		}
	}},
	{"a disk that was lost long ago resets the book", SameBook, "kept its disk", nil, loseTheBookLongAgo},
	{"a disk that was lost long ago loses outcomes", Outcomes, "kept its disk", nil, func(r *telling) {
		loseTheBookLongAgo(r)
		for v := range r.served {
			r.served[v].Blocks[1].Statements = record.NotKept
		}
	}},
	{"no restart", Recovers, "does not vote", func(s *story) { s.network.Restarts[0].Failure = "does not vote" }, nil},
}

func TestEveryCorruptionIsCaught(t *testing.T) {
	var covered [promiseCount]bool
	for i, c := range slices.Concat(corruptions, variedCorruptions) {
		covered[c.promise] = true
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t)
			if i >= len(corruptions) {
				s = newVariedStory(t)
			}
			if c.story != nil {
				c.story(s)
			}
			r := s.tell()
			if c.telling != nil {
				c.telling(r)
			}
			v := must(r.judge())
			if !strings.Contains(strings.Join(v.Findings[c.promise].Evidence, "\n"), c.evidence) || v.Violations() == 0 {
				t.Errorf("want %v broken with %q, got\n%v", c.promise, c.evidence, v)
			}
		})
	}
	if p := slices.Index(covered[:], false); p >= 0 {
		t.Errorf("nothing shows that %v can fail", Promise(p))
	}
}

func TestWhatIsAllowedPasses(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*telling){
		"a liar serves anything": func(r *telling) {
			fault(r.story, workload.Lie, 0)
			r.served[0].Blocks[2].Fills, r.served[0].BookHash = r.list(nil), "other"
			r.served[0].Blocks[4] = r.serve(5, nil, 0, 1)
			r.log = append(r.log, &record.Forgery{Validator: 0})
		},
		"a true proof whose sender then fails": func(r *telling) {
			r.log = append(r.log, &record.Forgery{Height: 3, Proof: r.commitEntry(r.served[0].Blocks[2]).Proof})
		},
		"the usual pace after a lie": func(r *telling) { briefLie(r.story) },
		"a liar restarts slowly": func(r *telling) {
			fault(r.story, workload.Lie, 1)
			r.network.Restarts[0].After = time.Hour
		},
		"other signatures on the same block": func(r *telling) { r.served[1].Blocks[2] = r.serve(3, r.at(3), 1, 3) },
		"a halt with more than f down":       func(r *telling) { fault(r.story, workload.Crash, 0, 1); r.stall(1) },
		"a halt with no side a quorum":       func(r *telling) { fault(r.story, workload.Partition, 0, 1); r.stall(1) },
	} {
		r := newStory(t).tell()
		change(r)
		if v := must(r.judge()); v.Violations() > 0 {
			t.Errorf("%s:\n%v", name, v)
		}
	}
}

func TestLostOutcomesAreAdmitted(t *testing.T) {
	r := newStory(t).tell()
	r.network.Faults[len(r.network.Faults)-1].Kind = workload.Wipe
	for v := range r.served {
		r.served[v].Blocks[1].Statements = record.NotKept
	}
	if v := must(r.judge()); v.Violations() > 0 || len(v.Notes) != 1 {
		t.Errorf("got\n%v", v)
	}
}

func TestAnActionWithNoModelIsAnError(t *testing.T) {
	s := newStory(t)
	s.send("ana", "all", envelope.Action{Kind: envelope.CancelAll})
	if v, err := s.tell().judge(); err == nil {
		t.Errorf("got\n%v", v)
	}
}

func TestSharesNoCodeWithTheValidator(t *testing.T) {
	for dependency := range strings.Lines(string(must(exec.Command("go", "list", "-deps", ".").Output()))) {
		if strings.Contains(dependency, "/halyard/internal/") {
			t.Errorf("the checker depends on %s", dependency)
		}
	}
}

// age carries the story on until the checker has forgotten how it began.
func (s *story) age() {
	s.matcher = match.New(s.genesis)
	for len(s.blocks) < 2*memoryBlocks+1 {
		s.commit(70_000)
	}
}

func TestWhatIsForgottenIsStillChecked(t *testing.T) {
	t.Parallel()
	const last = 2*memoryBlocks + 1
	says := func(s *story, o block.Outcome) {
		s.at(last).Statements = []block.Statement{{Account: s.address("ana"), Outcomes: []block.Outcome{o}}}
	}
	for name, c := range map[string]struct {
		change func(*story)
		broken bool
	}{
		"nothing":      {func(*story) {}, false},
		"a fill":       {func(s *story) { s.trade(last, "a2", "d1") }, true},
		"a second end": {func(s *story) { says(s, block.Outcome{ID: s.ids["a2"], Status: block.Cancelled}) }, true},
		"a cancel's copy": {func(s *story) {
			says(s, block.Outcome{ID: s.ids["cancel a2"], Status: block.Refused, Reason: refusal.OrderClosed})
		}, false},
	} {
		s := newStory(t)
		s.workload = must(workload.Parse([]byte(strings.Split(file, "event")[0]), workload.Overrides{})) // so that ana is not racing
		s.age()
		c.change(s)
		v := must(s.tell().judge())
		if (v.Violations() > 0) != c.broken || c.broken != strings.Contains(v.String(), "ended long ago") {
			t.Errorf("%s:\n%v", name, v)
		}
	}
}

func TestWhatClientsLearnLateIsStillChecked(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.age()
	r := s.tell()
	again := *r.delivery(3, true)
	r.log = append(r.log, &again)
	if v := must(r.judge()); !strings.Contains(v.String(), "2 times") {
		t.Errorf("got\n%v", v)
	}
}
