package bridge

import (
	"context"
	"crypto"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/keyfile"
	"github.com/halyard-exchange/halyard/internal/base/service"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/trust"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/timeline"
)

// pollsPerTurn is how often each loop runs in one custodian's turn.
const pollsPerTurn = 4

// A Custodian is all that the program runs on.
type Custodian struct {
	Settings
	Folder  string // that of bridge.toml, which also takes the handovers
	Genesis *genesis.Genesis
	Key     crypto.Signer        // attests deposits
	HotKey  *signature.WalletKey // signs batches, locks, and pays for gas
	Log     *slog.Logger
	Service *service.Manager // nil unless systemd has started it
}

type program struct {
	Custodian
	terms      contract.Terms // as at the start: only those that never change are read
	ledger     *Ledger
	viaPeers   *Ledger   // the same, by way of the other custodians' programs; nil if there are none
	validators []*Ledger // each asks one validator only
	sender     *evm.Sender
	metrics    *metrics
	notary     *notary
	byHand     timeline.List // the restarts whose displaced withdrawals the custodians pay themselves
	deposits   deposits
	receipts   receipts
	startedAt  time.Time                      // by the EVM chain's clock
	chain      atomic.Pointer[chainState]     // nil until the contract has been read
	final      atomic.Pointer[finalState]     // nil until it has been read at a finalized block
	inForce    atomic.Pointer[regime]         // as last read
	place      atomic.Pointer[timeline.Place] // the first that was proved of the newest timeline
	reckoning  atomic.Pointer[Reckoning]      // nil until the two chains have been compared
	denial     atomic.Pointer[denial]         // nil unless the validators have just denied a queued withdrawal
	backing    atomic.Pointer[shortage]       // a copy of shortage, for the guard
	isBlind    atomic.Bool                    // the last reading of the backing ended in errBlind. No batch is signed then.
	lacksProof atomic.Bool                    // something in a batch has gone unproved for a turn
	quickest   atomic.Int64                   // the place among validators of the last to prove a payment first
	// alarmed is set while the contract holds what the ledger does not bear out. Only a lock is sent then.
	alarmed atomic.Bool
	// guarding is the pulse of the guard, and guardPatience the longest that one of its steps can rightly take.
	guarding      service.Pulse
	guardPatience atomic.Int64

	// Each of these belongs to one loop.
	shortage      shortage
	deferred      []reading // oldest first
	suspects      map[uint64]suspect
	catchUp       catchUp
	scan          scan
	hasOwnNumbers bool
	reckoner      reckoner
	tries         returnTries
	finalQueue    contract.Bookmark
	unfinalQueue  contract.Bookmark
	audit         audit
}

// Run runs the program until ctx ends. It fails only for wrong settings, and waits out everything else.
func Run(ctx context.Context, c Custodian) error {
	for {
		err := runUntilRollback(ctx, c)
		if !errors.Is(err, client.ErrRolledBack) {
			return err
		}
		c.Log.Error("starting afresh, since what has been proved may no longer hold", "error", err)
	}
}

