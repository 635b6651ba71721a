package genesis

import (
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Hash identifies an upgrade, whoever has signed it. That of the zero Upgrade is zero.
func (u *Upgrade) Hash() unit.Hash {
	if u.Height == 0 && len(u.Operators) == 0 {
		return unit.Hash{}
	}
	terms := wire.AppendUint(nil, u.Height)
	for _, key := range u.Operators {
		terms = append(terms, key[:]...)
	}
	if u.Protocol() > Protocol2 {
		terms = wire.AppendUint(terms, u.Protocol())
	}
	if u.WithdrawalFee != 0 {
		terms = wire.AppendInt(terms, u.WithdrawalFee)
	}
	return unit.Sum(terms)
}
