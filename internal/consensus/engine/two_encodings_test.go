package engine

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A reencoder is one lying proposer. Once, it gives its victims the same block as
// everyone else, with an unknown protobuf field added to the bytes. The block's
// hash is the same, and the hash of its parts is not.
type reencoder struct {
	p2p.Reactor
	key     ed25519.PrivateKey
	victims []p2p.ID
	from    int64  // the first height at which to lie
	extra   []byte // what it adds to the block

	mu       sync.Mutex
	proposal *cmtproto.Proposal
	told     atomic.Int64 // the height of the lie
}

type reencodedPeer struct {
	p2p.Peer
	liar *reencoder
}

func (r *reencoder) AddPeer(peer p2p.Peer) {
	if slices.Contains(r.victims, peer.ID()) {
		peer = reencodedPeer{peer, r}
	}
	r.Reactor.AddPeer(peer)
}

func (p reencodedPeer) TrySend(e p2p.Envelope) bool {
	r := p.liar
	r.mu.Lock()
	defer r.mu.Unlock()
	switch m := e.Message.(type) {
	case *cmtcons.Proposal:
		if r.proposal == nil && m.Proposal.Height >= r.from {
			r.proposal = &m.Proposal
		}
		if roundOf(r.proposal) == roundOf(&m.Proposal) {
			return true
		}
	case *cmtcons.BlockPart:
		if roundOf(r.proposal) == roundOf(m) { // the test's blocks have one part
			parts := types.NewPartSetFromData(slices.Concat(m.Part.Bytes, r.extra), types.BlockPartSizeBytes)
			other, header := *r.proposal, parts.Header()
			other.BlockID.PartSetHeader = header.ToProto()
			other.Signature = ed25519.Sign(r.key, types.ProposalSignBytes("test", &other))
			head, rest := messagesOf(&other, parts)
			r.told.Store(m.Height)
			return p.Peer.TrySend(head) && p.Peer.TrySend(rest[0])
		}
	}
	return p.Peer.TrySend(e)
}

// One liar among seven. No honest validator may stop, and one that does must come back.
func TestTwoEncodingsOfOneBlockStopNobody(t *testing.T) {
	reencodeForTwoOfSeven(t, []byte{15 << 3, 1})
}

// The control: the liar signs the victims' proposal again, but leaves the bytes as they are.
func TestOneEncodingOfOneBlockStopsNobody(t *testing.T) {
	reencodeForTwoOfSeven(t, nil)
}

func reencodeForTwoOfSeven(t *testing.T, extra []byte) {
	const n, liar = 7, 0
	victims, others := []int{5, 6}, []int{1, 2, 3, 4}
	w := newNetwork(t, n)
	r := &reencoder{key: testKey(liar), from: 5, extra: extra}
	for _, v := range victims {
		r.victims = append(r.victims, w.configs[v].peerID(v))
	}
	w.configs[liar].Tap = func(honest p2p.Reactor) p2p.Reactor { r.Reactor = honest; return r }
	w.start(w.all()...)
	await(t, "the lie", func() bool { return r.told.Load() > 0 })
	w.reach(int(r.told.Load())+2, others...)

	for _, v := range victims {
		for life := 0; life < 4; life++ {
			select {
			case err := <-w.engines[v].Failed():
				reason, _, _ := strings.Cut(err.Error(), "\n")
				t.Errorf("honest validator %d, after %d restarts: %s", v, life, reason)
				w.engines[v].Stop()
				w.start(v)
			case <-time.After(3 * time.Second):
				life = 4
			}
		}
	}
	w.engines[liar].Stop()
	time.Sleep(time.Second)
	before := w.apps[others[0]].height()
	if time.Sleep(20 * time.Second); w.apps[others[0]].height() == before {
		t.Errorf("with the one liar gone, the chain has stayed at height %d for 20 s", before)
	}
}
