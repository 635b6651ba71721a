// Package trader is the part of the halyard command that a trader uses. It
// reaches validators only through package traderent, as any other program would.
package trader

import (
	"cmp"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
)

// OrderCommands change orders and positions.
func OrderCommands() []*cobra.Command {
	return []*cobra.Command{
		orderCommand(), twapCommand(), quoteCommand(), shrinkCommand(), cancelCommand(), deadManCommand(), protectCommand(),
		leverageCommand(), marginCommand(),
	}
}

// QueryCommands only look.
func QueryCommands() []*cobra.Command {
	return []*cobra.Command{
		marketsCommand(), bookCommand(), accountCommand(), ordersCommand(), fillsCommand(), historyCommand(), statementCommand(), watchCommand(),
	}
}

// MoneyCommands manage keys and move money.
func MoneyCommands() []*cobra.Command {
	return []*cobra.Command{
		keysCommand(), faucetCommand(), transferCommand(), subaccountCommand(), apiKeyCommand(), vaultCommand(), rewardsCommand(),
		withdrawCommand(), receiptCommand(), depositCommand(), bridgeCommand(),
	}
}

// Home is the folder of the trader's keys, and of the default network.
func Home() string {
	user, _ := os.UserHomeDir() // with none, the folder is in the current one
	return cmp.Or(os.Getenv("HALYARD_HOME"), filepath.Join(user, ".halyard"))
}
