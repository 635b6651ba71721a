package statesync

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A pruningChain makes ten empty blocks a second, and every peer keeps only the newest.
type pruningChain struct {
	began time.Time
	root  unit.Hash
}

const prunedAfterBlocks = 64

func (c pruningChain) top() uint64 { return uint64(time.Since(c.began) / (time.Second / 10)) }

func (c pruningChain) Behind() (uint64, bool)                    { return c.top(), true }
func (c pruningChain) NextBlockIsGone() bool                     { return true }
func (c pruningChain) PrepareJump(context.Context, uint64) error { return nil }

// BlockAhead waits in vain for a block that has been pruned, as the engine does.
func (c pruningChain) BlockAhead(ctx context.Context, height uint64) ([][]byte, []byte, error) {
	if height+prunedAfterBlocks <= c.top() {
		<-ctx.Done()
		return nil, nil, ctx.Err()
	}
	return nil, c.root[:], nil
}

// A switchboard is one validator's end of a network that delivers every message in a millisecond.
type switchboard struct {
	mesh.Network
	self     int
	handlers []map[mesh.Kind]func(int, []byte) // by validator
}

func (s switchboard) Handle(kind mesh.Kind, h func(int, []byte)) { s.handlers[s.self][kind] = h }
func (s switchboard) Queued(int) int                             { return 0 }

func (s switchboard) Send(to int, kind mesh.Kind, msg []byte) bool {
	time.AfterFunc(time.Millisecond, func() { s.handlers[to][kind](s.self, msg) })
	return true
}

func (s switchboard) Broadcast(kind mesh.Kind, msg []byte) {
	for to := range s.handlers {
		if to != s.self {
			s.Send(to, kind, msg)
		}
	}
}

// newLedgerNetwork connects the validators, none of which serves a ledger yet.
func newLedgerNetwork(t *testing.T, g *genesis.Genesis) (all []*Service) {
	handlers := make([]map[mesh.Kind]func(int, []byte), len(g.Validators))
	for v := range handlers {
		handlers[v] = map[mesh.Kind]func(int, []byte){}
		network := switchboard{self: v, handlers: handlers}
		all = append(all, New(peering.Node{
			Genesis: g, Self: unit.Validator(v), Control: network, Orders: network, Head: watch.New(voter.Head{}),
			Replica: &replica.Replica{Position: watch.New(replica.Position{})}, Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		}))
	}
	return all
}

// newPruningNetwork returns validator 0, whose disk is empty. The other three serve ledgers until the test ends.
func newPruningNetwork(t *testing.T) (seeker *Service, donors []*Service, chain pruningChain) {
	g := testkit.Genesis(4, 1, "ana")
	state := ledger.New(g)
	chain = pruningChain{began: time.Now(), root: state.Root()}
	all := newLedgerNetwork(t, g)
	for _, donor := range all[1:] {
		go func() {
			defer donor.shelf.Stock()
			for watch.Sleep(t.Context(), peering.AskEvery/2) == nil {
				height := unit.Height(chain.top() / ledgerPeriod * ledgerPeriod)
				donor.restock(donor.prepare(Snapshot{height, state}, false))
			}
		}()
	}
	t.Cleanup(func() { time.Sleep(time.Second) }) // for the messages that are on their way
	return all[0], all[1:], chain
}

// Bug 94. A ledger stays on offer for a minute, and its block may be pruned long before that.
func TestALedgerThatWasWrittenLongAgoDoesNotHoldUpAJump(t *testing.T) {
	for name, test := range map[string]struct {
		leftOver time.Duration // how long ago a ledger was written for an earlier asker
		isDebtor bool
		within   time.Duration
	}{
		"control: none is left over":              {within: 2 * time.Second},
		"its block is about to be pruned":         {leftOver: 4 * time.Second, within: 2 * time.Second},
		"its block has been pruned":               {leftOver: 10 * time.Second, within: 2 * time.Second},
		"and a debtor must wait for the next one": {leftOver: 10 * time.Second, isDebtor: true, within: 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				seeker, donors, chain := newPruningNetwork(t)
				time.Sleep(30 * time.Second)
				if test.leftOver > 0 {
					seeker.Control.Broadcast(mesh.KindLedgerWant, new(transfer.Want).Append(nil))
					time.Sleep(test.leftOver)
				}
				for _, donor := range donors {
					if test.isDebtor {
						donor.charge(0, chunksPerHour)
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				began := time.Now()
				found, err := seeker.Seek(ctx, chain, 256)
				if took := time.Since(began); err != nil || took > test.within {
					t.Fatalf("the search ended after %v with the error %v", took, err)
				}
				if age := chain.top() - uint64(found.Height); age > 2*ledgerPeriod {
					t.Errorf("it took a ledger that is %d blocks old, so the next blocks may be gone when it has landed", age)
				}
			})
		})
	}
}

