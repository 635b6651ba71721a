package gossip

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/store/cutlog"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// crossing is how long a message of a floorNetwork takes, unless the test says otherwise.
const crossing = 80 * time.Millisecond

// A floorNetwork runs the gossip of validators that have disks, in a bubble. The test plays consensus.
type floorNetwork struct {
	*testing.T
	keys    []ed25519.PrivateKey
	genesis *genesis.Genesis
	ledger  charteredLedger
	height  unit.Height
	seats   []*seat
	delay   func(from, to int) time.Duration
	loses   atomic.Pointer[func(from, to int, kind mesh.Kind) bool]
	sent    [256]atomic.Int64 // by kind
}

type charteredLedger struct {
	datedLedger
	charters charter.History
}

func (l charteredLedger) Charters() charter.History { return l.charters }

type seat struct {
	*Gossip
	port      atomic.Pointer[seatPort] // nil while it is down
	disk      *vfs.MemFS
	syncTakes atomic.Int64
	syncFails atomic.Bool
	stop      func()
}

type seatPort struct {
	*instantMesh
	net   *floorNetwork
	wires []chan func() // by peer
}

func (p *seatPort) Send(to int, kind mesh.Kind, body []byte) bool {
	p.net.sent[kind].Add(1)
	if loses := p.net.loses.Load(); to == p.self || loses != nil && (*loses)(p.self, to, kind) {
		return true
	}
	due := time.Now().Add(p.net.delay(p.self, to))
	p.wires[to] <- func() {
		time.Sleep(time.Until(due))
		if peer := p.net.seats[to].port.Load(); peer != nil {
			peer.handlers[kind](p.self, body)
		}
	}
	return true
}

func (p *seatPort) Broadcast(kind mesh.Kind, body []byte) {
	for to := range p.net.seats {
		p.Send(to, kind, body)
	}
}

// inFloorNetwork runs a test once a block has entered every lane.
func inFloorNetwork(t *testing.T, size int, protocol genesis.Protocol, test func(*floorNetwork)) {
	inFloorNetworkWith(t, size, 1, protocol, func(_, _ int) time.Duration { return crossing }, test)
}

func inFloorNetworkWith(t *testing.T, size, regions int, protocol genesis.Protocol, delay func(from, to int) time.Duration, test func(*floorNetwork)) {
	bubble.Test(t, func(t *testing.T) {
		net := &floorNetwork{T: t, delay: delay}
		for v := range size {
			net.keys = append(net.keys, lanetest.Key("validator", v))
			net.seats = append(net.seats, &seat{disk: vfs.NewCrashableMem()})
		}
		net.genesis = lanetest.Genesis(net.keys)
		net.genesis.Upgrade.Founding, net.genesis.Rules.NonceAhead = protocol, genesis.DefaultRules().NonceAhead
		for v := range size {
			net.genesis.Validators[v].Region = fmt.Sprint(v % regions)
		}
		net.ledger = charteredLedger{datedLedger{fakeLedger: ampleLedger(size)}, charter.Founding(net.genesis)}
		for v := range size {
			net.start(v)
			net.publish(v, lanetest.Orders)
		}
		time.Sleep(2 * time.Second)
		net.commitAllOf(0)
		test(net)
	})
}

func (net *floorNetwork) start(v int) {
	s := net.seats[v]
	cuts, err := cutlog.Open(errorfs.Wrap(s.disk, errorfs.InjectorFunc(s.beforeDiskOp)), "/cuts")
	require.NoError(net, err)
	port := &seatPort{&instantMesh{self: v, handlers: map[mesh.Kind]func(int, []byte){}}, net, nil}
	g := New(Config{Genesis: net.genesis, Self: unit.Validator(v), Key: net.keys[v], Orders: port, Control: port, Cuts: cuts})
	g.Committed(net.height, net.ledger, nil, 0)
	g.Followed(net.height, net.ledger.cut)
	ctx, cancel := context.WithCancel(net.Context())
	var running sync.WaitGroup
	for range net.seats {
		wire := make(chan func(), 1000)
		port.wires = append(port.wires, wire)
		running.Go(func() { (&instantMesh{inbox: wire}).deliver(ctx) })
	}
	running.Go(func() { g.Run(ctx) })
	s.Gossip, s.stop = g, func() { s.port.Store(nil); cancel(); running.Wait() }
	s.port.Store(port)
	net.Cleanup(s.stop)
}

func (s *seat) beforeDiskOp(op errorfs.Op) error {
	if op.Kind != errorfs.OpFileSync && op.Kind != errorfs.OpFileSyncData {
		return nil
	}
	time.Sleep(time.Duration(s.syncTakes.Load()))
	if s.syncFails.Load() {
		return errors.New("the disk has failed")
	}
	return nil
}

