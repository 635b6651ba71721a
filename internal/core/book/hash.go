package book

import (
	"bufio"
	"crypto/sha256"
	"runtime"

	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Hash covers all that a checkpoint would hold once the outstanding changes were committed. Unlike the digest of a
// Summary it cannot be forged, but it reads every order. Call it between two blocks.
func (b *Book) Hash(crew shard.Crew) unit.Hash {
	defer runtime.KeepAlive(b)
	b.LinkPostponed()
	whole := b.view()
	var ofShards [shard.Count]unit.Hash
	crew.Each(shard.Count, func(i int) {
		b.closeEntries(&b.sections[i])
		part := &Checkpoint{head: whole.head, orders: whole.orders, evidence: whole.evidence} // with a lock of its own
		whole.accounts[i] = b.sections[i].capture(false)
		ofShards[i] = hashFrames(func(out *frameWriter) { part.writeAccounts(out, whole.accounts[i], nil) })
	})
	return hashFrames(func(out *frameWriter) {
		whole.writeHead(out)
		for i := range ofShards {
			out.write(ofShards[i][:])
		}
		whole.writeNotes(out)
	})
}

func hashFrames(write func(*frameWriter)) unit.Hash {
	hash := sha256.New()
	out := &frameWriter{w: bufio.NewWriter(hash)}
	write(out)
	_ = out.w.Flush() // A hash takes every byte.
	return unit.Hash(hash.Sum(nil))
}
