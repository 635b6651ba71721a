package follow

import (
	"context"
	"fmt"
	"io"
	"iter"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
)

const (
	// maxAsks bounds the requests that one upstream has yet to answer, and askWait how long it has for each.
	maxAsks = 24
	askWait = 5 * time.Second
	// leastProgress is one record of TLS.
	leastProgress = 16 << 10
)

// An exchange is a kind of request, with the kinds of message that answer and refuse it.
type exchange struct {
	answer, refusal mesh.Kind
	limit           int // on the bytes of the answer
}

var exchanges = map[mesh.Kind]exchange{
	mesh.KindWant:          {answer: mesh.KindOffer, limit: 1 << 20},
	mesh.KindGet:           {answer: mesh.KindChunk, limit: 1 << 20},
	mesh.KindGetSteps:      {answer: mesh.KindSteps, limit: 1 << 20},
	mesh.KindGetPage:       {answer: mesh.KindPage, limit: mesh.MaxMessage},
	mesh.KindAskVouch:      {answer: mesh.KindVouch, limit: mesh.MaxMessage},
	mesh.KindAskStatements: {answer: mesh.KindStatements, refusal: mesh.KindNoStatements, limit: mesh.MaxMessage},
}

func (u *upstream) ask(ctx context.Context, kind mesh.Kind, request []byte) ([]byte, error) {
	return u.call(ctx, askWait, askPath(kind), request, exchanges[kind].limit)
}

func askPath(kind mesh.Kind) string { return fmt.Sprint("/ask/", int(kind)) }

// download is call for an answer that holds up no other, and may be slow to come. It has askWait for each leastProgress bytes.
func (u *upstream) download(ctx context.Context, path string, request []byte, limit int) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	giveUp := time.AfterFunc(askWait, cancel)
	defer giveUp.Stop()
	response, err := u.open(ctx, path, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return readExactly(io.TeeReader(response.Body, &reprieve{timer: giveUp}), response.ContentLength, limit)
}

// A reprieve puts off a timer as bytes are written to it.
type reprieve struct {
	timer *time.Timer
	bytes int
}

func (r *reprieve) Write(p []byte) (int, error) {
	if r.bytes += len(p); r.bytes >= leastProgress {
		r.bytes = 0
		r.timer.Reset(askWait)
	}
	return len(p), nil
}

// Relay passes a downstream's request on to the source of blocks, and returns its answer or nil.
func (ups *Upstreams) Relay(ctx context.Context, kind mesh.Kind, request []byte) []byte {
	answer, err := ups.source.Load().ask(ctx, kind, request)
	if err != nil {
		return nil
	}
	return answer
}

// AskEach yields the answers of the upstreams to a request, which it puts to one after another.
func (ups *Upstreams) AskEach(ctx context.Context, kind mesh.Kind, request []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, u := range ups.all {
			if u.standing() == down {
				continue
			}
			if answer, err := u.ask(ctx, kind, request); err == nil && !yield(answer) {
				return
			}
		}
	}
}

// Mesh presents the upstreams as the peers of a mesh, so that packages recovery and outcomes serve an observer as
// they do a validator. Peers are numbered as the upstreams are. Only requests can
// be sent, and only their answers arrive.
func (ups *Upstreams) Mesh() mesh.Network {
	m := &upstreamMesh{ups: ups, handlers: map[mesh.Kind]func(int, []byte){}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	for range ups.all {
		m.asks = append(m.asks, make(chan struct{}, maxAsks))
	}
	return m
}

type upstreamMesh struct {
	ups      *Upstreams
	handlers map[mesh.Kind]func(from int, msg []byte)
	asks     []chan struct{} // by upstream: a token for each request that it has yet to answer

	ctx    context.Context
	cancel context.CancelFunc
	asking sync.WaitGroup
}

func (m *upstreamMesh) Handle(kind mesh.Kind, handler func(from int, msg []byte)) {
	m.handlers[kind] = handler
}

func (m *upstreamMesh) Send(to int, kind mesh.Kind, msg []byte) bool {
	x, known := exchanges[kind]
	if !known {
		return false
	}
	u := m.ups.all[to]
	select {
	case m.asks[u.index] <- struct{}{}:
	default:
		return false
	}
	m.asking.Go(func() {
		defer func() { <-m.asks[u.index] }()
		answer, err := u.download(m.ctx, askPath(kind), msg, x.limit)
		if err == nil {
			m.deliver(to, x.answer, answer)
		} else {
			m.deliver(to, x.refusal, msg)
		}
	})
	return true
}

func (m *upstreamMesh) deliver(from int, kind mesh.Kind, msg []byte) {
	if handler := m.handlers[kind]; handler != nil {
		handler(from, msg)
	}
}

func (m *upstreamMesh) Broadcast(kind mesh.Kind, msg []byte) {
	for to := range m.ups.all {
		m.Send(to, kind, msg)
	}
}

func (m *upstreamMesh) Connected(peer int) bool {
	return m.ups.all[peer].standing() != down
}

func (m *upstreamMesh) LastHeard(peer int) time.Time {
	if m.Connected(peer) {
		return time.Now()
	}
	return time.Time{}
}

func (m *upstreamMesh) Start()            {}
func (m *upstreamMesh) Queued(int) int    { return 0 }
func (m *upstreamMesh) Stats() mesh.Stats { return mesh.Stats{BytesReceived: m.ups.ReceivedBytes()} }

// Close waits for the handlers that are running. Nothing may be sent once it is called.
func (m *upstreamMesh) Close() error {
	m.cancel()
	m.asking.Wait()
	return nil
}
