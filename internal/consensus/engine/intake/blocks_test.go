package intake

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// A rig is a Blocks that passes things on only when the test asks what it has to pass on.
type rig struct {
	*chain
	*Blocks
	proposals, parts, refusals int
	failedRounds               []int32
}

func newRig(c *chain) *rig {
	r := &rig{chain: c}
	r.Blocks = NewBlocks(c.Rules, Outlets{
		Proposal: func(*types.Proposal, [][]byte, types.EvidenceList) { r.proposals++ },
		Block:    func(_ *types.Block, parts *types.PartSet) { r.parts += int(parts.Total()) },
		Refused:  func(*types.Proposal, []byte, error) { r.refusals++ },
		Failed: func(p *types.Proposal, _ [][]byte, _ *types.PartSet) {
			r.failedRounds = append(r.failedRounds, p.Round)
		},
	})
	return r
}

func (r *rig) expectPassedOn(t *testing.T, when string, proposals, parts, refusals int) {
	t.Helper()
	r.proposals, r.parts, r.refusals = 0, 0, 0
	r.passOn()
	got := [3]int{r.proposals, r.parts, r.refusals}
	expect(t, when+": proposals, parts and refusals", got, [3]int{proposals, parts, refusals})
}

// threeParts returns the hash and the parts of a valid block.
func (r *rig) threeParts(name any) ([]byte, *types.PartSet) {
	block := r.block(testHeight, fmt.Append(make([]byte, 2*partBytes), name))
	return block.Hash(), split(encode(block))
}

func (r *rig) offer(round int32, hash []byte, parts *types.PartSet) {
	r.AddProposal(r.propose(round, hash, parts), r.keys[0].PubKey())
}

func (r *rig) send(parts *types.PartSet, indexes ...int) {
	for _, i := range indexes {
		r.AddPart(testHeight, parts.GetPart(i))
	}
}

func (r *rig) collect(parts *types.PartSet) *types.PartSet {
	empty := types.NewPartSetFromHeader(parts.Header())
	r.Collecting(testHeight, empty)
	return empty
}

func TestNothingPassesUntilTheBlockIsWhole(t *testing.T) {
	r := newRig(newChain(4))
	hash, parts := r.threeParts("a")
	_, stray := r.threeParts("b")
	r.offer(0, hash, parts)
	r.send(parts, 1, 0, 1)
	r.send(stray, 2)
	r.expectPassedOn(t, "with a part missing", 0, 0, 0)
	_, held := r.Partial(testHeight, 0)
	expect(t, "parts to share", len(held), 2)

	r.send(parts, 2)
	r.expectPassedOn(t, "when whole", 1, 0, 0)
	collected := r.collect(parts)
	r.expectPassedOn(t, "when CometBFT collects it", 0, 3, 0)
	r.Collecting(testHeight, collected)
	r.offer(0, hash, parts)
	r.send(parts, 0, 1, 2)
	r.expectPassedOn(t, "when all comes again", 0, 0, 0)
	expect(t, "spoiled", r.Spoiled(testHeight, 0), false)

	r.offer(1, hash, parts)
	r.collect(parts)
	r.expectPassedOn(t, "when it is proposed again", 1, 3, 0)
}

func TestAForgedProposalTakesNoPlace(t *testing.T) {
	r := newRig(newChain(4))
	hash, parts := r.threeParts("forged")
	r.AddProposal(r.propose(0, hash, parts), r.keys[1].PubKey())
	r.send(parts, 0, 1, 2)
	r.expectPassedOn(t, "forged", 0, 0, 0)

	hash, parts = r.threeParts("real")
	r.offer(0, hash, parts)
	r.send(parts, 0, 1, 2)
	r.expectPassedOn(t, "real", 1, 0, 0)
	expect(t, "spoiled", r.Spoiled(testHeight, 0), false)
}

func TestABadProposalSpoilsItsRound(t *testing.T) {
	r := newRig(newChain(4))
	hash, parts := r.threeParts("a")
	padded := split(append(Join(parts), 15<<3, 1))
	r.offer(0, hash, padded)
	r.send(padded, 0, 1, 2)
	r.collect(padded)
	r.expectPassedOn(t, "padded, even if CometBFT asks for it", 0, 0, 1)

	r.offer(1, idOf("another header").Hash, parts)
	r.send(parts, 0, 1, 2)
	r.expectPassedOn(t, "under another hash", 0, 0, 1)

	for _, name := range []string{"b", "c"} {
		hash, parts := r.threeParts(name)
		r.offer(2, hash, parts)
	}
	for round := range int32(4) {
		expect(t, fmt.Sprint("round ", round, " spoiled"), r.Spoiled(testHeight, round), round < 3)
	}
}

