package signrecord

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// precommitAt signs in the same run as earlier signatures, and returns the file's contents afterwards.
func precommitAt(t *testing.T, f *File, height int64) []byte {
	t.Helper()
	hash := bytes.Repeat([]byte{'a'}, 32)
	vote := &cmtproto.Vote{Type: precommit, Height: height, BlockID: cmtproto.BlockID{Hash: hash}}
	check(t, f.SignVote(vote, func() error { return nil }))
	contents, err := os.ReadFile(f.path)
	check(t, err)
	return contents
}

func TestOneRunWritesOverItsFileWhichStaysJSON(t *testing.T) {
	path := newHome(t)
	f := open(t, path)
	precommitAt(t, f, 1)
	first, err := os.Stat(path)
	check(t, err)
	for height := int64(2); height < 6; height++ {
		contents := precommitAt(t, f, height)
		read, err := Read(path, chainID)
		check(t, err)
		if read.Loss != nil || read.Record().Lock.Height != height || !json.Valid(contents) {
			t.Fatalf("after height %d the loss is %v, and the file is %s", height, read.Loss, contents)
		}
	}
	if last, err := os.Stat(path); err != nil || !os.SameFile(first, last) {
		t.Errorf("the file was replaced: %v", err)
	}
}

func TestAPowerCutInMidWriteKeepsTheSignatureBefore(t *testing.T) {
	const sectorBytes = 512
	for _, last := range []int64{3, 4} { // in either page
		path := newHome(t)
		f := open(t, path)
		var before, after []byte
		for height := int64(1); height <= last; height++ {
			before, after = after, precommitAt(t, f, height)
		}
		check(t, Unmark(path))
		for at := 0; at < len(after); at += sectorBytes {
			torn := bytes.Clone(before)
			copy(torn[at:at+sectorBytes], after[at:])
			check(t, os.WriteFile(path, torn, 0o600))
			expectLoss(t, path, errRebooted)
			if lock := open(t, path).Record().Lock; lock.GetHeight() < last-1 {
				t.Fatalf("with the sector at %d written, the lock is %v", at, lock)
			}
		}
	}
}

func TestNoFlippedBitMakesAnOlderPageBelieved(t *testing.T) {
	path := newHome(t)
	f := open(t, path)
	precommitAt(t, f, 1)
	contents := precommitAt(t, f, 2)
	for at := range contents {
		flipped := bytes.Clone(contents)
		flipped[at] ^= 1 << (at % 8)
		if bytes.Equal(newestIn(flipped), newestIn(contents)) {
			continue
		}
		check(t, os.WriteFile(path, flipped, 0o600))
		read, err := Read(path, chainID)
		check(t, err)
		if read.Loss == nil || read.Record().ForgotTo != Unknown {
			t.Fatalf("with byte %d changed, it believes %+v", at, read.Record())
		}
	}
}

func TestACopyFromTheSameRunIsDoubtedWhenPutBackInPlace(t *testing.T) {
	path := newHome(t)
	f := open(t, path)
	old := precommitAt(t, f, 1)
	precommitAt(t, f, 2)
	check(t, os.WriteFile(path, old, 0o600))
	expectLoss(t, path, errRolledBack)
}

func TestARecordThatIsRemovedInMidRunIsMadeAgain(t *testing.T) {
	path := newHome(t)
	f := open(t, path)
	precommitAt(t, f, 1)
	check(t, os.Remove(path))
	precommitAt(t, f, 2)
	expectLoss(t, path, nil)
}
