// Package vouch gets an answer that no block proves. It is believed once validators with over a third of the power have
// given the same hash, since one of those is honest. Any of them may then send it.
// Each signs its hash, so that a validator can pass all that on to an observer (relay.go).
package vouch

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	maxQuestionBytes = 64
	maxAnswerBytes   = block.MaxVouchedBytes
	// patience is how long the peers have for their hashes, and how long one of them has for the answer.
	patience = 2 * time.Second
)

// A Service is a validator's side of both asking and answering.
type Service struct {
	peering.Node
	answer   func(ctx context.Context, question []byte) []byte
	desks    []desk // by peer
	awaited  atomic.Pointer[poll]
	asking   sync.Mutex    // held while a question is out
	relaying chan struct{} // holds a token during an observer's turn
}

// A poll gathers the replies to one request. It takes one from each peer, so that none can crowd out another.
type poll struct {
	request
	hasReplied []atomic.Bool // by peer
	replies    chan heard
}

type heard struct {
	from unit.Validator
	*reply
}

// New registers its messages with the meshes, which must not have started.
// answer gives the same bytes at every honest node that can tell, and otherwise none.
func New(node peering.Node, answer func(ctx context.Context, question []byte) []byte) *Service {
	s := &Service{Node: node, answer: answer, desks: make([]desk, node.Room()), relaying: make(chan struct{}, 1)}
	node.Control.Handle(mesh.KindAskVouch, mesh.Decoded(s.onRequest))
	node.Orders.Handle(mesh.KindVouch, mesh.Decoded(s.onReply))
	return s
}

// A desk takes one peer's requests in turn. An asker goes on once enough others have replied, so its next request may
// come while its last is in hand. Only the newest waits.
type desk struct {
	waiting atomic.Pointer[request]
	working sync.Mutex
}

func (d *desk) take(r *request, serve func(*request)) {
	if d.waiting.Swap(r) != nil {
		return
	}
	go func() {
		d.working.Lock()
		defer d.working.Unlock()
		serve(d.waiting.Swap(nil))
	}()
}

func (s *Service) onRequest(from unit.Validator, r *request) {
	s.desks[from].take(r, func(r *request) { s.serve(from, r) })
}

// serve spends at most half of its time on any one peer.
func (s *Service) serve(to unit.Validator, r *request) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	began := time.Now()
	m := reply{request: *r, Body: s.answer(ctx, []byte(r.Question))}
	if len(m.Body) > maxAnswerBytes {
		m.Body = nil
	} else if r.HashOnly && len(m.Body) > 0 {
		hash := unit.Sum(m.Body)
		m.Body, m.Signer = hash[:], s.endorse([]byte(r.Question), hash)
	}
	time.Sleep(time.Since(began))
	if s.Orders.Queued(int(to)) < maxAnswerBytes {
		s.Orders.Send(int(to), mesh.KindVouch, m.Append(nil))
	}
}

func (s *Service) onReply(from unit.Validator, m *reply) {
	if p := s.awaited.Load(); p != nil && p.request == m.request && p.hasReplied[from].CompareAndSwap(false, true) {
		p.replies <- heard{from, m}
	}
}

// Ask returns no answer if too few vouch for one. It also reports whether any peer replied.
func (s *Service) Ask(ctx context.Context, question []byte) (answer []byte, wasHeard bool) {
	c, wasHeard := s.certify(ctx, question, nil, s.Sitting().OneHonest())
	return c.Answer, wasHeard
}

// certify is Ask with the signatures, which it gathers until they have enough power.
// This validator's own answer counts too, if one is given.
func (s *Service) certify(ctx context.Context, question, own []byte, enough int64) (c block.Vouched, wasHeard bool) {
	s.asking.Lock()
	defer s.asking.Unlock()
	seats := s.Sitting()
	var peers []unit.Validator
	for v := range unit.Validator(len(seats)) {
		if v != s.Self && seats[v].Power > 0 {
			peers = append(peers, v)
		}
	}
	var agreed unit.Hash
	vouchers, power := map[unit.Hash][]block.Endorsement{}, map[unit.Hash]int64{}
	count := func(hash unit.Hash, e block.Endorsement) {
		vouchers[hash] = append(vouchers[hash], e)
		if power[hash] += seats.PowerOf(e.Validator); power[hash] >= seats.OneHonest() {
			agreed, c.Signers = hash, vouchers[hash]
		}
	}
	if len(own) > 0 {
		count(unit.Sum(own), s.endorse(question, unit.Sum(own)))
	}
	if power[agreed] < enough {
		s.poll(ctx, request{Question: string(question), HashOnly: true}, peers, func(h heard) bool {
			wasHeard = true
			isOwnHash := len(h.Body) == len(agreed) && h.Signer.Validator == h.from
			if isOwnHash && signature.Verify(seats[h.from].Node(), block.VouchMessage(s.Genesis.ChainID, question, unit.Hash(h.Body)), h.Signer.Signature) {
				count(unit.Hash(h.Body), h.Signer)
			}
			return power[agreed] < enough
		})
	}
	if unit.Sum(own) == agreed {
		c.Answer = own
	}
	for _, i := range rand.Perm(len(c.Signers)) { // or quick liars would always come first
		if c.Answer != nil {
			break
		}
		s.poll(ctx, request{Question: string(question)}, []unit.Validator{c.Signers[i].Validator}, func(h heard) bool {
			if unit.Sum(h.Body) == agreed {
				c.Answer = h.Body
			}
			return false
		})
	}
	return c, wasHeard
}

// poll puts a request to some peers, and gives hear their replies until that returns false.
func (s *Service) poll(ctx context.Context, r request, peers []unit.Validator, hear func(heard) bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	p := &poll{request: r, hasReplied: make([]atomic.Bool, s.Room()), replies: make(chan heard, s.Room())}
	s.awaited.Store(p)
	defer s.awaited.Store(nil)
	owing := map[unit.Validator]bool{}
	for _, peer := range peers {
		if s.Control.Send(int(peer), mesh.KindAskVouch, r.Append(nil)) {
			owing[peer] = true
		}
	}
	for len(owing) > 0 {
		select {
		case h := <-p.replies:
			if owing[h.from] && !hear(h) {
				return
			}
			delete(owing, h.from)
		case <-ctx.Done():
			return
		}
	}
}

type request struct {
	Question string
	HashOnly bool
}

func (m *request) Append(b []byte) []byte {
	return wire.AppendBool(wire.AppendBytes(b, m.Question), m.HashOnly)
}

func (m *request) Read(r *wire.Reader) {
	m.Question, m.HashOnly = string(r.Bytes(maxQuestionBytes)), r.Bool()
}

// A reply has no body if its sender cannot tell.
type reply struct {
	request
	Body   []byte
	Signer block.Endorsement // of a hash
}

func (m *reply) Append(b []byte) []byte {
	return m.Signer.Append(wire.AppendBytes(m.request.Append(b), m.Body))
}

func (m *reply) Read(r *wire.Reader) {
	m.request.Read(r)
	m.Body = r.Bytes(maxAnswerBytes)
	m.Signer.Read(r)
}
