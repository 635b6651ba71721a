// Package play acts as all of a workload's clients. It signs the workload's requests,
// sends each at its scheduled time through the public API, reads commits and checks
// their proofs, fails over as the workload says, and records all of it.
//
// The run is open loop: nothing that a validator does can delay a send. An account knows only
// what its own validator has proved to it. It reaches that validator in one of two styles:
//
//   - Shared: accounts that are in one region and use one validator share a line, which is a
//     connection with its subscriptions. That measures the flow of orders alone.
//   - Shipped: after the preload each account is a bot, with a client.Client of its own.
package play

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/client/homing"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Config says what to play, and against which network.
type Config struct {
	Workload *workload.Workload
	// Genesis has the workload's markets in order, and the keyring's accounts.
	Genesis *genesis.Genesis
	// Endpoint is the URL at which clients in a region reach a validator's API.
	Endpoint func(region, validator int) string
	Record   *record.Writer
	// Plays, if set, picks the accounts to act for. Players that split the accounts among
	// them send the same requests, under the same numbers, as one player of them all.
	Plays func(*workload.Account) bool
	// Say, if set, is told when the player falls far behind its schedule.
	Say func(format string, args ...any)
}

// CollectSeldom makes garbage collections rarer in this process, unless GOGC is set, until restore is called.
// Real clients have a small heap each. Here thousands share one of a gigabyte, and each collection of that delays them all.
func CollectSeldom() (restore func()) {
	const percent = 400
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	usual := debug.SetGCPercent(percent)
	return func() { debug.SetGCPercent(usual) }
}

// Warnings lists where the clients must depart from a workload.
func Warnings(w *workload.Workload) (warnings []string) {
	fits := func(key string, messages int) {
		if messages > envelope.MaxActions {
			warnings = append(warnings, fmt.Sprintf(
				"%s asks for %d messages under one signature; they will go at one instant in envelopes of %d, Halyard's limit",
				key, messages, envelope.MaxActions))
		}
	}
	for i, p := range w.Phases {
		for _, batch := range p.Flow.Batch {
			if batch.Weight > 0 {
				fits(fmt.Sprintf("the batch of phase %d", i+1), int(batch.Value))
			}
		}
	}
	for i, event := range w.Events {
		if e, ok := event.(workload.MassCancel); ok {
			fits(fmt.Sprintf("the per_request of event %d", i+1), min(e.PerRequest, e.Quotes))
		}
	}
	if w.Accounts.EIP712Share > 0 && w.Book.MaxLife == 0 {
		warnings = append(warnings, "a wallet cannot sign an order's expiry, so those of its orders that get no cancel will stay in the book")
	}
	return warnings
}

// Player plays one workload, once. Call Preload, Run and Close, in that order and from
// one goroutine. Progress may be called from any.
type Player struct {
	Config
	stream     *workload.Stream
	population []*account // by number, less 1
	bots       []*bot
	composer   composer
	resignings resignings
	signers    []signer
	prover     *prover

	ctx      context.Context // ends at Close
	stop     context.CancelFunc
	workers  sync.WaitGroup
	lateness atomic.Int64 // of the last request behind its schedule, in nanoseconds
	// sentUpTo is when the last request that was sent had been due, in Unix nanoseconds.
	sentUpTo atomic.Int64

	// mu guards the rest, and the parts of accounts and lines that say so. Nothing
	// is signed, verified or waited for under it.
	mu       sync.Mutex
	accounts []*account // those that it plays over lines, and that are connected
	lines    map[lineKey]*line
	hasMoved [feeds]bool // some account has, since the subscriptions were brought up to date
	random   *rand.Rand
	replays  reservoir
	progress Progress
	lures    []lure
	liars    []int     // those of all the lures, past and to come
	scouted  time.Time // when an account last moved though the chain was slow
}

// An account is one of the workload's accounts, with its client's state.
type account struct {
	*workload.Account
	key     ed25519.PrivateKey   // nil until its signer needs it
	wallet  *signature.WalletKey // in its place, if Wallet
	address unit.Address
	region  int
	played  bool
	bot     *bot // nil unless its style is shipped
	signer  int  // its index in Player.signers

	resignings uint32 // so far, by the scheduling goroutine

	// Guarded by Player.mu.
	lines  []*line   // it reads from the first
	heard  time.Time // when it last connected or got a block
	recent []*request
	doubts doubts
	takers []waitingTaker
	places [feeds]place
	visit  *visit // nil unless it is a visitor, and connected

	servers       []int        // see serversOf
	route         homing.Route // by places in servers
	answeredUpTo  unit.ID      // the highest that has had an outcome
	luredUntil    time.Time    // it does not go back before that
	leftAsSlow    map[unit.Validator]time.Time
	excusedUntil  time.Time // see excuse
	movesEarnedAt time.Time // see mayLeaveBusy
}

// New connects every account to its validators.
func New(c Config) *Player {
	w := c.Workload
	p := &Player{
		Config:   c,
		stream:   w.Stream(),
		composer: newComposer(w, c.Genesis),
		prover:   newProver(c.Genesis, c.Record, len(w.Replaced()) > 0),
		lines:    map[lineKey]*line{},
		random:   rand.New(rand.NewPCG(uint64(w.Seed), 0)),
	}
	p.ctx, p.stop = context.WithCancel(context.Background())
	for i, address := range keyring.Addresses(w) {
		a := &account{Account: &w.Population[i], route: homing.Route{Patience: w.Clients.Failover}}
		if a.Wallet {
			a.wallet = keyring.Wallet(w.Seed, i+1)
		}
		a.address, a.region = address, w.Network.RegionOf[a.Validators[0]]
		a.places = [feeds]place{{next: 1}, {next: 1}}
		if a.played = c.Plays == nil || c.Plays(a.Account); a.played {
			p.accounts = append(p.accounts, a)
			if w.Clients.Shipped && a.Role != workload.Flooder && a.Role != workload.Counterparty {
				a.bot = p.newBot(a)
				p.bots = append(p.bots, a.bot)
			}
		}
		p.population = append(p.population, a)
	}
	if c.Plays != nil && len(p.accounts) > 0 {
		p.random = rand.New(rand.NewPCG(uint64(w.Seed), uint64(p.accounts[0].Number))) // or all players would flee alike
	}
	p.startSigners()
	p.locked(func() {
		p.accounts = slices.DeleteFunc(p.accounts, p.isVisitor)
		for _, a := range p.accounts {
			p.connect(a, a.Validators, time.Now())
		}
	})
	p.workers.Go(p.watch)
	return p
}

// Close ends every connection. After it, the player writes nothing more to the record.
func (p *Player) Close() {
	p.locked(p.stop)
	for _, b := range p.bots {
		b.client.Close()
	}
	p.workers.Wait()
}

func (p *Player) locked(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

// await polls a condition under the lock, and reports whether it came true in time.
func (p *Player) await(ctx context.Context, limit time.Duration, condition func() bool) (met bool) {
	for deadline := time.Now().Add(limit); ; {
		p.locked(func() { met = condition() })
		if met || time.Now().After(deadline) || watch.Sleep(ctx, watchInterval) != nil {
			return met
		}
	}
}

func now() unit.Time { return unit.TimeOf(time.Now()) }
