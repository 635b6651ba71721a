package play

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// botsStartingAtOnce paces the start of the bots, which is not what a run measures.
const botsStartingAtOnce = 64

// A bot is an account in the shipped style. It trades through a client.Client with the default
// settings, and records what that client does. All that it shares with other bots is a Verifier.
type bot struct {
	player  *Player
	account *account
	client  *client.Client
	servers []unit.Validator // behind the client's endpoints
	current atomic.Int64     // the endpoint that the client prefers

	mu         sync.Mutex
	requests   map[unit.ID]*request // by nonce: those that the client may still offer
	nonces     []unit.ID            // of those requests, oldest first
	resignings uint32
}

func (p *Player) newBot(a *account) *bot {
	b := &bot{player: p, account: a, requests: map[unit.ID]*request{}}
	config := client.Config{
		Genesis: p.Genesis, Key: a.ownKey(p.Workload.Seed), Verifier: p.prover.verifier,
		Trace: client.Trace{
			Signed: b.signed, Answered: b.answered, Proved: b.proved,
			Settled: b.settled, Failed: b.failed, Moved: b.moved,
		},
	}
	for _, server := range p.serversOf(a) {
		b.servers = append(b.servers, unit.Validator(server))
		config.Endpoints = append(config.Endpoints, p.Endpoint(a.region, server))
	}
	b.client = must(client.New(config))
	return b
}

// startBots takes the bots' accounts off their lines, and connects their clients.
//
// The preload goes over lines even in the shipped style. It is faster than the peak, so clients
// would leave their busy validators, and the run would start with a more even spread than the workload's.
func (p *Player) startBots(ctx context.Context) error {
	p.locked(func() {
		p.accounts = slices.DeleteFunc(p.accounts, func(a *account) bool { return a.bot != nil })
		for _, b := range p.bots {
			for feed := range b.account.places {
				b.account.places[feed].subscription = nil
			}
		}
	})
	var starting errgroup.Group
	starting.SetLimit(botsStartingAtOnce)
	for _, b := range p.bots {
		starting.Go(func() error { return b.start(ctx) })
	}
	if err := starting.Wait(); err != nil {
		return err
	}
	height, _ := p.prover.head()
	if !p.await(ctx, patience, func() bool { return p.allHaveRead(height + 1) }) {
		return cmp.Or(ctx.Err(), fmt.Errorf("some shipped clients were proved no block in %v", patience))
	}
	return nil
}

func (b *bot) start(ctx context.Context) error {
	head, err := b.client.Head(ctx)
	if err == nil {
		err = b.client.Connect(ctx)
	}
	if err != nil {
		return fmt.Errorf("connecting the client of account %d: %w", b.account.Number, err)
	}
	b.player.workers.Go(func() { b.readFills(head.Height + 1) })
	return nil
}

func (b *bot) validator() unit.Validator { return b.servers[b.current.Load()] }

func (d *draft) goesByBot() bool {
	return d.account.bot != nil && d.source != workload.FromPreload && d.vault == unit.Address{}
}

// post hands a signed request to the client, and does not wait for an answer.
func (b *bot) post(d *draft) {
	r := d.request
	r.raw = nil
	b.remember(d.nonce, &r)
	// It fails only once the client has ended, and the request then counts as not accepted.
	_, _ = b.client.Post(b.player.ctx, d.signed)
}

// remember keeps a request for as long as its client may offer it.
func (b *bot) remember(nonce unit.ID, r *request) {
	b.mu.Lock()
	defer b.mu.Unlock()
	oldest := nonce.Time() - 2*b.player.Genesis.Rules.NonceBehind
	for len(b.nonces) > 0 && b.nonces[0].Time() < oldest {
		delete(b.requests, b.nonces[0])
		b.nonces = b.nonces[1:]
	}
	b.requests[nonce] = r
	b.nonces = append(b.nonces, nonce)
}

func (b *bot) signed(e *envelope.Envelope) {
	a := b.account
	b.mu.Lock()
	number := record.ResigningNumber(uint32(a.Number), b.resignings)
	b.resignings++
	b.mu.Unlock()

	b.remember(e.Nonce, &request{number: number, account: a, source: workload.FromResigning})
	clock := now()
	b.player.Record.Add(&record.Sent{
		Request: number, Account: uint32(a.Number), Source: workload.FromResigning, Scheduled: clock, At: clock,
		Validator: b.validator(), Address: a.address, Nonce: e.Nonce, Actions: e.Actions,
	})
}

