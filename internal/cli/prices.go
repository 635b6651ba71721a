package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// priceFlags choose a new validator's price sources.
type priceFlags struct {
	sources    []string
	minSources int
}

func (f *priceFlags) define(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.sources, "prices", feed.Venues(),
		`price sources: presets, or URLs that serve the "halyard" format`)
	cmd.Flags().IntVar(&f.minSources, "min-sources", feed.DefaultSettings().MinSources,
		"how many price sources must agree")
}

func (f *priceFlags) settings() feed.Settings {
	settings := feed.DefaultSettings()
	settings.MinSources = f.minSources
	for _, name := range f.sources {
		source := feed.Source{Preset: name}
		if strings.Contains(name, "://") {
			source = feed.Source{Preset: "halyard", URL: name}
		}
		settings.Sources = append(settings.Sources, source)
	}
	return settings
}

func pricesCommand() *cobra.Command {
	var dir string
	var listen time.Duration
	check := &cobra.Command{
		Use:   "check --home DIR",
		Short: "Compare a validator's price sources, and show what it would report",
		Long: `Listen to the sources in config.toml, and show each one's price for each market.
It fails if a market would have no price. It changes nothing, so the validator may be
running. It asks the validator which markets decrees have listed or settled. If that is not
running it takes those of the genesis, and before "halyard join" the default ones.

A source that does not count is marked:
  none     it has not quoted the coin
  old      the time on its quote is over 10 s from this machine's
  frozen   its book has not moved for a minute, or for 10 s while two others have moved away
  empty    its book lacks a side, or is crossed
  wide     its spread is over max_spread
  no-usdt  it is in USDT, and too few sources agree on the price of that
  outlier  it is further than the tolerance from the median`,
		Args: usage.Arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := feedOf(cmd, dir)
			if err != nil {
				return err
			}
			survey, err := feed.Check(cmd.Context(), c, listen)
			if err != nil {
				return err
			}
			printSurvey(cmd.OutOrStdout(), survey)
			if unpriced := survey.Unpriced(); len(unpriced) > 0 {
				return fmt.Errorf("stale_prices: too few sources agree on %s", strings.Join(unpriced, ", "))
			}
			return nil
		},
	}
	homeFlag(check, &dir)
	check.Flags().DurationVar(&listen, "for", feed.MaxAge, "how long to listen")
	return usage.Family("prices", "Check a validator's price sources", "", check)
}

// feedOf needs no keys, and no genesis either, so that sources can be tried before a network is founded.
func feedOf(cmd *cobra.Command, dir string) (feed.Config, error) {
	c, err := config.ReadConfig(dir)
	if err != nil {
		return feed.Config{}, err
	}
	g, err := config.ReadGenesis(filepath.Join(dir, config.GenesisFile))
	if errors.Is(err, fs.ErrNotExist) {
		g = &genesis.Genesis{Markets: config.DefaultMarkets()}
	} else if err != nil {
		return feed.Config{}, err
	}
	if err := c.Prices.Validate(g); err != nil {
		return feed.Config{}, fmt.Errorf("%w: prices: %w", config.ErrInvalid, err)
	}
	if len(g.Validators) > 0 {
		endpoint := "http://" + c.Listen.API // With no host, or with 0.0.0.0, that is dialled on this machine.
		if c.API.HasTLS() {
			endpoint = c.API.PublicURL
		}
		if terms, err := newestTerms(cmd.Context(), g, endpoint); err == nil {
			g = terms
		} else {
			fmt.Fprintf(cmd.OutOrStdout(), "Only the founding markets and more_markets are checked, since the node did not give its decrees: %v\n", err)
		}
	}
	return feed.Config{
		Settings: c.Prices.Settings, Interval: c.Prices.Interval.Duration,
		Genesis: g, Logger: slog.New(slog.DiscardHandler),
	}, nil
}

// newestTerms asks the operator's own node, and believes it.
func newestTerms(ctx context.Context, g *genesis.Genesis, endpoint string) (*genesis.Genesis, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	node := halyardv1connect.NewExchangeClient(http.DefaultClient, endpoint)
	response, err := node.GetCharters(ctx, connect.NewRequest(&halyardv1.GetChartersRequest{}))
	if err != nil {
		return nil, err
	}
	proof, err := wire.Decode[block.CharterProof](response.Msg.Proof)
	if err != nil {
		return nil, err
	}
	return proof.Charters.Derive(g, proof.Charters.Last())
}

func printSurvey(out io.Writer, survey *feed.Survey) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "MARKET\tREPORTED\tAGREE")
	for _, source := range survey.Sources {
		fmt.Fprint(table, "\t", source.Name)
	}
	fmt.Fprintln(table)
	for _, v := range append([]feed.Verdict{survey.USDT}, survey.Markets...) {
		fmt.Fprintf(table, "%s\t%s\t%d", v.Name, cmp.Or(formatPrice(v.Price), "none"), v.Agreeing())
		for _, o := range v.Opinions {
			fmt.Fprint(table, "\t", strings.TrimSpace(formatPrice(o.Price)+" "+string(o.Problem)))
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	for _, source := range survey.Sources {
		if source.Failure != nil {
			fmt.Fprintf(out, "%s is failing: %v\n", source.Name, source.Failure)
		}
		for _, complaint := range source.Complaints {
			fmt.Fprintf(out, "%s says: %q\n", source.Name, complaint)
		}
	}
}

// formatPrice is empty for 0.
func formatPrice(dollars float64) string {
	if dollars == 0 {
		return ""
	}
	return fmt.Sprintf("%.7g", dollars)
}
