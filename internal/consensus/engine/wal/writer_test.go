package wal

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

func TestAWriterSyncsWhenItsOwnerSaysSo(t *testing.T) {
	files, err := consensus.NewWAL(filepath.Join(t.TempDir(), "wal"))
	if err == nil {
		err = files.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	obeys := false
	w := NewWriter(files, func() bool { return obeys }, func(err error) { t.Error(err) })
	for i, step := range []func() error{
		w.Sync,
		func() error { obeys = true; return w.FlushAndSync() },
		w.Stop,
	} {
		height := int64(i + 1)
		if err := w.Write(consensus.EndHeightMessage{Height: height}); err != nil {
			t.Fatal(err)
		}
		if err := step(); err != nil {
			t.Fatal(err)
		}
		rest, found, err := files.SearchForEndHeight(height, &consensus.WALSearchOptions{})
		if !found {
			t.Fatalf("step %d left its entry in memory: %v", i, err)
		}
		rest.Close()
	}
}

func partEntry(t *testing.T, part *types.Part) consensus.WALMessage {
	encoded, err := part.ToProto()
	require.NoError(t, err)
	message := cmtcons.Message{Sum: &cmtcons.Message_BlockPart{BlockPart: &cmtcons.BlockPart{Height: 1, Part: *encoded}}}
	entry, err := consensus.WALFromProto(&cmtcons.WALMessage{Sum: &cmtcons.WALMessage_MsgInfo{MsgInfo: &cmtcons.MsgInfo{Msg: message}}})
	require.NoError(t, err)
	return entry
}

// After a failed round CometBFT asks for a sync before it prevotes, and the round's block is then the last in the log.
func TestAPrevoteDoesNotWaitForItsBlock(t *testing.T) {
	files, err := consensus.NewWAL(filepath.Join(t.TempDir(), "wal"))
	require.NoError(t, err)
	require.NoError(t, files.Start())
	w := NewWriter(files, func() bool { return true }, func(err error) { t.Error(err) })
	w.stopOnce.Do(func() { close(w.stopping) }) // No sync comes by itself.
	<-w.stopped
	defer w.Stop()
	onDisk := func() (entries string) {
		rest, _, err := files.SearchForEndHeight(0, &consensus.WALSearchOptions{})
		require.NoError(t, err)
		defer rest.Close()
		for decoder := consensus.NewWALDecoder(rest); ; {
			entry, err := decoder.Decode()
			if err != nil {
				return entries
			} else if part := comet.LoggedPart(entry.Msg); part != nil {
				entries += fmt.Sprint(part.Index)
			} else {
				entries += entry.Msg.(types.EventDataRoundState).Step
			}
		}
	}
	parts := comet.Split(make([]byte, types.BlockPartSizeBytes+1))
	step := func(name string) consensus.WALMessage { return types.EventDataRoundState{Step: name} }
	writeBlockBetween := func(before, after string) {
		for _, entry := range []consensus.WALMessage{step(before), partEntry(t, parts.GetPart(0)), partEntry(t, parts.GetPart(1)), step(after)} {
			require.NoError(t, w.Write(entry))
		}
	}

	writeBlockBetween("a", "b")
	require.NoError(t, w.FlushAndSync())
	require.Equal(t, "a", onDisk())
	require.NoError(t, w.WriteSync(step("c")))
	require.Equal(t, "a01bc", onDisk(), "once a message of its own has followed")

	writeBlockBetween("d", "e")
	require.NoError(t, w.Sync())
	require.Equal(t, "a01bcd01e", onDisk(), "before a precommit")
}
