package ledger

import (
	"maps"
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

func TestAnAlarmTreeIsASortedSetWhoseOldVersionsStay(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	trees, sets := []alarmTree{{compare: ringsFirst}}, [][]alarm{nil}
	for round := range 60 {
		has := map[alarm]bool{}
		for _, a := range sets[round] {
			has[a] = true
		}
		var edits []alarmEdit
		for _, level := range random.Perm(20_000)[:random.IntN(min(20_000, 1<<random.IntN(17)))] {
			a := alarm{level: int64(level)}
			if shrinks := round/15%2 == 1; has[a] || !shrinks {
				edits, has[a] = append(edits, alarmEdit{a, has[a]}), !has[a]
			}
		}
		maps.DeleteFunc(has, func(_ alarm, is bool) bool { return !is })
		trees, sets = append(trees, trees[round].with(edits)), append(sets, slices.SortedFunc(maps.Keys(has), ringsFirst))
		for _, version := range []int{round + 1, random.IntN(round + 1)} {
			first := alarm{level: random.Int64N(30_000)}
			var got []alarm
			trees[version].ascend(first, func(a alarm) bool { got = append(got, a); return true })
			if start, _ := slices.BinarySearchFunc(sets[version], first, ringsFirst); !slices.Equal(got, sets[version][start:]) {
				t.Fatalf("version %d has %d alarms from level %d down, not %d", version, len(got), first.level, len(sets[version])-start)
			}
		}
	}
}

// Prices wander, funding is paid, margins are amended and accounts change. The survey must find just what a pass
// over all accounts does, and read few of those that are safe.
func TestTheSurveyFindsEveryDueAccountAndValuesFewOthers(t *testing.T) {
	const accounts, markets, blocks = 3000, 6, 150
	random := rand.New(rand.NewPCG(2, 3))
	g := testkit.Genesis(1, markets)
	g.Markets[0].Tiers = []genesis.Tier{{Above: 100_000 * unit.USD, InitialMargin: 200_000, MaintenanceMargin: 100_000}}
	s := New(g)
	change := func(count int) (edits []addressedAccount) {
		for _, n := range random.Perm(accounts)[:count] {
			edits = append(edits, addressedAccount{unit.Address{byte(n), byte(n >> 8)}, leveragedAccount(random, s.markets, 1+n%3)})
		}
		return edits
	}
	s.setAccounts(change(accounts))
	due, safeButValued := 0, 0
	for height := range unit.Height(blocks) {
		d := s.Begin(height+1, s.time, s.cut)
		for i := range d.markets {
			m := &d.markets[i]
			if random.IntN(10) == 0 {
				m.funding.total = m.funding.total.Add(wide.Of(m.mark.Value / 100 * unit.Micros(random.IntN(3)-1)))
			}
			if random.IntN(50) == 0 {
				m.spec = new(*m.spec)
				m.spec.MaintenanceMargin, m.spec.MinMargin = unit.Decimal(10_000+random.IntN(30_000)), unit.Micros(random.IntN(3))*unit.USD
			}
			m.setIndex(m.index + m.index*unit.Ticks(random.IntN(201)-100)/10_000)
		}
		var got, want []unit.Address
		for address, a := range s.directory.scan(isPresent) {
			if d.anyDue(a) {
				want = append(want, address)
			}
		}
		for _, a := range d.survey().suspects {
			got = append(got, a.address)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("block %d: the survey finds %d accounts due, and %d are", height+1, len(got), len(want))
		}
		due, safeButValued = due+len(want), safeButValued+len(d.survey().valued)-len(want)

		s = &State{head: d.head}
		edits := change(10)
		s.directory = d.parent.directory.with(edits)
		s.watchlist = d.watching().with(edits)
	}
	if due < blocks || safeButValued > blocks*accounts/10 {
		t.Errorf("in an average block %d accounts were due, and %d others of %d were valued", due/blocks, safeButValued/blocks, accounts)
	}
}

// Most blocks move the prices by less than the cushion, and change many accounts.
func TestTheSurveyPassesOverNoAccountThatIsDue(t *testing.T) {
	const accounts, markets, blocks = 2000, 3, 200
	random := rand.New(rand.NewPCG(4, 5))
	g := testkit.Genesis(1, markets)
	g.Markets[0].Tiers = []genesis.Tier{{Above: 100_000 * unit.USD, InitialMargin: 200_000, MaintenanceMargin: 100_000}}
	s := New(g)
	newlyDue, passedOver, wasDue := 0, 0, map[unit.Address]bool{}
	for height := range unit.Height(blocks) {
		d := s.Begin(height+1, s.time, s.cut)
		for i := range d.markets {
			m := &d.markets[i]
			m.funding.total = m.funding.total.Add(wide.Of(m.mark.Value / 2000 * unit.Micros(random.IntN(3)-1)))
			if random.IntN(100) == 0 {
				m.spec = new(*m.spec)
				m.spec.MaintenanceMargin, m.spec.MinMargin = unit.Decimal(10_000+random.IntN(30_000)), unit.Micros(random.IntN(3))*unit.USD
			}
			m.setIndex(m.index + m.index*unit.Ticks(random.IntN(41)-25+5*i)/10_000)
		}
		floorsHold := s.watchlist.floors.hold(d.markets)
		suspects := d.survey().suspects
		for address, a := range s.directory.scan(isPresent) {
			isDue := d.anyDue(a)
			if _, found := slices.BinarySearchFunc(suspects, addressedAccount{address: address}, addressedAccount.compare); found != isDue {
				t.Fatalf("block %d: account %v is due: %v, and found so: %v", height+1, address, isDue, found)
			}
			if was, isOld := wasDue[address]; floorsHold && isDue && isOld && !was {
				newlyDue++
			}
			wasDue[address] = isDue
		}
		for _, w := range s.watchlist.accounts {
			if floorsHold && w.isCushioned {
				passedOver++
			}
		}
		var edits []addressedAccount
		for _, n := range random.Perm(accounts)[:accounts/20] {
			edits = append(edits, addressedAccount{unit.Address{byte(n), byte(n >> 8)}, leveragedAccount(random, d.markets, 1+n%markets)})
			delete(wasDue, edits[len(edits)-1].address)
		}
		s = &State{head: d.head}
		s.directory = d.parent.directory.with(edits)
		s.watchlist = d.watching().with(edits)
	}
	if newlyDue < 20 || passedOver < blocks*accounts/10 {
		t.Errorf("while the floors held, only %d accounts fell due, and %d were passed over", newlyDue, passedOver)
	}
}
