package node

// This file has the checks that come before a start opens anything. `halyard check` runs the very same.

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

// Check fails as Run would before it opens its ports and stores. It changes nothing, so the node may be running.
func Check(cfg Config) error { return cfg.prepareStart() }

// prepareStart must write nothing, and dial nobody.
func (c *Config) prepareStart() error {
	return cmp.Or(c.checkRecord(), c.data().Check(c.label()), c.openColdStore(), c.openCertificate())
}

func (c *Config) checkRecord() error {
	if c.Settings.IsObserver() {
		return nil
	}
	if err := signrecord.CheckSecondMarkLeft(c.Settings.SecondMark, filepath.Dir(c.RecordPath())); err != nil {
		return fmt.Errorf("%w: second_mark: %w", config.ErrInvalid, err)
	}
	_, recordErr := signrecord.Read(c.RecordPath(), c.Genesis.ChainID)
	_, logErr := c.lostLogFolder()
	return cmp.Or(recordErr, logErr)
}
