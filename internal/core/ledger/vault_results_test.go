package ledger_test

// The model repeats the rules of vaults, and so shares their flaws. These tests assert what the rules are for.

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const fund = "ana:fund"

// A stake is what one holding stands for, in dollars at the index.
type stake struct {
	value     float64
	positions [3]float64
}

func dollars(m unit.Micros) float64 { return float64(m) / float64(unit.USD) }

func (s *script) stakeOf(holder string) (k stake) {
	h, _ := s.state.Holding(s.address(fund), s.address(holder))
	v, _ := s.state.View(s.address(fund))
	k.value = dollars(h.Value)
	for _, p := range v.Positions {
		k.positions[p.Market] = float64(p.Size) * s.lotValue(p.Market) * k.value / dollars(v.Equity)
	}
	return k
}

func (s *script) lotValue(m unit.Market) float64 {
	return float64(s.prices[m]) * dollars(steps.StepValue())
}

func (s *script) cashOf(name string) float64 { return dollars(s.state.Equity(s.address(name))) }

func TestThoseWhoStayInAVaultKeepTheirValueAndTheirHedge(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			story, renamed := tellVaultStory(t, seed, "holder", seen), tellVaultStory(t, seed, "other", map[string]int{})
			if strings.ReplaceAll(renamed, "other", "holder") != story {
				t.Errorf("the holders' names matter:\n%s\nbut with others:\n%s", story, renamed)
			}
		})
	}
	for _, what := range []string{"closes", "closes in part", "pays from the spare margin", "pays nothing", "distributes"} {
		if seen[what] == 0 {
			t.Errorf("no request ever %s", what)
		}
	}
}

// tellVaultStory plays random requests, fills, thin books and prices, and returns each holder's money after each round.
// The holder stay does nothing, and the leader takes no commission.
func tellVaultStory(t *testing.T, seed uint64, prefix string, seen map[string]int) string {
	s, r := new(script), rand.New(rand.NewPCG(seed, 0))
	pick := func(words ...string) string { return words[r.IntN(len(words))] }
	holders, opening := make([]string, 5), "ana found ana:fund 2000 commission=0 cost=1 loss=1\nstay invest ana:fund 3000\n"
	accounts := "ana 100000\nstay 100000\nmm 100000000\n"
	for i := range holders {
		holders[i] = fmt.Sprint(prefix, i)
		accounts, opening = accounts+holders[i]+" 100000\n", opening+fmt.Sprintf("%s invest ana:fund %d\n", holders[i], 500+r.IntN(4000))
	}
	s.play(t, "genesis", accounts)
	alwaysCloses := r.IntN(2) == 0
	s.play(t, "block", opening+"ana configure ana:fund close="+map[bool]string{true: "yes", false: "no"}[alwaysCloses])

	var story strings.Builder
	for range 6 {
		prices, book := "wait 11m\nindex", "cancel mm\n" // The wait lets the last move count as calm.
		for m := range s.prices {
			prices += fmt.Sprintf(" M%d=%d", m, 996+r.IntN(9))
		}
		s.play(t, "block", prices)
		s.play(t, "block", "wait 11m\ncancel mm")
		requests := ""
		for _, i := range r.Perm(len(holders))[:1+r.IntN(3)] {
			requests += holders[i] + " " + pick("redeem ana:fund all", "redeem ana:fund all", "redeem ana:fund 400", "invest ana:fund 2500") + pick("", "", " cost=0", " cost=0.2") + "\n"
		}
		if r.IntN(3) == 0 {
			requests += fmt.Sprintf("ana distribute ana:fund %d\n", 1+r.IntN(3000))
		}
		s.play(t, "block", requests)

		// The vault trades while the requests wait, as far as its margin allows.
		trades := ""
		for m, index := range s.prices {
			size, at := pick("0.01", "2", "25", "60", "110"), steps.FormatPrice(index)
			own, other := "buy", "sell"
			if m == 1 {
				own, other = other, own
			}
			trades += fmt.Sprintf("mm %s %s M%d @ %s expiry=%d\nana:fund %s %s M%d @ %s ioc\n", other, size, m, at, s.height+1, own, size, m, at)
			if depth := pick("", "0.5", "9", "1000", "1000", "1000"); depth != "" {
				away := unit.Ticks(r.IntN(150)) * map[string]unit.Ticks{"buy": -1, "sell": 1}[own]
				book += fmt.Sprintf("mm %s %s M%d @ %s\n", own, depth, m, steps.FormatPrice(index+away))
			}
		}
		s.play(t, "block", trades)
		s.play(t, "block", book)
		for _, wait := range []string{"15s", "1s", "1s", "1s"} {
			s.serveAndCheck(t, wait, alwaysCloses, seen)
		}
		for _, name := range append([]string{"ana", "stay"}, holders...) {
			fmt.Fprintf(&story, "%s has %v and holds %v\n", name, s.cashOf(name), s.stakeOf(name).value)
		}
	}
	return story.String()
}

