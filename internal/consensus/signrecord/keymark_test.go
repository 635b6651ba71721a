package signrecord

import (
	"crypto/ed25519"
	"errors"
	"os"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

var ourKey = make(ed25519.PublicKey, ed25519.PublicKeySize)

// twoHomes returns two records on one machine.
func twoHomes(t *testing.T) (first, second string) {
	folder := t.TempDir()
	check(t, os.Chmod(folder, 0o700))
	t.Setenv(RuntimeDirVariable, folder)
	return newHome(t), newHome(t)
}

func use(t *testing.T, path string, keeper Keeper) *File {
	f := open(t, path)
	check(t, f.UseWith(ourKey, keeper))
	return f
}

func voteAt(f *File, height int64) error {
	return f.SignVote(&cmtproto.Vote{Type: prevote, Height: height}, func() error { return nil })
}

func TestARecordThatAMoveLeftBehindIsDoubted(t *testing.T) {
	for _, signedBefore := range []bool{false, true} {
		old, moved := twoHomes(t)
		if signedBefore {
			check(t, voteAt(use(t, old, Node), 5))
		}
		check(t, voteAt(use(t, moved, Node), 6))
		for range 2 { // A start does not end the doubt.
			if f := use(t, old, Node); f.Loss != errRolledBack || f.Record().ForgotTo != Unknown || f.Record().Rebooted {
				t.Fatalf("the loss is %v, and the record %+v", f.Loss, f.Record())
			}
		}
		check(t, use(t, moved, Node).Loss)
	}
}

func TestANodeAndItsSignerMayShareAMachine(t *testing.T) {
	node, signer := twoHomes(t)
	check(t, voteAt(use(t, signer, Signer), 5))
	check(t, voteAt(use(t, node, Node), 5))
	check(t, use(t, signer, Signer).Loss)
	check(t, use(t, node, Node).Loss)
}

// Without UseWith, a record leaves only its folder's mark, as 0.2.0 did. That does not say whose it is. Here the key has moved,
// and then the old folder has been started once more, so that its mark is the newest.
func TestNoMarkOfTheSecondReleaseIsTrusted(t *testing.T) {
	old, moved := twoHomes(t)
	check(t, voteAt(open(t, moved), 9))
	check(t, voteAt(open(t, old), 6))
	if f := use(t, old, Node); f.Loss != errMayHaveMoved || f.Record().ForgotTo != Unknown {
		t.Errorf("the loss is %v, and it believes %+v", f.Loss, f.Record())
	}
}

func TestAWriterStopsIfAnotherHasReplacedItsRecord(t *testing.T) {
	path := newHome(t)
	idle, busy := open(t, path), open(t, path)
	check(t, voteAt(busy, 9))
	if err := voteAt(idle, 5); !errors.Is(err, ErrNotSaved) {
		t.Errorf("signing from an old version gave %v", err)
	}
	if last := open(t, path).Record().Last(); last.Height != 9 {
		t.Errorf("the record has gone back to %+v", last)
	}
}

func TestAnUpgradeAfterGoingBackToTheSecondReleaseDoubtsTheRecord(t *testing.T) {
	path, _ := twoHomes(t)
	check(t, voteAt(use(t, path, Node), 5))
	check(t, voteAt(open(t, path), 6))
	if loss := use(t, path, Node).Loss; loss == nil {
		t.Error("it is trusted")
	}
}

func TestGoingBackDoesNotRedeemARecordThatAMoveLeftBehind(t *testing.T) {
	old, moved := twoHomes(t)
	check(t, voteAt(use(t, old, Node), 5))
	check(t, voteAt(use(t, moved, Node), 9))
	check(t, voteAt(open(t, old), 6))
	if loss := use(t, old, Node).Loss; loss != errRolledBack {
		t.Errorf("the loss is %v", loss)
	}
}
