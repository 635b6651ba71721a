package devnet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/migrate"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/node/upgrade"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// upgrade takes every operator's steps for a devnet that the first release made, and sets g.Upgrade.
// It finishes an upgrade that was interrupted.
func (o Options) upgrade(g *genesis.Genesis) error {
	f, err := config.LoadUpgrade(o.Dir, g)
	if errors.Is(err, config.ErrNotUpgraded) {
		if err := o.signUpgrade(g); err != nil {
			return err
		}
		f, err = config.LoadUpgrade(o.Dir, g)
	}
	if err != nil {
		return err
	}
	configs, _ := fs.Glob(os.DirFS(o.Dir), "*/"+config.ConfigFile) // fails only for a bad pattern
	for _, path := range configs {
		home := &config.Home{Dir: filepath.Join(o.Dir, filepath.Dir(path)), Genesis: g}
		_, err := config.Load(home.Dir)
		if errors.Is(errors.Join(err, datadir.Folder(home.DataDir()).Check(manifest.Label{})), config.ErrNotUpgraded) {
			if err := migrate.Home(context.Background(), home, f, io.Discard); err != nil {
				return err
			}
		}
	}
	return nil
}

// signUpgrade makes the operator keys, and the devnet's upgrade file.
func (o Options) signUpgrade(g *genesis.Genesis) error {
	var highest unit.Height
	keys := make([]ed25519.PrivateKey, len(g.Validators))
	for i := range keys {
		home := &config.Home{Dir: config.HomeOf(o.Dir, i), Genesis: g}
		reached, err := migrate.Reached(home)
		if err != nil {
			return err
		}
		highest = max(highest, reached)
		if keys[i], err = config.ReadKey(filepath.Join(home.Dir, config.KeyFile)); err != nil {
			return err
		}
	}
	entries, err := o.enterOperators(g, keys)
	if err != nil {
		return err
	}
	f, err := upgrade.Draft(g, highest+migrate.UpgradeMargin, entries)
	if err != nil {
		return err
	}
	for _, key := range keys {
		if err := f.Sign(g, key); err != nil {
			return err
		}
	}
	fmt.Fprintf(o.Out, "Upgrading %s to this release, from block %d.\n", g.ChainID, f.Height)
	return config.WriteUpgrade(filepath.Join(o.Dir, config.UpgradeFile), f)
}

// enterOperators gives each validator an operator key. It keeps those of an attempt that was interrupted.
func (o Options) enterOperators(g *genesis.Genesis, keys []ed25519.PrivateKey) (entries []*upgrade.File, err error) {
	if err := durable.MkdirAll(filepath.Join(o.Dir, config.OperatorKeysFolder), 0o700); err != nil {
		return nil, err
	}
	for i, key := range keys {
		path := config.OperatorKeyOf(o.Dir, i)
		operator, err := config.ReadKey(path)
		if errors.Is(err, fs.ErrNotExist) {
			operator = config.NewKey()
			err = config.WriteKey(path, operator)
		}
		if err != nil {
			return nil, err
		}
		entries = append(entries, upgrade.Enter(g.ChainID, key, signature.KeyOf(operator)))
	}
	return entries, nil
}
