// Package vouch gets an answer that no block proves. It is believed once validators with over a third of the power have
// given the same hash, since one of those is honest. Any of them may then send it.
package vouch

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	maxQuestionBytes = 64
	maxAnswerBytes   = 2 << 20
	// patience is how long the peers have for their hashes, and how long one of them has for the answer.
	patience = 2 * time.Second
)

// A Service is a validator's side of both asking and answering. One goroutine may ask.
type Service struct {
	peering.Node
	answer    func(ctx context.Context, question []byte) []byte
	answering []atomic.Bool // by peer
	awaited   atomic.Pointer[poll]
}

// A poll gathers the replies to one request. It takes one from each peer, so that none can crowd out another.
type poll struct {
	request
	hasReplied []atomic.Bool // by peer
	replies    chan heard
}

type heard struct {
	from unit.Validator
	body []byte
}

// New registers its messages with the meshes, which must not have started.
// answer gives the same bytes at every honest node that can tell, and otherwise none.
func New(node peering.Node, answer func(ctx context.Context, question []byte) []byte) *Service {
	s := &Service{Node: node, answer: answer, answering: make([]atomic.Bool, node.Room())}
	node.Control.Handle(mesh.KindAskVouch, mesh.Decoded(s.onRequest))
	node.Orders.Handle(mesh.KindVouch, mesh.Decoded(s.onReply))
	return s
}

// onRequest spends at most half of its time on any one peer.
func (s *Service) onRequest(from unit.Validator, r *request) {
	if !s.answering[from].CompareAndSwap(false, true) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		began := time.Now()
		m := reply{request: *r, Body: s.answer(ctx, []byte(r.Question))}
		if len(m.Body) > maxAnswerBytes {
			m.Body = nil
		} else if r.HashOnly && len(m.Body) > 0 {
			hash := unit.Sum(m.Body)
			m.Body = hash[:]
		}
		time.Sleep(time.Since(began))
		s.answering[from].Store(false)
		if s.Orders.Queued(int(from)) < maxAnswerBytes {
			s.Orders.Send(int(from), mesh.KindVouch, m.Append(nil))
		}
	}()
}

func (s *Service) onReply(from unit.Validator, m *reply) {
	if p := s.awaited.Load(); p != nil && p.request == m.request && p.hasReplied[from].CompareAndSwap(false, true) {
		p.replies <- heard{from, m.Body}
	}
}

// Ask returns no answer if too few vouch for one. It also reports whether any peer replied.
func (s *Service) Ask(ctx context.Context, question []byte) (answer []byte, wasHeard bool) {
	seats := s.Sitting()
	var peers []unit.Validator
	for v := range unit.Validator(len(seats)) {
		if v != s.Self && seats[v].Power > 0 {
			peers = append(peers, v)
		}
	}
	vouchers, power, agreed := map[string][]unit.Validator{}, map[string]int64{}, ""
	s.poll(ctx, request{Question: string(question), HashOnly: true}, peers, func(h heard) bool {
		hash := string(h.body)
		if wasHeard = true; len(hash) == len(unit.Hash{}) {
			vouchers[hash] = append(vouchers[hash], h.from)
			if power[hash] += seats[h.from].Power; power[hash] >= seats.OneHonest() {
				agreed = hash
			}
		}
		return agreed == ""
	})
	givers := vouchers[agreed]
	rand.Shuffle(len(givers), func(i, j int) { givers[i], givers[j] = givers[j], givers[i] }) // or quick liars would always come first
	for i := 0; i < len(givers) && answer == nil; i++ {
		s.poll(ctx, request{Question: string(question)}, givers[i:i+1], func(h heard) bool {
			if hash := unit.Sum(h.body); string(hash[:]) == agreed {
				answer = h.body
			}
			return false
		})
	}
	return answer, wasHeard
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
	Body []byte
}

func (m *reply) Append(b []byte) []byte { return wire.AppendBytes(m.request.Append(b), m.Body) }

func (m *reply) Read(r *wire.Reader) {
	m.request.Read(r)
	m.Body = r.Bytes(maxAnswerBytes)
}