func (net *floorNetwork) cutPower(v int) {
	s := net.seats[v]
	left := s.disk.CrashClone(vfs.CrashCloneCfg{})
	s.stop()
	s.disk = left
}

func (net *floorNetwork) lose(loses func(from, to int, kind mesh.Kind) bool) { net.loses.Store(&loses) }

func (net *floorNetwork) publish(via int, sign func(unit.ID, int) *envelope.Envelope) *envelope.Envelope {
	time.Sleep(time.Millisecond) // so that it has a nonce of its own
	e := sign(unit.ID(unit.TimeOf(time.Now())), 1)
	require.NoError(net, net.seats[via].Publish(e))
	return e
}

func (net *floorNetwork) awaitReceipt(via int, e *envelope.Envelope, limit time.Duration) bool {
	for end := time.Now().Add(limit); time.Now().Before(end); time.Sleep(time.Millisecond) {
		if standing, _ := net.seats[via].Standing(e.Fingerprint); standing == admission.Assured {
			return true
		}
	}
	return false
}

func (net *floorNetwork) isReceived(via int, limit time.Duration) bool {
	return net.awaitReceipt(via, net.publish(via, lanetest.Cancels), limit)
}

func (net *floorNetwork) commitAllOf(proposer int) {
	net.ledger.cut = net.seats[proposer].Choose(net.ledger.cut, nil, lane.MaxBlockWork)
	net.height, net.ledger.time = net.height+1, unit.TimeOf(time.Now())
	for _, s := range net.seats {
		if s.port.Load() != nil {
			s.Committed(net.height, net.ledger, nil, 0)
			s.Followed(net.height, net.ledger.cut)
		}
	}
}

func (net *floorNetwork) decree(changes ...charter.Term) {
	net.ledger.charters = net.ledger.charters.Enact(&charter.Decree{Changes: changes}, net.height, &genesis.Rules{DecreeNotice: 10})
	net.commitAllOf(0)
}

func (s *seat) floored() block.Cut {
	s.holdings.mu.Lock()
	defer s.holdings.mu.Unlock()
	return s.tally.Floored(1)
}

func (s *seat) floorIn(origin int) block.Tip { return s.FloorsAt(s.Now())[origin] }

func TestAReceiptTakesThreeCrossings(t *testing.T) {
	inFloorNetwork(t, 7, genesis.Protocol4, func(net *floorNetwork) {
		net.seats[5].stop()
		net.seats[6].stop()
		e := net.publish(0, lanetest.Cancels)
		require.False(net, net.awaitReceipt(0, e, 3*crossing))
		require.True(net, net.awaitReceipt(0, e, defaultSealInterval(7)+gatherTime+40*time.Millisecond))
	})
}

func TestWithTooFewFloorsAReceiptWaitsForTheBlock(t *testing.T) {
	inFloorNetwork(t, 4, genesis.Protocol4, func(net *floorNetwork) {
		net.seats[2].stop()
		net.seats[3].stop()
		e := net.publish(0, lanetest.Cancels)
		require.False(net, net.awaitReceipt(0, e, time.Second))
		net.commitAllOf(0)
		require.True(net, net.awaitReceipt(0, e, time.Millisecond))
	})
}

func TestASlowOrFailingDiskDelaysReceiptsAndNoFloor(t *testing.T) {
	for name, set := range map[string]func(s *seat, isBad bool){
		"slow":    func(s *seat, isBad bool) { s.syncTakes.Store(int64(one(isBad)) * int64(1500*time.Millisecond)) },
		"failing": func(s *seat, isBad bool) { s.syncFails.Store(isBad) },
	} {
		t.Run(name, func(t *testing.T) {
			inFloorNetwork(t, 4, genesis.Protocol4, func(net *floorNetwork) {
				net.seats[3].stop()
				set(net.seats[2], true)
				first := net.publish(0, lanetest.Cancels)
				time.Sleep(500 * time.Millisecond)
				second := net.publish(0, lanetest.Cancels)
				require.False(net, net.awaitReceipt(0, first, 500*time.Millisecond))
				for _, s := range net.seats[:3] {
					require.Equal(net, net.ledger.cut[0].Number+2, s.floorIn(0).Number)
				}
				set(net.seats[2], false)
				require.True(net, net.awaitReceipt(0, second, time.Second))
			})
		})
	}
}