func TestAFailedRoundsBlockIsExaminedOnce(t *testing.T) {
	r := newRig(newChain(4))
	propose := func(round int32) {
		hash, parts := r.threeParts(round)
		r.offer(round, hash, parts)
		r.send(parts, 0, 1, 2)
	}
	expectExamined := func(when, rounds string) {
		t.Helper()
		r.passOn()
		expect(t, when, fmt.Sprint(r.failedRounds), rounds)
	}
	propose(0)
	expectExamined("while the round is open", "[]")
	r.BeginRound(testHeight, 2)
	expectExamined("when it is over", "[0]")
	propose(1)
	expectExamined("when a block comes after its round", "[0 1]")
	propose(2)
	r.Rejected(testHeight, 2)
	r.BeginRound(testHeight, 3)
	expectExamined("when the app has rejected one already", "[0 1]")
}

func TestAQuorumsBlockNeedsNoProposal(t *testing.T) {
	r := newRig(newChain(4))
	hash, held := r.threeParts("held")
	r.offer(0, hash, held)
	r.send(held, 0, 1, 2)
	r.expectPassedOn(t, "the block that was proposed here", 1, 0, 0)

	_, decided := r.threeParts("decided")
	r.collect(decided)
	r.send(decided, 0, 1)
	r.expectPassedOn(t, "with a part missing", 0, 0, 0)
	expect(t, "stranded", r.Stranded(), true)
	r.send(decided, 2)
	r.expectPassedOn(t, "when whole", 0, 3, 0)
	expect(t, "stranded", r.Stranded(), false)
}

func TestFewBlocksAreKept(t *testing.T) {
	r := newRig(newChain(4))
	_, decided := r.threeParts("decided")
	r.collect(decided)
	for _, round := range []int32{5, 1, 9, 7, 8, 2, 3} {
		hash, parts := r.threeParts(round)
		r.offer(round, hash, parts)
		r.send(parts, 0, 1)
	}
	var kept []int32
	for _, o := range r.offers {
		kept = append(kept, o.proposal.Round)
	}
	if !slices.Equal(kept, []int32{7, 8, 9}) {
		t.Errorf("kept rounds %v", kept)
	}
	r.send(decided, 0, 1, 2)
	r.expectPassedOn(t, "the quorum's block", 0, 3, 0)
	r.Collecting(testHeight+1, nil)
	expect(t, "blocks at the next height", len(r.assemblies()), 0)
}

func TestARecalledBlockNeedsNoParts(t *testing.T) {
	c := newChain(4)
	body := make([]byte, 2*partBytes)
	block := c.block(testHeight, body)
	pieces, parts := must(comet.Encode(block)), split(encode(block))
	steps := map[rune]func(*rig){
		'r': func(r *rig) { expect(t, "recalled", r.Recalled(testHeight, parts.Header(), pieces) != nil, true) },
		'p': func(r *rig) { r.offer(0, block.Hash(), parts) },
		'c': func(r *rig) { r.collect(parts) },
		's': func(r *rig) { r.send(parts, 1) },
	}
	for _, order := range []string{"rpc", "rcp", "prc", "psrc", "crp", "cpsr"} {
		r := newRig(c)
		r.BeginRound(testHeight-1, 0)
		for _, step := range order {
			steps[step](r)
		}
		r.expectPassedOn(t, order, 1, 3, 0)
		expect(t, order+": the body is shared", &r.recalled.decoded.Txs[0][0], &body[0])
		r.BeginRound(testHeight+1, 0)
		expect(t, order+": kept at the next height", r.recalled, nil)
	}
}

func TestARecalledBlockMeetsTheSameRules(t *testing.T) {
	r := newRig(newChain(4))
	hash, parts := r.threeParts("a")
	padded := comet.Pieces{Join(parts), {15 << 3, 1}}
	expect(t, "other bytes than were proposed", r.Recalled(testHeight, parts.Header(), padded), nil)
	r.offer(0, hash, parts)
	r.expectPassedOn(t, "other bytes than were proposed", 0, 0, 0)

	paddedParts := comet.Split(padded...)
	r.Recalled(testHeight, paddedParts.Header(), padded)
	r.offer(1, hash, paddedParts)
	r.collect(paddedParts)
	r.expectPassedOn(t, "padded", 0, 0, 1)
}

// BenchmarkIntake is all that the intake does for a block of the peak's size among 60 validators.
func BenchmarkIntake(b *testing.B) {
	c := newChain(60)
	for _, size := range []int{0, 1 << 20} {
		block := c.block(testHeight, make([]byte, size))
		parts := split(encode(block))
		proposal := c.propose(0, block.Hash(), parts)
		b.Run(fmt.Sprint("bytes=", size), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				r := newRig(c)
				r.AddProposal(proposal, c.keys[0].PubKey())
				for i := range int(parts.Total()) {
					r.send(parts, i)
				}
				r.collect(parts)
				r.passOn()
				if r.parts == 0 {
					b.Fatal("the block did not pass")
				}
			}
		})
	}
}
