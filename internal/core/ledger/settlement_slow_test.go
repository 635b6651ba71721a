package ledger_test

import (
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A settling block liquidates nobody. So if one bankrupt pool were enough to make an exchange settle,
// each step of a falling price would bankrupt the next due pool, and prices would lag for as long as the fall lasted.
func TestOneBankruptPoolDoesNotMakeALargeExchangeSettle(t *testing.T) {
	const markets, bystanders, rungs = 40, 27_000, 10
	g := testkit.Genesis(1, markets)
	for i := range bystanders {
		a := genesis.Account{Address: numbered(i), Collateral: 100 * unit.USD}
		for m := range unit.Market(markets) {
			a.Positions = append(a.Positions, genesis.Position{Market: m, Size: unit.Lots(1 - i%2*2)})
		}
		g.Accounts = append(g.Accounts, a)
	}
	// Each rung of the ladder is long $10,000, and can bear a fall of 0.1% more than the last.
	g.Accounts = append(g.Accounts, holding("whale", 1_000_000*unit.USD, -1000*rungs))
	for i := range rungs {
		g.Accounts = append(g.Accounts, holding(fmt.Sprint("rung", i), unit.Micros(995+10*i)*unit.USD, 1000))
	}

	w := stopwatch{state: ledger.New(g)}
	settling := 0
	for step := range unit.Ticks(rungs) {
		price := start*90/100 - step*start/1000
		w.block(0, []unit.Ticks{price})
		indexStoodStill := w.state.Price(0) != price
		if w.state.Funds().Settling || indexStoodStill {
			settling++
		}
	}
	if settling > 0 {
		t.Errorf("the exchange was settling in %d of the %d blocks of the fall", settling, rungs)
	}
	if err := w.state.Audit(); err != nil {
		t.Error(err)
	}
}

// Two crowds are due, each in its own market, and each would fill the list. The indexes wobble by a tick, so the
// crowds take turns at being the worse, and no pool is listed in two blocks in a row.
func TestDuePoolsThatTakeTurnsOnTheListAreDeleveraged(t *testing.T) {
	g := testkit.Genesis(1, 2)
	short := []genesis.Position{{Market: 0, Size: -ledger.MaxListed}, {Market: 1, Size: -ledger.MaxListed}}
	g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address("whale"), Collateral: 1_000_000 * unit.USD, Positions: short})
	for i := range 2 * ledger.MaxListed {
		position := genesis.Position{Market: unit.Market(i % 2), Size: 1}
		g.Accounts = append(g.Accounts, genesis.Account{Address: numbered(i), Collateral: unit.USD, Positions: []genesis.Position{position}})
	}
	w := stopwatch{state: ledger.New(g)}
	for openLots := unit.Lots(1); openLots > 0; {
		prices := []unit.Ticks{start * 91 / 100, start * 91 / 100}
		prices[w.blocks%2]--
		w.block(0, prices)
		openLots = w.state.Market(0).OpenInterest + w.state.Market(1).OpenInterest
		if rounds := 2; w.blocks > rounds*int(g.Rules.LiquidationGrace+1) {
			t.Fatalf("%d lots are left after %d blocks", openLots, w.blocks)
		}
		if w.blocks == int(g.Rules.LiquidationGrace) {
			w.state = reloaded(w.state)
		}
	}
	if err := w.state.Audit(); err != nil {
		t.Error(err)
	}
}