func TestAReceivedCancelOutlivesAPowerCutAndItsOrigin(t *testing.T) {
	inFloorNetwork(t, 4, genesis.Protocol4, func(net *floorNetwork) {
		net.seats[3].stop()
		require.True(net, net.isReceived(0, time.Second))
		cancelled := net.seats[0].floorIn(0)
		for v := range 3 {
			net.cutPower(v)
		}
		net.start(1)
		require.Equal(net, cancelled, net.seats[1].FloorsAt(-floor.Grace)[0], "before it has heard from any peer")

		net.lose(func(_, _ int, kind mesh.Kind) bool { return kind == mesh.KindAdvert })
		net.start(3)
		time.Sleep((wholeBeats + 4) * claimBeat)
		require.Equal(net, cancelled, net.seats[3].floored()[0], "a proposer has not fetched the floor of its only holder")
	})
}

func TestALostFrameIsSentAgain(t *testing.T) {
	inFloorNetwork(t, 4, genesis.Protocol4, func(net *floorNetwork) {
		net.lose(func(_, _ int, kind mesh.Kind) bool { return kind == mesh.KindClaims })
		e := net.publish(0, lanetest.Cancels)
		require.False(net, net.awaitReceipt(0, e, time.Second))
		net.loses.Store(nil)
		require.True(net, net.awaitReceipt(0, e, (wholeBeats+3)*claimBeat))
	})
}

// The origin and as many others as may lie claim the batches, and serve none. No advert gets through.
func TestAProposerHoldsEveryFloorThatIsDueThoughItsOriginKeepsItBack(t *testing.T) {
	keepBatchesFromAProposer(t, lanetest.Cancels)
	keepBatchesFromAProposer(t, lanetest.Orders)
}

func keepBatchesFromAProposer(t *testing.T, sign func(unit.ID, int) *envelope.Envelope) {
	const size, proposer, voter, origin = 13, 0, 1, 12
	inFloorNetwork(t, size, genesis.Protocol4, func(net *floorNetwork) {
		net.lose(func(from, to int, kind mesh.Kind) bool {
			isLiar := from > origin-4
			return kind == mesh.KindAdvert || isLiar && to == proposer && kind != mesh.KindClaims
		})
		for range 100 {
			net.publish(origin, sign)
			time.Sleep(50 * time.Millisecond)
			due := net.seats[voter].FloorsAt(net.seats[voter].Now() - floor.Grace + floor.Instant(span(crossing)))[origin]
			require.GreaterOrEqual(net, net.seats[proposer].Claimed(5)[origin].Number, due.Number)
		}
		require.NotZero(net, net.seats[voter].floorIn(origin))
	})
}

func TestNothingIsPulledThatComesByItself(t *testing.T) {
	inFloorNetwork(t, 7, genesis.Protocol4, func(net *floorNetwork) {
		for i := range 300 {
			net.publish(i%7, lanetest.Cancels)
			time.Sleep(10 * time.Millisecond)
		}
		require.Zero(net, net.sent[mesh.KindRelay].Load())
	})
}

// Its turns at those heights are over, and the book fetches what blocks have read by itself.
func TestAValidatorWhoseLedgerTrailsPullsNothingThatIsClaimed(t *testing.T) {
	inFloorNetwork(t, 7, genesis.Protocol4, func(net *floorNetwork) {
		net.seats[6].stop()
		height, ledger := net.height, net.ledger
		for range 20 {
			net.publish(0, lanetest.Cancels)
			time.Sleep(250 * time.Millisecond)
			net.commitAllOf(0)
		}
		net.height, net.ledger, height, ledger = height, ledger, net.height, net.ledger
		net.start(6)
		net.height, net.ledger = height, ledger
		for range 60 {
			net.publish(0, lanetest.Cancels)
			time.Sleep(50 * time.Millisecond)
		}
		require.Zero(net, net.sent[mesh.KindRelay].Load())
	})
}

func TestAValidatorWithNothingToSealSendsFewerFrames(t *testing.T) {
	const size = 40
	inFloorNetworkWith(t, size, 2, genesis.Protocol4, func(_, _ int) time.Duration { return crossing }, func(net *floorNetwork) {
		var busy, idle atomic.Int64
		net.lose(func(from, to int, kind mesh.Kind) bool {
			if kind == mesh.KindClaims && to == 2 && from < 2 {
				[]*atomic.Int64{&busy, &idle}[from].Add(1)
			}
			return false
		})
		for range 100 {
			net.publish(0, lanetest.Cancels)
			time.Sleep(9 * time.Millisecond)
		}
		require.Greater(net, busy.Load(), int64(30))
		require.LessOrEqual(net, idle.Load(), int64(1+loneFrames/size))
		require.True(net, net.isReceived(0, 4*crossing+2*size*time.Second/loneFrames))
	})
}

