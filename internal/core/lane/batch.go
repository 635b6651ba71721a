// Package lane is the numbered gossip from which every book is built.
//
// Each validator publishes what traders send it as one stream of signed,
// hash-chained batches: its lane. A block's cut names one batch of each lane,
// and so by hash everything before it. The span between two cuts is therefore
// the same on every validator, whatever it heard, when, and from whom.
//
// A Writer makes this validator's lane. A Store holds everyone's, and chooses,
// reads and judges cuts. The package reads no clock and does no I/O: times are
// passed in, and each value belongs to one goroutine unless it says otherwise.
package lane

import (
	"crypto/ed25519"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Work is counted in batches as one for each action, and one for each BytesPerWork bytes.
// An EIP-712 request counts as envelope.RequestWeight more actions than it has.
type Work = unit.Work

// All validators must agree on these.
const (
	// MaxBlockWork is what the lanes' quotas are shares of. It bounds a proposer's reading of one lane, and before protocol 4 the whole cut.
	MaxBlockWork Work = 1 << 19
	// HardBlockWork is the most that any cut may read. It has room for the floors of every lane.
	HardBlockWork Work = 2 * MaxBlockWork
	MaxBatchWork  Work = 1 << 11

	emptyBatchWork Work = 8

	BytesPerWork = 128
)

func workOf(actions, bytes int) Work { return emptyBatchWork + Work(actions+bytes/BytesPerWork) }

// Header places a batch in its lane.
type Header struct {
	Origin      unit.Validator
	Incarnation uint64
	Number      uint64    // from 1 in each incarnation
	Previous    unit.Hash // zero in the first batch of an incarnation
	Stamp       unit.Time // the origin's clock when it sealed the batch
}

// Parent is the tip that the batch follows. For the first of an incarnation
// that is the incarnation's start, whose number and hash are zero.
func (h *Header) Parent() block.Tip {
	return block.Tip{Incarnation: h.Incarnation, Number: h.Number - 1, Hash: h.Previous}
}

func (h *Header) append(b []byte) []byte {
	b = wire.AppendUint(b, h.Origin)
	b = wire.AppendUint(b, h.Incarnation)
	b = wire.AppendUint(b, h.Number)
	b = append(b, h.Previous[:]...)
	return wire.AppendInt(b, h.Stamp)
}

func (h *Header) read(r *wire.Reader) {
	h.Origin = wire.UpTo[unit.Validator](r, genesis.MaxValidators-1)
	h.Incarnation = wire.Uint[uint64](r)
	h.Number = wire.Uint[uint64](r)
	r.Fill(h.Previous[:])
	h.Stamp = wire.Int[unit.Time](r)
	if h.Number == 0 || (h.Number == 1) != (h.Previous == unit.Hash{}) {
		r.Fail("batch number %d does not go with its previous hash", h.Number)
	}
}

// Batch is one link of a lane, with its contents still encoded. It is immutable.
//
// Its encoding is the header, the count of actions, the contents and the
// origin's signature. Its hash covers the signature too, so that two validators
// that hold the same hash reach the same verdict on it.
type Batch struct {
	Header
	Hash unit.Hash
	Raw  []byte

	actions  int // as the origin declares; a false count voids the batch
	contents []byte
	body     unit.Hash // of the count of actions and the contents
	digest   unit.Hash // of the header and that hash; see digestOf
}

// Contents is what a batch carries. It is immutable.
type Contents struct {
	// Charter is the one by which the batch is judged, so that no change of charter alters its verdict.
	// In a block before that charter begins, the batch is void; see Span.Under.
	Charter   charter.Number
	Report    *block.Report   // may be nil
	Vote      *block.Snapshot // may be nil
	Envelopes []*envelope.Envelope
}

// Seal encodes and signs a batch. Keeping within MaxBatchWork is left to the caller.
func Seal(chainID string, key ed25519.PrivateKey, h Header, c *Contents) *Batch {
	actions, size := c.measure()
	raw := h.append(make([]byte, 0, size))
	bodyStart := len(raw)
	raw = wire.AppendUint(raw, uint64(actions))
	contentsStart := len(raw)
	raw = c.append(raw)
	b := &Batch{Header: h, actions: actions, contents: raw[contentsStart:], body: unit.Sum(raw[bodyStart:])}
	b.digest = digestOf(&h, b.body)
	sig := signature.Sign(key, b.message(chainID))
	b.Raw = append(raw, sig[:]...)
	b.Hash = hashOf(b.digest, sig)
	return b
}

// parse reads a batch's header and hashes it. The batch keeps raw.
func parse(raw []byte) (*Batch, error) {
	signed := raw[:max(0, len(raw)-ed25519.SignatureSize)]
	b, r := &Batch{Raw: raw}, wire.NewReader(signed)
	b.Header.read(r)
	body := r.Rest()
	b.actions = int(wire.UpTo(r, uint64(MaxBatchWork)))
	if b.Work() > MaxBatchWork {
		r.Fail("batch is too large")
	}
	if err := r.Err(); err != nil {
		return nil, err
	}
	b.contents = r.Rest()
	b.body = unit.Sum(body)
	b.digest = digestOf(&b.Header, b.body)
	b.Hash = hashOf(b.digest, b.signature())
	return b, nil
}

// Tip names the batch in a cut.
func (b *Batch) Tip() block.Tip {
	return block.Tip{Incarnation: b.Incarnation, Number: b.Number, Hash: b.Hash}
}

// Work is what the batch counts for against every bound, even if it is void.
func (b *Batch) Work() Work { return workOf(b.actions, len(b.Raw)) }

// SignedByOrigin checks the origin's signature alone, and none of those inside the batch.
func (b *Batch) SignedByOrigin(g *genesis.Genesis) bool {
	if int(b.Origin) >= len(g.Validators) {
		return false
	}
	return signature.Verify(g.Validators[b.Origin].Node(), b.message(g.ChainID), b.signature())
}

func (b *Batch) message(chainID string) []byte { return batchMessage(chainID, b.digest) }

func batchMessage(chainID string, digest unit.Hash) []byte {
	return signature.Message("halyard/batch", chainID, digest[:])
}

// digestOf is what an origin signs. The body is hashed apart from the header, so
// that a Fork can prove the header without carrying the body.
func digestOf(h *Header, body unit.Hash) unit.Hash {
	var buffer [maxFrameBytes]byte
	return unit.Sum(append(h.append(buffer[:0]), body[:]...))
}

func (b *Batch) signature() signature.Signature {
	return signature.Signature(b.Raw[len(b.Raw)-ed25519.SignatureSize:])
}

func hashOf(digest unit.Hash, sig signature.Signature) unit.Hash {
	return unit.Sum(append(digest[:], sig[:]...))
}

// Upper bounds on the encoded parts of a batch.
const (
	maxFrameBytes  = 160 // header, counts and signature
	maxLengthBytes = 4   // of one envelope, with its flag
	maxPriceBytes  = 10
)

// measure counts c's actions, and bounds the bytes of a batch that carries it.
func (c *Contents) measure() (actions, bytes int) {
	bytes = maxFrameBytes
	if c.Report != nil {
		bytes += maxFrameBytes + maxPriceBytes*len(c.Report.Prices)
	}
	if c.Vote != nil {
		bytes += block.MaxSnapshotVoteBytes
	}
	for _, e := range c.Envelopes {
		actions += e.Weight()
		bytes += maxLengthBytes + len(e.Raw)
	}
	return actions, bytes
}

// Contents begin with one number: twice the charter's, plus 1 if a report follows. Protocol 1 had only that flag,
// so its batches are those of charter 0, and it found void any that began otherwise.
func (c *Contents) appendOpening(b []byte) []byte {
	opening := 2 * uint64(c.Charter)
	if c.Report != nil {
		opening++
	}
	return wire.AppendUint(b, opening)
}

func readOpening(r *wire.Reader) (n charter.Number, hasReport bool) {
	opening := wire.UpTo[uint64](r, 2*math.MaxUint32+1)
	return charter.Number(opening / 2), opening%2 == 1
}

// Charter is the one that b names, even if the rest of b is malformed.
func (b *Batch) Charter() charter.Number {
	n, _ := readOpening(wire.NewReader(b.contents))
	return n
}

func (c *Contents) append(b []byte) []byte {
	if b = c.appendOpening(b); c.Report != nil {
		b = c.Report.Append(b)
	}
	b = c.appendVote(b)
	for _, e := range c.Envelopes {
		b = wire.AppendBytes(wire.AppendBool(b, e.CancelsOnly), e.Raw)
	}
	return b
}

// Unverified returns the envelopes in b, or false if it is malformed. It checks no signature.
func (b *Batch) Unverified() ([]*envelope.Envelope, bool) {
	contents := b.Decode()
	if contents == nil {
		return nil, false
	}
	return contents.Envelopes, true
}

// Decode reads b's contents, or returns nil if they are malformed. It checks no signature.
func (b *Batch) Decode() *Contents {
	c, r := new(Contents), wire.NewReader(b.contents)
	var hasReport bool
	if c.Charter, hasReport = readOpening(r); hasReport {
		c.Report = new(block.Report)
		if c.Report.Read(r); c.Report.Validator != b.Origin {
			return nil
		}
	}
	c.readVote(r)
	count, requests := countEnvelopes(r.Rest(), b.actions)
	// An action takes at least a byte, so a false count reserves no more than a true one could.
	decoder := envelope.NewDecoder(count, requests, min(b.actions, len(b.contents)))
	actions := 0
	c.Envelopes = slices.Grow(c.Envelopes, count)
	for len(r.Rest()) > 0 && actions < b.actions {
		cancelsOnly := r.Bool()
		e, err := decoder.Read(r.Bytes(envelope.MaxBytes))
		if err != nil {
			r.Fail("%v", err)
			break
		}
		e.CancelsOnly = cancelsOnly
		c.Envelopes = append(c.Envelopes, e)
		actions += e.Weight()
	}
	if decoder.Finish() != nil || r.Close() != nil || actions != b.actions {
		return nil
	}
	return c
}

// countEnvelopes says how many decode will find if they are well formed, up to a limit,
// and how many of those are wallets' requests.
func countEnvelopes(encoded []byte, limit int) (count, requests int) {
	limit = min(limit, len(encoded)/len(signature.Signature{}))
	for r := wire.NewReader(encoded); len(r.Rest()) > 0 && count < limit; count++ {
		r.Bool()
		if envelope.IsRequest(r.Bytes(envelope.MaxBytes)) {
			requests++
		}
	}
	return count, requests
}
