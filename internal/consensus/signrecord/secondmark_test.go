package signrecord

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// twoDevices is a record that has a second mark.
type twoDevices struct {
	*testing.T
	path, second string
}

func newTwoDevices(t *testing.T) twoDevices { return twoDevices{t, newHome(t), t.TempDir()} }

func (d twoDevices) open() *File {
	f := open(d.T, d.path)
	require.NoError(d, f.UseWith(make(ed25519.PublicKey, ed25519.PublicKeySize), Node))
	require.NoError(d, f.UseSecondMark(d.second))
	return f
}

func signRound(f *File, round int32) error {
	vote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 10, Round: round}
	return f.SignVote(vote, func() error { vote.Signature = []byte{1}; return nil })
}

// afterReboot clears the machine's memory, and opens the record.
func (d twoDevices) afterReboot() *File {
	require.NoError(d, os.RemoveAll(runtimeDirOf(d.path)))
	return d.open()
}

// snapshotMark returns what puts the second device back to the present.
func (d twoDevices) snapshotMark(f *File) (restore func()) {
	text, err := os.ReadFile(f.secondMark)
	require.NoError(d, err)
	return func() { require.NoError(d, os.WriteFile(f.secondMark, text, 0o600)) }
}

func TestASecondMarkOutlivesAPowerCut(t *testing.T) {
	d := newTwoDevices(t)
	f := d.open()
	for round := range int32(6) {
		cutComesBetweenTheWrites := d.snapshotMark(f)
		require.NoError(t, signRound(f, round))
		if round%3 == 0 {
			continue // The next write goes over a page, and makes no new file.
		}
		if round > 2 {
			cutComesBetweenTheWrites()
		}
		f = d.afterReboot()
		require.NoError(t, f.Loss)
		require.Zero(t, f.Record().ForgotTo)
		require.Equal(t, round, f.Record().Last().Round)
	}
	require.NoError(t, d.open().Loss, "a restart after that")
}

func TestASecondMarkShowsARollbackOfOneSignature(t *testing.T) {
	d := newTwoDevices(t)
	require.NoError(t, signRound(d.open(), 0))
	restore := snapshot(t, d.path)
	require.NoError(t, signRound(d.open(), 1))
	restore()
	for range 2 {
		f := d.afterReboot()
		require.Equal(t, errBehindSecondMark, f.Loss)
		require.False(t, f.Record().Rebooted)
	}
}

func TestASecondMarkThatIsOldOrLostOnlyLeavesTheDoubt(t *testing.T) {
	d := newTwoDevices(t)
	f := d.open()
	restore := d.snapshotMark(f)
	require.NoError(t, signRound(f, 0))
	require.NoError(t, signRound(f, 1))
	restore()
	require.Equal(t, errBehindSecondMark, d.afterReboot().Loss)
	require.NoError(t, os.Remove(f.secondMark))
	require.Equal(t, errRebooted, d.afterReboot().Loss)
}

// This is what the setting's warning says.
func TestRestoringBothDevicesGoesUnnoticedOnlyAfterAReboot(t *testing.T) {
	d := newTwoDevices(t)
	f := d.open()
	require.NoError(t, signRound(f, 0))
	restoreRecord, restoreMark := snapshot(t, d.path), d.snapshotMark(f)
	require.NoError(t, signRound(d.open(), 1))
	restoreRecord()
	restoreMark()
	require.Equal(t, errRolledBack, d.open().Loss)
	require.NoError(t, d.afterReboot().Loss)
}

func TestNothingIsSignedWhileTheSecondDeviceIsAway(t *testing.T) {
	d := newTwoDevices(t)
	f := d.open()
	require.NoError(t, os.Remove(f.secondMark))
	require.ErrorIs(t, signRound(f, 0), ErrNotSaved)
	require.ErrorContains(t, CheckSecondDevice(d.second, filepath.Dir(d.path)), "same file system")
	require.ErrorContains(t, CheckSecondDevice(filepath.Join(d.second, "absent"), filepath.Dir(d.path)), "mount it")
}

func BenchmarkSign(b *testing.B) {
	for name, isKept := range map[string]bool{"default": false, "second mark": true} {
		b.Run(name, func(b *testing.B) {
			f, err := Open(filepath.Join(b.TempDir(), FileName), "test")
			require.NoError(b, err)
			require.NoError(b, f.UseWith(make(ed25519.PublicKey, ed25519.PublicKeySize), Node))
			if isKept {
				require.NoError(b, f.UseSecondMark(b.TempDir()))
			}
			for round := int32(0); b.Loop(); round++ {
				require.NoError(b, signRound(f, round))
			}
		})
	}
}

// A copied record is never trusted, so this can only compare the mark's name and digest with those that would be looked for.
func TestTheSecondMarkThatRelease030WroteNamesItsRecord(t *testing.T) {
	d := newTwoDevices(t)
	record, err := os.ReadFile("testdata/0.3.0/" + FileName)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(d.path, record, 0o600))
	f := d.open()
	mark, err := os.ReadFile(filepath.Join("testdata/0.3.0/second", filepath.Base(f.secondMark)))
	require.NoError(t, err)
	require.Equal(t, string(mark), f.found)
}

// Bug 3005.
func TestASecondMarkThatWasSwitchedOffVouchesForNoSnapshot(t *testing.T) {
	for name, next := range map[string]string{"off": "", "moved": t.TempDir()} {
		t.Run(name, func(t *testing.T) {
			d := newTwoDevices(t)
			require.NoError(t, signRound(d.open(), 0))
			restore := snapshot(t, d.path)
			require.NoError(t, signRound(twoDevices{t, d.path, next}.open(), 1))
			restore()
			require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(d.path), SecondMarkNote), []byte(filepath.Join(d.second, "mark")), 0o600))
			require.Equal(t, errRebooted, d.afterReboot().Loss)
		})
	}
}

func TestNothingIsSignedUntilAMarkThatIsLeftHasBeenRetired(t *testing.T) {
	d := newTwoDevices(t)
	f := d.open()
	require.NoError(t, signRound(f, 0))
	require.NoError(t, os.Rename(f.secondMark, f.secondMark+".unmounted"))
	require.NoError(t, CheckSecondMarkLeft(d.second, filepath.Dir(d.path)))
	require.ErrorContains(t, CheckSecondMarkLeft("", filepath.Dir(d.path)), SecondMarkNote)
	require.ErrorContains(t, open(t, d.path).UseSecondMark(""), SecondMarkNote)

	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(d.path), SecondMarkNote)))
	require.NoError(t, twoDevices{t, d.path, ""}.open().Loss)
}

// Bug 4231. A home from before the setting has no note, so nothing empties the mark while that home signs.
func TestASecondMarkVouchesForNoSnapshotAfterAnOlderHomeHasSigned(t *testing.T) {
	if knownbug.Open(t, 4231, "the old record is trusted") {
		return
	}
	d := newTwoDevices(t)
	require.NoError(t, signRound(d.open(), 0))
	restore := snapshot(t, d.path)
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(d.path), SecondMarkNote)))
	require.NoError(t, signRound(twoDevices{t, d.path, ""}.open(), 1))
	restore()
	require.Error(t, d.afterReboot().Loss, "the old record is trusted")
}
