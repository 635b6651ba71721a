package follow

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	dialTimeout = 3 * time.Second
	// Each upstream is asked how it is every statusEvery, and has statusWait to answer.
	statusEvery = 500 * time.Millisecond
	statusWait  = 2 * time.Second
	// For liarShunned, an upstream that has sent something false is used only if no other is up.
	liarShunned = time.Minute
	// An upstream is far if its round trip is over nearMargin longer than the nearest one's.
	nearMargin = 20 * time.Millisecond
	// The observer goes back to a better upstream for its blocks, but not within returnAfter of leaving it.
	returnAfter = 10 * time.Second
	// A call about orders is late by all that it takes beyond its round trip and ordersSlack. An upstream is forgiven
	// one part in lateShare of the time that passes, and is slow for loserShunned once it owes maxLateness.
	ordersSlack = 250 * time.Millisecond
	lateShare   = 10
	maxLateness = 2 * time.Second
	// maxComplaintBytes is how much of an upstream's reason for a failure is logged.
	maxComplaintBytes = 200
)

// errFalse is wrapped by an error that shows an upstream to be lying or broken.
var errFalse = errors.New("it sent something false")

func lie(err error) error { return fmt.Errorf("%w: %w", errFalse, err) }

// An upstream is one node that the observer may follow.
type upstream struct {
	address  atomic.Pointer[Address] // It changes only if isFound.
	isFound  bool                    // It is a place for a parent: see tree.go.
	port     uint16                  // see portHeader
	index    int
	greeting greeting
	client   *http.Client
	received *atomic.Uint64
	seats    func() genesis.Validators // see Upstreams.Sitting

	mu      sync.Mutex
	trouble error // why it is taken to be down; nil while it is up
	grudges

	lastRun string        // its runHeader at the last poll, or empty if that found it down. Only its poller uses it.
	doubted chan struct{} // has its poller ask at once
	asks    chan struct{} // says that it has a question: see lend.go

	isTooOld   atomic.Bool          // by its last status
	hasRetired atomic.Bool          // by the key that gave that status
	tier       atomic.Uint32        // as it last claimed
	height     atomic.Uint64        // likewise
	roundTrip  atomic.Int64         // the shortest so far, as a time.Duration; 0 until one is known
	nearest    func() time.Duration // the shortest of any upstream
}

// grudges are what an observer holds against an upstream.
type grudges struct {
	closure
	shunnedUntil time.Time // for a lie
	losingUntil  time.Time // it is shunned for lost envelopes, which are no proof
	sparedUntil  time.Time // it has been taken back, and is not shunned for those again
	slowUntil    time.Time
	left         time.Time // when it was last left as the source of blocks
	lateUntil    time.Time // when it will have been forgiven for its late answers about orders
}

// open makes a call, and returns the answer for the caller to read and close.
func (u *upstream) open(ctx context.Context, path string, request []byte) (*http.Response, error) {
	address := u.address.Load().HostPort
	if address == "" {
		return nil, errVacant
	}
	if u.isTooOld.Load() && path != "/status" {
		return nil, errTooOld
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, bytes.NewReader(request))
	if err != nil {
		return nil, err
	}
	u.greeting.addTo(r.Header)
	if u.port != 0 {
		r.Header.Set(portHeader, fmt.Sprint(u.port))
	}
	r.Header["Idempotency-Key"] = nil // lets net/http repeat a call that met a connection which had just been closed
	response, err := u.client.Do(r)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		response.Body = countedBody{response.Body, u.received}
		return response, nil
	}
	defer response.Body.Close()
	complaint, _ := io.ReadAll(io.LimitReader(response.Body, maxComplaintBytes)) // the status alone will do
	if response.StatusCode == http.StatusGone {
		return nil, errNotKept
	}
	if err := checkVersion(response.Header); err != nil {
		return nil, err
	}
	reason := strings.TrimSpace(string(complaint))
	if reason == errNotYet.Error() {
		return nil, errNotYet
	}
	return nil, fmt.Errorf("it answers %d: %q", response.StatusCode, reason)
}

// call makes a call whose answer is one message, of at most limit bytes.
func (u *upstream) call(
	ctx context.Context, wait time.Duration, path string, request []byte, limit int,
) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	response, err := u.open(ctx, path, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return readExactly(response.Body, response.ContentLength, limit)
}

