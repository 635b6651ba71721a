package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit/localmarks"
	"github.com/halyard-exchange/halyard/lab/run/crowd"
)

const (
	defaultBots   = 2000
	defaultPrices = "127.0.0.1:8079"
	// probeAllowance is what a ccxt order may take at p99, beyond two block intervals.
	probeAllowance = 300 * time.Millisecond
)

func crowdCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "crowd", Short: "Load one validator with bots that speak Hyperliquid's API; see compat/README.md"}
	cmd.AddCommand(crowdInitCommand(), crowdRunCommand())
	return cmd
}

func crowdInitCommand() *cobra.Command {
	var hosts []string
	var port, bots int
	var prices string
	cmd := &cobra.Command{
		Use:   "init DIR",
		Short: "Write a genesis that funds the bots, and a home folder for each validator",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := crowd.Found(args[0], hosts, port, bots, prices); err != nil {
				return err
			}
			for i, host := range hosts {
				// A validator that cannot find its record's mark asks its peers what it may sign, and a lone one has none.
				fmt.Fprintf(cmd.OutOrStdout(), "on %s: %s=%s halyard node --home %s\n",
					host, signrecord.RuntimeDirVariable, localmarks.Folder, config.HomeOf(args[0], i))
			}
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&hosts, "hosts", []string{"127.0.0.1", "127.0.0.1", "127.0.0.1", "127.0.0.1"}, "each validator's machine")
	cmd.Flags().IntVar(&port, "port", 8080, "the first validator's API; each takes five ports, after those of the one before")
	cmd.Flags().IntVar(&bots, "bots", defaultBots, "how many accounts to fund")
	cmd.Flags().StringVar(&prices, "prices", defaultPrices, "the address at which the load will serve prices")
	return cmd
}

func crowdRunCommand() *cobra.Command {
	var o crowd.Options
	var probe string
	cmd := &cobra.Command{
		Use:   "run GENESIS URL",
		Short: "Load the validator at URL, and check every answer",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if o.Genesis, err = config.ReadGenesis(args[0]); err != nil {
				return err
			}
			o.URL = args[1]
			return runCrowd(cmd.Context(), o, probe, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Bots, "bots", defaultBots, "how many bots, each with an account and a WebSocket")
	flags.IntVar(&o.Listeners, "listeners", 0, "how many more WebSockets only listen")
	flags.Float64Var(&o.Rate, "rate", 5000, "signed requests a second, of all bots together")
	flags.Float64Var(&o.HTTPShare, "http", 0.5, "the share of bots that send by POST /exchange, and not on their sockets")
	flags.DurationVar(&o.Warmup, "warmup", 10*time.Second, "how long to load before timing")
	flags.DurationVar(&o.Duration, "duration", time.Minute, "how long to time")
	flags.StringVar(&o.Prices, "prices", defaultPrices, "the address at which to serve prices, as given to init")
	flags.StringVar(&probe, "probe", "", "a Node `script` to run meanwhile, such as compat/bench/probe.js")
	return cmd
}

func runCrowd(ctx context.Context, o crowd.Options, probe string, out io.Writer) error {
	if probe != "" {
		o.Beside = func(ctx context.Context) error {
			limit := 2*o.Genesis.Rules.BlockInterval.Duration() + probeAllowance
			node := exec.CommandContext(ctx, "node", probe, o.URL, fmt.Sprint(time.Now().Add(o.Duration).UnixMilli()), fmt.Sprint(limit.Milliseconds()))
			node.Stdout, node.Stderr = out, out
			if err := node.Run(); err != nil {
				return fmt.Errorf("the probe failed: %w", err)
			}
			return nil
		}
	}
	report, err := crowd.Run(ctx, o)
	if report == nil {
		return err
	}
	if report.Print(out); len(report.Faults) > 0 {
		return errors.Join(err, errors.New("not every request and message was as it should be"))
	}
	return err
}
