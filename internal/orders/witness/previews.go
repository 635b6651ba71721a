package witness

// This file gets a validator the body of a block that it has not matched in time; see words.go.
//
// One that trails asks at the first word, which is from the witness that is quickest and nearest. Any other asks a witness of
// its own region, once the block's sketch has come. The word may be a liar's, whose block costs a check in vain. So a peer
// whose preview did not commit is not asked on its own word for a long while.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// maxPreviewBytes keeps a body from holding up the control connection for long.
	maxPreviewBytes = 4 << 20
	// Between two commits a witness sends at most previewCopies bodies, and to one peer at most previewsEach.
	previewCopies, previewsEach = 8, 2
	// A peer is doubted for so long if its block did not commit, or if it sent none.
	doubtWrongFor, doubtSilentFor = 5 * time.Minute, 10 * time.Second
)

// A Previewer checks blocks that this validator has not matched, and has the bodies of those that it has; see package voter.
type Previewer interface {
	Preview(ctx context.Context, self unit.Validator, header block.Header, body []byte)
	Recall(ctx context.Context, body [32]byte) []byte
}

// previews is safe for concurrent use.
type previews struct {
	mu           sync.Mutex
	sought       []*sought                        // of the heights that have not been reviewed
	offers       []offer                          // the newest of each peer in this region, oldest first
	wanted       unit.Hash                        // the body that the newest sketch lacks
	doubtedUntil [genesis.MaxValidators]time.Time // by peer
	servedAt     unit.Height                      // of the head, when served was begun
	servedInAll  int
	served       [genesis.MaxValidators]uint8
}

// An offer is the word of a peer, who therefore has the body.
type offer struct {
	from   unit.Validator
	header *block.Header
}

// A sought is a body that has been asked for.
type sought struct {
	header    block.Header
	from      unit.Validator
	isVouched bool // when it was asked for
	hasCome   bool
}

type bodyHash struct{ hash unit.Hash }

func (m *bodyHash) Append(b []byte) []byte { return append(b, m.hash[:]...) }
func (m *bodyHash) Read(r *wire.Reader)    { r.Fill(m.hash[:]) }

type body struct{ encoded []byte }

func (m *body) Append(b []byte) []byte { return wire.AppendBytes(b, m.encoded) }
func (m *body) Read(r *wire.Reader)    { m.encoded = r.Bytes(maxPreviewBytes) }

// Recall returns the body that a sketch lacks, once this validator has matched it or a witness has sent it. It returns nil
// if ctx ends first.
func (s *Service) Recall(ctx context.Context, body [32]byte) []byte {
	s.timing.sketched(body, time.Now())
	if encoded := s.recallAtOnce(body); encoded != nil {
		return encoded
	}
	for _, o := range s.previews.want(body) {
		s.seekPreview(o.from, o.header, false)
	}
	return s.Previewer.Recall(ctx, body)
}

func (s *Service) recallAtOnce(body unit.Hash) []byte {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	return s.Previewer.Recall(ended, body)
}

// want notes the body that is needed now, and returns the offers of it.
func (p *previews) want(body unit.Hash) []offer {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wanted = body
	return slices.DeleteFunc(slices.Clone(p.offers), func(o offer) bool { return o.header.Body != body })
}

// offer notes a neighbour's word, and reports whether its body is needed now.
func (p *previews) offer(from unit.Validator, header *block.Header) (isWanted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.offers = append(slices.DeleteFunc(p.offers, func(o offer) bool { return o.from == from }), offer{from, header})
	return p.wanted == header.Body
}

// seekPreview asks for one body at each height on a single word, and for one more that f+2 vouch for if that has not come.
func (s *Service) seekPreview(from unit.Validator, header *block.Header, isVouched bool) {
	p := &s.previews
	p.mu.Lock()
	defer p.mu.Unlock()
	isEnough := func(asked *sought) bool {
		return asked.header.Height == header.Height && (!isVouched || asked.isVouched || asked.hasCome && asked.header == *header)
	}
	isDoubted := !isVouched && time.Now().Before(p.doubtedUntil[from])
	if isDoubted || slices.ContainsFunc(p.sought, isEnough) {
		return
	}
	p.sought = append(p.sought, &sought{header: *header, from: from, isVouched: isVouched})
	s.Control.Send(int(from), mesh.KindAskBody, (&bodyHash{header.Body}).Append(nil))
}

func (s *Service) onAskBody(from unit.Validator, m *bodyHash) {
	encoded := s.recallAtOnce(m.hash)
	if encoded != nil && len(encoded) <= maxPreviewBytes && s.previews.mayServe(from, s.Head.Load().Height) {
		s.Control.Send(int(from), mesh.KindBody, (&body{encoded}).Append(nil))
	}
}

func (p *previews) mayServe(peer unit.Validator, head unit.Height) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.servedAt != head {
		p.servedAt, p.servedInAll, p.served = head, 0, [genesis.MaxValidators]uint8{}
	}
	if p.servedInAll == previewCopies || p.served[peer] == previewsEach {
		return false
	}
	p.servedInAll++
	p.served[peer]++
	return true
}

func (s *Service) onBody(from unit.Validator, m *body) {
	live := s.serving.Load()
	if header, isAwaited := s.previews.take(from, m.encoded); isAwaited && live != nil && !s.witnessed.Load().isOwn(header.Hash()) {
		go s.Previewer.Preview(live.ctx, s.Self, header, m.encoded)
	}
}

// take returns the header of a body that was asked of that peer, unless another has sent it already.
func (p *previews) take(from unit.Validator, encoded []byte) (header block.Header, isAwaited bool) {
	hash := sync.OnceValue(func() unit.Hash { return unit.Sum(encoded) })
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.sought, func(asked *sought) bool { return asked.from == from && !asked.hasCome && asked.header.Body == hash() })
	if i < 0 {
		return header, false
	}
	header = p.sought[i].header
	isNews := !slices.ContainsFunc(p.sought, func(other *sought) bool { return other.hasCome && other.header == header })
	p.sought[i].hasCome = true
	return header, isNews
}

// review follows each block, whose ledger has that root. It doubts those who gave another, or gave nothing.
func (p *previews) review(height unit.Height, ledger unit.Hash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sought = slices.DeleteFunc(p.sought, func(asked *sought) bool {
		switch {
		case asked.header.Height != height:
		case asked.header.Ledger != ledger:
			p.doubtedUntil[asked.from] = time.Now().Add(doubtWrongFor)
		case !asked.hasCome && !asked.isVouched:
			p.doubtedUntil[asked.from] = time.Now().Add(doubtSilentFor)
		}
		return asked.header.Height <= height
	})
}
