package network

import (
	"fmt"
	"math"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/decrees"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Genesis is the chain for a workload, under the rules of a public network.
// Market m of the workload is market m-1, and its keys are those of package
// keyring. An account with no collateral is left out, since it would not exist.
func Genesis(w *workload.Workload, now time.Time) (*genesis.Genesis, error) {
	g := &genesis.Genesis{
		ChainID:    "halyard-lab",
		Time:       now.UTC().Truncate(time.Second),
		Draw:       fmt.Sprint("seed ", w.Seed),
		Rules:      genesis.RulesFor(w.Network.QuorumRoundTrip()),
		Custodians: genesis.Custodians{Keys: []unit.Key{signature.KeyOf(keyring.Custodian(w.Seed))}, Threshold: 1},
	}
	if g.EIP712 = genesis.StockDomains(g.ChainID); w.Book.MaxLife > 0 {
		g.Rules.MaxLifetime = unit.Height(w.Book.MaxLife / g.Rules.BlockInterval.Duration())
	}
	if len(w.Decrees) > 0 {
		g.Rules.DecreeNotice, g.Rules.MarginNotice = unit.Height(w.DecreeNotice), decrees.MarginNotice
	}
	for i, region := range w.Network.RegionOf[:w.Network.Validators] {
		g.Validators = append(g.Validators, genesis.Validator{
			Name: validatorName(i), Key: signature.KeyOf(keyring.Validator(w.Seed, i)), Power: 1, Region: w.Network.Regions[region],
		})
	}
	for number := 1; number <= w.Markets.Count; number++ {
		m := genesis.NewMarket(fmt.Sprintf("M%d", number),
			unit.Micros(w.Markets.Tick), unit.Million/workload.LotsPerContract, unit.Micros(workload.StartPrice))
		m.InitialMargin, m.MaintenanceMargin = decimal(w.Markets.InitialMargin), decimal(w.Markets.MaintenanceMargin)
		g.Markets = append(g.Markets, m)
	}
	addVarietyMarkets(g, w)
	for i, address := range keyring.Addresses(w) {
		if a := w.Population[i]; a.Collateral > 0 {
			g.Accounts = append(g.Accounts, account(address, a))
		}
	}
	if backstop, isNamed := decrees.Backstop(w); isNamed {
		g.Accounts = append(g.Accounts, backstop)
	}
	boundRisk(g)
	if err := g.Validate(); err != nil {
		return nil, fmt.Errorf("no chain can run this workload: %w", err)
	}
	return g, nil
}

// boundRisk gives each market a tier and a cap, as a public network has, but beyond the
// workload's reach, so that its accounts keep the margins that its file states. The tier
// starts at the largest position that any one account's collateral could back, and the cap
// is what all their collateral could.
func boundRisk(g *genesis.Genesis) {
	var richest, total unit.Micros
	for _, a := range g.Accounts {
		richest = max(richest, a.Collateral)
		total += a.Collateral
	}
	for i := range g.Markets {
		m := &g.Markets[i]
		backedBy := func(collateral unit.Micros) unit.Micros {
			value := float64(collateral) * unit.Million / float64(m.InitialMargin)
			return unit.Micros(min(max(value, leastBound), float64(genesis.MaxMoney)))
		}
		m.OpenInterestCap = backedBy(total)
		m.Tiers = []genesis.Tier{{
			Above:             backedBy(richest),
			InitialMargin:     min(2*m.InitialMargin, unit.Million),
			MaintenanceMargin: min(2*m.MaintenanceMargin, unit.Million),
		}}
	}
}

// leastBound leaves room for workloads whose accounts start empty.
const leastBound = float64(100_000_000 * unit.USD)

// addVarietyMarkets adds the wild market and the quiet one. They have the default margins, whatever
// the file's are, since the variety's scripts count on them.
func addVarietyMarkets(g *genesis.Genesis, w *workload.Workload) {
	if w.Variety.Teams == 0 {
		return
	}
	for _, name := range []string{"WILD", "QUIET"} {
		g.Markets = append(g.Markets, genesis.NewMarket(name,
			unit.Micros(w.Markets.Tick), unit.Million/workload.LotsPerContract, unit.Micros(workload.StartPrice)))
	}
}

func account(address unit.Address, a workload.Account) genesis.Account {
	out := genesis.Account{
		Address:    address,
		Collateral: unit.Micros(a.Collateral),
	}
	for _, p := range a.Positions {
		out.Positions = append(out.Positions, genesis.Position{Market: unit.Market(p.Market - 1), Size: unit.Lots(p.Size)})
	}
	return out
}

func decimal(share float64) unit.Decimal { return unit.Decimal(math.Round(share * unit.Million)) }

const (
	validatorPrefix = "validator-"
	observerPrefix  = "observer-"
)

func validatorName(i int) string { return decrees.SeatName(i) }

func numbered(prefix string, i int) string { return fmt.Sprintf("%s%03d", prefix, i) }
