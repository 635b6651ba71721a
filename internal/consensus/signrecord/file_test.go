package signrecord

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

const (
	chainID   = "test"
	prevote   = cmtproto.PrevoteType
	precommit = cmtproto.PrecommitType
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, path string) *File {
	t.Helper()
	f, err := Open(path, chainID)
	check(t, err)
	return f
}

// newHome returns the path of a new key's record.
func newHome(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "home", FileName)
	check(t, Create(path))
	return path
}

// sign opens the record afresh, and signs a vote at height 5. Block 0 is nil.
func sign(t *testing.T, path string, kind cmtproto.SignedMsgType, round int32, block byte) (*cmtproto.Vote, error) {
	vote := &cmtproto.Vote{Type: kind, Height: 5, Round: round, Timestamp: time.Now().UTC()}
	if hash := bytes.Repeat([]byte{block}, 32); block != 0 {
		vote.BlockID = cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
	}
	return vote, open(t, path).SignVote(vote, func() error {
		vote.Signature = []byte(vote.Timestamp.String())
		return nil
	})
}

func mustSign(t *testing.T, path string, kind cmtproto.SignedMsgType, round int32, block byte) *cmtproto.Vote {
	t.Helper()
	vote, err := sign(t, path, kind, round, block)
	check(t, err)
	return vote
}

func TestTheLockOutlivesLaterSignatures(t *testing.T) {
	path := newHome(t)
	lock := mustSign(t, path, precommit, 0, 'a')
	mustSign(t, path, prevote, 1, 'a')
	mustSign(t, path, precommit, 1, 0)
	check(t, open(t, path).SignProposal(&cmtproto.Proposal{Height: 5, Round: 2}, func() error { return nil }))
	f := open(t, path)
	if got := f.Record(); f.Loss != nil || got.ForgotTo != 0 || !reflect.DeepEqual(got.Lock, lock) {
		t.Errorf("the record is %+v, with the loss %v", got, f.Loss)
	}
}

func TestAStepIsSignedOnceAndInOrder(t *testing.T) {
	path := newHome(t)
	first := mustSign(t, path, precommit, 1, 'a')
	if again := mustSign(t, path, precommit, 1, 'a'); !reflect.DeepEqual(again, first) {
		t.Errorf("the same vote was signed as %v and as %v", first, again)
	}
	_, other := sign(t, path, precommit, 1, 'b')
	_, earlierStep := sign(t, path, prevote, 1, 'a')
	_, earlierRound := sign(t, path, precommit, 0, 'a')
	propose := func(round, polkaRound int32) error {
		return open(t, path).SignProposal(&cmtproto.Proposal{Height: 5, Round: round, PolRound: polkaRound}, func() error { return nil })
	}
	lateProposal := propose(1, -1)
	check(t, propose(2, -1))
	check(t, propose(2, -1))
	for i, err := range []error{other, earlierStep, earlierRound, lateProposal, propose(2, 1)} {
		if !errors.Is(err, ErrRefused) {
			t.Errorf("case %d gave %v", i, err)
		}
	}
}

func TestEveryKindOfRestoreLeavesDoubt(t *testing.T) {
	for name, restore := range map[string]func(t *testing.T, path string, old []byte, linked string){
		"an empty disk": func(t *testing.T, path string, _ []byte, _ string) { check(t, os.Remove(path)) },
		"written over in place": func(t *testing.T, path string, old []byte, _ string) {
			check(t, os.WriteFile(path, old, 0o600))
		},
		"a copy of the folder": func(t *testing.T, path string, old []byte, _ string) {
			check(t, os.RemoveAll(filepath.Dir(path)))
			check(t, os.Mkdir(filepath.Dir(path), 0o700))
			check(t, os.WriteFile(path, old, 0o600))
		},
		"a folder of hard links": func(t *testing.T, path string, _ []byte, linked string) {
			check(t, os.RemoveAll(filepath.Dir(path)))
			check(t, os.Rename(linked, filepath.Dir(path)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := newHome(t)
			mustSign(t, path, prevote, 0, 'a')
			old, err := os.ReadFile(path)
			check(t, err)
			time.Sleep(20 * time.Millisecond) // A file system's clock is coarse.
			linked := t.TempDir()
			check(t, os.Link(path, filepath.Join(linked, FileName)))
			mustSign(t, path, precommit, 0, 'a')

			restore(t, path, old, linked)
			if f := open(t, path); f.Loss == nil || f.Record().ForgotTo != Unknown {
				t.Fatalf("it believes %+v", f.Record())
			}
			mustSign(t, path, prevote, 1, 'a')
			if open(t, path).Record().ForgotTo != Unknown {
				t.Error("a signature and a restart have ended the doubt")
			}
			check(t, open(t, path).SetForgotTo(7))
			if got := open(t, path).Record().ForgotTo; got != 7 {
				t.Errorf("it is in doubt up to %d, and not 7", got)
			}
		})
	}
}

func TestOrdinaryUpkeepLeavesNoDoubt(t *testing.T) {
	path := newHome(t)
	mustSign(t, path, prevote, 0, 'a')
	check(t, os.WriteFile(path+".draft", []byte("left by a crash"), 0o600))
	mustSign(t, path, precommit, 0, 'a')
	check(t, os.Chmod(path, 0o400))
	moved := filepath.Dir(path) + "-moved"
	check(t, os.Rename(filepath.Dir(path), moved))
	if f := open(t, filepath.Join(moved, FileName)); f.Loss != nil {
		t.Error(f.Loss)
	}
}

func TestNoFlippedBitChangesWhatIsBelieved(t *testing.T) {
	path := newHome(t)
	mustSign(t, path, precommit, 3, 'a')
	want := open(t, path).Record()
	text, identity, err := read(path)
	check(t, err)
	for bit := range 8 * len(text) {
		flipped := bytes.Clone(text)
		flipped[bit/8] ^= 1 << (bit % 8)
		got, loss := believe(flipped, identity, chainID)
		believesNothing := loss != nil && got == Record{}
		if !believesNothing && !reflect.DeepEqual(got, want) {
			t.Fatalf("with bit %d flipped, it believes %+v", bit, got)
		}
	}
}

func TestTheRecordOfAnotherChainHoldsNothingBack(t *testing.T) {
	path := newHome(t)
	mustSign(t, path, prevote, 0, 'a')
	f, err := Open(path, "other")
	check(t, err)
	if f.Record() != (Record{ForgotTo: Unknown}) {
		t.Errorf("it believes %+v", f.Record())
	}
}

// The superuser can write to any folder that exists, so a missing one stands for one that is read-only.
func TestAFolderThatCannotBeWrittenIsFoundAtTheStart(t *testing.T) {
	if _, err := Open(filepath.Join(t.TempDir(), "missing", FileName), chainID); err == nil {
		t.Error("it is opened, and only the first signature would fail")
	}
}

func TestTheRecordOfALaterReleaseIsNotTakenForALostOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	check(t, os.WriteFile(path, []byte(`{"height": [7], "version": 3}`), 0o600))
	if _, err := Open(path, "any"); !errors.Is(err, ErrOtherVersion) {
		t.Errorf("it opened with %v", err)
	}
}
