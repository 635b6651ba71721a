package charter

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// An Amendment is Changes in the form that people and programs read. It is also their form in a decree's file.
type Amendment struct {
	Protocol    genesis.Protocol `json:"protocol,omitempty"`
	Listings    Listings         `json:"list_markets,omitempty"`
	Markets     MarketChanges    `json:"change_markets,omitempty"`
	Margins     MarginChanges    `json:"change_margins,omitempty"`
	Rules       RuleChanges      `json:"change_rules,omitzero"`
	Settlements Settlements      `json:"settle_markets,omitempty"`
	Payouts     Payouts          `json:"pay_from_treasury,omitempty"`
	Seats       SeatChanges      `json:"change_seats,omitzero"`
	Custodians  Custodians       `json:"custodians,omitzero"`
	Fees        FeeChanges       `json:"change_fees,omitzero"`
	Sharing     Sharing          `json:"share_fees,omitzero"`
	Backstop    Backstop         `json:"name_backstop,omitzero"`
}

// A clause is the value of one kind of term.
type clause interface {
	Append([]byte) []byte
	Read(*wire.Reader)
	isEmpty() bool
	// amend changes an Amendable, or returns an error if the result would not be valid.
	amend(terms *genesis.Genesis) error
	// describe has a sentence for each change. It gives the values that they replace if before is not nil.
	describe(before *genesis.Genesis) []string
}

type kindOfClause struct {
	kind Kind
	clause
}

// clauses lists the parts of a that change the terms in force, in the order of their kinds.
func (a *Amendment) clauses() []kindOfClause {
	return []kindOfClause{
		{KindListings, &a.Listings},
		{KindMarkets, &a.Markets},
		{KindMargins, &a.Margins},
		{KindRules, &a.Rules},
		{KindSettlements, &a.Settlements},
		{KindPayouts, &a.Payouts},
		{KindSeats, &a.Seats},
		{KindCustodians, &a.Custodians},
		{KindFees, &a.Fees},
		{KindSharing, &a.Sharing},
		{KindBackstop, &a.Backstop},
	}
}

// Changes encodes a.
func (a *Amendment) Changes() (changes Changes) {
	if a.Protocol != 0 {
		changes = append(changes, ProtocolTerm(a.Protocol))
	}
	for _, c := range a.clauses() {
		if !c.isEmpty() {
			changes = append(changes, Term{c.kind, c.Append(nil)})
		}
	}
	return changes
}

// Amendment decodes cs. It passes over the kinds that it does not know, which only a later protocol can enact.
func (cs Changes) Amendment() (*Amendment, error) {
	protocol, _ := cs.Find(KindProtocol)
	a := &Amendment{Protocol: protocol.Protocol()}
	for _, c := range a.clauses() {
		if t, found := cs.Find(c.kind); found {
			r := wire.NewReader(t.Value)
			if c.Read(r); r.Close() != nil {
				return nil, fmt.Errorf("the term of kind %d is %w", t.Kind, r.Close())
			}
		}
	}
	return a, nil
}

// whole is Amendment for changes that someone is to sign or enact, and so refuses what that would pass over.
func (cs Changes) whole() (*Amendment, error) {
	a, err := cs.Amendment()
	if err != nil {
		return nil, err
	}
	shown := a.Changes()
	for _, t := range cs {
		if !slices.ContainsFunc(shown, func(s Term) bool { return s.Kind == t.Kind && bytes.Equal(s.Value, t.Value) }) {
			return nil, fmt.Errorf("the term of kind %d is empty, or is not one that a decree can set", t.Kind)
		}
	}
	return a, nil
}

func (cs Changes) amend(terms *genesis.Genesis) error {
	a, err := cs.Amendment()
	if err != nil {
		return err
	}
	return a.amend(terms)
}

func (a *Amendment) amend(terms *genesis.Genesis) error {
	for _, c := range a.clauses() {
		if c.isEmpty() {
			continue
		}
		if err := c.amend(terms); err != nil {
			return err
		}
	}
	return nil
}

// Describe says in plain sentences what cs changes. Before is the terms that they amend, or nil if those are not known.
func (cs Changes) Describe(before *genesis.Genesis) (sentences []string) {
	a, err := cs.Amendment()
	if err != nil {
		return []string{"This release cannot read the changes: " + err.Error() + "."}
	}
	if a.Protocol != 0 {
		sentences = append(sentences, fmt.Sprintf("Protocol %d begins. A node that lacks it stops until it is upgraded.", a.Protocol))
	}
	for _, c := range a.clauses() {
		if !c.isEmpty() {
			sentences = append(sentences, c.describe(before)...)
		}
	}
	return sentences
}

// Describe says what charter n has changed.
func (h History) Describe(n Number) []string {
	switch n {
	case OfGenesis:
		return []string{"The genesis."}
	case OfUpgrade:
		return []string{fmt.Sprintf("Protocol %d begins, and the operators' keys are named.", h.Protocol(n))}
	}
	return h[n].Changes.Describe(h.Terms(n - 1))
}

// Payees lists the addresses that a pays, or names for a seat's pay.
func (a *Amendment) Payees() (all []unit.Address) {
	for _, p := range a.Payouts {
		all = append(all, p.To)
	}
	for _, p := range a.Sharing.Payees {
		all = append(all, p.To)
	}
	return all
}
