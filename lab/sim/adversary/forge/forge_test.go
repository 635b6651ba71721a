package forge

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"slices"
	"testing"
	"time"

	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The engine's channels are held against Kinds whenever the adversary runs, by their handshake.
func TestEveryKindOfMessageIsKnown(t *testing.T) {
	for _, kind := range mesh.Kinds() {
		if !slices.ContainsFunc(Kinds, func(k *Kind) bool { return k.link != Consensus && k.id == byte(kind) }) {
			t.Errorf("the adversary cannot lie about mesh message %v: add it to Kinds, with its form", kind)
		}
	}
	for _, wrapper := range new(cmtcons.Message).XXX_OneofWrappers() {
		form := reflect.TypeOf(wrapper).Elem().Field(0).Type.Elem()
		if !slices.ContainsFunc(Kinds, func(k *Kind) bool { return k.Form == form }) {
			t.Errorf("the adversary cannot lie about CometBFT's %v: add it to Kinds", form)
		}
	}
	if _, err := Identify(Packet{Link: Consensus, ID: 0x7f}); err == nil {
		t.Error("a message on an unknown channel was identified")
	}
}

const liar = 1

func newTestForger() *Forger {
	return NewForger(testkit.Genesis(4, 1), map[unit.Validator]ed25519.PrivateKey{liar: testkit.ValidatorKey(liar)})
}

func TestEveryKindCanBeMutatedFromNothing(t *testing.T) {
	f := newTestForger()
	for _, kind := range Kinds {
		variants := map[string]bool{}
		for choice := range Choice(200) {
			d := f.Open(nil, kind, liar, false)
			d.Mutate(choice, nil)
			d.Mutate(choice+1000, d.Seal(Throughout))
			d.Fill()
			if m := d.Seal(Throughout); m != nil {
				variants[string(m.Data)] = true
				m.Packets()
			}
		}
		if len(variants) < 10 {
			t.Errorf("200 mutations of a %v gave %d messages", kind, len(variants))
		}
	}
}

// If this fails, lies about batches no longer get past the signature, and the adversary has lost its teeth.
func TestAChainOfFullBatchesIsSound(t *testing.T) {
	f := newTestForger()
	header := lane.Header{Origin: 0, Incarnation: 1, Number: 1, Stamp: unit.TimeOf(testkit.Start)}
	honest := lane.Seal(testkit.ChainID, testkit.ValidatorKey(0), header, &lane.Contents{})
	d := f.Open(&Message{Push, honest.Raw}, Push, liar, false)
	d.Fill()
	var previous unit.Hash
	for range 3 {
		b, err := lane.Parse(d.Seal(Throughout).Data)
		if err != nil {
			t.Fatal(err)
		}
		checked := &lane.Checked{Batch: b}
		lane.Verify(charter.Founding(f.genesis), new(signature.Memory), []*lane.Checked{checked})
		full := b.Work() >= lane.MaxBatchWork*9/10
		if checked.Verdict != lane.Sound || b.Origin != liar || b.Previous != previous || !full {
			t.Fatalf("batch %+v has verdict %v and work %d", b.Header, checked.Verdict, b.Work())
		}
		previous = b.Hash
		d.Advance()
	}
}

func TestABlockIsConsistentToTheDepthOfItsSeal(t *testing.T) {
	f := newTestForger()
	original := types.MakeBlock(1, nil, &types.Commit{}, nil)
	original.Version.Block = 11
	original.ValidatorsHash = f.set.Hash()
	original.ProposerAddress = f.address(liar)
	original.Time = time.Now()
	encoded, err := original.ToProto()
	if err != nil {
		t.Fatal(err)
	}
	for depth := Unsealed; depth <= Throughout; depth++ {
		d := f.Open(nil, Block, liar, false)
		draft := d.value.(*proposedBlock)
		draft.Proposal = cmtproto.Proposal{Type: cmtproto.ProposalType, Height: 1, PolRound: -1}
		draft.Block = *encoded
		draft.Block.Data.Txs = [][]byte{[]byte("a new transaction")}
		sealed := d.Seal(depth)

		proposal := sealed.Proposal()
		message := types.ProposalSignBytes(testkit.ChainID, proposal)
		signed := ed25519.Verify(f.genesis.Validators[liar].Key[:], message, proposal.Signature)
		var assembler Assembler
		var whole *Message
		for _, packet := range sealed.Packets() {
			piece, _ := Identify(packet)
			whole, _ = assembler.Add(piece)
		}
		var received cmtproto.Block
		_ = received.Unmarshal(draft.encoded)
		block, invalid := types.BlockFromProto(&received)
		named := len(proposal.BlockID.Hash) > 0 && (invalid != nil || bytes.Equal(block.Hash(), proposal.BlockID.Hash))

		got := []bool{signed, whole != nil, named, invalid == nil}
		want := []bool{depth >= Signed, depth >= Parts, depth >= Named, depth >= Header}
		if !slices.Equal(got, want) {
			t.Errorf("%v: signed, whole, named and valid are %v, want %v (%v)", depth, got, want, invalid)
		}
	}
}

func TestAReencodedMessageHasOtherBytesAndTheSameMeaning(t *testing.T) {
	f := newTestForger()
	vote := f.VoteFor(&cmtproto.Proposal{Height: 7}, cmtproto.PrevoteType, liar)
	disguised := 0
	for choice := range Choice(100) {
		d := f.Open(vote, Vote, liar, false)
		d.Reencode(choice)
		if m := d.Seal(Signed); !bytes.Equal(m.Data, vote.Data) && reflect.DeepEqual(m.Vote(), vote.Vote()) {
			disguised++
		}
	}
	if disguised < 50 {
		t.Errorf("only %d of 100 were", disguised)
	}
}
