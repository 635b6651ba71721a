package ledger

import (
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Hyperliquid's clients create a subaccount by name, with no money, and are told its address.
// Here an account exists only while it has money. So creating one only gives a name to a number.
// The name confers nothing: who may sign for a subaccount follows from its address.

// subaccountNames are an account's, by number. They are immutable, and nil if it has none.
type subaccountNames [eip712.MaxSubaccounts]string

// A Subaccount is one of an account's first few, which has a name or holds money.
type Subaccount struct {
	Number  uint16
	Address unit.Address
	Name    string
}

// listSubaccounts takes the owner's account, which is nil if it is closed, and a way to find others.
// A subaccount whose name was lost with its owner's account goes by its number.
func listSubaccounts(owner unit.Address, a *Account, find func(unit.Address) *Account) (listed []Subaccount) {
	for n := range uint16(eip712.MaxSubaccounts) {
		s := Subaccount{Number: n, Address: owner.Subaccount(n)}
		if a != nil && a.subaccounts != nil {
			s.Name = a.subaccounts[n]
		}
		if held := find(s.Address); s.Name == "" && held != nil && held.owner == owner {
			s.Name = fmt.Sprint("Subaccount ", n)
		}
		if s.Name != "" {
			listed = append(listed, s)
		}
	}
	return listed
}

// Subaccounts lists those of an owner's first few that have a name or hold money.
func (s *State) Subaccounts(owner unit.Address) []Subaccount {
	find := func(address unit.Address) *Account {
		a, _ := s.Account(address)
		return a
	}
	return listSubaccounts(owner, find(owner), find)
}

// nameSubaccount names the subaccount at a.Address, or if that is zero the first that is not in use.
func (d *Draft) nameSubaccount(t *Trader, a *envelope.AccountAction) refusal.Code {
	if t.dust() {
		return refusal.InsufficientFunds
	}
	find := func(address unit.Address) *Account {
		if other := d.Trader(address); other != nil {
			return other.account()
		}
		return nil
	}
	var firstUnused uint16
	for _, s := range listSubaccounts(t.address, t.account(), find) {
		if s.Name == a.Name && s.Address != a.Address {
			return refusal.BadRequest
		}
		if s.Number == firstUnused {
			firstUnused++
		}
	}
	number := firstUnused
	if a.Address != (unit.Address{}) {
		number = uint16(a.Number)
	}
	if number >= eip712.MaxSubaccounts {
		return refusal.BadRequest
	}
	var names subaccountNames
	if t.account().subaccounts != nil {
		names = *t.account().subaccounts
	}
	names[number] = a.Name
	t.edit().subaccounts = &names
	return refusal.None
}

func (names *subaccountNames) append(b []byte) []byte {
	b = wire.AppendBool(b, names != nil)
	if names == nil {
		return b
	}
	for _, name := range names {
		b = wire.AppendBytes(b, name)
	}
	return b
}

func readSubaccountNames(r *wire.Reader) *subaccountNames {
	if !r.Bool() {
		return nil
	}
	names := new(subaccountNames)
	for n := range names {
		names[n] = string(r.Bytes(eip712.MaxSubaccountName))
	}
	return names
}
