// Package migrate brings a stopped node's home folder from any earlier release to this one.
// A node itself opens only what 4c3007b0 and later releases leave once they have moved the first release's blocks.
package migrate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/node/upgrade"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// UpgradeMargin is how far above one stopped validator's height an upgrade is drafted. Others may be
// two blocks ahead. Each block to spare is an empty one, which costs a block interval.
const UpgradeMargin unit.Height = 5

// Reached is the highest block that a stopped node has saved or voted on. The home may also be that of a
// remote signer, and needs only its Dir and Genesis. It changes nothing, and fails if the node is running.
func Reached(home *config.Home) (unit.Height, error) {
	saved, err := savedHeight(home)
	if err != nil {
		return 0, err
	}
	record, err := signrecord.Read(home.Record(), home.Genesis.ChainID)
	if err != nil {
		return 0, err
	}
	return max(saved, unit.Height(record.Record().Last().Height)), nil
}

func savedHeight(home *config.Home) (unit.Height, error) {
	data := datadir.Folder(home.DataDir())
	if err := data.Check(manifest.Label{Genesis: home.Genesis.Hash().String()}); err != nil && !errors.Is(err, manifest.ErrNotMigrated) {
		return 0, err
	}
	head, err := archive.Peek(data.Path(manifest.Archive))
	if err != nil && !errors.Is(err, archive.ErrDamaged) { // The next start sets a damaged archive aside.
		return 0, fmt.Errorf("%w (is the node still running?)", err)
	}
	return head.Height, nil
}

// Home commits a stopped node to an upgrade that binds its network, and converts its data. From then on this release
// opens the home folder, and the first release does not. If it refuses, it has changed nothing. After a crash it can be
// called again. It tells progress of work that takes long.
func Home(ctx context.Context, home *config.Home, f *upgrade.File, progress io.Writer) error {
	g, data := *home.Genesis, datadir.Folder(home.DataDir())
	var err error
	if g.Upgrade, err = f.Verify(&g); err != nil {
		return err
	}
	if err := errors.Join(data.CheckOwner(), checkRules(home, g.Upgrade)); err != nil {
		return err
	}
	if err := config.WriteUpgrade(filepath.Join(home.Dir, config.UpgradeFile), f); err != nil || !data.Has("") {
		return err
	}
	err = data.Update(func(m *manifest.Manifest) error {
		m.Label = manifest.LabelOf(&g, m.NodeKey)
		return data.Relabel(manifest.LabelOf(&g, ""), !data.Has(manifest.Engine))
	})
	if err != nil {
		return err
	}
	err = storage.MoveOldBlocks(ctx, data.Path(manifest.Engine), func(left int64) {
		fmt.Fprintf(progress, "Moving old blocks to the new database: %d MiB are left.\n", left>>20)
	})
	if errors.Is(err, storage.ErrDamaged) {
		fmt.Fprintf(progress, "The old blocks are damaged, so the node will set its data aside and fetch the chain from its peers: %v\n", err)
		return nil
	}
	return err
}

// checkRules fails if the node has passed the first height at which the rules that wrote its data differ from an upgrade's.
func checkRules(home *config.Home, u genesis.Upgrade) error {
	measure, agreed := Reached, *home.Genesis
	if _, err := config.LoadUpgrade(home.Dir, &agreed); err == nil && agreed.Upgrade.Hash() == u.Hash() {
		measure = savedHeight // Its votes since then followed the upgrade, even if its data has been put back to before.
	}
	reached, err := measure(home)
	if err != nil {
		return err
	}
	data := datadir.Folder(home.DataDir())
	parting, parts := u.Height, errors.Is(data.Check(manifest.Label{}), manifest.ErrNotMigrated)
	if stored := data.Label(manifest.Archive); stored.Upgrade != "" {
		parting, parts = min(parting, stored.UpgradeHeight), stored.Upgrade != u.Hash().String()
	}
	if parts && reached >= parting {
		return fmt.Errorf("%w: this node has reached block %d, and its rules differ from that upgrade's from block %d on", manifest.ErrOtherUpgrade, reached, parting)
	}
	return nil
}
