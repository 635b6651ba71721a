package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrNoWithdrawal says that no saved block has such a withdrawal.
var ErrNoWithdrawal = errors.New("archive: no such withdrawal")

// Withdrawal finds a withdrawal's block, and its index there.
func (a *Archive) Withdrawal(number uint64) (*Record, int, error) {
	height, err := a.lookUp(numbered(withdrawalSpace, number))
	if err != nil {
		return nil, 0, err
	}
	record, err := a.Block(unit.Height(height))
	if err != nil {
		return nil, 0, err
	}
	index := slices.IndexFunc(record.Withdrawals, func(w block.Withdrawal) bool { return w.Number == number })
	if index < 0 {
		return nil, 0, fmt.Errorf("archive: withdrawal %d is not in block %d, where the index puts it", number, height)
	}
	return record, index, nil
}

// WithdrawalNumber is the number given to the withdrawal that an action asked for.
func (a *Archive) WithdrawalNumber(account unit.Address, id unit.ID) (uint64, error) {
	return a.lookUp(withdrawalIDKey(account, id))
}

func (r *Record) indexWithdrawals(b *batch) {
	for _, w := range r.Withdrawals {
		b.put(numbered(withdrawalSpace, w.Number), binary.AppendUvarint(nil, uint64(r.Height)))
		b.put(withdrawalIDKey(w.Account, w.ID), binary.AppendUvarint(nil, w.Number))
	}
}

func (a *Archive) lookUp(key []byte) (uint64, error) {
	value, err := a.ledgerStore.get(key)
	if err == nil && value == nil {
		err = ErrNoWithdrawal
	}
	n, _ := binary.Uvarint(value)
	return n, err
}

func withdrawalIDKey(account unit.Address, id unit.ID) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{withdrawalIDSpace}, account[:]...), uint64(id))
}
