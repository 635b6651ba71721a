package signrecord

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// snapshot returns how to roll a record back to what it is now, inode and all.
func snapshot(t *testing.T, path string) (restore func()) {
	kept := filepath.Join(t.TempDir(), "kept")
	check(t, os.Link(path, kept))
	return func() { check(t, os.Rename(kept, path)) }
}

func expectLoss(t *testing.T, path string, want error) {
	t.Helper()
	f := open(t, path)
	isDoubted := f.Record().ForgotTo == Unknown
	if f.Loss != want || isDoubted != (want != nil) || f.Record().Rebooted != (want == errRebooted || want == errUnvouched) {
		t.Fatalf("the loss is %v, not %v, and the record is %+v", f.Loss, want, f.Record())
	}
}

func markFor(t *testing.T, path string) mark {
	m, err := markOf(path)
	check(t, err)
	return m
}

func TestARolledBackRecordIsDoubted(t *testing.T) {
	for _, signedBefore := range []bool{false, true} {
		path := newHome(t)
		if signedBefore {
			mustSign(t, path, prevote, 0, 'a')
		}
		restore := snapshot(t, path)
		mustSign(t, path, precommit, 0, 'a')
		restore()
		expectLoss(t, path, errRolledBack)
		expectLoss(t, path, errRolledBack) // A start does not end the doubt.
		check(t, Unmark(path))
		expectLoss(t, path, errRebooted)
	}
}

func TestARebootKeepsTheLockAndItsDoubtOutlastsRestarts(t *testing.T) {
	path := newHome(t)
	mustSign(t, path, precommit, 0, 'a')
	check(t, Unmark(path))
	mustSign(t, path, prevote, 1, 'a')
	if r := open(t, path).Record(); r.Lock == nil || r.ForgotTo != Unknown || !r.Rebooted {
		t.Errorf("the record is %+v", r)
	}
	check(t, Unmark(path))
	expectLoss(t, path, errRebooted)
}

func TestARebootDoesNotLightenTheDoubtAboutALostRecord(t *testing.T) {
	path := newHome(t)
	check(t, os.Remove(path))
	check(t, open(t, path).SetForgotTo(7))
	check(t, Unmark(path))
	if open(t, path).Record().Rebooted {
		t.Error("it passes for a record that has only seen a reboot")
	}
}

func TestAKillInMidWriteIsNoLoss(t *testing.T) {
	path := newHome(t)
	before, restore := open(t, path).marked, snapshot(t, path)
	check(t, markFor(t, path).set(before, "a-draft")) // killed before the rename
	expectLoss(t, path, nil)
	mustSign(t, path, prevote, 0, 'a')
	check(t, markFor(t, path).set(before, open(t, path).marked)) // killed after it
	expectLoss(t, path, nil)
	restore() // That start may have sent the vote.
	expectLoss(t, path, errRolledBack)
}

func TestAMarkFromAnEarlierBootIsNotBelieved(t *testing.T) {
	path := newHome(t)
	name := string(markFor(t, path))
	text, err := os.ReadFile(name)
	check(t, err)
	check(t, os.WriteFile(name, bytes.Replace(text, []byte(thisBoot()), []byte("boot-earlier"), 1), 0o600))
	expectLoss(t, path, errRebooted)
}

func TestAFolderThatOthersCanWriteCostsOnlyTrust(t *testing.T) {
	folder := t.TempDir()
	check(t, os.Chmod(folder, 0o700))
	t.Setenv(RuntimeDirVariable, folder)
	path := newHome(t)
	expectLoss(t, path, nil)
	check(t, os.Chmod(folder, 0o777))
	mustSign(t, path, prevote, 0, 'a')
	expectLoss(t, path, errRebooted)
	if open(t, path).Unmarkable == nil {
		t.Error("the operator is not told")
	}
}

func writeAsTheFirstRelease(t *testing.T, path string) {
	identity, err := identify(path)
	check(t, err)
	text, err := encode(Record{}, origin{ChainID: chainID, File: identity})
	check(t, err)
	check(t, os.WriteFile(path, text, 0o600))
}

func TestVouchServesOnlyForARecordOfTheFirstRelease(t *testing.T) {
	path := newHome(t)
	check(t, Unmark(path))
	check(t, Vouch(path))
	expectLoss(t, path, errRebooted)

	writeAsTheFirstRelease(t, path)
	expectLoss(t, path, errUnvouched)
	check(t, Vouch(path))
	expectLoss(t, path, nil)

	restore := snapshot(t, path)
	mustSign(t, path, prevote, 0, 'a')
	restore()
	check(t, Vouch(path))
	expectLoss(t, path, errRolledBack)
}

func TestAMarkDoesNotOutliveSignaturesThatItCouldNotFollow(t *testing.T) {
	folder := t.TempDir()
	check(t, os.Chmod(folder, 0o700))
	t.Setenv(RuntimeDirVariable, folder)
	path := newHome(t)
	restore := snapshot(t, path)
	check(t, os.Chmod(folder, 0o770))
	mustSign(t, path, precommit, 0, 'a')
	check(t, os.Chmod(folder, 0o700)) // The operator heeds the warning.
	restore()
	expectLoss(t, path, errRebooted)
}

// Operators take a snapshot before an upgrade. If it is ever restored, the node asks them to agree again.
func TestASnapshotFromBeforeTheUpgradeIsNotVouchedForAfterAReboot(t *testing.T) {
	path := newHome(t)
	writeAsTheFirstRelease(t, path)
	beforeTheBoot := time.Now().AddDate(-20, 0, 0)
	check(t, os.Chtimes(path, beforeTheBoot, beforeTheBoot))
	check(t, Unmark(path))
	check(t, Vouch(path))
	expectLoss(t, path, errUnvouched)
}