// serveAndCheck makes a block in which only the vault's queue does anything.
func (s *script) serveAndCheck(t *testing.T, wait string, alwaysCloses bool, seen map[string]int) {
	before, cash := s.stakeOf("stay"), s.cashOf("stay")
	leaders := s.stakeOf("ana").value
	out := s.play(t, "block", "wait "+wait)
	after, paid := s.stakeOf("stay"), s.cashOf("stay")-cash
	fail := func(what string) { t.Fatalf("%s: from %v to %v, with %v paid, by\n%s", what, before, after, paid, out) }
	if after.value+paid < before.value-1e-5 {
		fail("a holder that did nothing lost value")
	}
	if v, _ := s.state.Vault(s.address(fund)); v.LeaderShare < envelope.LeaderStake-1 {
		fail("the leader is below its stake")
	}
	hasFills, hasDeposit := strings.Contains(out, "trade:"), strings.Contains(out, "has its shares")
	hasPayment := strings.Count(out, " pays ") > strings.Count(out, " 0 (commission")
	for what, happened := range map[string]bool{
		"closes": hasFills, "distributes": paid > 0, "pays nothing": strings.Contains(out, " 0 (commission"),
		"pays from the spare margin": hasPayment && !hasFills && paid == 0, "closes in part": hasFills && s.lastLeaverStays(out),
	} {
		if happened {
			seen[what]++
		}
	}
	if paid > 0 && !hasDeposit && !hasFills && math.Abs(after.value/before.value-s.stakeOf("ana").value/leaders) > 1e-6 {
		fail("a distribution took another fraction of the leader's holding")
	}

	// Money that comes or goes with no fill scales all positions alike. Closing must leave each as it was, but for a lot
	// and for what the leaver has paid for in full.
	scale, largest := 1.0, 0
	for m, size := range before.positions {
		if math.Abs(size) > math.Abs(before.positions[largest]) {
			largest = m
		}
	}
	if mayScale := hasDeposit || paid > 0 || !alwaysCloses && (!hasFills || strings.Count(out, " pays ") > 1); mayScale && before.positions[largest] != 0 {
		scale = after.positions[largest] / before.positions[largest]
	}
	gift := after.value + paid - before.value
	for m, size := range before.positions {
		if math.Abs(after.positions[m]-scale*size) > max(scale, 1)*(2*s.lotValue(unit.Market(m))+1.01*gift) {
			fail("a holder that did nothing has another hedge")
		}
	}
}

// lastLeaverStays reports whether the last holder that a block has paid still has shares.
func (s *script) lastLeaverStays(out string) bool {
	name := strings.Fields(out[strings.LastIndex(out, " pays "):])[1]
	return s.stakeOf(name).value > 0
}

func newFundScript(t *testing.T, options, trades string) *script {
	s := new(script)
	s.play(t, "genesis "+options, "ana 100000\nben 100000\ncy 100000\nmm 100000000")
	s.play(t, "block", "ana found ana:fund 1000 cost=1 loss=1\nben invest ana:fund 9000\n"+trades)
	return s
}

func TestALeaderCannotLockHoldersIn(t *testing.T) {
	for name, c := range map[string]struct {
		bidless, bens, bound string
		least                float64
	}{
		"a speck is written off":             {"0.1", "", "", 8850},
		"so is more, within a higher bound":  {"1", "", "cost=0.25", 8050},
		"a holder can bid for its own share": {"90", "ben buy 81 M1 @ 1000\n", "", 8850},
	} {
		s := newFundScript(t, "", fmt.Sprintf("ana configure ana:fund close=yes\nmm sell 50 M0 @ 1000\nana:fund buy 50 M0 @ 1000\n"+
			"mm sell %s M1 @ 1000\nana:fund buy %[1]s M1 @ 1000\nmm buy 50 M0 @ 1000", c.bidless))
		s.play(t, "block", c.bens+"ben redeem ana:fund all "+c.bound)
		out := s.play(t, "block", "wait 15s")
		if got := s.cashOf("ben") - 91_000; got < c.least || s.stakeOf("ben").value != 0 {
			t.Errorf("%s: Ben has had %v, by\n%s", name, got, out)
		}
	}
}

