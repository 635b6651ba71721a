package node

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

func damagedCopies(d datadir.Folder) []manifest.Copy {
	m, _ := d.Manifest()
	return m.Damaged()
}

func hasStoreID(cfg Config) bool {
	m, _ := cfg.data().Manifest()
	return m.ColdStore != ""
}

func changeManifest(t *testing.T, cfg Config, change func(*manifest.Manifest)) {
	require.NoError(t, cfg.data().Update(func(m *manifest.Manifest) error { change(m); return nil }))
}

// lend makes a folder one of a node's copies.
func lend(t *testing.T, cfg Config, folder string, why manifest.Why) {
	changeManifest(t, cfg, func(m *manifest.Manifest) {
		name := cfg.data().NewName(why)
		require.NoError(t, os.Rename(folder, cfg.data().Path(name)))
		m.List(name, why)
	})
}

func TestOnlyWrongBytesCountAsDamage(t *testing.T) {
	for _, err := range []error{manifest.ErrOtherGenesis, manifest.ErrDamaged, fmt.Errorf("saving: %w", syscall.ENOSPC), os.ErrPermission} {
		require.False(t, damaged(err), "it would be set aside after: %v", err)
	}
}

func TestCommandsAndStartsSeeThatDataIsNotTheirs(t *testing.T) {
	cfg := localNetwork(t, 1)[0]
	api, stop := launch(t, cfg)
	await(t, "a chain", api.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Height > 0 })
	stop()

	other, foreign := *cfg.Genesis, cfg
	other.ChainID, foreign.Genesis = "another", &other
	_, err := Reindex(t.Context(), foreign)
	require.ErrorIs(t, err, manifest.ErrOtherGenesis)
	require.ErrorIs(t, Run(t.Context(), foreign), manifest.ErrOtherGenesis)

	if os.Geteuid() == 0 { // Nobody else can give a folder away, or write in another's.
		require.NoError(t, os.Chown(cfg.data().Path(archiveDir), 1234, 1234))
		_, err := Reindex(t.Context(), cfg)
		require.Error(t, err, "root indexed another user's data, and so left files that this user cannot open")
	}
}
