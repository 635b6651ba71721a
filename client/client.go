package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/client/homing"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Defaults of a Config.
const (
	DefaultPatience   = 2 * time.Second
	DefaultLifetime   = time.Hour
	DefaultStaleAfter = 5 * time.Second
	DefaultQuiet      = time.Second
)

var (
	// ErrClosed ends whatever waits on a Client that is closed.
	ErrClosed = errors.New("closed: the client was closed")
	// ErrUnreachable is wrapped when no validator gave a usable answer.
	ErrUnreachable = errors.New("unreachable")
)

// Config describes a Client. Only Genesis and Endpoints are required.
type Config struct {
	Genesis   *genesis.Genesis
	Endpoints []string           // validators' URLs, preferred in this order: see NearestFirst
	Key       ed25519.PrivateKey // without one, the Client can only read
	Account   unit.Address       // if not the key's own: a subaccount, or one that granted the key

	// Patience is how long a validator may take to answer, to send the next
	// block, or to catch up with another, before the next is tried.
	Patience time.Duration
	// Lifetime is that of a resting or triggered order sent with no Expiry.
	Lifetime time.Duration
	// StaleAfter is how long after Send an order may still be offered to a validator.
	StaleAfter time.Duration
	// Quiet is how long the validator may hold back blocks that do not concern the account, so as to
	// prove them together. Those that do are never held back. It is at most half of Patience.
	Quiet  time.Duration
	Logger *slog.Logger // hears of each failover
	Trace  Trace
	// Verifier, if set, must be of the same genesis. Clients that share one check each commit only once.
	// With 60 validators that takes about 33 µs for a known block, and 900 for a new one. None is shared by default,
	// since most programs have one client. Set it if yours has many. See journal/decisions/clients/client-trust.md.
	// To keep handovers from one run to the next, set one that you have called Resume on.
	Verifier *Verifier
}

// Client acts for one account, through whichever validator serves it well.
// It is safe for concurrent use.
type Client struct {
	config  Config
	conns   []*Conn
	signer  *Signer // nil if there is no key
	tickets *tracker

	subaccounts subaccountSet // of the account's owner
	surveys     surveyLine
	firstLook   firstLook
	clock       chainClock

	outbox        *outbox
	outboxChanged chan struct{}

	session        atomic.Pointer[session] // the newest, which may have ended
	sessionIsBusy  atomic.Bool             // it is bringing a large block, behind which receipts would wait
	recentFills    recent[*Fills]
	recentOutcomes recent[*Outcomes]

	preferred atomic.Int64                    // index in conns
	head      atomic.Uint64                   // the greatest height proved so far
	provedAt  atomic.Pointer[time.Time]       // when that last rose, or lookForRollback last began; or nil
	charters  atomic.Pointer[charter.History] // the longest proved so far, or nil

	moving sync.Mutex // guards route. It may be taken under the tracker's lock.
	route  homing.Route

	life     context.Context // ends with ErrClosed or ErrFork
	end      context.CancelCauseFunc
	starting sync.Mutex // guards tracking, and orders work.Go before work.Wait
	tracking bool
	work     sync.WaitGroup
}

// New makes a Client. It connects when first used.
func New(config Config) (*Client, error) {
	if config.Genesis == nil || len(config.Endpoints) == 0 {
		return nil, refusal.Errorf(refusal.BadRequest, "a client needs a genesis and at least one endpoint")
	}
	if config.Verifier == nil { // whoever made a Verifier has validated its genesis, which takes a while
		if err := config.Genesis.Validate(); err != nil {
			return nil, err
		}
		config.Verifier = NewVerifier(config.Genesis)
	}
	if config.Key != nil && len(config.Key) != ed25519.PrivateKeySize {
		return nil, refusal.Errorf(refusal.BadRequest, "the key has %d bytes, not %d", len(config.Key), ed25519.PrivateKeySize)
	}
	config.Patience = cmp.Or(config.Patience, DefaultPatience)
	config.Lifetime = cmp.Or(config.Lifetime, DefaultLifetime)
	config.StaleAfter = cmp.Or(config.StaleAfter, DefaultStaleAfter)
	config.Quiet = min(cmp.Or(config.Quiet, DefaultQuiet), config.Patience/2, config.Lifetime/briefLife)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Trace = config.Trace.withDefaults()

	c := &Client{config: config, tickets: newTracker(config.Genesis.Rules), route: homing.Route{Patience: config.Patience}}
	for index, endpoint := range config.Endpoints {
		conn, err := NewConn(endpoint, config.Verifier)
		if err != nil {
			return nil, err
		}
		conn.proved = func(blocks []Block, proofs []*halyardv1.BlockProof) {
			c.saw(&blocks[len(blocks)-1])
			config.Trace.Proved(index, blocks, proofs)
		}
		conn.beforeCheck = c.lookBeforeBelieving
		c.conns = append(c.conns, conn)
	}
	if config.Key != nil {
		c.signer = NewSigner(config.Genesis.ChainID, config.Key, config.Account)
		c.signer.tolerance, c.signer.clock = config.Genesis.Rules.NonceAhead, &c.clock
		c.config.Account = c.signer.Account()
	}
	c.outbox = &outbox{config: &c.config, signer: c.signer, tickets: c.tickets}
	c.outboxChanged = make(chan struct{}, 1)
	c.surveys.turn = make(chan struct{}, 1)
	c.life, c.end = context.WithCancelCause(context.Background())
	return c, nil
}