// askStatus returns the upstream's status, and its runHeader.
func (u *upstream) askStatus(ctx context.Context) (answer []byte, run string, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	response, err := u.open(ctx, "/status", nil)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	u.hasRetired.Store(u.passesByRetiredKey(response.TLS))
	if response.Header.Get(asksHeader) != "" {
		select {
		case u.asks <- struct{}{}:
		default:
		}
	}
	answer, err = readExactly(response.Body, response.ContentLength, maxStatusBytes)
	return answer, response.Header.Get(runHeader), err
}

type countedBody struct {
	io.ReadCloser
	total *atomic.Uint64
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.total.Add(uint64(n))
	return n, err
}

// setTrouble says why the upstream is down, or with nil that it is up. It reports whether that is news.
func (u *upstream) setTrouble(err error) (changed bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	changed = (err == nil) != (u.trouble == nil) || u.trouble == errUntried
	u.trouble = err
	return changed
}

// showsUnknownKey reports whether the upstream is down only for a key that should be a validator's.
func (u *upstream) showsUnknownKey() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return errors.Is(u.trouble, errNoSeat)
}

// untried reports whether the first question about its health is still unanswered.
func (u *upstream) untried() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.trouble == errUntried
}

func (u *upstream) shun(d time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if until := time.Now().Add(d); until.After(u.shunnedUntil) {
		u.shunnedUntil = until
	}
}

// hasLied reports whether the upstream has lately sent something false.
func (u *upstream) hasLied() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return time.Now().Before(u.shunnedUntil)
}

// shunForLosses reports false if the upstream has lately been taken back.
func (u *upstream) shunForLosses() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Now().Before(u.sparedUntil) {
		return false
	}
	u.losingUntil = time.Now().Add(loserShunned)
	return true
}

// takeBack undoes shunForLosses, if that is in force.
func (u *upstream) takeBack() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Now().Before(u.losingUntil) {
		u.losingUntil = time.Time{}
		u.sparedUntil = time.Now().Add(loserShunned)
	}
}

// addLateness returns how much lateness the upstream has yet to be forgiven.
func (u *upstream) addLateness(late time.Duration) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	owed := max(time.Until(u.lateUntil)/lateShare, 0) + max(late, 0)
	owed = min(owed, maxLateness)
	u.lateUntil = time.Now().Add(lateShare * owed)
	return owed
}

// noteOrdersTook passes over an upstream that keeps answering late, or not at all, since cancels wait behind its answers.
// Honest ones are all late in an overload, so that is done only while another is prompt. That other may be a liar
// which does no work, so a slow upstream still ranks above one that has lied or lost orders.
func (ups *Upstreams) noteOrdersTook(u *upstream, took time.Duration) {
	// Its own round trip is no measure, since a liar chooses that.
	late := took - ordersSlack - min(ups.nearest(), ordersSlack)
	if u.addLateness(late) < maxLateness {
		return
	}
	isPrompt := func(other *upstream) bool { return other.standing() > slow && other.addLateness(0) < maxLateness/4 }
	if !slices.ContainsFunc(ups.all, isPrompt) {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Now().After(u.slowUntil) {
		ups.logger.Warn("an upstream is slow to answer about orders", "upstream", u.String())
		u.slowUntil = time.Now().Add(loserShunned)
	}
}

// A standing is how readily an upstream is used. A higher one is better.
type standing int

const (
	down   standing = iota
	closed          // to orders: see closed.go
	shunned
	slow // to answer about orders
	far  // it is a spare, in another region
	good
)

func (u *upstream) standing() standing {
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case u.trouble != nil:
		return down
	case u.isClosed():
		return closed
	case time.Now().Before(u.shunnedUntil), time.Now().Before(u.losingUntil):
		return shunned
	case time.Now().Before(u.slowUntil):
		return slow
	case time.Duration(u.roundTrip.Load()) > u.nearest()+nearMargin:
		return far
	}
	return good
}

var (
	errUntried = errors.New("it has not answered yet")
	errBehind  = errors.New("it is catching up")
	// An upstream that was restarted between two polls counts as down until the next, so that its orders are sent again.
	errRestarted = errors.New("it has just been restarted")
)

