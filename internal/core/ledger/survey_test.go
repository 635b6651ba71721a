package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// leveragedAccount has positions of many sizes, cross and isolated, at a leverage of up to 25.
func leveragedAccount(random *rand.Rand, markets []market, positions int) *Account {
	a := new(Account)
	for _, m := range random.Perm(len(markets))[:positions] {
		mark := &markets[m].mark
		p := margin.Position{Market: unit.Market(m), Size: unit.Lots(4+random.IntN(1<<random.IntN(18))) * unit.Lots(1-2*random.IntN(2))}
		p.Cost = wide.Product(p.Size, mark.Value)
		backing := wide.Floor(p.Cost.Abs(), wide.Of[int64](1), wide.Of(1+random.Int64N(25)))
		if p.Isolated = random.IntN(5) == 0; p.Isolated {
			p.Margin = backing
		} else {
			a.balance = a.balance.Add(backing)
		}
		a.setPosition(p)
	}
	return a
}

// Prices wander or stand still, funding is paid, margins are amended and accounts change.
// The survey must find just what a pass over all accounts does.
func TestTheSurveyFindsJustTheAccountsThatAreDue(t *testing.T) {
	t.Run("all wander", func(t *testing.T) { followTheSurvey(t, wander) })
	t.Run("all creep", func(t *testing.T) { followTheSurvey(t, creep) })
	t.Run("prices stand", func(t *testing.T) { followTheSurvey(t, changeOneTerm) })
}

func followTheSurvey(t *testing.T, change func(*rand.Rand, []market)) {
	const accounts, markets, blocks = 6000, 12, 200
	random := rand.New(rand.NewPCG(2, 3))
	g := testkit.Genesis(1, markets)
	g.Markets[0].Tiers = []genesis.Tier{{Above: 100_000 * unit.USD, InitialMargin: 200_000, MaintenanceMargin: 100_000}}
	s := New(g)
	addressOf := func(n int) unit.Address { return unit.Address{byte(n % 8 * 32), byte(n >> 3), byte(n >> 11)} }
	var opened []addressedAccount
	for n := range accounts {
		opened = append(opened, addressedAccount{addressOf(n), leveragedAccount(random, s.markets, 1+n%3)})
	}
	s.directory = s.directory.with(opened)
	due, dueWithNoScan := 0, 0
	for height := range unit.Height(blocks) {
		d := s.Begin(height+1, s.time, s.cut)
		if random.IntN(3) > 0 {
			change(random, d.markets)
		}
		var got, want []unit.Address
		anyBankrupt := false
		for address, a := range s.directory.scan(isPresent) {
			isDue := false
			for _, health := range d.poolsOf(address, a) {
				isDue, anyBankrupt = isDue || health.Due(), anyBankrupt || health.Equity.Negative()
			}
			if isDue || a.overdue > 0 {
				want = append(want, address)
			}
		}
		for _, a := range d.survey().suspects {
			got = append(got, *a.address())
		}
		if !slices.Equal(got, want) || d.survey().anyBankrupt != anyBankrupt {
			t.Fatalf("block %d: the survey finds %d accounts due, and %d are; any bankrupt: %v", height+1, len(got), len(want), anyBankrupt)
		}
		if due += len(want); s.watchlist.holdsAt(d.markets) {
			dueWithNoScan += len(want)
		}

		for _, n := range random.Perm(accounts)[:accounts/50] {
			trader := d.Trader(addressOf(n))
			a := trader.edit()
			*a = *leveragedAccount(random, d.markets, random.IntN(markets+1))
			for m := range unit.Market(markets * random.IntN(2)) { // as in an old account
				if _, isHeld := a.find(m); !isHeld {
					a.setPosition(margin.Position{Market: m, Leverage: 2, Isolated: m%3 == 0})
				}
			}
			if random.IntN(10) == 0 {
				a.balance = a.balance.Neg()
			}
			a.overdue = overdue(random.IntN(20) / 19)
			trader.standing = d.standing(a)
		}
		edits, watched := d.accountEdits()
		s = &State{head: d.head, watchlist: d.survey().with(watched), directory: s.directory.with(edits)}
	}
	if due < 10*blocks || dueWithNoScan < blocks {
		t.Errorf("only %d accounts were due, and %d of them in blocks with no scan", due, dueWithNoScan)
	}
}

func wander(random *rand.Rand, markets []market) {
	for i := range markets {
		m := &markets[i]
		if random.IntN(10) == 0 {
			m.funding.total = m.funding.total.Add(wide.Of(m.mark.Value / 100 * unit.Micros(random.IntN(3)-1)))
		}
		if random.IntN(50) == 0 {
			m.spec = new(*m.spec)
			m.spec.MaintenanceMargin, m.spec.MinMargin = unit.Decimal(10_000+random.IntN(30_000)), unit.Micros(random.IntN(3))*unit.USD
		}
		m.setIndex(m.index + m.index*unit.Ticks(random.IntN(201)-100)/10_000)
	}
}

// creep moves each price so little that it leaves its range only after some blocks.
func creep(random *rand.Rand, markets []market) {
	for i := range markets {
		m := &markets[i]
		m.setIndex(m.index + m.index*unit.Ticks(random.IntN(41)-20)/10_000)
	}
}

func TestASmallMoveReadsNoAccountThatIsFarFromDue(t *testing.T) {
	s := New(testkit.Genesis(1, 100))
	a := leveragedAccount(rand.New(rand.NewPCG(1, 1)), s.markets, 30)
	for i := range a.positions {
		a.positions[i].Isolated, a.positions[i].Margin = false, wide.Zero
	}
	a.balance = wide.Of(1_000_000_000 * unit.USD)
	first := s.takeSurvey(s.directory.with([]addressedAccount{{unit.Address{1}, a}}), watchlist{})
	creep(rand.New(rand.NewPCG(1, 1)), s.markets)
	if !first.holdsAt(s.markets) || len(first.accounts) > 0 {
		t.Errorf("the watchlist has %v, or does not outlast the move", first.accounts)
	}
}

// changeOneTerm pays funding or amends a margin in one market. That alone must call for a scan.
func changeOneTerm(random *rand.Rand, markets []market) {
	m := &markets[random.IntN(len(markets))]
	term := random.IntN(4)
	if term > 0 {
		m.spec = new(*m.spec)
	}
	switch term {
	case 0:
		m.funding.total = m.funding.total.Add(wide.Of(m.mark.Value / 100 * unit.Micros(random.IntN(3)-1)))
	case 1:
		m.spec.MaintenanceMargin = unit.Decimal(10_000 + random.IntN(40_000))
	case 2:
		m.spec.MinMargin = unit.Micros(random.IntN(3)) * unit.USD
	default:
		m.spec.Tiers = []genesis.Tier{{Above: unit.Micros(1+random.IntN(100)) * 1000 * unit.USD, InitialMargin: 200_000, MaintenanceMargin: 100_000}}
	}
	m.setIndex(m.index)
}
