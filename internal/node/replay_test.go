package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/wal"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

func TestAValidatorWhoseLogPanicsGoesOnWithoutAnOperator(t *testing.T) {
	t.Parallel()
	cfg := localNetwork(t, 1)[0]
	api, stop := launch(t, cfg)
	await(t, "a block", api.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Height > 0 })
	stop()

	// CometBFT panics at a timeout for a step that does not exist, if it is of the open height.
	const heights = 50
	folder := cfg.data()
	err := comet.WithLog(folder.Path(engineDir, "wal", "wal"), func(log *consensus.BaseWAL) error {
		for height := range int64(heights) {
			timeout := &cmtcons.TimeoutInfo{Height: height, Round: 1000, Step: 99}
			entry, err := consensus.WALFromProto(&cmtcons.WALMessage{Sum: &cmtcons.WALMessage_TimeoutInfo{TimeoutInfo: timeout}})
			if err != nil {
				return err
			}
			if err := log.Write(entry); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}

	api, _ = launch(t, cfg)
	await(t, "the log to be set aside", api.GetStatus, &pb.GetStatusRequest{}, func(*pb.GetStatusResponse) bool {
		_, err := os.Stat(filepath.Join(folder.Path(engineDir), wal.AsideDir))
		return err == nil
	})
	before := await(t, "the height", api.GetStatus, &pb.GetStatusRequest{}, nil).Height
	await(t, "more blocks", api.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool {
		return s.Height > before+2
	})
	if asides := damagedCopies(folder); len(asides) > 0 {
		t.Errorf("more than the log was set aside: %v", asides)
	}
}