func TestADepositThatWaitsIsTakenAsFarAsTheLeaderKeepsItsStake(t *testing.T) {
	s := newFundScript(t, "", "mm sell 100 M0 @ 1000\nana:fund buy 100 M0 @ 1000")
	s.play(t, "block", "cy invest ana:fund 9900")
	s.play(t, "block", "index M0=980")
	s.play(t, "block", "wait 6m")
	s.play(t, "block", "wait 6m")
	v, _ := s.state.Vault(s.address(fund))
	if held := s.stakeOf("cy").value; v.LeaderShare != envelope.LeaderStake || math.Abs(held+s.cashOf("cy")-100_000) > 1e-5 {
		t.Errorf("the leader has %v of the vault, and Cy holds %v beside %v", v.LeaderShare, held, s.cashOf("cy"))
	}
}

func TestADistributionPaysItsAmountWhateverIsDepositedMeanwhile(t *testing.T) {
	s := newFundScript(t, "", "mm sell 1 M0 @ 1000\nana:fund buy 1 M0 @ 1000")
	s.play(t, "block", "cy invest ana:fund 9000")
	s.play(t, "block", "ana distribute ana:fund 1000")
	before := s.cashOf("ana") + s.cashOf("ben") + s.cashOf("cy")
	s.play(t, "block", "wait 15s")
	if paid := s.cashOf("ana") + s.cashOf("ben") + s.cashOf("cy") - before; math.Abs(paid-1000) > 1e-5 {
		t.Errorf("it paid %v", paid)
	}
}

// newCrowdedFund has more holders than a block pays, each with $20.
func newCrowdedFund(t *testing.T, options string) (s *script, holders []string) {
	s = new(script)
	accounts, deposits := "ana 100000\nmm 100000000\n", "ana found ana:fund 4000\n"
	for i := range 600 {
		holders = append(holders, fmt.Sprint("holder", i))
		accounts, deposits = accounts+holders[i]+" 100\n", deposits+holders[i]+" invest ana:fund 20\n"
	}
	s.play(t, "genesis "+options, accounts)
	s.play(t, "block", deposits+"mm sell 10 M0 @ 1000\nana:fund buy 10 M0 @ 1000")
	return s, holders
}

func TestNothingThatHappensDuringADistributionChangesIt(t *testing.T) {
	s, holders := newCrowdedFund(t, "")
	s.play(t, "block", "ana distribute ana:fund 8000\nholder0 redeem ana:fund all")
	s.play(t, "block", "wait 15s")
	s.play(t, "block", "index M0=1003\nmm sell 130 M1 @ 1000\nana:fund buy 130 M1 @ 1000") // It takes up the margin that is left.
	s.play(t, "idle 2", "")
	for _, name := range holders {
		if got := s.cashOf(name); got != 90 {
			t.Fatalf("%s has %v", name, got)
		}
	}
	s.play(t, "block", "wait 1s")
	if s.stakeOf("holder0").value != 0 {
		t.Error("a withdrawal that has waited for the distribution still does")
	}
}

// Each block here is audited, so no money or share goes missing.
func TestAVaultsQueueCrossesIntoProtocol5(t *testing.T) {
	for paidBefore := range 4 { // blocks of the distribution that protocol 4 makes
		s, holders := newCrowdedFund(t, "protocol=4")
		s.open(0, s.prices)
		enact(s.draft, testkit.Amend(s.state.Charters(), charter.Amendment{Protocol: genesis.Protocol5}))
		s.commit(s.seal())
		s.play(t, "block", "ana distribute ana:fund 7998.25")
		s.play(t, "block", "wait 5s\nholder0 redeem ana:fund all\nholder1 invest ana:fund 10")
		for s.state.ProtocolAt(s.height+1+unit.Height(paidBefore)) < genesis.Protocol5 {
			s.play(t, "block", "")
		}
		s.play(t, "block", "wait 10s")
		s.play(t, "idle 5", "")
		s.play(t, "block", "wait 5s")
		for i, name := range holders {
			want := []float64{99.995625, 79.997812, 89.997812}[min(i, 2)]
			if got := s.cashOf(name); math.Abs(got-want) > 1e-5 || s.state.Protocol() != genesis.Protocol5 {
				t.Fatalf("with %d blocks paid before, %s has %v in protocol %d", paidBefore, name, got, s.state.Protocol())
			}
		}
	}
}

