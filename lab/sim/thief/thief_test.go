package thief

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the seed of the first game")
	blocks    = flag.Int("blocks", 5_000, "how many blocks to play, in all games together")
)

// A tally adds up the reports of many games.
type tally struct {
	mu       sync.Mutex
	seen     map[string]int
	breaches map[Promise]map[uint64]string // by seed
}

func (t *tally) add(seed uint64, report Report) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for what, count := range report.Seen {
		t.seen[what] += count
	}
	for promise, breach := range report.Breaches {
		if t.breaches[promise] == nil {
			t.breaches[promise] = map[uint64]string{}
		}
		t.breaches[promise][seed] = breach
	}
}

// playGames plays the games of consecutive seeds, reports each promise that they broke, and returns what they had in them.
func playGames(t *testing.T, first uint64, games int) (seen map[string]int) {
	total := &tally{seen: map[string]int{}, breaches: map[Promise]map[uint64]string{}}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range uint64(games) {
		group.Go(func() error {
			seed := first + i
			report, err := Play(seed)
			if err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
			total.add(seed, report)
			return nil
		})
	}
	_ = group.Wait() // each game reports its own error

	for _, promise := range slices.Sorted(maps.Keys(total.breaches)) {
		bySeed := total.breaches[promise]
		seeds := slices.Sorted(maps.Keys(bySeed))
		t.Errorf("broken in %d of %d games: %s\n%s\nreplay it with: go test ./lab/sim/thief -seed %d -blocks %d\nall seeds: %v",
			len(bySeed), games, promise, bySeed[seeds[0]], seeds[0], BlocksPerGame, seeds)
	}
	for _, what := range slices.Sorted(maps.Keys(total.seen)) {
		t.Logf("%8d %s", total.seen[what], what)
	}
	return total.seen
}

func TestNoGangCanSteal(t *testing.T) {
	t.Parallel()
	games := max(*blocks/BlocksPerGame, 1)
	seen := playGames(t, *firstSeed, games)
	if games == 1 {
		return
	}
	for _, what := range []string{
		"trade", "liquidation", "deleverage", "haircut", "bankrupt member of the gang", "fill in a stale market",
		"flood", "stop reached", "urgent action", "probe of the depth", "probe of an impact price",
	} {
		if seen[what] == 0 {
			t.Errorf("no game had a %s", what)
		}
	}
}

// The search's first seeds are from before these moves.
func TestLaterGamesHaveTWAPsSubaccountsAndCancelOnlyBlocks(t *testing.T) {
	t.Parallel()
	seen := playGames(t, firstSeedWithTWAPs, 28)
	for _, what := range []string{
		"slice", "slice of the gang's", "fill of a wallet's subaccount", "cancel-only block", "stop that waits in a cancel-only block",
		"stop that waits for quotes",
	} {
		if seen[what] == 0 {
			t.Errorf("no game had a %s", what)
		}
	}
}

func TestTheLatestGamesHaveAmbushes(t *testing.T) {
	t.Parallel()
	seen := playGames(t, firstSeedWithAmbushes, 16)
	for _, what := range []string{"small spike", "shield", "attempt to drain a stale pool", "stop that waits for quotes"} {
		if seen[what] == 0 {
			t.Errorf("no game had a %s", what)
		}
	}
}

func TestGamesWithWalls(t *testing.T) {
	t.Parallel()
	seen := playGames(t, firstSeedWithWalls, 12)
	if seen["wall"] == 0 {
		t.Error("no game had a wall")
	}
}

func TestGamesInWhichTheGangSteersFunding(t *testing.T) {
	t.Parallel()
	seen := playGames(t, firstSeedWithSteering, 8)
	if seen["arbitrage of an impact price"] == 0 {
		t.Error("no impact price was tried by a block's first taker")
	}
}

func TestGamesWithDecrees(t *testing.T) {
	t.Parallel()
	seen := playGames(t, firstSeedWithDecrees, 8)
	for _, what := range []string{"decree", "forged decree", "fill of a settlement", "rebate of a tier"} {
		if seen[what] == 0 {
			t.Errorf("no game had a %s", what)
		}
	}
}

func TestGamesWithDesks(t *testing.T) {
	t.Parallel()
	if seen := playGames(t, firstSeedWithDesks, 8); seen["action of a desk"] == 0 {
		t.Error("no game had an action of a desk")
	}
}

func TestGamesWithVaults(t *testing.T) {
	t.Parallel()
	seen := playGames(t, firstSeedWithVaults, 12)
	wanted := []string{"payment of a saver's", "withdrawal that closes positions", "commission", "vault near its cost limit", "builder's fee", "referrer's share"}
	for _, kind := range vaultKinds {
		wanted = append(wanted, fmt.Sprint("the gang's account action ", kind))
	}
	for _, what := range wanted {
		if seen[what] == 0 {
			t.Errorf("no game had a %s", what)
		}
	}
}

func TestGamesWithABackstop(t *testing.T) {
	t.Parallel()
	seen := playGames(t, firstSeedWithABackstop, max(*blocks/BlocksPerGame/2, 10))
	for _, what := range []string{"takeover", "takeover from the gang", "working off"} {
		if seen[what] == 0 {
			t.Errorf("no game had a %s", what)
		}
	}
}

func TestGamesInWhichSettlementsTakeSeveralBlocks(t *testing.T) {
	t.Parallel()
	seen := playGames(t, firstSeedWithSlowSettlements, 8)
	if seen["trade while settling"] == 0 {
		t.Error("no game had a trade while the exchange was settling")
	}
	// In the second of these, a pool is paid in one block and haircut in a later one.
	later := playGames(t, firstSeedWithSlowSettlements+122, 2)
	if wait := "stop that waits for a settlement"; seen[wait]+later[wait] == 0 {
		t.Error("no stop waited for a settlement")
	}
}

func TestTheGangKnowsEveryKindOfAction(t *testing.T) {
	for number := range 128 {
		if envelope.Kind(number) == envelope.Decree {
			continue // See decrees.go.
		}
		_, err := wire.Decode[envelope.Action]([]byte{byte(number)})
		inProtocol := onlyInRequests(envelope.Kind(number)) || err == nil || !strings.Contains(err.Error(), "unknown action")
		if played := slices.Contains(slices.Concat(kinds, deskKinds, vaultKinds), envelope.Kind(number)); played != inProtocol {
			t.Errorf("kind %d: in the protocol %t, played by the gang %t", number, inProtocol, played)
		}
	}
}

// In these games a hedged pool was once paid more than its deficit: in the first, $1.84 million more.
func TestGamesThatOnceHeldATheft(t *testing.T) {
	t.Parallel()
	replayRecorded(t, 1306039, 1307233)
}

// In this game one stop uses its account's small reserve of steps, and its other stop waits (bug 227). Protocol 4 makes another game of it.
func TestAStopMayWaitOnceASmallShareIsUsed(t *testing.T) {
	t.Parallel()
	const seed = 1799410000168
	playGames(t, seed, 1)
	report, err := playUnder(genesis.Protocol3, seed)
	if err != nil || len(report.Breaches) > 0 {
		t.Fatal(report.Breaches, err)
	}
	if report.Seen["stop that waits after its account's share"] == 0 {
		t.Error("no stop waited after its account's share")
	}
}
