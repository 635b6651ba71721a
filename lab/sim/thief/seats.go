package thief

// In these games validators of unequal power have a share of the fees, and the gang has just under a third of that power.
// Its validators shirk, show their votes to only some, slander the others and misdate their reports.

import (
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The games of these seeds have pay and vaults, and so does a third of those that are drawn from the clock.
const firstSeedWithPay, seedsWithPay = 220_000_000, 10_000_000

func hasPay(seed uint64) bool {
	return seed >= firstSeedWithPay && seed < firstSeedWithPay+seedsWithPay || seed > seedOfTheWaitingStop && seed%3 == 0
}

// seats are the validators. The gang's come first.
type seats struct {
	outbox
	all []seat
}

type seat struct {
	payee  unit.Address
	ofGang bool
	// mayFail is true of seats that together have under a third of the power, so the index is always the weather's.
	mayFail bool
	conduct
}

// conduct is what a seat does for some blocks. The zero value is honest work.
type conduct struct {
	hidesVotesFrom []bool // by seat, or nil
	hasNoPrices    bool
	isLeftOut      bool // it is down, or proposers drop its reports

	slanders  []unit.Validator // the seats that it names, whatever they do
	misdates  unit.Time
	isDoubled bool // its report is offered twice
}

func newSeats(g *game) *seats {
	s := &seats{outbox: outbox{game: g}, all: make([]seat, 4+g.IntN(5))}
	ofGang, most := 1+g.IntN(len(s.all)/3), pick(g.dice, 3, 10, 1000.0)
	powers := make([]int64, len(s.all))
	var honest int64
	for i := ofGang; i < len(powers); i++ {
		powers[i] = int64(g.between(1, most+1))
		honest += powers[i]
	}
	for i := range ofGang {
		powers[i] = max((honest-1)/2/int64(ofGang)/pick[int64](g.dice, 1, 1, 3), 1)
	}
	g.genesis.Validators = testkit.Genesis(len(powers), 1).Validators
	for i, power := range powers {
		g.genesis.Validators[i].Power = power
	}
	var failing int64
	for i, power := range powers {
		v := &s.all[i]
		v.ofGang, v.payee = i < ofGang, signature.KeyOf(testkit.OperatorKey(i)).Address()
		if v.mayFail = 3*(failing+power) < g.genesis.Validators.Power(); v.mayFail {
			failing += power
		}
		if v.ofGang {
			v.payee = g.gang.members[1+i].address
		} else if g.oneIn(2) {
			v.payee = g.open(fmt.Sprint("payee ", i), g.genesis.Rules.MinDeposit).address
		}
	}
	return s
}

// play has the operators decree a share, and now and then another. It also changes what the seats do.
func (s *seats) play() []*envelope.Envelope {
	if s.state.Charters().Newest().Shares == nil || s.oneIn(80) {
		share := pick[unit.Decimal](s.dice, 1_000, 200_000, 333_333, 900_000)
		decree := s.sharing(share, func(v seat) unit.Address { return v.payee })
		s.send(s.decrees.clerk, testkit.Enact(testkit.Amend(s.state.Charters(), decree)))
	}
	for i := range s.all {
		if v := &s.all[i]; s.oneIn(8) {
			v.conduct = s.someConduct(v)
		}
	}
	return s.take()
}

// sharing names the payees that are not the operators' own accounts.
func (s *seats) sharing(share unit.Decimal, payeeOf func(seat) unit.Address) charter.Amendment {
	sharing := charter.Sharing{Validators: &share}
	for i, v := range s.all {
		if to := payeeOf(v); to != signature.KeyOf(testkit.OperatorKey(i)).Address() {
			sharing.Payees = append(sharing.Payees, charter.Payee{Seat: s.genesis.Validators[i].Name, To: to})
		}
	}
	return charter.Amendment{Sharing: sharing}
}

// loot is the decree that the gang would like.
func (s *seats) loot() charter.Amendment {
	return s.sharing(900_000, func(seat) unit.Address { return s.all[0].payee })
}

func (s *seats) someConduct(v *seat) (c conduct) {
	if !v.mayFail || !v.ofGang && s.oneIn(2) {
		return c
	}
	c.hasNoPrices, c.isLeftOut = s.oneIn(5), s.oneIn(4)
	if s.oneIn(2) {
		fromAll := !v.ofGang || s.oneIn(3)
		for range s.all {
			c.hidesVotesFrom = append(c.hidesVotesFrom, fromAll || !s.oneIn(3))
		}
	}
	if !v.ofGang {
		return c
	}
	times := pick(s.dice, 0, 1, 1, 4)
	for i := range len(s.all) + 1 { // The last is no seat.
		if i == len(s.all) || !s.all[i].ofGang {
			c.slanders = append(c.slanders, slices.Repeat([]unit.Validator{unit.Validator(i)}, times)...)
		}
	}
	rules := &s.genesis.Rules
	c.misdates = pick(s.dice, 0, 0, 0, 0, rules.NonceAhead, -rules.ReportLife, 3600*unit.Second)
	c.isDoubled = s.oneIn(4)
	return c
}

// edit turns the reports of working validators into those that the seats make. They are yet to be signed.
func (s *seats) edit(reports []block.Report) (edited []block.Report) {
	for i, p := range reports {
		v := &s.all[i]
		if v.isLeftOut {
			continue
		}
		p.Time += v.misdates
		if p.Prices = slices.Clone(p.Prices); v.hasNoPrices {
			clear(p.Prices)
		}
		p.NameSilent(s.namedBy(i))
		if edited = append(edited, p); v.isDoubled {
			p.Time++
			edited = append(edited, p)
		}
	}
	return edited
}

func (s *seats) namedBy(reporter int) (named []unit.Validator) {
	if v := &s.all[reporter]; v.ofGang {
		return v.slanders
	}
	for i, v := range s.all {
		if i != reporter && v.hidesVotesFrom != nil && v.hidesVotesFrom[reporter] {
			named = append(named, unit.Validator(i))
		}
	}
	return named
}

func areUnequal(validators genesis.Validators) bool {
	return slices.ContainsFunc(validators, func(v genesis.Validator) bool { return v.Power != validators[0].Power })
}
