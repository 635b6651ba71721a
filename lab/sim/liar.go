package main

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A liar is a real validator whose messages and proposals are altered on their way out.
type liar struct {
	*machine
	key ed25519.PrivateKey

	garbles      float64            // the share of its messages that it alters
	spared       map[mesh.Kind]bool // kinds that it leaves alone, so that its lies get further
	victims      []bool             // by validator: those it keeps batches from, or forks its lane for
	withholds    bool
	forks        bool
	despairs     bool // it asks for resets, and denies having a book
	forges       bool // blocks and prices
	counterfeits bool // it passes off an empty book as every checkpoint
	bluffs       bool // it claims a book, offers none and signs for no reset
	perjures     bool // it asks some witnesses to match another cut than it proposes

	empty []byte // the bytes of an empty book, once it has made them
	said  map[mesh.Kind][][]byte
	twins map[unit.Hash]*lane.Batch // of its batches, in the fork
}

// corrupt makes liars of up to f validators.
func (w *world) corrupt() {
	liars := w.minority()
	for _, m := range liars[:dice.OneOf(len(liars), (len(liars)+1)/2)] {
		m.liar = &liar{
			machine: m, key: testkit.ValidatorKey(int(m.id)),
			garbles: dice.OneOf(0, 0.05, 0.3, 1), withholds: dice.Chance(0.3), forks: dice.Chance(0.4), despairs: dice.Chance(0.4), forges: dice.Chance(0.5),
			counterfeits: dice.Chance(0.5), bluffs: dice.Chance(0.15), perjures: dice.Chance(0.4),
			spared: map[mesh.Kind]bool{}, said: map[mesh.Kind][][]byte{}, twins: map[unit.Hash]*lane.Batch{},
		}
		for range w.machines {
			m.liar.victims = append(m.liar.victims, dice.Chance(0.5))
		}
		w.count("liars")
	}
}

// tell is what the liar sends in place of a message.
func (l *liar) tell(to int, kind mesh.Kind, msg []byte) (mesh.Kind, []byte) {
	if _, drawn := l.spared[kind]; !drawn {
		l.spared[kind] = dice.Chance(0.5)
	}
	l.said[kind] = append(l.said[kind], msg)
	switch batch := kind == mesh.KindPush || kind == mesh.KindRelay; {
	case batch && l.withholds && l.victims[to]:
		l.count("lies: withheld batch")
		return mesh.KindNone, nil
	case kind == mesh.KindPush && l.forks && l.victims[to]:
		l.count("lies: forked lane")
		return kind, l.twin(msg).Raw
	case (kind == mesh.KindOffer || kind == mesh.KindBookless) && l.bluffs:
		l.count("lies: bluffed a book")
		return mesh.KindOffer, wire.AppendUint(wire.AppendBool(nil, true), uint64(0))
	case kind == mesh.KindRequest && l.perjures && l.victims[to]:
		l.count("lies: false cut")
		return kind, l.perjure(msg)
	case kind == mesh.KindOffer && l.counterfeits:
		l.pressChunks(to, msg)
		return kind, l.falseOffer(msg)
	case kind == mesh.KindChunk && l.counterfeits:
		l.count("lies: false checkpoint")
		r := wire.NewReader(msg)
		place := wire.AppendUint(wire.AppendUint(nil, wire.Uint[unit.Height](r)), wire.Uint[uint32](r))
		return kind, wire.AppendUint(wire.AppendBytes(place, l.emptyBook()), uint64(0))
	case kind == mesh.KindOffer && l.despairs:
		l.count("lies: no book")
		return l.despair()
	case !l.spared[kind] && dice.Chance(l.garbles):
		l.count("lies: false or garbled message")
		return l.garble(kind, msg)
	}
	return kind, msg
}

func (l *liar) garble(kind mesh.Kind, msg []byte) (mesh.Kind, []byte) {
	switch rand.IntN(8) {
	case 0:
		return mesh.KindNone, nil
	case 1:
		return kind, dice.OneOf(l.said[kind]...)
	case 2:
		return rand.N(mesh.KindBookless + 8), msg
	}
	return kind, mutate(msg)
}

// mutate mostly changes one number a little, so that the result is well formed and false.
func mutate(msg []byte) []byte {
	if len(msg) == 0 {
		return []byte{byte(rand.Uint32())}
	}
	msg = slices.Clone(msg)
	switch i := rand.IntN(dice.OneOf(len(msg), min(len(msg), 16))); rand.IntN(6) {
	case 0:
		return msg[:i]
	case 1:
		return slices.Insert(msg, i, 0xff, 0xff, 0xff, 0xff) // makes a number huge
	case 2:
		msg[i] = byte(rand.Uint32())
	default:
		msg[i] += byte(dice.OneOf(-1, 1, 2))
	}
	return msg
}

