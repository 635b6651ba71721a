package node

// This file ties a data folder to one cold store. Its manifest has the store's ID, and nothing moves to a store that lacks it.
// A node adopts its first store by itself. Only AdoptStore gives it another. The ID is also kept beside the keys,
// so that a node which has lost its data does not take a bare mount point for its first store.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
)

const (
	// The data folder's ID is read so often. The store is asked for it as often while it fails, and otherwise every identifyEvery.
	watchStoreEvery = time.Second
	identifyEvery   = time.Minute
)

// expectStore tells the cold store the ID that the data folder has, and returns that. It is empty if there is none.
func (c *Config) expectStore() (coldstore.ID, error) {
	m, err := c.data().Manifest()
	if err != nil {
		return "", err
	}
	id := coldstore.ID(m.ColdStore)
	c.coldStore.Expect(id)
	return id, nil
}

// watchStore adopts the node's first store, and then keeps the status told whether that is still at its location.
// A validator that has gone back adopts nothing, lest its own mark make a bare mount point pass for an empty store.
func (n *node) watchStore(ctx context.Context, hasGoneBack func() bool) error {
	firstID, lastID := coldstore.NewID(), coldstore.ID("")
	var trustedUntil time.Time
	for n.coldStore != nil {
		id, err := n.expectStore()
		if err != nil {
			return err
		}
		if lastID != "" && id != lastID { // AdoptStore has run.
			n.survey.Store(notSurveyed)
			trustedUntil = time.Time{}
		}
		began := time.Now()
		switch lastID = id; {
		case id == "":
			if err = n.checkStoreIsRemembered(ctx); err == nil && !hasGoneBack() {
				err = n.adoptFirstStore(ctx, firstID)
			}
		case began.After(trustedUntil) || n.coldStore.Status().SaveError != nil:
			trustedUntil = time.Time{}
			if err = n.coldStore.Identify(ctx); err == nil {
				trustedUntil, err = began.Add(identifyEvery), n.rememberStore(id)
			}
		}
		if err == nil {
			n.wrongStore.Store(nil)
		} else {
			n.wrongStore.Store(&err)
		}
		if err := watch.Sleep(ctx, max(watchStoreEvery, time.Since(began))); err != nil {
			return err
		}
	}
	return nil
}

// rememberedStore is the file beside the keys that has the store's ID. It is empty if the keys have no folder of their own.
func (c *Config) rememberedStore() string {
	if c.Record == "" {
		return ""
	}
	return filepath.Join(filepath.Dir(c.Record), config.StoreIDFile)
}

func (c *Config) rememberStore(id coldstore.ID) error {
	path := c.rememberedStore()
	if known, _ := os.ReadFile(path); path == "" || string(known) == string(id) { // One that cannot be read is written anew.
		return nil
	}
	return durable.WriteFile(path, []byte(id), 0o644)
}

// checkStoreIsRemembered fails unless the store is the one that this node has had, or it has had none.
// The ID is empty if the keys are from a backup that lacked it.
func (n *node) checkStoreIsRemembered(ctx context.Context) error {
	id, err := os.ReadFile(n.rememberedStore())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if len(id) > 0 {
		return n.coldStore.Gives(ctx, coldstore.ID(id))
	}
	if !archive.GivesMark(ctx, n.coldStore) {
		return errors.New("the keys were restored without its ID, and it gives no validator's mark, so it may not be mounted")
	}
	return nil
}

// adoptFirstStore looks at the store before and after it leaves the ID there, since a mount can go at any time.
func (n *node) adoptFirstStore(ctx context.Context, id coldstore.ID) error {
	if err := n.checkStoreWasUsed(ctx); err != nil {
		return err
	}
	if err := n.labelStore(ctx, id, n.observer == nil); err != nil {
		return err
	}
	if err := n.checkStoreWasUsed(ctx); err != nil {
		return err
	}
	return n.keepStoreID(id)
}

// checkStoreWasUsed requires what a data folder without an ID has left in its store: its files, or else its mark.
func (n *node) checkStoreWasUsed(ctx context.Context) error {
	if n.archive.Usage().Stored+n.history.Usage().Stored > 0 {
		if n.archive.SurveyStore(ctx) != nil || n.history.SurveyStore(ctx) != nil {
			return errors.New("it does not give all that this node has moved there")
		}
		return nil
	}
	if n.manifest.MarkedStore == n.Settings.Store.Location && !archive.GivesMark(ctx, n.coldStore) {
		return errors.New("it does not give the mark that this validator put there")
	}
	return nil
}

func (c *Config) labelStore(ctx context.Context, id coldstore.ID, isValidator bool) error {
	err := c.coldStore.Label(ctx, id)
	if err == nil && isValidator {
		err = archive.MarkStore(ctx, c.coldStore)
	}
	if err != nil {
		return fmt.Errorf("it fails to %w", cmp.Or(ctx.Err(), c.coldStore.Status().SaveError))
	}
	return nil
}

func (c *Config) keepStoreID(id coldstore.ID) error {
	err := c.data().Update(func(m *manifest.Manifest) error {
		m.ColdStore = string(id)
		return nil
	})
	if err != nil {
		return err
	}
	c.coldStore.Expect(id)
	return c.rememberStore(id)
}

// AdoptStore makes whatever is at the store's location the node's store, in place of any other. The node may be running.
// It reports false if that was its store already.
func AdoptStore(ctx context.Context, cfg Config) (isNew bool, err error) {
	if err := cmp.Or(cfg.checkCommand(), cfg.openColdStore()); err != nil {
		return false, err
	}
	if cfg.coldStore == nil {
		return false, fmt.Errorf("%w: store.location names no cold store", config.ErrInvalid)
	}
	// A new ID shuts the old store out, should it come back.
	id := coldstore.NewID()
	isNew = cfg.coldStore.Identify(ctx) != nil
	if err := cfg.labelStore(ctx, id, !cfg.Settings.IsObserver()); err != nil {
		return false, fmt.Errorf("the store at store.location cannot be used: %w", err)
	}
	return isNew, cfg.keepStoreID(id)
}

// hasGoneBack reports whether a validator may have lost blocks, or knows that it has.
func hasGoneBack(consensus *engine.Engine) bool {
	return consensus.IsInDoubt() || consensus.Progress().SignedAt > 0
}
