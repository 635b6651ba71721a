package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/trust"
)

func TestDevnetsThatRelease030LeftOpenWhole(t *testing.T) {
	for _, name := range []string{"stopped", "killed"} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t, 1)
			u.unpack("0.3.0/"+name, ".")
			u.findsItsPapers()
			u.says("check --home "+filepath.Join(u.home, "founder"), "A withdrawal costs 1 USD")
			u.findsItsPlace()
			u.findsAllAsItWas()
		})
	}
}

func TestBackupsThatRelease030MadeRestoreAValidator(t *testing.T) {
	u := newUser(t, 1)
	u.unpack("0.3.0/stopped", ".")
	home := config.HomeOf(filepath.Join(u.home, "devnet"), 1)
	must(t, os.RemoveAll(home))
	u.run("restore --home %s --keys --yes %s/keys.tar", home, u.home)
	u.run("restore --home %s --yes %s/backup.tar", home, u.home)
	u.findsAllAsItWas()
}

// findsItsPlace reads the block by which the command notices a rollback. The command itself passes over a file that it cannot read.
func (u *user) findsItsPlace() {
	g, err := config.ReadGenesis(filepath.Join(u.home, "devnet", config.GenesisFile))
	must(u.t, err)
	verifier := client.NewVerifier(g)
	if trust.RecallPlace(verifier, g, u.home); verifier.Place().Height == 0 {
		u.t.Error("the command has forgotten the last block that it proved")
	}
}