// twin is the other batch that the liar signs for the place of this one. It
// has a false stamp, and is empty, void or a trader's envelope replayed.
func (l *liar) twin(raw []byte) *lane.Batch {
	b, err := lane.Parse(raw)
	if err != nil {
		l.fail("%v sealed a malformed batch: %v", l.machine, err)
	}
	if l.twins[b.Hash] == nil {
		header, contents := b.Header, new(lane.Contents)
		if header.Stamp += dice.Between(-5*unit.Second, 5*unit.Second); l.twins[b.Previous] != nil {
			header.Previous = l.twins[b.Previous].Hash
		}
		if dice.Chance(0.1) {
			contents.Report = &block.Report{Validator: l.id, Time: header.Stamp, Prices: make([]unit.Ticks, len(l.genesis.Markets))}
		} else if dice.Chance(0.5) {
			e := l.traders.Compose()
			if e.Request != nil && dice.Chance(0.5) {
				e = l.tampered(e)
			}
			contents.Envelopes = []*envelope.Envelope{e}
		}
		l.twins[b.Hash] = lane.Seal(l.genesis.ChainID, l.key, header, contents)
		l.judge.Sealed(l.twins[b.Hash])
	}
	return l.twins[b.Hash]
}

// perjure alters the cut of a request, and keeps it well formed.
func (l *liar) perjure(msg []byte) []byte {
	var request witness.Request
	request.Read(wire.NewReader(msg))
	l.bend(request.Cut)
	return request.Append(nil)
}

// bend turns a cut onto the liar's fork, or has it leave out a lane.
func (l *liar) bend(cut block.Cut) {
	if twin := l.twins[cut[l.id].Hash]; twin != nil {
		cut[l.id] = twin.Tip()
	} else {
		origin := rand.IntN(len(cut))
		cut[origin] = l.process.Voter.Head.Load().State.Cut()[origin]
	}
}

func (l *liar) emptyBook() []byte {
	if l.empty != nil {
		return l.empty
	}
	var book bytes.Buffer
	checkpoint := match.New(l.genesis).Checkpoint()
	defer checkpoint.Release()
	_, _ = checkpoint.WriteTo(&book) // a Buffer takes all
	l.empty = book.Bytes()
	return l.empty
}

// falseOffer either names the empty book as that of its head, or is true so that the liar is asked for chunks.
func (l *liar) falseOffer(offer []byte) []byte {
	if dice.Chance(0.5) {
		return offer
	}
	name := transfer.NewFile(l.process.Voter.Head.Load().Height, nil, []unit.Hash{merkle.Leaf(l.emptyBook())}).Name
	return (&transfer.Offer{HasBook: true, Listings: []transfer.Listing{{Name: name}}}).Append(nil)
}

// pressChunks sends an asker the first chunk of each snapshot for a while, unasked, so as to come before the true one.
func (l *liar) pressChunks(to int, msg []byte) {
	var offer transfer.Offer
	offer.Read(wire.NewReader(msg))
	p := l.process
	p.spawn(func() {
		for range 20 {
			time.Sleep(dice.Between(0, 50*time.Millisecond))
			for _, listed := range offer.Listings {
				p.ports[orders].Send(to, mesh.KindChunk, (&transfer.Chunk{Height: listed.Height}).Append(nil))
			}
		}
	})
}

// despair says that the liar has no book, or signs for a reset.
func (l *liar) despair() (mesh.Kind, []byte) {
	if dice.Chance(0.5) {
		return mesh.KindOffer, wire.AppendUint(wire.AppendBool(nil, false), uint64(0))
	}
	root := l.process.Voter.Head.Load().State.Root()
	signed := signature.Sign(l.key, block.ResetMessage(l.genesis.ChainID, root))
	return mesh.KindBookless, append(root[:], signed[:]...)
}

func (l *liar) misprice(prices []unit.Ticks) {
	if l.forges {
		prices[rand.IntN(len(prices))] = dice.OneOf[unit.Ticks](0, 1, l.genesis.Markets[0].MaxPrice())
	}
}

// propose is what the liar proposes in place of a block.
func (l *liar) propose(txs [][]byte) [][]byte {
	if !l.forges || dice.Chance(0.3) {
		return txs
	}
	l.count("lies: false block")
	head := l.process.Voter.Head.Load()
	b, _ := block.Decode(txs)
	switch roll := rand.IntN(6); {
	case roll == 0 && len(l.chain.decided) > 0:
		return dice.OneOf(l.chain.decided...).txs
	case roll == 1 || b == nil:
		reset := head.State.Reset(head.Height + 1)
		b = &block.Block{Header: reset.Header, Body: reset.Body}
		b.Certificate = l.collude(block.ResetMessage(l.genesis.ChainID, b.Header.Parent))
	case roll == 2: // voters cannot tell that this is false
		b.Header.Book.Digest++
		b.Certificate = l.collude(block.WitnessMessage(l.genesis.ChainID, b.Header.Hash()))
	case roll == 3:
		return nil
	case roll == 4: // the same, left to the voters to witness
		b.Header.Book.Digest++
		b.Certificate = nil
	default:
		i := rand.IntN(len(txs))
		return slices.Replace(slices.Clone(txs), i, i+1, mutate(txs[i]))
	}
	return b.Txs()
}

// collude has all the liars sign.
func (l *liar) collude(message []byte) (c block.Certificate) {
	for _, m := range l.machines {
		if m.liar != nil {
			c = append(c, block.Endorsement{Validator: m.id, Signature: signature.Sign(m.liar.key, message)})
		}
	}
	return c
}

// tampered is a request with one thing changed after it was signed, or e if that gives no envelope.
func (l *liar) tampered(e *envelope.Envelope) *envelope.Envelope {
	changed, err := envelope.Decode(mutate(e.Raw))
	if err != nil || changed.Account != e.Account { // which is not signed, and is for the ledger to bind
		return e
	}
	l.count("lies: tampered request")
	return changed
}
