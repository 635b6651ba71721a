package node

import (
	"errors"
	"os"
	"testing"
	"time"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// A bug has made every validator set its data aside, and each was killed at some step of that, or of putting it back.
// "So a corrected binary resumes unaided."
func TestAKillWhileDataIsMovedDoesNotPartTheStores(t *testing.T) {
	const aside = damagedPrefix + "20270101-000000.000"
	out := func(d dataFolder, name string) error { return os.Rename(d.path(name), d.path(aside, name)) }
	for name, killed := range map[string]func(dataFolder) error{
		"control: before the first move":  func(dataFolder) error { return nil },
		"control: after both moves":       func(d dataFolder) error { return errors.Join(out(d, engineDir), out(d, archiveDir)) },
		"control: between the moves back": func(d dataFolder) error { return out(d, archiveDir) },
		"between the moves out":           func(d dataFolder) error { return out(d, engineDir) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			configs := localNetwork(t, 2)
			api, stopOne := launch(t, configs[0])
			_, stopOther := launch(t, configs[1])
			shown := await(t, "a chain", api.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Height > 10 }).Height
			stopOne()
			stopOther()
			for _, cfg := range configs {
				d := dataFolder(cfg.Dir)
				if err := errors.Join(os.Mkdir(d.path(aside), 0o700), killed(d)); err != nil {
					t.Fatal(err)
				}
			}
			var status *pb.GetStatusResponse
			for range 3 {
				api, stopOne = launch(t, configs[0])
				_, stopOther = launch(t, configs[1])
				for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
					if status = await(t, "a status", api.GetStatus, &pb.GetStatusRequest{}, nil); status.Height > shown+3 {
						return
					}
				}
				stopOne()
				stopOther()
			}
			t.Errorf("block %d was shown and no byte is wrong, but after three starts the validator is at height %d, with its stores in %v",
				shown, status.Height, dataFolder(configs[0].Dir).asides())
		})
	}
}
