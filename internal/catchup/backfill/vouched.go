package backfill

// This file gets the hashes of the terms and endings of protocol 1, to which no block commits. They are believed once
// validators with over a third of the power have given the same ones.

import (
	"context"
	"errors"
	"slices"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

var errUnvouched = errors.New("too few validators vouch for it")

// vouchedHashes gives those of a part's items, from the height top downwards. One that too few vouch for is zero.
// Validators that hold different heights give different lists, so a list on which they do not agree is asked for in halves.
func (b *Backfill) vouchedHashes(ctx context.Context, part archive.Part, top uint64, count int) []unit.Hash {
	hashes := make([]unit.Hash, count)
	if b.AskValidators == nil || ctx.Err() != nil {
		return hashes
	}
	question := wire.AppendUint(wire.AppendUint(wire.AppendUint([]byte{block.AboutDigests}, part), top), uint64(count))
	answer, wasHeard := b.AskValidators(ctx, question)
	if answer == nil && wasHeard && count > 1 {
		half := count / 2
		return slices.Concat(b.vouchedHashes(ctx, part, top, half), b.vouchedHashes(ctx, part, top-uint64(half), count-half))
	}
	r := wire.NewReader(answer)
	for i := 0; i < count && answer != nil; i++ {
		r.Fill(hashes[i][:])
	}
	return hashes
}

// AnswerDigests answers a question about block.AboutDigests. It returns nil for any other, and if it runs out of time.
func AnswerDigests(ctx context.Context, g *genesis.Genesis, a *archive.Archive, question []byte) (hashes []byte) {
	r := wire.NewReader(question)
	about, part, top, count := wire.Uint[uint8](r), wire.Uint[archive.Part](r), wire.Uint[uint64](r), wire.UpTo(r, uint64(pageItems))
	isUnproven := (part == archive.Terms || part == archive.Endings) && g.IsProtocol1(unit.Height(top))
	if r.Close() != nil || about != block.AboutDigests || count > top || !isUnproven {
		return nil
	}
	for height := top; height > top-count; height-- {
		if ctx.Err() != nil {
			return nil
		}
		hash := ownHash(a, part, height)
		hashes = append(hashes, hash[:]...)
	}
	return hashes
}

// ownHash is zero for an item that cannot be read. The hash of a block's endings outlives them.
func ownHash(a *archive.Archive, part archive.Part, height uint64) unit.Hash {
	if noted, _ := a.EndingsHash(unit.Height(height)); part == archive.Endings && len(noted) == len(unit.Hash{}) {
		return unit.Hash(noted)
	}
	if item, _ := a.Export(part, height, nil); item != nil {
		return unit.Sum(item)
	}
	return unit.Hash{}
}