// Each due pool needs three counterparties, so the block's share of fills ends before its list does.
func TestAMassLiquidationTakesABoundedShareOfEachBlockWorstFirst(t *testing.T) {
	const pools, lots = 2 * ledger.MaxListed, 3
	g := testkit.Genesis(1, 1)
	rank := map[unit.Address]int{}
	for i := range pools { // The later, the more money.
		long := genesis.Account{Address: numbered(pools - i), Collateral: 3*unit.USD + unit.Micros(2*i), Positions: []genesis.Position{{Size: lots}}}
		g.Accounts, rank[long.Address] = append(g.Accounts, long), i
	}
	for i := range lots * pools {
		g.Accounts = append(g.Accounts, genesis.Account{Address: numbered(pools + 1 + i), Collateral: 10 * unit.USD, Positions: []genesis.Position{{Size: -1}}})
	}
	w := stopwatch{state: ledger.New(g)}
	last := 0
	for w.state.Market(0).OpenInterest > 0 {
		fills := w.block(0, []unit.Ticks{start * 91 / 100}).Fills
		// The grace runs once for all, even for the last pools to be listed.
		isOnTime := w.blocks <= int(g.Rules.LiquidationGrace)+lots*pools/ledger.MaxForcedFills
		if len(fills) > ledger.MaxForcedFills || !isOnTime || w.state.Funds().Settling {
			t.Fatalf("block %d has %d fills", w.blocks, len(fills))
		}
		for _, f := range fills {
			if f.Kind != block.Deleverage || rank[f.Taker.Account] < last {
				t.Fatalf("block %d closes pool %d after pool %d: %+v", w.blocks, rank[f.Taker.Account], last, f)
			}
			last = rank[f.Taker.Account]
		}
	}
	if err := w.state.Audit(); err != nil {
		t.Error(err)
	}
}

// firstBlockOfASettlement gives the fills that open it, and the bytes that it allocates, which stand for its work.
func firstBlockOfASettlement(t *testing.T, pools int) (fills int, bytes uint64) {
	g, prices := chainOfPools(pools)
	c := newSettlingChain(t, g)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c.open(0, prices)
	runtime.ReadMemStats(&after)
	return len(c.draft.OpeningFills()), after.TotalAlloc - before.TotalAlloc
}

// Once a settlement fills a block, more bankrupt pools should take more blocks, and not make the first one slower.
// Otherwise enough of them stop the chain for any length of time.
func TestABlocksWorkIsBoundedHoweverManyPoolsAreBankrupt(t *testing.T) {
	if knownbug.Open(t, 2260, "for four times as many") {
		return
	}
	_, few := firstBlockOfASettlement(t, smallShare)
	if _, many := firstBlockOfASettlement(t, 4*smallShare); many > few*3/2 {
		t.Errorf("the first block of a settlement allocates %d MiB for %d pools, and %d MiB for four times as many", few>>20, smallShare, many>>20)
	}
}

// Until that bug is fixed, further pools must add only their planning to the first block.
func TestABlocksFillsAreBoundedHoweverManyPoolsAreBankrupt(t *testing.T) {
	const few, many, mostForAPool = smallShare, 4 * smallShare, 4096
	fillsOfFew, bytesOfFew := firstBlockOfASettlement(t, few)
	fillsOfMany, bytesOfMany := firstBlockOfASettlement(t, many)
	if fillsOfFew != smallShare || fillsOfMany != smallShare {
		t.Errorf("the first blocks make %d and %d fills", fillsOfFew, fillsOfMany)
	}
	if each := (bytesOfMany - bytesOfFew) / (many - few); each > mostForAPool {
		t.Errorf("each further pool adds %d bytes to the first block of a settlement", each)
	}
}

// changedRecords counts what a validator must hash and save for the block from parent to s.
func changedRecords(s, parent *ledger.State) (count int) {
	s.Changes(parent, func(_, _ []byte) { count++ })
	return count
}

// reloaded is s as a validator has it after a restart or a state sync.
func reloaded(s *ledger.State) *ledger.State {
	disk := map[string][]byte{}
	s.Changes(nil, func(key, value []byte) { disk[string(key)] = value })
	return must(load(s.Genesis(), disk))
}

// While a plan is being made, hours pass, other prices are reported, and a winner changes its leverage. Every block is
// checked by a validator that has just restarted, and by one whose planner has run ahead for a block that was dropped.
func TestAPlanIsTheSameForAValidatorThatRestartsWhileItIsMade(t *testing.T) {
	// With 560,000 positions and 140,000 fills, the first block stops in the turns and the second in the writing.
	settleThroughRestarts(t, genesis.Protocol3, 2)
}

