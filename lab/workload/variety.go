package workload

import (
	"math"
	"time"
)

// Variety is the file's [variety] table, which extends the format. It adds accounts that use the
// order types and account actions which the flow does not, and two markets for them. The flow's
// own accounts, prices and requests stay exactly as they are. Package variety says what they send.
type Variety struct {
	// Teams is how many times over each specialty is played. It is 0 unless the file asks.
	Teams int
	// Desks is how many more accounts use a market maker's actions.
	Desks int
	// Vaults is how many more accounts lead a vault, each with two investors.
	Vaults int
}

// A Specialty is what one of the variety's accounts does.
type Specialty uint8

// The specialties.
const (
	MakesMarkets Specialty = iota + 1
	SpendsAllowance
	IsolatesMargin
	SetsTriggers
	AttachesExits
	Replaces
	Delegates
	BecomesDust
	Saves
	Gambles
	Slices
	RunsDesk
	LeadsVault
	Invests // in the vault of the last leader before it
)

// The variety's accounts repeat their scripts in rounds, and the wild market its prices.
const (
	VarietyRound = time.Duration(len(wildPercent)) * WildPlateau
	WildPlateau  = 4 * time.Second
)

// wildPercent is how far the wild market's index is from StartPrice on each plateau of a round.
// A fall of 3% makes a long at the highest leverage due, and the rise of 7% bankrupts such a short.
// So stops fire and positions are closed by force all through a run, whatever its faults.
var wildPercent = [...]float64{0, 1.5, -1.5, -4.5, 2.5}

// WildPrice is the wild market's index at a time of the run.
func WildPrice(at time.Duration) Micros {
	percent := wildPercent[at%VarietyRound/WildPlateau]
	return Micros(math.Round(float64(StartPrice) * (1 + percent/100)))
}

// WildMarket is the number of the variety's market whose index is WildPrice.
func (w *Workload) WildMarket() int { return w.Markets.Count + 1 }

// QuietMarket is the number of the variety's market whose index stays at StartPrice. It has only
// one bid, far below the index, so an account can lose an exact amount there.
func (w *Workload) QuietMarket() int { return w.Markets.Count + 2 }

const maxTeams = 1000

func (w *Workload) readVariety(t *table, teams int) Variety {
	defer t.done()
	if teams != 0 && t.keys != nil {
		t.keys["teams"] = int64(teams)
	}
	v := Variety{Teams: t.integer("teams", 0, between(0, maxTeams)), Desks: t.integer("desks", 0, between(0, maxTeams))}
	if v.Desks > 0 && v.Teams == 0 {
		t.fail("desks", "needs at least one team, whose market they trade in")
	}
	if v.Vaults = t.integer("vaults", 0, between(0, maxTeams)); v.Vaults > 0 && v.Teams == 0 {
		t.fail("vaults", "needs at least one team, whose markets they trade in")
	}
	if v.Teams > 0 && w.Duration() < VarietyRound {
		t.fail("teams", "needs a run of at least %v, or some order types would never be sent", VarietyRound)
	}
	return v
}

// specialists lists the variety's accounts.
func (v Variety) specialists() []Account {
	if v.Teams == 0 {
		return nil
	}
	var all []Account
	add := func(s Specialty, collateral Micros, wallet bool) {
		all = append(all, Account{Role: Specialist, Specialty: s, Event: -1, Collateral: collateral, Wallet: wallet})
	}
	add(MakesMarkets, Micros(v.Teams)*ampleCollateral, false)
	add(SpendsAllowance, ampleCollateral, false)
	for range v.Teams {
		for _, s := range []Specialty{IsolatesMargin, SetsTriggers, AttachesExits, Replaces, Delegates} {
			add(s, 100_000*USD, false)
			add(s, 100_000*USD, true)
		}
		add(BecomesDust, 10_550_000, false) // lab/workload/variety says why
		add(Saves, 1000*USD, false)
		add(Gambles, 100*USD, false)
	}
	for range v.Teams {
		add(Slices, 100_000*USD, false)
		add(Slices, 100_000*USD, true)
	}
	for range v.Desks {
		add(RunsDesk, 1_000_000*USD, false)
	}
	for range v.Vaults {
		for _, s := range []Specialty{LeadsVault, Invests, Invests} {
			add(s, 100_000*USD, false)
		}
	}
	return all
}
