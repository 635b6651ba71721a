package archive

// This file keeps and serves the headers that tie an old block to a new one; see handover.Lineage.
//
// A receipt is kept for ever, so the headers that lead to it must be too, whatever is pruned or moved to a cold store.
// Those are the ones that links name, and the ones between a withdrawal and the next of them.

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ancestryTime is how long headers are added to one answer, each of which may take a round trip to a cold store.
const ancestryTime = 250 * time.Millisecond

// Ancestry lists the headers that lead from one height down towards another, without their commits.
// It begins with that of from, and may stop early. It fails only if it has not even that one.
func (a *Archive) Ancestry(from, to unit.Height) (headers [][]byte, err error) {
	return a.AncestryWithin(context.Background(), from, to)
}

// AncestryWithin is Ancestry for a caller whose context may forbid it to wait for the cold store.
func (a *Archive) AncestryWithin(ctx context.Context, from, to unit.Height) (headers [][]byte, err error) {
	began := time.Now()
	for from > to && len(headers) < handover.MaxAncestry {
		var header []byte
		if header, err = a.header(ctx, from); err != nil {
			break
		}
		if from, err = handover.NextToward(header, from, to); err != nil {
			break
		}
		headers = append(headers, header)
		if time.Since(began) > ancestryTime {
			break
		}
	}
	if len(headers) > 0 {
		return headers, nil
	}
	return nil, err
}

func (a *Archive) header(ctx context.Context, h unit.Height) ([]byte, error) {
	if kept, err := a.ledgerStore.get(numbered(headerSpace, h)); kept != nil || err != nil {
		return kept, err
	}
	record, err := a.blockOrReceipt(ctx, h)
	if err != nil {
		return nil, err
	}
	return handover.WithoutCommit(record.Commit), nil
}

// HashOf is that of a block whose record or receipt is here, or else nil.
func (a *Archive) HashOf(ctx context.Context, chainID string, h unit.Height) []byte {
	record, err := a.blockOrReceipt(ctx, h)
	if err != nil {
		return nil
	}
	header, err := handover.ParseHeader(chainID, record.Commit)
	if err != nil {
		return nil
	}
	return header.Hash()
}

// KeepAncestry keeps for ever what some node's Ancestry gave for those heights. The caller must have verified the headers.
// It stops at any that is off the way, and returns the height of the next that is needed.
func (a *Archive) KeepAncestry(from, to unit.Height, headers [][]byte) (reached unit.Height, err error) {
	lacking := map[unit.Height][]byte{}
	for _, sent := range headers {
		next, err := handover.NextToward(sent, from, to)
		if err != nil {
			break
		}
		header, headerErr := handover.Canonical(sent)
		kept, keptErr := a.ledgerStore.get(numbered(headerSpace, from))
		if err := errors.Join(headerErr, keptErr); err != nil {
			return 0, err
		}
		if !bytes.Equal(kept, header) {
			lacking[from] = header
		}
		from = next
	}
	if len(lacking) == 0 {
		return from, nil
	}
	return from, a.ledgerStore.write(func(b *batch) {
		for h, header := range lacking {
			b.put(numbered(headerSpace, h), header)
		}
	})
}

func (r *Record) putHeader(b *batch) {
	b.put(numbered(headerSpace, r.Height), handover.WithoutCommit(r.Commit))
}

// putHeaderAfterWithdrawal must be given each record that is saved, in order.
func (a *Archive) putHeaderAfterWithdrawal(b *batch, r *Record) {
	if a.withdrewAt > 0 && r.Height/handover.Stride == a.withdrewAt/handover.Stride {
		r.putHeader(b)
	}
	if len(r.Withdrawals) > 0 {
		a.withdrewAt = r.Height
	}
}
