package backfill

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func signHashes(v int, g getPage, hashes page) signedHashes {
	m := signedHashes{Question: g, Hashes: hashes}
	m.Signer = block.Endorsement{Validator: unit.Validator(v), Signature: signature.Sign(testkit.ValidatorKey(v), m.signed(testkit.ChainID))}
	return m
}

// relay starts an upstream that gives true items, and answers a question for hashes with what gather returns.
func (p *past) relay(upstream int, gather func(getPage) gathered) {
	m := p.net.Listen(upstream)
	newPager(p.config(upstream, m), p.Archive, p.Txs, 4).serving.Store(true)
	m.Handle(mesh.KindGetHashes, mesh.Decoded(func(from unit.Validator, g *getPage) {
		all := gather(*g)
		m.Send(int(from), mesh.KindHashes, all.Append(nil))
	}))
	m.Start()
	p.peers[upstream] = m
}

// agents starts three of four validators on a mesh of their own. The first of the four is connected and silent.
func (p *past) agents() (last *Backfill) {
	net := meshtest.New(p.t, 4)
	var meshes []*mesh.Mesh
	for v := range 4 {
		m := net.Listen(v)
		if v > 0 {
			node := p.config(v, m)
			node.Key = testkit.ValidatorKey(v)
			last = New(node, p.Archive, p.Txs, 4)
			last.serving.Store(true)
		}
		m.Start()
		meshes = append(meshes, m)
	}
	for v, m := range meshes[:3] {
		meshtest.Eventually(p.t, "a connection", func() bool { return m.Connected(3) && meshes[3].Connected(v) })
	}
	return last
}

// Bug 400.
func TestAnObserverGetsTheFinishedOrdersOfProtocol1ThroughOneUpstream(t *testing.T) {
	p := newUpgradedPast(t, archive.Options{}, pastBlocks/2)
	agent := p.agents()
	p.relay(0, func(g getPage) gathered {
		all, err := wire.Decode[gathered](agent.AnswerGetHashes(t.Context(), g.Append(nil)))
		if err != nil {
			t.Error(err)
			return nil
		}
		return *all
	})
	p.awaitAllSought(p.fillFrom(1))
	p.mustHave(2, archive.Statements, archive.Terms, archive.Endings)
}

// An observer's upstreams have no voting power, however many of them agree. One validator signs, and two are needed.
func TestAnObserverTakesOnlyWhatBlocksOrEnoughValidatorsProve(t *testing.T) {
	const upgrade = pastBlocks / 2
	for name, second := range map[string]func(first signedHashes) signedHashes{
		"the same signer twice": func(m signedHashes) signedHashes { return m },
		"no validator":          func(m signedHashes) signedHashes { return signHashes(4, m.Question, m.Hashes) },
		"another's signature": func(m signedHashes) signedHashes {
			m.Signer.Validator = 1
			return m
		},
		"an answer about other blocks": func(m signedHashes) signedHashes {
			m.Question.To++
			return signHashes(1, m.Question, m.Hashes)
		},
		"a signature of other hashes": func(m signedHashes) signedHashes {
			m.Signer = signHashes(1, m.Question, nil).Signer
			return m
		},
		"a validator that disagrees": func(m signedHashes) signedHashes {
			return signHashes(1, m.Question, page{bytes.Repeat([]byte{1}, len(unit.Hash{}))})
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newUpgradedPast(t, archive.Options{}, upgrade)
			var questions atomic.Int32
			for upstream := range 3 {
				p.relay(upstream, func(g getPage) gathered {
					questions.Add(1)
					first := signHashes(0, g, pageOf(p.Archive, p.Txs, &g))
					return gathered{first, second(first)}
				})
			}
			b := p.fillFrom(3)
			meshtest.Eventually(t, "each upstream to be asked twice", func() bool {
				return questions.Load() > 6 || !b.Status().IsUnfinished(pastBlocks+1)
			})
			p.mustHave(2, archive.Statements)
			p.mustHave(upgrade, archive.Terms, archive.Endings)
			if p.has(archive.Terms, upgrade-1) || p.has(archive.Endings, upgrade-1) {
				t.Error("it took its upstreams' word")
			}
		})
	}
}

func TestAnObserverGivesUpWhatTooFewValidatorsKnowAndSaysSo(t *testing.T) {
	p := newProtocol1Past(t, archive.Options{})
	p.relay(0, func(g getPage) (all gathered) {
		for v := range 3 {
			all = append(all, signHashes(v, g, make(page, g.To-g.From+1)))
		}
		return all
	})
	if got, want := p.awaitAllSought(p.fillFrom(1)).Unvouched, unit.Height(pastBlocks+1); got != want {
		t.Errorf("the newest block whose finished orders it has given up is %d, want %d", got, want)
	}
}
