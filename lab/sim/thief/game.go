package thief

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BlocksPerGame is the length of every game.
const BlocksPerGame = 250

// In the games of these seeds, a block makes at most three of a plan's fills. So the gang can play while the exchange settles.
const firstSeedWithSlowSettlements, seedsWithSlowSettlements = 900_000_000, 1_000_000

// A Report is the result of one game.
type Report struct {
	// Breaches holds the first breach of each promise that was broken.
	Breaches map[Promise]string
	// Seen counts what happened, so that a test can tell a search that has stopped reaching something.
	Seen map[string]int
}

// A game is one exchange and those who play on it.
type game struct {
	dice
	genesis *genesis.Genesis
	matcher *match.Matcher
	state   *ledger.State

	// These describe the block that is being made.
	height unit.Height
	time   unit.Time

	hasTWAPs    bool // and all else that firstSeedWithTWAPs brings
	hasAmbushes bool
	hasWalls    bool

	lastID      unit.ID
	lastDeposit uint64

	weather  *weather
	honest   *honest
	gang     *gang
	decrees  *decrees   // or nil
	vaults   *vaultPlay // or nil
	backstop *backstop  // or nil
	seats    *seats     // or nil
	referee  *referee
	report   Report
}

// Play plays the game of one seed. An error means that the exchange broke down:
// a voter refused the matcher's block, or the ledger failed its audit.
func Play(seed uint64) (Report, error) { return playUnder(genesis.Newest, seed) }

func playUnder(protocol genesis.Protocol, seed uint64) (Report, error) {
	g, err := newGame(protocol, seed)
	if err != nil {
		return Report{}, err
	}
	for range BlocksPerGame {
		if err := g.playBlock(); err != nil {
			return g.report, fmt.Errorf("block %d: %w", g.height, err)
		}
	}
	return g.report, nil
}

func newGame(protocol genesis.Protocol, seed uint64) (*game, error) {
	g := &game{
		dice:   dice{rand.New(rand.NewPCG(seed, 0))},
		report: Report{Breaches: map[Promise]string{}, Seen: map[string]int{}},

		hasTWAPs:    seed >= firstSeedWithTWAPs,
		hasAmbushes: seed >= firstSeedWithAmbushes,
		hasWalls:    seed >= firstSeedWithWalls,
	}
	g.genesis = testkit.Genesis(4, 1+g.IntN(3))
	g.genesis.Upgrade.Founding = protocol
	g.genesis.Insurance = pick(g.dice, 0, 10_000*unit.USD, 1_000_000*unit.USD)
	for i := range g.genesis.Markets {
		if g.oneIn(2) {
			g.limit(&g.genesis.Markets[i])
		}
	}
	g.weather = newWeather(g)
	if g.hasTWAPs {
		g.weather.allowCancelOnlyBlocks()
	}
	g.honest = newHonest(g)
	g.gang = newGang(g, seed)
	g.referee = newReferee(g)
	if hasPay(seed) && protocol >= genesis.Protocol4 {
		g.seats = newSeats(g)
	}
	if seed >= firstSeedWithDecrees && seed != seedOfTheWaitingStop {
		g.decrees = newDecrees(g)
	}
	if hasVaults(seed) && protocol >= genesis.Protocol4 {
		g.vaults = newVaultPlay(g.gang)
	}
	if hasBackstop(seed) && protocol >= genesis.Protocol4 {
		g.backstop = newBackstop(g)
	}
	if err := g.genesis.Validate(); err != nil {
		return nil, err
	}
	g.matcher = match.New(g.genesis)
	g.state = ledger.New(g.genesis)
	if seed >= firstSeedWithSlowSettlements && seed < firstSeedWithSlowSettlements+seedsWithSlowSettlements {
		g.state = g.state.WithSettlementShare(1 + int(seed%3))
	}
	return g, nil
}

// limit gives a market a cap and a tier of margin that the players can reach.
func (g *game) limit(market *genesis.Market) {
	market.OpenInterestCap = g.dollars(2_000_000, 250_000_000)
	market.InsurancePerDay = market.OpenInterestCap / 5_000
	market.Tiers = []genesis.Tier{{
		Above:             market.OpenInterestCap / 10,
		InitialMargin:     2 * market.InitialMargin,
		MaintenanceMargin: 2 * market.MaintenanceMargin,
	}}
}

func (g *game) playBlock() error {
	g.height++
	g.time = g.state.Time() + g.weather.interval()
	prices := g.weather.nextPrices()
	g.weather.advanceBacklog()
	ofGang := g.gang.play()
	if g.vaults != nil {
		ofGang = append(ofGang, g.vaults.play()...)
	}
	ofHonest := g.honest.play()
	if g.decrees != nil {
		ofHonest = append(ofHonest, g.decrees.play()...)
	}
	if g.backstop != nil {
		ofHonest = append(ofHonest, g.backstop.play()...)
	}
	if g.seats != nil {
		ofHonest = append(ofHonest, g.seats.play()...)
	}

	// The referee's trial blocks come first, because each match undoes the one before.
	evidence := g.referee.prepare(prices, ofGang, ofHonest)
	result := g.match(g.time, prices, slices.Concat(ofGang, ofHonest))
	if _, err := g.state.Check(g.height, testkit.Certify(g.genesis, result.Header, result.Body)); err != nil {
		return fmt.Errorf("a voter refuses the block: %w", err)
	}
	if err := result.State.Audit(); err != nil {
		return err
	}
	g.matcher.Commit()
	g.genesis = result.State.Terms()
	g.referee.judge(evidence, result)
	if g.decrees != nil {
		g.decrees.judge(result)
	}
	g.state = result.State
	return nil
}

// match makes the next block without committing it.
func (g *game) match(time unit.Time, prices []unit.Ticks, envelopes []*envelope.Envelope) *match.Result {
	return g.matcher.Run(g.state, match.Input{
		Height:    g.height,
		Time:      time,
		Cut:       g.state.Cut(),
		Reports:   g.weather.reports(time, prices),
		Envelopes: envelopes,
	})
}

func (g *game) someMarket() unit.Market { return unit.Market(g.IntN(len(g.genesis.Markets))) }

// value is what size lots are worth at a price. It is negative for a short.
func (g *game) value(market unit.Market, price unit.Ticks, size unit.Lots) unit.Micros {
	return unit.Micros(price) * unit.Micros(size) * g.genesis.Markets[market].StepValue()
}

// lotsWorth is the size that an amount buys at the market's price, and at least one lot.
func (g *game) lotsWorth(market unit.Market, amount unit.Micros) unit.Lots {
	return max(1, unit.Lots(amount/g.value(market, g.weather.index(market), 1)))
}

// dice makes a game's draws.
type dice struct{ *rand.Rand }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

// between draws a number so that each order of magnitude is as likely as any other.
func (d dice) between(low, high float64) float64 { return low * math.Pow(high/low, d.Float64()) }

func (d dice) dollars(low, high float64) unit.Micros {
	return unit.Micros(d.between(low, high)) * unit.USD
}

func (d dice) sign() float64 { return pick(d, -1.0, 1.0) }

func (d dice) side() unit.Side { return pick(d, unit.Buy, unit.Sell) }

func pick[T any](d dice, options ...T) T { return options[d.IntN(len(options))] }

// moved is a price after it has risen by a share of itself, or fallen if the share is negative.
func moved(price unit.Ticks, share float64) unit.Ticks {
	return max(1, price+unit.Ticks(float64(price)*share))
}
