package match_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func checkpointOf(t *testing.T, m *match.Matcher) []byte {
	var saved bytes.Buffer
	checkpoint := m.Checkpoint()
	defer checkpoint.Release()
	_, err := checkpoint.WriteTo(&saved)
	require.NoError(t, err)
	return saved.Bytes()
}

// A book lets go of an old ID when it gets round to it, and a restored book never had it. So no horizon may come back over one.
func TestALateRequestCannotReachBackOverAnIDThatWasUsedWithNoAccount(t *testing.T) {
	v := newWalletVenue(t)
	var crowd []*envelope.Envelope // in the key's shard, which the book then takes long to go round
	for i := range 4000 {
		stranger := unit.Address{wallet("key")[0], byte(i), byte(i >> 8)}
		seal := envelope.Seal{Signer: stranger, Account: stranger, Nonce: unit.ID(v.time), Count: 1}
		crowd = append(crowd, &envelope.Envelope{Seal: seal, Actions: []envelope.Action{testkit.Deposit(1, stranger, 1)}})
	}
	v.commit(v.request("mal", approve("key")))
	freedAt := v.time
	v.want("its approval of itself", v.requestAt(freedAt+v.g.Rules.NonceAhead-unit.Millisecond, "key", "key", approve("key")), "done")
	v.want("the deposit", v.sign("courier", testkit.Deposit(1, wallet("key"), 50_000*unit.USD)), "done")
	v.commitPastTheGate(crowd...)
	for v.time < freedAt+v.g.Rules.NonceBehind+v.g.Rules.NonceAhead+unit.Second {
		v.time += unit.Second - v.g.Rules.BlockInterval
		v.commit()
	}
	restored, err := match.Restore(v.g, bytes.NewReader(checkpointOf(t, v.matcher)))
	require.NoError(t, err)

	late := v.requestAt(freedAt+v.g.Rules.NonceAhead+unit.Millisecond, "key", "key", bid)
	restored.Run(v.state, match.Input{Height: v.height, Time: v.time, Cut: v.state.Cut(), Reports: v.reports(), Envelopes: []*envelope.Envelope{late}})
	restored.Commit()
	v.commitPastTheGate(late)
	require.True(t, bytes.Equal(checkpointOf(t, v.matcher), checkpointOf(t, restored)), "the checkpoints differ")
}
