package witness

// This file gets a validator that trails the body of a block before that is proposed; see words.go.
//
// The first word is from the witness that is quickest and nearest, so that one is asked. It may be a liar's, whose block
// costs a check in vain. So a peer whose preview did not commit is not asked on its own word for a long while.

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
	doubtedUntil [genesis.MaxValidators]time.Time // by peer
	servedAt     unit.Height                      // of the head, when served was begun
	servedInAll  int
	served       [genesis.MaxValidators]uint8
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

// seekPreview asks for one body at each height on a single word, and for one more that f+2 vouch for if that has not come.
func (s *Service) seekPreview(from unit.Validator, header *block.Header, isVouched bool) {
	p := &s.previews
	p.mu.Lock()
	defer p.mu.Unlock()
	isEnough := func(asked *sought) bool {
		return asked.header.Height == header.Height && (!isVouched || asked.isVouched || asked.hasCome && asked.header == *header)
	}
	isDoubted := !isVouched && time.Now().Before(p.doubtedUntil[from])
	if s.Previewer == nil || isDoubted || slices.ContainsFunc(p.sought, isEnough) {
		return
	}
	p.sought = append(p.sought, &sought{header: *header, from: from, isVouched: isVouched})
	s.Control.Send(int(from), mesh.KindAskBody, (&bodyHash{header.Body}).Append(nil))
}

func (s *Service) onAskBody(from unit.Validator, m *bodyHash) {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	if s.Previewer == nil {
		return
	}
	encoded := s.Previewer.Recall(ended, m.hash)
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