// Upstreams is all the nodes that an observer may follow. It takes blocks from one of them at a time,
// and forwards orders to all that are up. It is safe for concurrent use.
type Upstreams struct {
	// Seats lists every known seat. It gives the founders, unless it is replaced before any upstream is dialled.
	Seats func() genesis.Validators
	// Sitting lists the seats with their present powers, which a decree changes only after its notice. It is replaced likewise.
	Sitting func() genesis.Validators

	all      []*upstream
	logger   *slog.Logger
	received atomic.Uint64
	source   *watch.Value[*upstream] // the one that blocks come from
	leaving  sync.Mutex

	key      ed25519.PrivateKey
	self     unit.Key
	greeting greeting

	tree         Tree
	tier         atomic.Uint32
	adopting     sync.Mutex // guards changes of the tier, and of any upstream's address
	seedWarnings rate.Sometimes
}

// NewUpstreams dials nothing yet. Blocks are first sought from the first address. If there is none, Join must follow.
func NewUpstreams(
	g *genesis.Genesis, key ed25519.PrivateKey, addresses []Address, logger *slog.Logger,
) (*Upstreams, error) {
	ups := &Upstreams{logger: logger, key: key, self: signature.KeyOf(key), greeting: greetingOf(g), source: watch.New[*upstream](nil)}
	ups.Seats = func() genesis.Validators { return g.Validators }
	ups.Sitting = ups.Seats
	ups.seedWarnings.Interval = time.Minute
	for i, address := range addresses {
		u, err := ups.newUpstream(address, errUntried)
		if err != nil {
			return nil, err
		}
		u.index = i
		ups.all = append(ups.all, u)
		ups.source.Store(ups.all[0])
	}
	return ups, nil
}

