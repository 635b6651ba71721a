package backfill

// This file tells an observer the hashes of the terms and endings of protocol 1, to which no block commits.
//
// They need the word of over a third of the power, and an observer may hear from no validator. So a validator upstream
// puts its question to all the others, and passes back their signed answers. Nobody on the way has to be trusted.

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// gatherWait is how long validators have to answer. It leaves time to reach the observer, which waits for pieceWait.
const gatherWait = pieceWait / 2

// signedHashes is one validator's answer to a request for a page of hashes.
type signedHashes struct {
	Question getPage
	Hashes   page
	Signer   block.Endorsement
}

func (m *signedHashes) Append(b []byte) []byte {
	return m.Signer.Append(m.Hashes.Append(m.Question.Append(b)))
}

func (m *signedHashes) Read(r *wire.Reader) {
	m.Question.Read(r)
	m.Hashes.Read(r)
	m.Signer.Read(r)
}

func (m *signedHashes) signed(chainID string) []byte {
	return signature.Message("halyard/hashes", chainID, m.Hashes.Append(m.Question.Append(nil)))
}

// answers reports whether m is some validator's own answer to that question, and holds nothing longer than a hash.
func (m *signedHashes) answers(question getPage, node peering.Node) bool {
	for _, hash := range m.Hashes {
		if len(hash) > len(unit.Hash{}) {
			return false
		}
	}
	seats := node.Sitting()
	return m.Question == question && int(m.Signer.Validator) < len(seats) &&
		signature.Verify(seats[m.Signer.Validator].Node(), m.signed(node.Genesis.ChainID), m.Signer.Signature)
}

// gathered is the answers of several validators to one question.
type gathered []signedHashes

func (m *gathered) Append(b []byte) []byte { return wire.AppendList(b, *m) }
func (m *gathered) Read(r *wire.Reader)    { *m = wire.List[signedHashes](r, genesis.MaxValidators) }

// A hashAgent is a validator's side: it signs its own hashes, and gathers everyone's for its observers.
type hashAgent struct {
	*pager
	signsFrom []time.Time          // by asker
	turn      chan struct{}        // holds a token while a question is out
	heard     []chan *signedHashes // by validator, so that none can crowd out another
}

func newHashAgent(p *pager) *hashAgent {
	a := &hashAgent{pager: p, signsFrom: make([]time.Time, p.Room()), turn: make(chan struct{}, 1)}
	for range p.Room() {
		a.heard = append(a.heard, make(chan *signedHashes, 2)) // There is room behind a late answer to the last question.
	}
	p.Control.Handle(mesh.KindGetHashes, mesh.Decoded(a.onGetHashes))
	p.Orders.Handle(mesh.KindHashes, mesh.Decoded(a.onHashes))
	return a
}

func (a *hashAgent) onGetHashes(from unit.Validator, g *getPage) {
	if own := a.sign(from, g); own != nil {
		a.Orders.Send(int(from), mesh.KindHashes, own.Append(nil))
	}
}

func (a *hashAgent) onHashes(from unit.Validator, m *signedHashes) {
	select {
	case a.heard[from] <- m:
	default:
	}
}

// sign returns nil if the question is not for hashes, or comes too soon. Observers may ask through every
// validator at once, and together get at most half of one core.
func (a *hashAgent) sign(asker unit.Validator, g *getPage) *signedHashes {
	began := time.Now()
	if !g.isForHashes() || !a.serving.Load() || began.Before(a.signsFrom[asker]) {
		return nil
	}
	m := &signedHashes{Question: *g, Hashes: pageOf(a.archive, a.txs, g)}
	m.Signer = block.Endorsement{Validator: a.Self, Signature: signature.Sign(a.Key, m.signed(a.Genesis.ChainID))}
	a.signsFrom[asker] = began.Add(max(pageGap/2, 2*time.Duration(a.Sitting().Sitting())*time.Since(began)))
	return m
}

func (g *getPage) isForHashes() bool { return g.Hashes && !g.Locate && isCheckedByHash(g.Part) }

// gather returns the answers that come in time, this validator's among them.
func (a *hashAgent) gather(ctx context.Context, g *getPage) (all gathered) {
	select {
	case a.turn <- struct{}{}:
		defer func() { <-a.turn }()
	case <-ctx.Done():
		return nil
	}
	var awaited []chan *signedHashes
	for v, heard := range a.heard[:len(a.Sitting())] {
		for len(heard) > 0 {
			<-heard
		}
		if v != int(a.Self) && a.Control.Send(v, mesh.KindGetHashes, g.Append(nil)) {
			awaited = append(awaited, heard)
		}
	}
	// The wait outlasts an observer that hangs up, which could otherwise have questions sent as fast as it likes.
	patience, cancel := context.WithTimeout(context.Background(), gatherWait)
	defer cancel()
	if own := a.sign(a.Self, g); own != nil {
		all = append(all, *own)
	}
	for _, heard := range awaited {
		if m := a.await(patience, heard, g); m != nil {
			all = append(all, *m)
		}
	}
	return all
}

// await takes an answer that has already come even if ctx has ended, since another validator may have used up the time.
func (a *hashAgent) await(ctx context.Context, heard chan *signedHashes, g *getPage) *signedHashes {
	for range cap(heard) {
		var m *signedHashes
		select {
		case m = <-heard:
		case <-ctx.Done():
			if len(heard) == 0 {
				return nil
			}
			m = <-heard
		}
		if m.answers(*g, a.Node) {
			return m
		}
	}
	return nil
}

// AnswerGetHashes is a validator's answer to an observer's message of mesh.KindGetHashes. It is nil if that is malformed.
func (b *Backfill) AnswerGetHashes(ctx context.Context, request []byte) []byte {
	g, err := wire.DecodeMessage[getPage](request)
	if err != nil || !g.isForHashes() {
		return nil
	}
	all := b.agent.gather(ctx, g)
	return all.Append(nil)
}

func (b *Backfill) onGathered(from unit.Validator, all *gathered) {
	if from == b.asked.Load() {
		select {
		case b.gathered <- *all:
		default:
		}
	}
}

// askValidators has an observer's upstream gather the validators' hashes, and notes those that are truly signed.
func (b *Backfill) askValidators(ctx context.Context, s *search, upstream unit.Validator, g getPage) {
	if watch.Sleep(ctx, pageGap) != nil {
		return
	}
	if len(b.gathered) > 0 {
		<-b.gathered // It came too late for the last question.
	}
	b.asked.Store(upstream)
	if !b.Control.Send(int(upstream), mesh.KindGetHashes, g.Append(nil)) {
		return
	}
	var all gathered
	select {
	case all = <-b.gathered:
	case <-time.After(pieceWait):
	case <-ctx.Done():
	}
	for _, m := range all {
		if !m.answers(g, b.Node) {
			return
		}
		for i, hash := range m.Hashes[:min(uint64(len(m.Hashes)), g.To-g.From+1)] {
			s.vouched.note(m.Signer.Validator, g.To-uint64(i), hash)
		}
	}
}
