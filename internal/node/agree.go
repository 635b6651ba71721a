package node

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/upgrade"
	"github.com/halyard-exchange/halyard/internal/store/archive"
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
	if err := CheckFormat(home.DataDir()); errors.Is(err, ErrOtherFormat) {
		return 0, err
	}
	saved, err := archive.SavedHeight(dataFolder(home.DataDir()).path(archiveDir))
	if err != nil && !damaged(err) { // The next start sets a damaged archive aside.
		return 0, fmt.Errorf("%w (is the node still running?)", err)
	}
	return saved, nil
}

// Agree commits a stopped node to an upgrade that binds its network. From then on this release opens the home
// folder, and the first release does not. If it refuses, it has changed nothing. After a crash it can be called again.
func Agree(home *config.Home, f *upgrade.File) error {
	g, data := *home.Genesis, dataFolder(home.DataDir())
	var err error
	if g.Upgrade, err = f.Verify(&g); err != nil {
		return err
	}
	if err := CheckGenesis(home.DataDir(), &g); errors.Is(err, archive.ErrOtherGenesis) {
		return err
	}
	if err := data.checkOwner(); err != nil {
		return err
	}
	measure := Reached
	if hasAgreed(home, g.Upgrade) {
		measure = savedHeight // Its votes since then followed the upgrade, even if its data has been put back to before.
	}
	reached, err := measure(home)
	if err != nil {
		return err
	}
	if parting, parts := data.partsFrom(g.Upgrade); parts && reached >= parting {
		return fmt.Errorf("%w: this node has reached block %d, and its rules differ from that upgrade's from block %d on",
			ErrOtherUpgrade, reached, parting)
	}
	if err := config.WriteUpgrade(filepath.Join(home.Dir, config.UpgradeFile), f); err != nil {
		return err
	}
	if !data.has(archiveDir) && len(data.markers(formatPrefix)) == 0 {
		return nil
	}
	if err := data.create(); err != nil {
		return err
	}
	return data.archive().mark(upgradePrefix, upgradeMarker(g.Upgrade))
}

func hasAgreed(home *config.Home, u genesis.Upgrade) bool {
	g := *home.Genesis
	_, err := config.LoadUpgrade(home.Dir, &g)
	return err == nil && g.Upgrade.Hash() == u.Hash()
}

// partsFrom is the first height at which the rules that wrote the folder differ from those of an upgrade, if any do.
func (d dataFolder) partsFrom(u genesis.Upgrade) (height unit.Height, parts bool) {
	height, parts = u.Height, errors.Is(CheckFormat(string(d)), config.ErrNotUpgraded)
	for _, marker := range d.archive().markers(upgradePrefix) {
		if marker != upgradeMarker(u) {
			var other unit.Height
			_, _ = fmt.Sscanf(marker, upgradePrefix+"%d-", &other) // If it has no height, it parts from the start.
			height, parts = min(height, other), true
		}
	}
	return height, parts
}
