package archive

// This file keeps the whole blocks that no consensus engine has: an observer's, those that a validator jumped over,
// and those that are on their way to a cold store.

import (
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// ErrNoTxs says that the record of a block is here, but not the block itself.
var ErrNoTxs = errors.New("archive: the block's transactions are not kept")

// Txs returns the transactions of the block of record r. They are here if it was fetched, or with Options.KeepTxs.
func (a *Archive) Txs(r *Record) ([][]byte, error) {
	if r.Empty() || r.txs != nil {
		return r.txs, nil
	}
	value, err := a.ledgerStore.get(numbered(txsSpace, r.Height))
	if err != nil {
		return nil, err
	}
	if value == nil {
		return nil, ErrNoTxs
	}
	txs, err := decodeTxs(value)
	if err != nil {
		return nil, fmt.Errorf("archive: the transactions of block %d: %w", r.Height, err)
	}
	return txs, nil
}

func decodeTxs(value []byte) ([][]byte, error) {
	txs := make([][]byte, block.TxCount)
	reader := wire.NewReader(value)
	for i := range txs {
		txs[i] = reader.Bytes(block.MaxBytes)
	}
	return txs, reader.Close()
}

func encodeTxs(txs [][]byte) (value []byte) {
	for _, tx := range txs {
		value = wire.AppendBytes(value, tx)
	}
	return value
}

func (r *Record) putTxs(b *batch) {
	if value := encodeTxs(r.txs); value != nil {
		b.put(numbered(txsSpace, r.Height), value)
	}
}
