// Command halyard runs a validator, and trades on a network of them.
package main

import (
	_ "github.com/halyard-exchange/halyard/internal/base/quickstart"
	"github.com/halyard-exchange/halyard/internal/cli"
)

func main() { cli.Main() }
