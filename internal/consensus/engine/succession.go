package engine

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"github.com/halyard-exchange/halyard/internal/base/watch"
)

// This file passes the chain from one set of validators to the next.
//
// Every part of an Engine counts votes among one fixed set. So at a change of seats the engine stops after that set's
// last block, and a new one begins on the same open stores. Only its connections are made again. The app goes on.

const (
	// For reunionTime after it starts, an engine that succeeds another redials every reunionDial.
	reunionTime = 2 * time.Second
	reunionDial = 20 * time.Millisecond
	// It begins once a quorum has reconnected and the rest have had latecomerWait, or else after reunionWait.
	latecomerWait = 150 * time.Millisecond
	reunionWait   = time.Second
)

// A Succession is the Engine of whichever validators sit. Its methods are safe for concurrent use.
type Succession struct {
	app     App
	first   *Engine // it has the stores, and hears of their damage
	current atomic.Pointer[Engine]
	peers   *watch.Value[[]Peer]
	// changing is set from before an engine starts until it is current, since it may vote meanwhile.
	changing atomic.Bool
}

// StartSuccession is Start for validators that may change.
func StartSuccession(cfg Config, app App) (*Succession, error) {
	e, err := Start(cfg, app)
	if err != nil {
		return nil, err
	}
	s := &Succession{app: app, first: e, peers: watch.New(cfg.Peers)}
	s.current.Store(e)
	return s, nil
}

// Engine is the current one. One that has been succeeded still answers, as of its last block.
func (s *Succession) Engine() *Engine { return s.current.Load() }

// SetPeers replaces Config.Peers.
func (s *Succession) SetPeers(peers []Peer) { s.peers.Store(peers) }

// Run replaces the engine at each change of seats, until ctx ends or consensus fails.
func (s *Succession) Run(ctx context.Context) error {
	for {
		e := s.Engine()
		peers, changed := s.peers.Watch()
		if allFit := e.setPeers(peers); allFit {
			select {
			case <-e.ended:
			case <-changed:
				continue
			case err := <-e.Failed():
				return err
			case err := <-s.first.Failed():
				return err
			case <-ctx.Done():
				return ctx.Err()
			}
		}

		s.changing.Store(true)
		next, err := e.successor(peers, s.app)
		if err != nil {
			return err
		}
		s.current.Store(next)
		s.changing.Store(false)
	}
}

// Stop must not be called before Run has returned.
func (s *Succession) Stop() {
	s.Engine().leave()
	s.first.Stop()
}

// Precommitted is that of Engine.
func (s *Succession) Precommitted() (height uint64, known bool) {
	if s.changing.Load() {
		return 0, false
	}
	return s.Engine().Precommitted()
}

// MayPropose is that of Engine.
func (s *Succession) MayPropose(v int, height uint64) bool { return s.Engine().MayPropose(v, height) }

// OpensNext is that of Engine.
func (s *Succession) OpensNext(v int, height uint64) bool { return s.Engine().OpensNext(v, height) }

// Opens is that of Engine.
func (s *Succession) Opens(v int, height uint64) bool { return s.Engine().Opens(v, height) }

// Round is that of Engine.
func (s *Succession) Round() (height uint64, round int32) { return s.Engine().Round() }

// Behind is that of Engine.
func (s *Succession) Behind() (blocks uint64, stranded bool) { return s.Engine().Behind() }

// NextBlockIsGone is that of Engine.
func (s *Succession) NextBlockIsGone() bool { return s.Engine().NextBlockIsGone() }

// PrepareJump is that of Engine.
func (s *Succession) PrepareJump(ctx context.Context, height uint64) error {
	return s.Engine().PrepareJump(ctx, height)
}

// BlockAhead is that of Engine.
func (s *Succession) BlockAhead(ctx context.Context, height uint64) (txs [][]byte, rootBefore []byte, err error) {
	return s.Engine().BlockAhead(ctx, height)
}

// successor stops e, and starts the engine of the height after its last block.
func (e *Engine) successor(peers []Peer, app App) (*Engine, error) {
	began := time.Now()
	e.leave()
	select {
	case err := <-e.failed:
		return nil, err
	default:
	}
	cfg := e.cfg
	cfg.Validators, cfg.Peers = e.commits.seating.founders, peers
	next, err := launch(cfg, func(next *Engine) error { return next.resume(e, app) })
	if err == nil {
		cfg.Logger.Info("consensus goes on among other validators", "height", next.schedule.position().height,
			"validators", next.validators.Size(), "has_vote", next.sits(), "took", time.Since(began))
	}
	return next, err
}

// resume is start for an engine that takes over another's stores, which agree with the app.
func (e *Engine) resume(last *Engine, app App) error {
	e.stores, e.candidates, e.succeeded = last.stores, last.candidates, time.Now()
	e.meter.departed = last.meter.total()
	conns, err := e.connectApp(app)
	if err != nil {
		return err
	}
	state, err := e.stores.State.Load()
	if err != nil {
		return err
	}
	e.takeSeats(state.LastBlockHeight + 1)
	e.signer = newSigner(e.cfg, e.self, last.signer.record, e.signerNeeds())
	if err := e.assemble(state, conns); err != nil {
		return err
	}
	e.poll.inherit(last.poll, last.isOver.Load())
	return e.join(state)
}

// awaitReunion holds a successor back until its peers have reconnected, since votes and proposals are sent only once.
func (e *Engine) awaitReunion(ctx context.Context) {
	isBack := func(peer int) bool { return e.direct.links[peer].connected() != nil }
	deadline := e.succeeded.Add(reunionWait)
	for e.sits() && time.Now().Before(deadline) {
		behind, _ := e.Behind()
		if behind > 0 || e.seen.powers.All(func(peer int) bool { return isBack(peer) || e.cfg.Absent(peer) }) {
			return
		}
		if soon := time.Now().Add(latecomerWait); soon.Before(deadline) && e.seen.powers.Quorum(isBack) {
			deadline = soon
		}
		if watch.Sleep(ctx, reunionDial/4) != nil {
			return
		}
	}
}

// moniker is how an engine introduces itself. It tells a peer whether the two are among the same validators.
func (e *Engine) moniker(validator int) string {
	if e.from == 1 {
		return fmt.Sprint("validator-", validator)
	}
	return fmt.Sprint("validator-", validator, "-from-", e.from)
}

// votesWith reports whether a peer is a validator beside this one, and runs the engine of the same heights.
func (e *Engine) votesWith(peer p2p.Peer) bool {
	v, sits := e.indexes[peer.ID()]
	info, _ := peer.NodeInfo().(p2p.DefaultNodeInfo)
	return sits && info.Moniker == e.moniker(v)
}
