package client

// This file is the half of a session that carries envelopes. Each request has a tag, so that its answer need not wait for earlier ones.

import (
	"context"
	"slices"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// A request is some envelopes in line on a session.
type request struct {
	message   *halyardv1.SubmitRequest
	envelopes []*envelope.Envelope
	answer    chan *halyardv1.SubmitResponse
}

// enqueue does not wait, even for the session to open.
func (s *session) enqueue(envelopes []*envelope.Envelope, isBackup bool) *request {
	r := &request{submitRequest(envelopes, isBackup), envelopes, make(chan *halyardv1.SubmitResponse, 1)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastTag++
	r.message.Tag = s.lastTag
	s.awaited = append(s.awaited, r)
	s.unsent = append(s.unsent, r)
	if !s.isWriting {
		s.isWriting = true
		go s.writeRequests()
	}
	return r
}

// writeRequests returns once no request is in line.
func (s *session) writeRequests() {
	select {
	case <-s.opened:
	case <-s.life.Done():
		return
	}
	for r := s.takeUnsent(); r != nil; r = s.takeUnsent() {
		if s.socket == nil {
			continue
		}
		data, err := proto.Marshal(r.message)
		if err == nil {
			err = s.socket.Write(context.Background(), websocket.MessageBinary, data) // closing the socket ends it
		}
		if err != nil {
			s.close()
		}
	}
}

func (s *session) takeUnsent() *request {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isWriting = len(s.unsent) > 0; !s.isWriting {
		return nil
	}
	r := s.unsent[0]
	s.unsent[0] = nil
	s.unsent = s.unsent[1:]
	return r
}

// failsToOpen waits for the session to open. If it reports true, none of its requests has left.
func (s *session) failsToOpen(ctx context.Context) bool {
	select {
	case <-s.opened:
		return s.socket == nil
	case <-ctx.Done():
		return false
	}
}

func (s *session) await(ctx context.Context, r *request) (Receipts, error) {
	select {
	case response := <-r.answer:
		return receiptsFor(r.envelopes, response)
	case <-ctx.Done():
		return Receipts{}, ctx.Err()
	case <-s.ended:
	}
	if len(r.answer) > 0 { // it came just before the end
		return receiptsFor(r.envelopes, <-r.answer)
	}
	return Receipts{}, errStreamEnded
}

// deliver hands each response to the request with its tag. A node that gives no tags answers the oldest.
func (s *session) deliver(responses []*halyardv1.SubmitResponse) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, response := range responses {
		i := slices.IndexFunc(s.awaited, func(r *request) bool { return response.Tag == 0 || response.Tag == r.message.Tag })
		if i < 0 {
			return badProof("an answer came to no request")
		}
		s.awaited[i].answer <- response
		s.awaited = slices.Delete(s.awaited, i, i+1)
	}
	return nil
}