func (b *bot) answered(endpoint int, e *envelope.Envelope, refused error) {
	b.mu.Lock()
	r := b.requests[e.Nonce]
	b.mu.Unlock()
	if r == nil {
		return
	}
	p := b.player
	receipt := record.Receipt{Request: r.number, Refusal: refusal.CodeOf(refused)}
	if isRefusal(receipt) {
		p.locked(func() { p.refuse(r, receipt.Refusal) })
	}
	p.Record.Add(&record.Receipts{At: now(), Validator: b.servers[endpoint], Items: []record.Receipt{receipt}})
}

func (b *bot) proved(endpoint int, blocks []client.Block, proofs []*halyardv1.BlockProof) {
	for i := range blocks {
		b.player.prover.note(b.servers[endpoint], blocks[i], proofs[i], proofs[i+1:]...)
	}
}

// advance moves the account past a height of a feed. It reports false if its line told it of that height before.
func (b *bot) advance(f feed, height unit.Height) bool {
	place := &b.account.places[f]
	if height < place.next {
		return false
	}
	place.next = height + 1
	return true
}

func (b *bot) settled(endpoint int, outcomes *client.Outcomes) {
	p, a := b.player, b.account
	statement := block.Statement{Account: a.address}
	for _, outcome := range outcomes.Outcomes {
		statement.Outcomes = append(statement.Outcomes, outcome.Outcome)
	}
	var isNews bool
	p.locked(func() {
		isNews = b.advance(outcomeFeed, outcomes.Height)
		p.noteOutcomes(a, statement.Outcomes)
	})
	switch {
	case !isNews:
	case outcomes.Lost:
		p.Record.Add(&record.Gap{
			At: now(), Account: uint32(a.Number), Validator: b.servers[endpoint],
			From: outcomes.Height, To: outcomes.Height + 1,
		})
	case len(outcomes.Outcomes) > 0:
		statement.First = outcomes.Outcomes[0].Sequence
		p.Record.Add(&record.Delivery{
			At: now(), Validator: b.servers[endpoint], Height: outcomes.Height, Statements: []block.Statement{statement},
		})
	}
}

// readFills follows the account's fills as a trader's program would, until the client ends.
func (b *bot) readFills(from unit.Height) {
	p, a := b.player, b.account
	p.locked(func() { from = max(from, a.places[fillFeed].next) })
	own := client.Subscription{From: client.Cursor{Height: from}, Accounts: []unit.Address{a.address}}
	for fills, err := range b.client.Fills(p.ctx, own) {
		if err != nil {
			return
		}
		clock := now()
		var held []record.HeldFill
		p.mu.Lock()
		b.advance(fillFeed, fills.Height)
		for _, fill := range fills.Fills {
			byMaker := fill.Maker.Account == a.address
			byTaker := fill.Taker.Account == a.address
			held = append(held, record.HeldFill{
				Fill: fill.Fill, Sequence: fill.Sequence, ByMaker: byMaker, ByTaker: byTaker,
			})
			if byTaker {
				p.noteTakersFill(a, fill.Taker.Order, clock.Clock())
			}
		}
		p.mu.Unlock()
		if len(held) > 0 {
			p.Record.Add(&record.Delivery{At: clock, Validator: b.validator(), Height: fills.Height, Fills: held})
		}
	}
}

func (b *bot) failed(endpoint int, reason error) {
	if errors.Is(reason, client.ErrBadProof) {
		b.player.Record.Add(&record.Forgery{At: now(), Validator: b.servers[endpoint], Detail: reason.Error()})
	}
}

func (b *bot) moved(from, to int, reason error) {
	b.current.Store(int64(to))
	p := b.player
	p.Record.Add(&record.Failover{
		At: now(), Account: uint32(b.account.Number), From: b.servers[from], To: b.servers[to],
		Cause: causeOf(reason), Detail: reason.Error(),
	})
	if causeOf(reason) != record.Returned {
		p.locked(func() { p.progress.Failovers++ })
	}
}

func causeOf(reason error) record.Cause {
	switch code := refusal.CodeOf(reason); {
	case errors.Is(reason, client.ErrStalled):
		return record.NoBlocks
	case errors.Is(reason, client.ErrNoOutcome):
		return record.NoOutcome
	case errors.Is(reason, client.ErrSlow):
		return record.Slow
	case errors.Is(reason, client.ErrNearerIsReady):
		return record.Returned
	case code == refusal.NotKept:
		return record.HeightNotKept
	case code == refusal.CatchingUp:
		return record.BookBehind
	case code != refusal.None:
		return record.Refused
	}
	return record.ConnectionFailed
}
