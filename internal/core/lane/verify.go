package lane

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Verdict is what a batch's signatures show. Verify's depends on the batch and the charter that it names.
type Verdict uint8

// The verdicts.
const (
	// Forged is a batch that its origin did not sign. It is no part of any lane.
	Forged Verdict = iota
	// Void is a batch that its origin signed, with something malformed or
	// wrongly signed inside. It keeps its place in the lane and carries nothing.
	Void
	// Sound is a batch whose every signature is good.
	Sound
	// Vouched is a batch that the witnesses of a committed block found sound.
	// It has not been verified here, and Verify never gives this verdict.
	Vouched
)

// Checked is a batch with its verdict.
type Checked struct {
	*Batch
	Verdict  Verdict
	Contents *Contents // of a sound batch; nil also once dropped to save memory
	// Undecided is set if the batch is Void only because its charter was not known. See Span.Under.
	Undecided bool
	Waited    unit.Time // for the verdict, as far as that counts towards its age when a cut is judged

	hints []byte // until Verify has used them
}

// Verify gives each batch its verdict, checking all their signatures as one
// pool. A bad signature makes that several times slower, and changes no other
// batch's verdict. Calls on different batches may run at once. Known may be nil.
// A batch's Contents must be nil, or what its Decode gave.
func Verify(charters charter.History, known *signature.Memory, batches []*Checked) {
	pool := signature.Batch{Memory: known}
	ends := make([]int, len(batches)) // of each batch's signatures in the pool
	for i, c := range batches {
		c.enlist(&pool, charters)
		ends[i], c.hints = pool.Len(), nil
	}
	_, good := pool.Verify()
	start := 0
	for i, c := range batches {
		switch own := good[start:ends[i]]; {
		case len(own) == 0 || !own[0]:
			c.Verdict, c.Contents, c.Undecided = Forged, nil, false
		case c.Contents == nil || slices.Contains(own, false) || c.hasForgedDecree(charters) || c.isAheadOfItsProtocol(charters):
			c.Verdict, c.Contents = Void, nil
		default:
			c.Verdict = Sound
		}
		start = ends[i]
	}
}

// hasForgedDecree goes by the operators of the batch's own charter. The genesis has none.
func (c *Checked) hasForgedDecree(charters charter.History) bool {
	n := c.Contents.Charter
	return slices.ContainsFunc(c.Contents.Envelopes, func(e *envelope.Envelope) bool {
		d := e.Decree()
		return d != nil && (n == charter.OfGenesis || d.CheckSignatures(charters.Terms(n), charters.Operators(n)) != nil)
	})
}

// isAheadOfItsProtocol reports whether a batch has something that the validators of its charter's protocol did not accept.
func (c *Checked) isAheadOfItsProtocol(charters charter.History) bool {
	n := c.Contents.Charter
	return c.Contents.votesTooSoon(charters) || slices.ContainsFunc(c.Contents.Envelopes, func(e *envelope.Envelope) bool {
		return e.NeedsProtocol2 && n == charter.OfGenesis || needsLaterProtocol(e, charters, n)
	})
}

// needsLaterProtocol reports whether an envelope has something that the protocol of charter n lacks.
func needsLaterProtocol(e *envelope.Envelope, charters charter.History, n charter.Number) bool {
	return e.IsSalted() && charters.Protocol(n) < genesis.Protocol3 || e.NeedsProtocol4() && charters.Protocol(n) < genesis.Protocol4 ||
		e.NamesEpoch() && charters.Protocol(n) < genesis.Protocol5
}

// enlist decodes c and adds its signatures to pool, the origin's first. Those of its deposits' custodians are among them.
func (c *Checked) enlist(pool *signature.Batch, charters charter.History) {
	g := charters.Newest()
	if int(c.Origin) >= len(g.Validators) {
		return
	}
	key := g.Validators[c.Origin].Node()
	pool.Add(key, c.message(g.ChainID), c.signature())
	if c.Contents == nil {
		c.Contents = c.Decode()
	}
	if c.Contents == nil {
		return
	}
	if c.Undecided = c.Contents.Charter > charters.Last(); c.Undecided {
		c.Contents = nil
		return
	}
	g = charters.Terms(c.Contents.Charter)
	if report := c.Contents.Report; report != nil {
		pool.Add(key, report.Message(g.ChainID), report.Signature)
	}
	for _, e := range c.Contents.Envelopes {
		if e.Enlist(pool, g); e.Request == nil {
			pool.Hint(c.nextHint())
		}
		for i := range e.Actions {
			if a := &e.Actions[i]; a.Kind == envelope.Deposit && !a.Account.EnlistAttestations(pool, g) {
				pool.AddVerdict(false)
			}
		}
	}
}
