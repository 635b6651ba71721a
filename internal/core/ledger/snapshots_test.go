package ledger_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A poll is a chain whose blocks carry only votes. A voter checks each from its bytes.
type poll struct {
	t      *testing.T
	g      *genesis.Genesis
	state  *ledger.State
	height unit.Height
}

func newPoll(t *testing.T, validators int, protocol genesis.Protocol) *poll {
	g := testkit.Genesis(validators, 1)
	g.Upgrade.Founding = protocol
	return &poll{t: t, g: g, state: ledger.New(g), height: 100_000}
}

func snapshotAt(height unit.Height) block.Snapshot {
	return block.Snapshot{Height: height, Chunks: block.List{Root: unit.Hash{byte(height)}, Count: 1}}
}

func (p *poll) vote(s block.Snapshot, voters ...unit.Validator) *block.Block {
	var votes []block.SnapshotVote
	for _, v := range voters {
		votes = append(votes, block.SnapshotVote{Validator: v, Snapshot: s})
	}
	p.height++
	d := p.state.Begin(p.height, p.state.Time()+unit.Second, p.state.NextCut())
	d.Open(nil, nil)
	d.CountVotes(votes)
	d.NoteFarTarget()
	r := d.Seal()
	b, err := block.Decode(block.Txs(&r.Header, r.EncodedBody, nil))
	require.NoError(p.t, err)
	checked, err := p.state.Check(p.height, b)
	require.NoError(p.t, err)
	p.state = checked.State
	return b
}

func (p *poll) has(s block.Snapshot) bool { return p.state.HasSnapshot(s.Height, s.Chunks) }

func (p *poll) reload() {
	disk := map[string][]byte{}
	p.state.Changes(nil, func(key, value []byte) { disk[string(key)] = slices.Clone(value) })
	loaded, err := ledger.Load(p.g, func(yield func(key, value []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(disk)) {
			yield([]byte(key), disk[key])
		}
	})
	require.NoError(p.t, err)
	require.Equal(p.t, p.state.Root(), loaded.Root())
	p.state = loaded
}

func TestASnapshotIsRecordedOnTheVotesOfOverAThird(t *testing.T) {
	p, s := newPoll(t, 7, genesis.Protocol4), snapshotAt(8)
	other := s
	other.Chunks.Root[1]++
	p.vote(s, 0, 0, 1, 7)
	p.vote(s, 0, 1)
	p.vote(other, 2, 3)
	require.False(t, p.has(s) || p.has(other))
	p.reload()
	p.vote(s, 6)
	p.reload()
	require.True(t, p.has(s) && !p.has(other))
	require.Len(t, p.vote(s, 4).Body.Closed, 1, "a vote of no use is left out")

	future := snapshotAt(p.height + 1)
	p.vote(future, 0, 1, 2)
	require.False(t, p.has(future))
}

func TestProtocol3RecordsNoSnapshot(t *testing.T) {
	p, s := newPoll(t, 4, genesis.Protocol3), snapshotAt(8)
	require.Len(t, p.vote(s, 0, 1, 2, 3).Body.Closed, 1)
	require.False(t, p.has(s))
}

func TestALiarsVotesCrowdOutNobodyElses(t *testing.T) {
	p, s := newPoll(t, 4, genesis.Protocol4), snapshotAt(8)
	p.vote(s, 1)
	for h := range unit.Height(100) {
		p.vote(snapshotAt(1000+h), 0)
	}
	p.reload() // which fails if too many are open
	p.vote(s, 2)
	require.True(t, p.has(s))
}

func TestASnapshotStaysRecordedUntilEightMoreAre(t *testing.T) {
	p, first := newPoll(t, 4, genesis.Protocol4), snapshotAt(256)
	p.vote(first, 0, 1)
	for later := range unit.Height(8) {
		p.reload()
		require.True(t, p.has(first), "after %d more", later)
		p.vote(snapshotAt(1024+256*later), 0, 1)
	}
	require.False(t, p.has(first))
}

func TestVotesThatABlockHasNoRoomForCountInTheNext(t *testing.T) {
	const validators = 300
	p, s := newPoll(t, validators, genesis.Protocol4), snapshotAt(8)
	var all []unit.Validator
	for v := range unit.Validator(validators) {
		all = append(all, v)
	}
	p.vote(s, all...)
	require.False(t, p.has(s))
	p.vote(s, all...)
	require.True(t, p.has(s))
}

func TestAVoterRefusesVotesThatTheLedgerWouldLeaveOut(t *testing.T) {
	p := newPoll(t, 4, genesis.Protocol4)
	parent := p.state
	honest := p.vote(snapshotAt(8), 0)
	for length := range len(honest.Body.Closed) {
		b := *honest
		b.Body.Closed = append(slices.Clone(honest.Body.Closed[:length]), 0xff)
		_, err := parent.Check(p.height, &b)
		require.Error(t, err, "with the first %d bytes", length)
	}
}