// Close ends the Client's streams and tickets. Its orders stay on the book.
func (c *Client) Close() {
	c.starting.Lock()
	c.end(ErrClosed)
	c.starting.Unlock()
	c.work.Wait()
	for _, conn := range c.conns {
		conn.Close()
	}
}

// Account is the account that the Client acts for.
func (c *Client) Account() unit.Address { return c.config.Account }

// Signer gives out the account's IDs. It is nil if the Client has no key.
func (c *Client) Signer() *Signer { return c.signer }

// Genesis is the network that the Client trusts.
func (c *Client) Genesis() *genesis.Genesis { return c.config.Genesis }

// Head is the newest block, and is never below one that the Client has proved before. A validator can
// pass off an old block as its newest, so one that is not recent by our clock sends us on to ask the rest.
func (c *Client) Head(ctx context.Context) (Block, error) {
	return c.newestOf(ctx, func(conn *Conn, ctx context.Context) (Block, error) { return conn.Block(ctx, 0) })
}

// LastBlock is Head, but also answers while the chain is halted, when no validator can confirm that its block is the newest.
// A Client starts from it, since it may have orders to cancel then.
func (c *Client) LastBlock(ctx context.Context) (Block, error) {
	return c.newestOf(ctx, (*Conn).lastBlock)
}

func (c *Client) newestOf(ctx context.Context, fetch func(*Conn, context.Context) (Block, error)) (Block, error) {
	var newest Block
	errOld := errors.New("its newest block is old")
	err := c.askSinceProved(ctx, func(ctx context.Context, conn *Conn, proved unit.Height) error {
		b, err := fetch(conn, ctx)
		if err != nil {
			return err
		}
		if b.Height < proved {
			return behind(b.Height, proved)
		}
		if b.Height > newest.Height {
			newest = b
		}
		if !c.isRecent(b) {
			return errOld
		}
		return nil
	})
	if newest.Height == 0 || errors.Is(err, ErrFork) {
		return Block{}, err
	}
	return newest, nil
}

func (c *Client) saw(b *Block) {
	for {
		old := c.head.Load()
		if old >= uint64(b.Height) {
			return
		}
		if c.head.CompareAndSwap(old, uint64(b.Height)) {
			now := time.Now()
			c.provedAt.Store(&now)
			c.clock.note(b.Time.Clock(), now)
			return
		}
	}
}

// The height that a Client knows may be as old as its Quiet time, which shortens an order's life by as much.
// That is accepted only for a life of at least briefLife times that.
const briefLife = 10

// Expiry is the height at which an order signed now has lived for lifetime, if
// blocks come as fast as genesis allows. Slower blocks make it live longer:
// for a deadline by the clock, use CancelAfter.
func (c *Client) Expiry(ctx context.Context, lifetime time.Duration) (unit.Height, error) {
	rules := &c.config.Genesis.Rules
	interval := rules.BlockInterval.Duration()
	if longest := time.Duration(rules.MaxLifetime) * interval; lifetime <= 0 || lifetime > longest {
		return 0, refusal.Errorf(refusal.ExpiryTooFar, "a lifetime of %v; it must be above zero and at most %v", lifetime, longest)
	}
	if err := c.Connect(ctx); err != nil {
		return 0, err
	}
	if lifetime < briefLife*c.config.Quiet {
		if _, err := c.Head(ctx); err != nil {
			return 0, err
		}
	}
	return c.expiry(lifetime), nil
}

func (c *Client) expiry(lifetime time.Duration) unit.Height {
	rules := &c.config.Genesis.Rules
	blocks := unit.Height(1 + (lifetime-1)/rules.BlockInterval.Duration())
	return unit.Height(c.head.Load()) + min(blocks, rules.MaxLifetime)
}

// during is ctx, cut short if the Client ends.
func (c *Client) during(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.life, func() { cancel(context.Cause(c.life)) })
	return ctx, func() { stop(); cancel(nil) }
}
