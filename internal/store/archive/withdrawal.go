package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrNoWithdrawal says that no published block has such a withdrawal.
var ErrNoWithdrawal = errors.New("archive: no such withdrawal")

// Withdrawal finds a withdrawal's block, and its index there. If the block is not to be had, the record lacks its fills.
func (a *Archive) Withdrawal(number uint64) (*Record, int, error) {
	wanted := func(w block.Withdrawal) bool { return w.Number == number }
	if record, index := a.unsavedWithdrawal(wanted); record != nil {
		return record, index, nil
	}
	height, err := a.WithdrawalHeight(number)
	if err != nil {
		return nil, 0, err
	}
	record, err := a.blockOrReceipt(context.Background(), height)
	if err != nil {
		return nil, 0, err
	}
	index := slices.IndexFunc(record.Withdrawals, wanted)
	if index < 0 {
		return nil, 0, fmt.Errorf("archive: withdrawal %d is not in block %d, where the index puts it", number, height)
	}
	return record, index, nil
}

func (a *Archive) blockOrReceipt(ctx context.Context, h unit.Height) (*Record, error) {
	if a.hasStore && h <= a.StoredUpTo() { // A receipt must not wait for the store.
		if receipt, err := a.readReceipt(h); err == nil {
			return receipt, nil
		}
		if err := coldstore.CheckAllowed(ctx); err != nil {
			return nil, err
		}
	}
	record, err := a.Block(h)
	if _, notKept := errors.AsType[*NotKeptError](err); notKept || errors.Is(err, coldstore.ErrUnavailable) {
		receipt, failure := a.readReceipt(h)
		if _, hasNone := errors.AsType[*NotKeptError](failure); !hasNone {
			return receipt, failure
		}
	}
	return record, err
}

// WithdrawalHeight is that of a withdrawal's block, which it does not read.
func (a *Archive) WithdrawalHeight(number uint64) (unit.Height, error) {
	if record, _ := a.unsavedWithdrawal(func(w block.Withdrawal) bool { return w.Number == number }); record != nil {
		return record.Height, nil
	}
	height, err := a.lookUp(numbered(withdrawalSpace, number))
	return unit.Height(height), err
}

// WithdrawalNumber is the number given to the withdrawal that an action asked for.
func (a *Archive) WithdrawalNumber(account unit.Address, id unit.ID) (uint64, error) {
	wanted := func(w block.Withdrawal) bool { return w.Account == account && w.ID == id }
	if record, index := a.unsavedWithdrawal(wanted); record != nil {
		return record.Withdrawals[index].Number, nil
	}
	return a.lookUp(withdrawalIDKey(account, id))
}

// unsavedWithdrawal searches the blocks that readers can see but that are not
// yet indexed. Look here before the index, into which Save moves them.
func (a *Archive) unsavedWithdrawal(wanted func(block.Withdrawal) bool) (*Record, int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, record := range a.unsaved {
		if index := slices.IndexFunc(record.Withdrawals, wanted); index >= 0 {
			return record, index
		}
	}
	return nil, 0
}

// receipt is the record without its fills, which is all that proves its withdrawals.
func (r *Record) receipt() *Record {
	return &Record{
		Height: r.Height, Proposer: r.Proposer, Time: r.Time, Commit: r.Commit,
		RawHeader: r.RawHeader, Header: r.Header, CertificateHash: r.CertificateHash, Withdrawals: r.Withdrawals, Index: r.Index,
	}
}

func (a *Archive) readReceipt(h unit.Height) (*Record, error) {
	encoded, err := a.ledgerStore.get(numbered(receiptSpace, h))
	if err != nil {
		return nil, err
	}
	if encoded == nil {
		return nil, &NotKeptError{Height: h, KeptFrom: h + 1}
	}
	return DecodeRecord(h, encoded)
}

// DecodeReceipt reads an item of Receipts. It is safe on hostile bytes, and verifies nothing.
func DecodeReceipt(item []byte) (*Record, error) {
	record, err := DecodeRecord(0, item)
	if err != nil {
		return nil, err
	}
	record.Height = record.Header.Height
	return record.receipt(), nil
}

// putReceipt keeps a block's withdrawals for ever. Their accounts have been debited, and the exchange
// never learns whether a trader has fetched the receipt, or a custodian has paid it.
func (r *Record) putReceipt(b *batch) {
	if len(r.Withdrawals) == 0 {
		return
	}
	b.put(numbered(receiptSpace, r.Height), r.receipt().encode())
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

// MayLackReceipt reports whether ErrNoWithdrawal may be for want of a receipt that the node has missed.
// The number is 0 if it is not known.
func (a *Archive) MayLackReceipt(number uint64) bool {
	last := a.loadedWithdrawals.Load()
	if number != 0 {
		return number <= last
	}
	sought, soughtErr := a.SettledTo(Receipts)
	lacking, err := a.LackingReceipt(sought+1, last)
	return lacking != 0 || errors.Join(soughtErr, err) != nil
}
