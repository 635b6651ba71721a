package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
)

// This file has what is wrong with a home or a genesis, and yet must not stop a network that runs.

// checkSteps is the rule of `decree draft` for a listing. Such a market harms no ledger, so no start refuses it.
func checkSteps(g *genesis.Genesis) error {
	for i := range g.Markets {
		if err := hyperliquid.CheckSteps(&g.Markets[i]); err != nil {
			return fmt.Errorf("%w: %w", genesis.ErrInvalid, err)
		}
	}
	return nil
}

// warnOfOperatorKeys goes by the names of files, so that it reads no key.
func warnOfOperatorKeys(out io.Writer, home string) {
	files, _ := os.ReadDir(home) // whoever may not list the folder is not its operator
	for _, file := range files {
		if name := file.Name(); strings.HasSuffix(name, config.OperatorKeyFile) || name == config.OperatorKeysFolder {
			fmt.Fprintf(out, "Warning:    %s signs decrees, and must not be on this machine: move it offline, and out of any backup of this folder\n", filepath.Join(home, name))
		}
	}
}

func warnOfHome(out io.Writer, h *config.Home) {
	warnOfOperatorKeys(out, h.Dir)
	if !h.IsSigner && !h.Config.IsObserver() && len(h.Config.Prices.Sources) == 0 {
		fmt.Fprintln(out, "Warning:    there is no price source, so this validator reports no price")
	}
	if err := checkSteps(h.Genesis); err != nil {
		fmt.Fprintln(out, "Warning:   ", err)
	}
}