func TestAVaultsFloorFollowsAPeakBetweenItsFills(t *testing.T) {
	s := new(script)
	s.play(t, "genesis", "ana 100000\nmm 100000000")
	s.play(t, "block", "ana found ana:fund 10000 loss=0.1\nmm sell 50 M0 @ 1000\nana:fund buy 50 M0 @ 1000")
	s.play(t, "block", "index M0=1040")
	s.play(t, "block", "index M0=1000")
	if out := s.play(t, "block", "mm sell 1 M0 @ 1000\nana:fund buy 1 M0 @ 1000"); !strings.Contains(out, "vault_limit") {
		t.Errorf("a share is a sixth below its peak, and the vault adds to its position:\n%s", out)
	}
}

func TestAHolderWithAllItsMoneyInAVaultNeedsNoSharedAllowance(t *testing.T) {
	s := new(script)
	s.play(t, "genesis", "ana 100000\nben 1000\nspammer 1000")
	s.play(t, "block", "ana found ana:fund 1000\nben invest ana:fund 1000")
	flood := strings.Repeat("spammer leverage M0 2\n", 2000)
	s.play(t, "block", "wait 1h")
	for range 5 {
		s.play(t, "block", flood)
	}
	if out := s.play(t, "block", flood[:len(flood)/100]+"ben redeem ana:fund all"); !strings.Contains(out, "rate_limited") || s.cashOf("ben") != 1000 {
		t.Errorf("Ben has %v, after\n%s", s.cashOf("ben"), out)
	}
}

func TestAHolderCanLeaveAVaultWhosePositionHasNoBids(t *testing.T) {
	if knownbug.Open(t, 3912, "Ben is still in") {
		return
	}
	s := newFundScript(t, "", "mm sell 195 M0 @ 1000\nana:fund buy 195 M0 @ 1000")
	s.play(t, "block", "ben redeem ana:fund all cost=0.5")
	s.play(t, "block", "wait 1h")
	if held := s.stakeOf("ben").value; held > 0 {
		t.Errorf("Ben is still in the vault, with %v", held)
	}
}

func TestThoseWhoStayLoseOnlyTheirOwnShareOfAStaleShort(t *testing.T) {
	if knownbug.Open(t, 3911, "Ana has lost") {
		return
	}
	s := newFundScript(t, "", "mm buy 0.2 M1 @ 1000\nana:fund sell 0.2 M1 @ 1000")
	s.play(t, "block", "index M1=0\nwait 1m\nben redeem ana:fund all")
	s.play(t, "block", "wait 1m")
	s.play(t, "block", "wait 15m")
	s.play(t, "block", "index M1=4000")
	if lost := 1000 - s.stakeOf("ana").value; lost > 61 {
		t.Errorf("Ana has lost %v, and her tenth of the short has lost 60", lost)
	}
}

func TestAVaultShowsWhatADistributionHasYetToPay(t *testing.T) {
	s, holders := newCrowdedFund(t, "")
	before := s.cashOf(fund) + s.cashOf("ana") + 80*float64(len(holders))
	s.play(t, "block", "ana distribute ana:fund 8000")
	for _, lines := range []string{"wait 15s", "", ""} {
		s.play(t, "block", lines)
		view, _ := s.state.View(s.address(fund))
		sum := s.cashOf(fund) + s.cashOf("ana")
		for _, name := range holders {
			sum += s.cashOf(name)
		}
		if math.Abs(sum-before) > 1e-5 || dollars(view.Balance) != s.cashOf(fund) || s.state.Funds().Held != 0 {
			t.Errorf("the vault and its holders had %v, and have %v, with %v held apart", before, sum, s.state.Funds().Held)
		}
	}
}
