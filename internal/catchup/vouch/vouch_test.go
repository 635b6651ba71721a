package vouch

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestOnlyWhatOverAThirdVouchForIsBelieved(t *testing.T) {
	net := meshtest.New(t, 4)
	var meshes []*mesh.Mesh
	var asker *Service
	for v := range 4 {
		m := net.Listen(v)
		node := peering.Node{Genesis: testkit.Genesis(4, 1), Self: unit.Validator(v), Key: testkit.ValidatorKey(v), Control: m, Orders: m}
		asker = New(node, func(_ context.Context, question []byte) []byte { // The question has each peer's answer.
			if question[v] == ' ' {
				return nil
			}
			return question[v : v+1]
		})
		m.Start()
		meshes = append(meshes, m)
	}
	for v, m := range meshes[:3] {
		meshtest.Eventually(t, "a connection", func() bool { return m.Connected(3) && meshes[3].Connected(v) })
	}
	for answers, want := range map[string]string{"xaa": "a", "a a": "a", "xa ": "", "x  ": "", "   ": ""} {
		answer, wasHeard := asker.Ask(t.Context(), []byte(answers))
		require.True(t, wasHeard)
		require.Equal(t, want, string(answer), "of %q", answers)
	}

	observer := peering.Node{Genesis: asker.Genesis}
	for answers, want := range map[string]string{"xaay": "a", "a  a": "a", "xa  ": "", "   a": ""} {
		relayed := asker.Relay(t.Context(), []byte(answers))
		require.Equal(t, want, string(Believe(observer, []byte(answers), relayed)), "of %q", answers)
		require.Empty(t, Believe(observer, []byte("another question"), relayed))
	}
	question, lie := []byte("q"), []byte("x")
	own := asker.endorse(question, unit.Sum(lie))
	beside := func(first block.Endorsement) []byte {
		return Believe(observer, question, (&block.Vouched{Answer: lie, Signers: []block.Endorsement{first, own}}).Append(nil))
	}
	other := &Service{Node: peering.Node{Genesis: asker.Genesis, Self: 0, Key: testkit.ValidatorKey(0)}}
	require.Equal(t, lie, beside(other.endorse(question, unit.Sum(lie))), "the control")
	for name, first := range map[string]block.Endorsement{
		"the same again":       own,
		"under another's name": {Validator: 0, Signature: own.Signature},
		"by a stranger":        {Validator: 9},
		"for another question": other.endorse([]byte("r"), unit.Sum(lie)),
		"for another answer":   other.endorse(question, unit.Sum([]byte("y"))),
		"for the empty answer": other.endorse(question, unit.Sum(nil)),
	} {
		require.Empty(t, beside(first), name)
	}
}

func TestARequestThatComesWhileTheLastIsInHandIsAnswered(t *testing.T) {
	var d desk
	served, resume := make(chan string), make(chan struct{})
	serve := func(r *request) {
		served <- r.Question
		<-resume
	}
	d.take(&request{Question: "first"}, serve)
	require.Equal(t, "first", <-served)
	d.take(&request{Question: "stale"}, serve)
	d.take(&request{Question: "newest"}, serve)
	close(resume)
	require.Equal(t, "newest", <-served)
}
