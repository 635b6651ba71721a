package lane

// From protocol 4 a batch may carry its origin's vote for a snapshot of the book; see ledger/snapshots.go.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// voteMark begins a vote, which comes before the envelopes. Those begin with 0 or 1, so earlier protocols find such a batch void.
const voteMark = 2

func (c *Contents) appendVote(b []byte) []byte {
	if c.Vote == nil {
		return b
	}
	return c.Vote.Append(append(b, voteMark))
}

func (c *Contents) readVote(r *wire.Reader) {
	if rest := r.Rest(); len(rest) > 0 && rest[0] == voteMark {
		r.Fill(make([]byte, 1))
		c.Vote = new(block.Snapshot)
		c.Vote.Read(r)
	}
}

func (c *Contents) votesTooSoon(charters charter.History) bool {
	return c.Vote != nil && charters.Protocol(c.Charter) < genesis.Protocol4
}

// Vote puts a vote into the next batch, in place of any that is still waiting.
// It is dropped if the lane has no credit left, or has yet to follow a charter of protocol 4.
func (w *Writer) Vote(s block.Snapshot) {
	if w.Backlog() < w.credit && w.charters.Protocol(w.charter) >= genesis.Protocol4 {
		w.vote = &s
	}
}

// addVote keeps the last of each lane. The batches must come by origin.
func (s *Span) addVote(c *Checked) {
	if c.Contents.Vote == nil {
		return
	}
	if last := len(s.Votes) - 1; last >= 0 && s.Votes[last].Validator == c.Origin {
		s.Votes = s.Votes[:last]
	}
	s.Votes = append(s.Votes, block.SnapshotVote{Validator: c.Origin, Snapshot: *c.Contents.Vote})
}