func (ups *Upstreams) newUpstream(address Address, trouble error) (*upstream, error) {
	u := &upstream{greeting: ups.greeting, received: &ups.received, trouble: trouble, nearest: ups.nearest, doubted: make(chan struct{}, 1)}
	u.asks = make(chan struct{}, 1)
	u.seats = func() genesis.Validators { return ups.Sitting() }
	u.address.Store(&address)
	config, err := tlsConfig(ups.key, func(shown unit.Key) error { return u.address.Load().check(shown, ups.Seats()) })
	// HTTP/1 gives each call in progress a connection of its own, so that a download cannot hold up a cancel.
	transport := &http.Transport{
		DialContext:            (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:        config,
		TLSHandshakeTimeout:    dialTimeout,
		DisableCompression:     true,
		MaxIdleConnsPerHost:    16,
		IdleConnTimeout:        30 * time.Second,
		MaxResponseHeaderBytes: 4 << 10,
	}
	stayHere := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	u.client = &http.Client{Transport: transport, CheckRedirect: stayHere}
	return u, err
}

// Count is how many upstreams there are, with the places for parents.
func (ups *Upstreams) Count() int { return len(ups.all) }

// Watch keeps asking every upstream how it is, until ctx ends. It gives hear what the source of blocks says.
func (ups *Upstreams) Watch(ctx context.Context, hear func(*Status)) error {
	var watching sync.WaitGroup
	for _, u := range ups.all {
		watching.Go(func() {
			defer u.client.CloseIdleConnections()
			replacer := replacer{rejected: map[unit.Key]time.Time{}}
			for ctx.Err() == nil {
				if !ups.hasLeft(u) {
					if status := ups.poll(ctx, u); status != nil && u == ups.source.Load() {
						hear(status)
					}
				}
				if u.isFound {
					replacer.tend(ctx, ups, u)
				}
				u.awaitNextPoll(ctx)
			}
		})
	}
	watching.Wait()
	return ctx.Err()
}

// awaitNextPoll never cuts short the time for which an upstream is down, in which the tracker must see that.
func (u *upstream) awaitNextPoll(ctx context.Context) {
	doubted := u.doubted
	if u.standing() == down {
		doubted = nil
	}
	select {
	case <-doubted:
	case <-time.After(statusEvery):
	case <-ctx.Done():
	}
}

func (ups *Upstreams) poll(ctx context.Context, u *upstream) *Status {
	var status *Status
	began := time.Now()
	answer, run, err := u.askStatus(ctx)
	if err == nil && u.standing() != down { // or else the call has had to connect first
		took := int64(time.Since(began))
		u.roundTrip.Store(min(took, cmp.Or(u.roundTrip.Load(), took)))
	}
	if err == nil {
		status, err = wire.DecodeMessage[Status](answer)
	}
	if err == nil {
		u.height.Store(uint64(status.Height))
		u.noteSaysClosed(status.TakesNoOrders || u.hasRetired.Load())
		u.isTooOld.Store(status.isTooOld)
	}
	if err == nil && status.isTooOld {
		err = errTooOld
	}
	if err == nil && !status.Current {
		err = errBehind
	}
	if err == nil {
		err = ups.judgeTier(u, status.Tier)
	}
	if err == nil && u.lastRun != "" && run != u.lastRun {
		err = errRestarted
	}
	if err != nil {
		run = ""
	}
	if ctx.Err() == nil {
		u.lastRun = run
		ups.note(u, err)
		ups.settleTier()
	}
	return status
}

// LevelWith reports whether some upstream is up, and claims no block above that height.
func (ups *Upstreams) LevelWith(height unit.Height) bool {
	return slices.ContainsFunc(ups.all, func(u *upstream) bool {
		return u.standing() != down && unit.Height(u.height.Load()) <= height
	})
}

// nearest is the shortest round trip of any upstream that has answered.
func (ups *Upstreams) nearest() time.Duration {
	shortest := int64(math.MaxInt64 / 2)
	for _, u := range ups.all {
		shortest = min(shortest, cmp.Or(u.roundTrip.Load(), shortest))
	}
	return time.Duration(shortest)
}

// hasBetter reports whether the observer should leave u for an upstream with a better standing.
func (ups *Upstreams) hasBetter(u *upstream) bool {
	return ups.after(u).standing() > u.standing() && !u.untried() && ups.hasRested(u)
}

// hasRested reports whether the upstream after u has not been left lately.
// An observer whose own link is slow would otherwise change at every block.
func (ups *Upstreams) hasRested(u *upstream) bool {
	next := ups.after(u)
	next.mu.Lock()
	defer next.mu.Unlock()
	return time.Since(next.left) > returnAfter
}

// hasOther reports whether some upstream but u is up, and is not shunned.
func (ups *Upstreams) hasOther(u *upstream) bool {
	next := ups.after(u)
	return next != u && next.standing() > shunned
}

// note records whether an upstream is up.
func (ups *Upstreams) note(u *upstream, trouble error) {
	changed := u.setTrouble(trouble)
	if changed && trouble == nil {
		ups.logger.Info("an upstream is up", "upstream", u.String())
	} else if changed {
		ups.logger.Warn("an upstream is of no use for now", "upstream", u.String(), "why", trouble)
	}
}

// after is the upstream to try after u: the next in the list, of those with the best standing.
// It is u itself only if there is no other.
func (ups *Upstreams) after(u *upstream) *upstream {
	best := ups.all[(u.index+1)%len(ups.all)]
	for step := 2; step < len(ups.all); step++ {
		other := ups.all[(u.index+step)%len(ups.all)]
		if other.standing() > best.standing() {
			best = other
		}
	}
	return best
}

// leave takes blocks from another upstream, if they now come from u.
func (ups *Upstreams) leave(u *upstream, why error) {
	if errors.Is(why, errFalse) {
		ups.logger.Warn("an upstream is lying or broken", "upstream", u.String(), "why", why)
		u.shun(liarShunned)
	}
	if u.isFound && u.standing() != down { // so that a search begins at once if it has died
		select {
		case u.doubted <- struct{}{}:
		default:
		}
	}
	ups.leaving.Lock()
	defer ups.leaving.Unlock()
	next := ups.after(u)
	if ups.source.Load() != u || next == u {
		return
	}
	if u.standing() != down || u.untried() {
		ups.logger.Info("leaving an upstream", "upstream", u.String(), "for", next.String(), "why", why)
	}
	u.mu.Lock()
	u.left = time.Now()
	u.mu.Unlock()
	ups.source.Store(next)
}

// UpstreamState is how one upstream is doing, for the operator.
type UpstreamState struct {
	Address string
	Source  bool   // blocks come from it
	Trouble string // empty if there is none
}

// States describes every upstream.
func (ups *Upstreams) States() (states []UpstreamState) {
	for _, u := range ups.all {
		state := UpstreamState{Address: u.String(), Source: u == ups.source.Load()}
		switch u.standing() {
		case closed:
			state.Trouble = "it takes no orders, as when a validator has retired"
		case shunned:
			state.Trouble = "it has lately lied, or lost orders"
		case slow:
			state.Trouble = "it has lately been slow to answer about orders"
		}
		u.mu.Lock()
		if u.trouble != nil {
			state.Trouble = u.trouble.Error()
		}
		u.mu.Unlock()
		states = append(states, state)
	}
	return states
}

// ReceivedBytes counts all that the upstreams have sent.
func (ups *Upstreams) ReceivedBytes() uint64 { return ups.received.Load() }