// Protocol 4 spends no block on planning. With a smaller share, this plan takes it three.
func TestAPlanIsTheSameForAValidatorThatRestartsWhileItIsCarriedOut(t *testing.T) {
	settleThroughRestarts(t, genesis.Protocol4, 0)
}

func settleThroughRestarts(t *testing.T, protocol genesis.Protocol, planningBlocks int) {
	const pools = 140_000
	g, prices := chainOfPools(pools)
	g.Upgrade.Founding = protocol
	g.Insurance = 1000 * unit.USD
	g.Markets[2].InsurancePerDay = unit.USD
	for name, dollars := range map[string]unit.Micros{"ana": 10_000, "ben": 600} {
		g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address(name), Collateral: dollars * unit.USD})
	}
	c := newChain(t, g)
	if protocol >= genesis.Protocol4 {
		c.share = 2 * smallShare
	}

	// Ben's fees let the fund pay in M2, and his bankruptcy uses up its limit for the day, which then comes back bit by bit.
	c.open(0, nil)
	bid, ask := buy(1000, start), sell(1000, start)
	bid.Market, ask.Market = 2, 2
	c.draft.Trade(c.order("ana", ask), c.order("ben", bid), 1000)
	c.commit(c.seal())
	c.open(0, []unit.Ticks{start, start, start * 93 / 100})
	c.commit(c.seal())
	if c.equity(testkit.Address("ben")) != 0 || c.state.Funds().Insurance > 1002*unit.USD {
		t.Fatalf("the fund has not paid for Ben: %+v", c.state.Funds())
	}

	reported, blocksWithoutFills := prices, 0
	for settling := true; settling; settling = c.state.Funds().Settling {
		c.open(3600*unit.Second, reported)
		reported = nil
		leverage := &envelope.AccountAction{Market: 2, Leverage: uint16(1 + c.height%2)}
		c.draft.Act(c.sign("ana", testkit.Address("ana"), envelope.Action{Kind: envelope.SetLeverage, Account: leverage}))
		payment := &envelope.AccountAction{Address: testkit.Address("ben"), Amount: 10 * unit.USD}
		transfer := c.sign("ana", testkit.Address("ana"), envelope.Action{Kind: envelope.Transfer, Account: payment})
		if code := c.draft.Act(transfer); code != refusal.Settling {
			t.Fatalf("block %d: a transfer gets %q", c.height, code)
		}
		r := c.seal()
		if len(r.Fills) == 0 {
			blocksWithoutFills++
		}
		certified := testkit.Certify(g, r.Header, r.Body)
		var validators sync.WaitGroup
		validators.Go(func() {
			r.State.Begin(c.height+1, r.State.Time()+unit.Second, r.State.Cut()).Open(nil, nil)
		})
		restarted := reloaded(c.state)
		if c.share > 0 {
			restarted = restarted.WithSettlementShare(c.share)
		}
		for name, parent := range map[string]*ledger.State{"a running": c.state, "a restarted": restarted} {
			validators.Go(func() {
				if _, err := parent.Check(c.height, certified); err != nil {
					t.Errorf("%s validator refuses block %d: %v", name, c.height, err)
				}
			})
		}
		validators.Wait()
		if err := r.State.Audit(); err != nil || r.State.Price(0) != prices[0] {
			t.Fatalf("block %d, at an index of %d: %v", c.height, r.State.Price(0), err)
		}
		c.state = r.State
	}
	if blocksWithoutFills != planningBlocks {
		t.Errorf("%d blocks did nothing but plan", blocksWithoutFills)
	}
}