func runUntilRollback(ctx context.Context, c Custodian) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	p := &program{Custodian: c, metrics: newMetrics(), notary: newNotary(c.Key)}
	p.sender = &evm.Sender{Node: c.EVM.Node, ChainID: c.EVM.ChainID, Key: c.HotKey, IsRoutine: contract.IsRoutine}
	if c.Folder != "" {
		p.sender.Memo = filepath.Join(c.Folder, "last-sent.json")
	}
	p.loadTimelines()
	p.inForce.Store(&regime{terms: c.Genesis})
	p.backing.Store(new(shortage))
	verifier, err := trust.Resume(c.Genesis, c.Folder, func(err error) { c.Log.Warn(err.Error()) })
	if err != nil {
		return err
	}
	defer func() {
		if err := trust.DropGivenUp(verifier, c.Genesis, c.Folder); err != nil {
			c.Log.Error("the handovers that were given up could not be removed", "error", err)
		}
	}()
	if p.ledger, err = NewLedger(client.Config{Genesis: c.Genesis, Endpoints: c.Validators, Verifier: verifier}); err != nil {
		return err
	}
	defer p.ledger.Close()
	for _, endpoint := range c.Validators {
		validator, err := NewLedger(client.Config{Genesis: c.Genesis, Endpoints: []string{endpoint}, Verifier: verifier})
		if err != nil {
			return err
		}
		defer validator.Close()
		p.validators = append(p.validators, validator)
	}
	if len(c.Peers) > 0 {
		if p.viaPeers, err = NewLedger(client.Config{Genesis: c.Genesis, Endpoints: c.Peers, Verifier: verifier}); err != nil {
			return err
		}
		defer p.viaPeers.Close()
	}
	detour, err := newDetour(c.Validators, verifier)
	if err != nil {
		return err
	}
	defer detour.close()
	for address, handler := range map[string]http.Handler{c.Listen: p.peerHandler(detour), c.Admin: p.metrics.handler()} {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		server := &http.Server{Handler: handler, ReadTimeout: peerTimeout, WriteTimeout: peerTimeout, IdleTimeout: time.Minute}
		server.Protocols = new(http.Protocols)
		server.Protocols.SetHTTP1(true)
		server.Protocols.SetUnencryptedHTTP2(true)
		defer server.Close()
		go server.Serve(listener)
	}
	c.Service.Started(p.probe)
	if err := p.awaitContract(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	c.Log.Info("started", "contract", c.EVM.Address, "hot_key", c.HotKey.Address(), "key", keyfile.KeyOf(c.Key))
	p.guardPatience.Store(int64(longestLock + p.reviewPatience()))
	var loops sync.WaitGroup
	loops.Go(func() { p.notary.work(ctx, func(err error) { p.Log.Error("attesting a deposit", "error", err) }) })
	for name, step := range map[string]func(context.Context) error{
		"contract": p.followLatest, "finality": p.followFinal, "receipts": p.followReceipts, "detour": p.proveViaPeers,
		"backing": p.watchBacking, "signers": p.watchSigners, "numbers": p.checkNumbers, "scan": p.findOldCredits,
		"queued": p.proveOrDeny, "refunds": p.proveRefunds, "deposits": p.creditDeposits, "relay": p.relay, "guard": p.guard,
		"audit": p.auditSettled, "reserve": p.watchReserve, "reckoning": p.reckon, "restores": p.watchRestores,
	} {
		loops.Go(func() { p.repeat(ctx, name, step) })
	}
	for verifier.RolledBack() == nil && sleep(ctx, p.Turn.Duration/pollsPerTurn) {
	}
	end()
	loops.Wait()
	return verifier.RolledBack()
}

func (p *program) awaitContract(ctx context.Context) error {
	for {
		v, err := p.EVM.Check(ctx, p.Genesis.Hash())
		if err == nil {
			p.terms, p.startedAt = v.Terms, v.Time()
			return nil
		}
		if errors.Is(err, contract.ErrWrongContract) {
			return err
		}
		p.Log.Warn("waiting for the contract", "error", err)
		if !sleep(ctx, p.Turn.Duration) {
			return nil
		}
	}
}

// repeat runs a loop's step, and logs its failures once a minute at most.
func (p *program) repeat(ctx context.Context, name string, step func(context.Context) error) {
	var logged time.Time
	succeeded := p.metrics.succeeded.WithLabelValues(name)
	succeeded.SetToCurrentTime()
	for ok := true; ok; ok = sleep(ctx, p.Turn.Duration/pollsPerTurn) {
		if err := step(ctx); err == nil {
			succeeded.SetToCurrentTime()
		} else if ctx.Err() == nil {
			p.metrics.failures.WithLabelValues(name).Inc()
			if time.Since(logged) > min(time.Minute, 5*p.Turn.Duration) {
				logged = time.Now()
				p.Log.Warn("a step failed, and will be tried again", "loop", name, "error", contract.Explain(err))
			}
		}
	}
}

// hasTurn reports whether it is this custodian's turn to send, by the clock. Turns only save gas and work:
// two custodians that send at once do no harm.
func (p *program) hasTurn(seat, seats int) bool {
	return seat >= 0 && int(time.Now().UnixNano()/int64(p.Turn.Duration)%int64(seats)) == seat
}

// sleep reports whether ctx has outlasted the pause.
func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pause):
		return true
	}
}
