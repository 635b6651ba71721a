// Command halyard runs a validator, and trades on a network of them.
package main

import "github.com/halyard-exchange/halyard/internal/cli"

func main() { cli.Main() }