// dueCrowd is a genesis in which a fall of M0 to 91% makes that many pools due, and none bankrupt.
func dueCrowd(pools int) *genesis.Genesis {
	g := testkit.Genesis(1, 2)
	g.Accounts = append(g.Accounts, holding("whale", 1_000_000*unit.USD, unit.Lots(-pools)))
	for i := range pools {
		g.Accounts = append(g.Accounts, genesis.Account{Address: numbered(i), Collateral: unit.USD, Positions: []genesis.Position{{Size: 1}}})
	}
	return g
}

func TestABlockChangesABoundedNumberOfAccountsHoweverManyAreDue(t *testing.T) {
	w := stopwatch{state: ledger.New(dueCrowd(2*ledger.MaxListed + 1))}
	for w.state.Market(0).OpenInterest > 0 {
		parent := w.state
		w.block(0, []unit.Ticks{start * 91 / 100})
		// Those that are listed, those that the last block closed, and a few other records.
		if changed := changedRecords(w.state, parent); changed > 2*ledger.MaxListed+3 || w.blocks == 1 && changed > ledger.MaxListed+3 {
			t.Fatalf("block %d changes %d records", w.blocks, changed)
		}
		if rounds := 3; w.blocks > rounds*int(w.state.Genesis().Rules.LiquidationGrace+1) {
			t.Fatalf("%d lots are left after %d blocks", w.state.Market(0).OpenInterest, w.blocks)
		}
	}
	if err := w.state.Audit(); err != nil {
		t.Error(err)
	}
}

// After a small move, a block looks for bankruptcies only among overdue accounts. Ana is not one, since worse pools fill the list.
func TestADuePoolThatIsNotListedIsClosedInTheBlockThatBankruptsIt(t *testing.T) {
	g := dueCrowd(block.MaxMatches)
	for name, size := range map[string]unit.Lots{"ana": 1000, "ben": -1000} {
		position := genesis.Position{Market: 1, Size: size}
		g.Accounts = append(g.Accounts,
			genesis.Account{Address: testkit.Address(name), Collateral: 400 * unit.USD, Positions: []genesis.Position{position}})
	}
	c := newChain(t, g)
	c.open(0, []unit.Ticks{91_000, 97_000})
	c.commit(c.seal())
	c.state = reloaded(c.state)
	c.open(0, []unit.Ticks{91_000, 95_000})
	if fills := c.draft.OpeningFills(); len(fills) != 1 || fills[0].Taker.Account != testkit.Address("ana") {
		t.Errorf("the block opens with %+v", fills)
	}
	c.commit(c.seal())
}

// The size of a block's notes stands for its work: every voter makes and hashes them.
func TestABlocksWorkIsBoundedHoweverManyAccountsPayFunding(t *testing.T) {
	notesBytes := func(accounts int) int {
		g := longsAndShorts(accounts, 2*unit.USD)
		w := stopwatch{state: ledger.New(g)}
		w.block(0, nil)
		return len(w.block(g.Rules.FundingInterval, nil, block.Impact{Bid: start + start/200}).ProvenNotes)
	}
	const fullBlock = 2 * block.MaxMatches // That many accounts can have a fill.
	if few, many := notesBytes(fullBlock), notesBytes(2*fullBlock); many > few*3/2 {
		t.Errorf("the block that pays funding has %d KiB of notes for %d accounts, and %d KiB for twice as many", few>>10, fullBlock, many>>10)
	}
}

// A running validator remembers how much the pools that a full list left out could bear. That must hold up to the very tick.
func TestADuePoolThatIsNotListedIsClosedAtTheTickThatBankruptsIt(t *testing.T) {
	g := dueCrowd(ledger.MaxListed + 1)
	for index, closed := range map[unit.Ticks]int{90_000: 0, 89_999: ledger.MaxListed + 1} {
		c := newChain(t, g)
		c.open(0, []unit.Ticks{91_000})
		c.state = c.seal().State
		c.open(0, []unit.Ticks{index})
		if fills := len(c.draft.OpeningFills()); fills != closed {
			t.Errorf("at %d, the block opens with %d fills", index, fills)
		}
	}
}