// A hopefulChain has halted, and its engine has not yet waited long enough to call the validator stranded.
type hopefulChain struct {
	haltedChain
	isGone bool
}

func (c hopefulChain) Behind() (uint64, bool) { return haltedAt, false }
func (c hopefulChain) NextBlockIsGone() bool  { return c.isGone }

func TestAHaltedChainIsNotKeptWaitingForABlockThatNobodyHas(t *testing.T) {
	for name, test := range map[string]struct{ isGone, hasOrders, jumps bool }{
		"nobody has the next block": {isGone: true, jumps: true},
		"a peer has it":             {},
		"a jump would cost a book":  {isGone: true, hasOrders: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				g := testkit.Genesis(4, 1, "ana")
				all, state := newLedgerNetwork(t, g), ledger.New(g)
				seeker, survivor := all[0], all[1]
				seeker.Replica.Position.Store(replica.Position{Restoring: test.hasOrders})
				defer survivor.shelf.Stock()
				survivor.onWant(seeker.Self, &transfer.Want{})
				survivor.restock(survivor.prepare(Snapshot{haltedAt, state}, true))

				ctx, cancel := context.WithTimeout(t.Context(), haltedAfter+2*time.Second)
				defer cancel()
				found, err := seeker.Seek(ctx, hopefulChain{haltedChain{state.Root()}, test.isGone}, 4*haltedAt)
				if jumps := found.Height == haltedAt; jumps != test.jumps {
					t.Errorf("that it jumps is %v, with the error %v", jumps, err)
				}
				time.Sleep(time.Second) // for the messages that are on their way
			})
		})
	}
}

func TestAnEmptyDiskDoesNotKeepAHaltedChainWaiting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := testkit.Genesis(4, 1, "ana")
		all, state := newLedgerNetwork(t, g), ledger.New(g)
		seeker, survivor := all[0], all[1]
		defer survivor.shelf.Stock()
		survivor.onWant(seeker.Self, &transfer.Want{})
		survivor.restock(survivor.prepare(Snapshot{haltedAt, state}, true))

		ctx, cancel := context.WithTimeout(t.Context(), haltedAfter)
		defer cancel()
		if _, err := seeker.Seek(ctx, hopefulChain{haltedChain{state.Root()}, true}, 4*haltedAt); err != nil {
			t.Errorf("it has not jumped after %v: %v", haltedAfter, err)
		}
		time.Sleep(time.Second) // for the messages that are on their way
	})
}

// A goingChain commits four blocks a second.
type goingChain struct {
	hopefulChain
	began time.Time
}

func (c goingChain) Behind() (uint64, bool) {
	return haltedAt + uint64(4*time.Since(c.began)/time.Second), false
}

// Such a validator may have taken cancels during a halt, and can carry none until it has a ledger.
func TestAValidatorDoesNotWaitForABlockThatNobodyHasWhileTheChainGoesOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := testkit.Genesis(4, 1, "ana")
		all, state := newLedgerNetwork(t, g), ledger.New(g)
		seeker, donor := all[0], all[1]
		defer donor.shelf.Stock()
		donor.onWant(seeker.Self, &transfer.Want{})
		donor.restock(donor.prepare(Snapshot{haltedAt, state}, true))

		const within = 2 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		if _, err := seeker.Seek(ctx, goingChain{hopefulChain{haltedChain{state.Root()}, true}, time.Now()}, 4*haltedAt); err != nil {
			t.Errorf("it has not jumped after %v: %v", within, err)
		}
		time.Sleep(time.Second) // for the messages that are on their way
	})
}