func TestWithNoCancelsClaimsAreMadeOnlyOnTheBeat(t *testing.T) {
	inFloorNetwork(t, 4, genesis.Protocol4, func(net *floorNetwork) {
		before, began := net.sent[mesh.KindClaims].Load(), time.Now()
		for i := range 300 {
			net.publish(i%4, lanetest.Orders)
			time.Sleep(10 * time.Millisecond)
		}
		require.LessOrEqual(net, net.sent[mesh.KindClaims].Load()-before, 4*4*int64(1+time.Since(began)/claimBeat))
		require.NotZero(net, net.seats[0].floorIn(1))
	})
}

func TestARunSealsNothingUntilTheLastOnesFloorsAreDue(t *testing.T) {
	inFloorNetwork(t, 4, genesis.Protocol4, func(net *floorNetwork) {
		require.True(net, net.isReceived(0, time.Second))
		cancelled := net.seats[0].floorIn(0)
		net.seats[0].stop()
		net.start(0)
		net.publish(0, lanetest.Orders)
		for net.seats[0].Stats().Sealed == 0 {
			time.Sleep(time.Millisecond)
		}
		require.Equal(net, cancelled, net.seats[1].FloorsAt(net.seats[1].Now() - floor.Grace)[0])
	})
}

func TestDuringTheNoticeOfFloorsAReceiptNeedsBothRules(t *testing.T) {
	inFloorNetwork(t, 4, genesis.Protocol3, func(net *floorNetwork) {
		require.True(net, net.isReceived(0, time.Second))
		require.Zero(net, net.sent[mesh.KindClaims].Load(), "claims are sent to releases that may not know them")

		net.decree(charter.ProtocolTerm(genesis.Protocol4))
		require.False(net, net.isReceived(0, time.Second), "before a block has entered a counted run")
		net.commitAllOf(0)
		require.True(net, net.isReceived(0, time.Second))
		for _, lost := range []mesh.Kind{mesh.KindClaims, mesh.KindAdvert} {
			net.lose(func(_, _ int, kind mesh.Kind) bool { return kind == lost })
			require.False(net, net.isReceived(0, time.Second), "with no %v", lost)
			net.commitAllOf(0)
		}
		for range 10 {
			net.commitAllOf(0)
		}
		require.True(net, net.isReceived(0, time.Second), "once floors bind, with no advert")
	})
}

// Its lane closes with its seat, and the blocks until then may all be empty.
func TestARetiringValidatorsReceiptsWaitForTheirBlocks(t *testing.T) {
	for _, protocol := range []genesis.Protocol{genesis.Protocol3, genesis.Protocol4} {
		inFloorNetwork(t, 5, protocol, func(net *floorNetwork) {
			leaving := charter.SeatChanges{Retire: []string{net.genesis.Validators[4].Key.String()}}
			net.decree(charter.Term{Kind: charter.KindSeats, Value: leaving.Append(nil)})
			require.True(net, net.isReceived(0, time.Second))
			e := net.publish(4, lanetest.Cancels)
			require.False(net, net.awaitReceipt(4, e, time.Second))
			net.commitAllOf(0)
			require.True(net, net.awaitReceipt(4, e, time.Millisecond))
		})
	}
}

func TestTheStopwatchCountsASuspensionAndNeverGoesBack(t *testing.T) {
	var s stopwatch
	const second = unit.Second
	readings := []floor.Instant{s.read(second, second+1), s.read(2*second, 12*second), s.read(3*second, -second), s.read(4*second, 0)}
	require.True(t, slices.IsSorted(readings))
	require.InDelta(t, int64(11*second), int64(readings[1]-readings[0]), 1)
	require.Equal(t, floor.Instant(2*second), readings[3]-readings[1])
}

// Three books of seven, which is more than f, trail by five blocks. All seven validators are honest, and hear each other.
func TestACancelGetsItsReceiptWhileOverAThirdOfTheBooksTrail(t *testing.T) {
	if knownbug.Open(t, 3946, "the cancel has no receipt") {
		return
	}
	inFloorNetwork(t, 7, genesis.Newest, func(net *floorNetwork) {
		require.True(net, net.isReceived(0, time.Second), "the control")
		for range 5 {
			net.publish(0, lanetest.Orders)
			time.Sleep(500 * time.Millisecond)
			net.ledger.cut = net.seats[0].Choose(net.ledger.cut, nil, lane.MaxBlockWork)
			net.height, net.ledger.time = net.height+1, unit.TimeOf(time.Now())
			for v, s := range net.seats {
				if s.Committed(net.height, net.ledger, nil, 0); v < 4 {
					s.Followed(net.height, net.ledger.cut)
				}
			}
		}
		require.True(net, net.isReceived(0, time.Second), "the cancel has no receipt after a second")
	})
}
