package ledger

import (
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Audit visits every account and reports the first invariant that is broken:
// money is conserved to the micro, longs equal shorts, the fund is not in debt, and
// no pool is below zero unless the next block is to close it.
func (s *State) Audit() error {
	money := s.insurance.Add(s.treasury).Add(heldIn(&s.registry)).Sub(s.advanced)
	long, short := make([]unit.Lots, len(s.markets)), make([]unit.Lots, len(s.markets))
	for address, a := range s.directory.scan(isPresent) {
		money = money.Add(s.standing(a).equity())
		if !s.unsettled && s.anyBankrupt(a) {
			return fmt.Errorf("account %v has a pool with less than nothing", address)
		}
		if err := s.auditSharedWallets(address, a); err != nil {
			return err
		}
		exposed := false
		for _, p := range a.positions {
			long[p.Market] += max(p.Size, 0)
			short[p.Market] += max(-p.Size, 0)
			exposed = exposed || p.Size != 0 && !p.Isolated
			if p.Size == 0 && p.Cost != wide.Zero || (p.Size == 0 || !p.Isolated) && p.Margin != wide.Zero {
				return fmt.Errorf("account %v has money stranded in market %d", address, p.Market)
			}
		}
		if !exposed && a.balance.Negative() {
			return fmt.Errorf("account %v owes %v micros and has nothing to liquidate", address, a.balance.Neg())
		}
	}
	for i := range s.markets {
		if m := &s.markets[i]; long[i] != m.openInterest || short[i] != m.openInterest {
			return fmt.Errorf("%s has %d lots long, %d short and an open interest of %d", m.spec.Name, long[i], short[i], m.openInterest)
		}
	}
	if s.insurance.Negative() {
		return fmt.Errorf("the insurance fund owes %v micros", s.insurance.Neg())
	}
	if money != wide.Of(s.custody) {
		return fmt.Errorf("the ledger holds %v micros, but %d are in custody", money, int64(s.custody))
	}
	return errors.Join(s.auditAdvances(), s.auditWallets(), s.auditRegistry())
}

func (s *State) auditAdvances() error {
	var sum wide.Int
	for _, a := range s.advances.Range(nil) {
		sum = sum.Add(a.amount)
	}
	if sum != s.advanced || !s.unsettled && s.advances.Len() > 0 {
		return fmt.Errorf("%d advances of %v micros are unpaid, and the total is given as %v", s.advances.Len(), sum, s.advanced)
	}
	return nil
}
