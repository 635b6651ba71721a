package archive

// This file is for an archive that an operator has put in the place of a validator's own. The old one may have the only
// copy of the blocks that the validator once jumped over, since its engine never had them.

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bounds on one write of salvaged blocks.
const (
	salvageBlocks = 256
	salvageBytes  = 8 << 20
)

// restoredKey holds the height that the archive had when it was last put in the place of another.
var restoredKey = []byte{metaSpace, 'x'}

// NoteRestore records that this archive has just replaced the validator's own. Any of its blocks may then
// lack its transactions, or be false.
func (a *Archive) NoteRestore() error {
	if err := errors.Join(a.DoubtTxsFrom(1), a.Distrust()); err != nil {
		return err
	}
	return a.ledgerStore.write(func(b *batch) {
		b.put(restoredKey, binary.AppendUvarint(nil, uint64(a.Height())))
		b.put(gatheredKey, nil) // That was another node's engine.
	})
}

// RestoredTo is the height that the archive had at the last NoteRestore, or 0.
func (a *Archive) RestoredTo() (unit.Height, error) {
	value, err := a.ledgerStore.get(restoredKey)
	height, _ := binary.Uvarint(value)
	return unit.Height(height), err
}

// SalvageTxs makes whole the blocks in gaps whose records are here, and whose transactions the old archive has.
// The old one is not trusted: it may be damaged, or hold blocks that were given up. So no error is about it.
func (a *Archive) SalvageTxs(ctx context.Context, old *Archive) error {
	for top := old.Height(); top >= a.KeptFrom(); {
		if err := ctx.Err(); err != nil {
			return err
		}
		gap, found, err := a.GapUpTo(top)
		if err != nil || !found {
			return err
		}
		recorded, err := a.LastHeld(Records, uint64(min(top, gap.To)))
		if err != nil {
			return err
		}
		top = unit.Height(recorded)
		if top < gap.From {
			continue
		}
		records, err := a.salvageRun(old, gap.From, top)
		if err != nil {
			return err
		}
		if err := a.Fill(gap, records); err != nil {
			return err
		}
		top -= unit.Height(max(len(records), 1))
	}
	return nil
}

// salvageRun returns whole blocks from the height top downwards. It stops at the first that cannot be made whole.
func (a *Archive) salvageRun(old *Archive, bottom, top unit.Height) (records []*Record, err error) {
	size := 0
	for h := top; h >= bottom && len(records) < salvageBlocks && size < salvageBytes; h-- {
		encoded, err := a.Encoded(h)
		if err != nil || encoded == nil {
			return records, err
		}
		record, err := DecodeRecord(h, encoded)
		if err != nil {
			return nil, err
		}
		txs, _ := old.Txs(record) // What cannot be read is left to the peers.
		if !record.Empty() && !record.isOfTxs(txs) {
			break
		}
		record.txs = txs
		records = append(records, record)
		size += len(encoded)
		for _, tx := range txs {
			size += len(tx)
		}
	}
	return records, nil
}

// isOfTxs reports whether r is the record of the block that has those transactions.
func (r *Record) isOfTxs(txs [][]byte) bool {
	if len(txs) != block.TxCount {
		return false
	}
	header, body, certificate := txs[0], txs[1], txs[2]
	return bytes.Equal(header, r.RawHeader) && unit.Sum(body) == r.Header.Body && unit.Sum(certificate) == r.CertificateHash
}
