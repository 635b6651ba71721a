package cli

import (
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/trader"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// globalRoundTrip is that of validators on three continents.
const globalRoundTrip = 150 * time.Millisecond

// leastWithdrawalFloor only lets the last small balance leave. A larger one would let a thief empty a young venue at once.
const leastWithdrawalFloor = "10"

// genesisFlags describe a new network but for its validators, to both `halyard init` and `halyard genesis`.
type genesisFlags struct {
	dir, chainID                              string
	custodians, funds                         []string
	threshold                                 int
	insurance, withdrawalFloor, withdrawalFee string
	roundTrip                                 time.Duration
	stockDomains                              bool
	mainnetReplay                             bool
}

func (f *genesisFlags) define(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "dir", "halyard-net", "the folder to write")
	flags.StringSliceVar(&f.custodians, "custodians", nil, "the public keys, in hex, that vouch for deposits; to halyard genesis, also the word validators")
	flags.IntVar(&f.threshold, "threshold", 0, "how many custodians must vouch for a deposit; over half (default: the least such, or over two thirds of validators)")
	flags.StringVar(&f.insurance, "insurance", "0", "the `USD` with which the insurance fund starts; the custodians must be given as much")
	flags.StringVar(&f.withdrawalFee, "withdrawal-fee", "0", "the `USD` that each withdrawal costs; a network with a bridge needs one, to cover its gas")
	flags.StringVar(&f.withdrawalFloor, "withdrawal-floor", leastWithdrawalFloor, "the `USD` that may leave in an hour even if that is over a tenth of all the money")
	flags.DurationVar(&f.roundTrip, "round-trip", globalRoundTrip,
		"the ping within which a typical validator reaches two thirds of the others, such as 2ms in one city; it sets the block interval for good")
	// This lets Hyperliquid's bots trade here with their testnet setting; there is no gain to measure. It is off
	// because such a signature is also good on Hyperliquid's testnet, and on any other network that accepts it. Turn
	// it on if such bots must run here, with keys that they use nowhere else. See
	// journal/bugs/fixed/ledger/bug-76-mainnet-signatures.md.
	flags.BoolVar(&f.stockDomains, "stock-domains", false, "accept Hyperliquid's clients when they sign for its testnet, where those signatures are good too")
	// The comment on mainnetReplayFlag says why this is off.
	flags.BoolVar(&f.mainnetReplay, mainnetReplayFlag, false, mainnetReplayHelp)
	flags.StringArrayVar(&f.funds, "fund", nil, "start an account with collateral, as `ADDRESS=USD`; may be repeated")
}

// warn says what a new genesis risks.
func (f *genesisFlags) warn(out io.Writer, g *genesis.Genesis) {
	if f.stockDomains || f.mainnetReplay {
		fmt.Fprint(out, "\n"+replayWarning(g))
	}
	if len(g.Accounts) == 0 && len(g.Custodians.Keys) == 0 {
		fmt.Fprintln(out, "Nobody can hold money on this network until a decree names custodians: it was made without --fund or --custodians.")
	}
	if g.Insurance == 0 {
		fmt.Fprintln(out, "The insurance fund starts empty, so until fees have filled it, winners pay for any bankruptcy. --insurance fills it.")
	}
}

func (f *genesisFlags) genesis() (*genesis.Genesis, error) {
	if f.roundTrip < 0 {
		return nil, fmt.Errorf("%w: --round-trip cannot be negative", usage.Err)
	}
	accounts, err := parseFunds(f.funds)
	if err != nil {
		return nil, err
	}
	g := &genesis.Genesis{
		ChainID:    f.chainID,
		Time:       time.Now().UTC().Truncate(time.Millisecond),
		Draw:       rand.Text(),
		Rules:      genesis.RulesFor(f.roundTrip),
		Markets:    config.DefaultMarkets(),
		Custodians: genesis.Custodians{Keys: make([]unit.Key, len(f.custodians)), Threshold: f.threshold, Founding: rand.Text()},
		Accounts:   accounts,
	}
	if g.Insurance, err = trader.ParseDollars(f.insurance); err != nil {
		return nil, fmt.Errorf("%w: --insurance: %w", usage.Err, err)
	}
	if g.Rules.WithdrawalFloor, err = trader.ParseDollars(f.withdrawalFloor); err != nil {
		return nil, fmt.Errorf("%w: --withdrawal-floor: %w", usage.Err, err)
	}
	if g.Upgrade.WithdrawalFee, err = trader.ParseDollars(f.withdrawalFee); err != nil {
		return nil, fmt.Errorf("%w: --withdrawal-fee: %w", usage.Err, err)
	}
	if g.ChainID == "" {
		g.ChainID = config.RandomChainID("halyard")
	}
	switch {
	case f.mainnetReplay:
		g.EIP712 = genesis.MainnetDomains(g.ChainID)
	case f.stockDomains:
		g.EIP712 = genesis.StockDomains(g.ChainID)
	default:
		g.EIP712 = genesis.OwnDomains(g.ChainID)
	}
	for i, text := range f.custodians {
		if err := g.Custodians.Keys[i].UnmarshalText([]byte(text)); err != nil {
			return nil, fmt.Errorf("%w: --custodians: %w", usage.Err, err)
		}
	}
	if f.threshold == 0 && len(f.custodians) > 0 {
		g.Custodians.Threshold = len(f.custodians)/2 + 1
	}
	return g, nil
}

// parseFunds reads the values of --fund.
func parseFunds(funds []string) ([]genesis.Account, error) {
	accounts := make([]genesis.Account, len(funds))
	for i, fund := range funds {
		address, usd, ok := strings.Cut(fund, "=")
		if !ok {
			return nil, fmt.Errorf("%w: --fund %s must be ADDRESS=USD", usage.Err, fund)
		}
		var err error
		if accounts[i].Address, err = unit.ParseAddress(address); err == nil {
			accounts[i].Collateral, err = trader.ParseDollars(usd)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: --fund: %w", usage.Err, err)
		}
		if err := trader.CheckAddress(address); err != nil {
			return nil, fmt.Errorf("%w (in --fund)", err)
		}
	}
	return accounts, nil
}
