package mesh_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
)

func TestAPeerWithAnotherUpgradeIsRefusedByNameOnce(t *testing.T) {
	t.Parallel()
	network := meshtest.New(t, 2)
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	own, other := network.Config(0), network.Config(1)
	own.Logger, other.Upgrade = slog.New(slog.NewTextHandler(log, nil)), [32]byte{1}
	refusing := start(meshtest.Listen(t, own))
	start(meshtest.Listen(t, other))
	warnings := func() int {
		text, _ := os.ReadFile(log.Name())
		return strings.Count(string(text), `validator=1 why="it has another upgrade.json`)
	}
	for deadline := time.Now().Add(time.Minute); warnings() == 0 && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(1500 * time.Millisecond) // for it to dial again
	if warnings() != 1 || refusing.Connected(1) || !refusing.LastHeard(1).IsZero() {
		t.Errorf("it was named %d times, and last heard at %v", warnings(), refusing.LastHeard(1))
	}
}
