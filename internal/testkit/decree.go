package testkit

import (
	"crypto/ed25519"
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// OperatorKey is that of the operator of validator i.
func OperatorKey(i int) ed25519.PrivateKey { return Key(fmt.Sprint("operator ", i)) }

// WithOperators gives each of g's validators its OperatorKey, and returns g.
func WithOperators(g *genesis.Genesis) *genesis.Genesis {
	g.Upgrade.Operators = nil
	for i := range g.Validators {
		g.Upgrade.Operators = append(g.Upgrade.Operators, signature.KeyOf(OperatorKey(i)))
	}
	return g
}

// Decree is a network's first, for the next protocol, after any edits. It expires a day
// after the genesis, and is signed by just enough of the first operators.
func Decree(g *genesis.Genesis, edits ...func(*charter.Decree)) *charter.Decree {
	d := &charter.Decree{
		Genesis: g.Hash(), Amends: charter.OfUpgrade, Expires: unit.TimeOf(g.Time.AddDate(0, 0, 1)),
		Changes: charter.Changes{charter.ProtocolTerm(g.Upgrade.Protocol() + 1)},
	}
	for _, edit := range edits {
		edit(d)
	}
	for i, need := 0, g.Validators.Quorum(); need > 0; i++ {
		if g.Validators[i].Power > 0 {
			d.Sign(g.ChainID, unit.Validator(i), OperatorKey(i))
		}
		need -= g.Validators[i].Power
	}
	return d
}

// Enact is the action that carries a decree.
func Enact(d *charter.Decree) envelope.Action {
	return envelope.Action{Kind: envelope.Decree, Account: &envelope.AccountAction{Decree: d}}
}

// Amend is the decree that makes those changes to the newest charter. It expires in a hundred years.
func Amend(charters charter.History, a charter.Amendment) *charter.Decree {
	g := charters.Newest()
	return Decree(g, func(d *charter.Decree) {
		d.Amends, d.Changes, d.Expires = charters.Last(), a.Changes(), unit.TimeOf(g.Time.AddDate(100, 0, 0))
	})
}

// Listing lists a market like those of Genesis.
func Listing(name string) charter.Listings {
	return charter.Listings{charter.Listing(genesis.NewMarket(name, unit.USD/100, unit.Million/100, 1000*unit.USD))}
}

// NewCustodians are two of three that no Genesis has: custodians 3 to 5.
func NewCustodians() charter.Custodians {
	c := charter.Custodians{Threshold: 2}
	for i := 3; i < 6; i++ {
		c.Keys = append(c.Keys, signature.KeyOf(CustodianKey(i)))
	}
	return c
}

// NewDeposit is Deposit as the first two of NewCustodians attest it.
func NewDeposit(number uint64, to unit.Address, amount unit.Micros) envelope.Action {
	a := Deposit(number, to, amount)
	for i := range a.Account.Attestations {
		a.Account.Attestations[i].Signature = signature.Sign(CustodianKey(3+i), envelope.DepositMessage(ChainID, number, to, amount))
	}
	return a
}

// Seat is validator i, for a decree that gives it that number.
func Seat(i int) charter.Seat {
	key := signature.KeyOf(ValidatorKey(i))
	return charter.Seat{
		Name: fmt.Sprint("v", i), Power: 1, Key: key, NodeKey: key, OperatorKey: signature.KeyOf(OperatorKey(i)),
		Contact: genesis.Contact{Consensus: "127.0.0.1:1", Control: "127.0.0.1:2", Orders: "127.0.0.1:3"},
	}
}

// Replace retires one validator and adds another.
func Replace(leaver, newcomer int) charter.Amendment {
	return charter.Amendment{Seats: charter.SeatChanges{Add: []charter.Seat{Seat(newcomer)}, Retire: []string{fmt.Sprint("v", leaver)}}}
}

// Reseated is the charters after a decree that makes those changes from a height on.
func Reseated(charters charter.History, a charter.Amendment, begins unit.Height) charter.History {
	rules := &charters.Newest().Rules
	return charters.Enact(Amend(charters, a), begins-charter.NoticeOf(rules), rules)
}

// AgreeToBackstop is the action by which an account lets a decree make it the backstop, for a hundred years.
func AgreeToBackstop() envelope.Action {
	return envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: genesis.BackstopKey, Until: unit.TimeOf(Start.AddDate(100, 0, 0))}}
}
