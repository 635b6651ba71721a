package node

// This file prepares the data folder for each life of a node; see packages manifest and datadir.

import (
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// The folders in a node's data folder.
const (
	archiveDir = manifest.Archive
	engineDir  = manifest.Engine
	bookDir    = manifest.Book
	historyDir = manifest.History
	anchorDir  = "anchor"    // within bookDir
	twinDir    = "witnessed" // within each of the first two, if an earlier release wrote them
)

func (c *Config) data() datadir.Folder { return datadir.Folder(c.Dir) }

// label is that of this node's stores. A command may have left out the key, or the genesis too.
func (c *Config) label() (own manifest.Label) {
	if c.Genesis != nil {
		own = manifest.LabelOf(c.Genesis, "")
	}
	if c.Key != nil {
		own.NodeKey = signature.KeyOf(c.Key).String()
	}
	return own
}

// checkCommand comes before a command writes to the data folder.
func (c *Config) checkCommand() error {
	if err := c.data().Check(c.label()); err != nil {
		return err
	}
	return c.data().CheckOwner()
}

// damaged reports whether err shows that stored bytes are wrong, or have been given up. A full disk, a
// wrong genesis, a permission or a root that differs from the chain's does not.
func damaged(err error) bool {
	return errors.Is(err, archive.ErrDamaged) || errors.Is(err, engine.ErrDamaged) || errors.Is(err, engine.ErrGivenUp)
}

// isQuorumAlone goes by the newest validators that are known to have taken over, which are the founders if seats is nil.
func (c *Config) isQuorumAlone(seats *seating.Record) bool {
	sitting := c.Genesis.Validators
	if seats != nil {
		sitting = seats.Sitting(0)
	}
	self, isSeated := sitting.Find(signature.KeyOf(c.Key))
	return isSeated && sitting.PowerOf(self) >= sitting.Quorum()
}

func (n *node) prepareDisk(last *node, ended error) (err error) {
	facts := manifest.Facts{Own: n.label(), IsObserver: n.Settings.IsObserver()}
	logger := n.Logger
	if last != nil {
		facts.Event = manifest.Reopen
	}
	if errors.Is(ended, engine.ErrGivenUp) {
		facts.Event = manifest.Rollback
	} else if damaged(ended) {
		facts.IsAlone = !facts.IsObserver && n.isQuorumAlone(last.seats)
		facts.Event, logger = manifest.Damage, logger.With("err", ended)
	}
	if n.manifest, err = n.data().Prepare(facts, n.graft, logger); errors.Is(err, manifest.ErrDamaged) {
		return fmt.Errorf("%w: %s", err, ended.Error()) // It is not to be taken for new damage.
	}
	return err
}
