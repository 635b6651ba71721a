package follow

import (
	"crypto/ed25519"
	"testing"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnObserverGoesByTheNewestCutIfTheVotesArePostdated(t *testing.T) {
	const ms, hour = time.Millisecond, time.Hour
	for name, c := range map[string]struct {
		cut, block, voted time.Duration // from now
		current           bool
	}{
		"control: only empty blocks for an hour":   {cut: -hour, block: -300 * ms, voted: -50 * ms, current: true},
		"control: an old block":                    {cut: -hour, block: -hour, voted: -hour + 250*ms},
		"control: its own clock is an hour slow":   {cut: hour, block: hour, voted: hour + 250*ms},
		"some validators' clocks are ahead":        {cut: -400 * ms, block: -300 * ms, voted: hour, current: true},
		"the votes inherit their date":             {cut: -400 * ms, block: hour, voted: hour + ms, current: true},
		"an old block, whose date has come by now": {cut: -hour, block: -ms, voted: 0},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				now, g := time.Now(), testkit.Genesis(1, 1)
				g.Time = now.Add(c.cut)
				state, key := ledger.New(g), g.Validators[0].Key
				f := NewFollower(FollowerConfig{
					Genesis:   g,
					Commits:   engine.NewCommits(g.ChainID, []engine.Validator{{PubKey: key[:], Power: 1}}),
					Head:      watch.New(voter.Head{State: state}),
					Apply:     func(engine.Decided, *ledger.Result) error { return nil },
					JumpAfter: 1 << 20,
				})
				b := Block{Commit: firstCommit(t, state.Root(), now.Add(c.block), now.Add(c.voted))}
				if _, err := f.onBlock(t.Context(), b.Append(nil)); err != nil {
					t.Fatal(err)
				}
				if f.Behind() == c.current {
					t.Errorf("it takes the block to be %v old, and Behind is %v", f.Delay(), f.Behind())
				}
			})
		})
	}
}

// firstCommit is the signed header of an empty first block, on a chain of one validator.
func firstCommit(t *testing.T, rootBefore unit.Hash, dated, voted time.Time) []byte {
	key := testkit.ValidatorKey(0)
	validator := cmt.NewValidator(cmted25519.PrivKey(key).PubKey(), 1)
	header := &cmt.Header{
		ChainID: testkit.ChainID, Height: 1, Time: dated, AppHash: rootBefore[:], DataHash: cmt.Txs{}.Hash(),
		ProposerAddress: validator.Address, ValidatorsHash: cmt.NewValidatorSet([]*cmt.Validator{validator}).Hash(),
	}
	header.Version.Block = version.BlockProtocol
	id := cmt.BlockID{Hash: header.Hash(), PartSetHeader: cmt.PartSetHeader{Total: 1, Hash: header.Hash()}}
	vote := &cmt.Vote{Type: cmtproto.PrecommitType, Height: 1, BlockID: id, Timestamp: voted, ValidatorAddress: validator.Address}
	vote.Signature = ed25519.Sign(key, cmt.VoteSignBytes(testkit.ChainID, vote.ToProto()))
	commit := &cmt.Commit{Height: 1, BlockID: id, Signatures: []cmt.CommitSig{vote.CommitSig()}}
	encoded, err := (&cmt.SignedHeader{Header: header, Commit: commit}).ToProto().Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

// In a short overload every honest upstream answers late. A liar does no work, and so is prompt.
// It then has all the orders, and drops them.
func TestALiarThatAloneIsPromptCannotKeepTheOrdersOrTheBlocks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, _ := trackedCancel(t, 3, nil)
		liar, honest := f.ups.all[0], f.ups.all[1:]
		for _, u := range f.ups.all {
			u.roundTrip.Store(int64(time.Millisecond))
		}
		for range 4 {
			time.Sleep(900 * time.Millisecond)
			for _, u := range honest {
				f.ups.noteOrdersTook(u, 900*time.Millisecond)
			}
		}
		if !f.ups.hasOther(liar) {
			t.Error("the observer would stay with the liar, however late its blocks came")
		}

		var lastSwallowed time.Duration
		began := time.Now()
		for nonce := range unit.ID(100) {
			time.Sleep(250 * time.Millisecond)
			f.route([]*parcel{{Envelope: testkit.Sign(testkit.Key("ana"), 10+nonce, placement)}})
			for _, p := range f.queues[liar.index].takeAll() {
				f.tracker.sent(liar, []*parcel{p}, verdicts{nil}, time.Now())
				if !p.HasCancel() {
					lastSwallowed = time.Since(began)
				}
			}
			f.Took(unit.TimeOf(time.Now()), nil)
		}
		if lastSwallowed > 5*time.Second {
			t.Errorf("the liar has dropped every order for %v, and is still given them", lastSwallowed)
		}
	})
}
