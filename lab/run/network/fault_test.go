package network

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/lab/run/link"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func parse(t *testing.T, validators int, text string) *workload.Workload {
	t.Helper()
	w, err := workload.Parse([]byte("phase = [{duration_s = 100}]\n"+text), workload.Overrides{Scale: 0.001, Validators: validators})
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func wired(t *testing.T, w *workload.Workload) *wiring {
	t.Helper()
	var pool ports.Pool
	t.Cleanup(pool.Release)
	x, err := wire(w, &pool)
	if err != nil {
		t.Fatal(err)
	}
	return x
}

const overlappingFaults = `
fault = [
  {kind = "partition",    at_s = 10, duration_s = 20, of_n = [0.0, 0.25]},
  {kind = "partition",    at_s = 20, duration_s = 20, of_n = [0.1, 0.5]},
  {kind = "gossip_delay", at_s = 20, duration_s = 30, of_n = [0.4, 0.8], delay_ms = 700},
  {kind = "gossip_cut",   at_s = 35, duration_s = 500, of_n = [0.7, 1.0]},
]
[network]
loss_percent = 1
`

// Relays are shared, so this looks at each pair of validators through the address
// in the dialler's config, and compares with the workload's own words.
func TestEveryLinkGetsItsOwnPathAndFaults(t *testing.T) {
	for _, faultOrder := range []string{"random", "proposer"} {
		w := parse(t, 20, overlappingFaults+"fault_order = '"+faultOrder+"'")
		g, err := Genesis(w, time.Now())
		if err != nil {
			t.Fatal(err)
		}
		x, order := wired(t, w), w.FaultOrder(proposers(g, 7))
		routeAt := map[string]int{}
		for i, r := range x.routes {
			routeAt[r.Listen.String()] = i
		}
		for _, at := range changes(w) {
			c := conditionAt(w, order, at)
			hits := func(fault, v int) bool {
				f := w.Faults[fault]
				return f.At <= at && at < f.End() && at < 100*time.Second && slices.Contains(f.Slice(order), v)
			}
			for to, region := range w.Network.RegionOf {
				if i := routeAt[x.api(0, to)]; c.on(x.hops[i]) != (link.Fault{}) || x.routes[i].Path.RTT != w.Network.RTT[0][region] {
					t.Fatalf("at %v clients reach validator %d by %+v with %+v", at, to, x.routes[i], c.on(x.hops[i]))
				}
				for from, home := range w.Network.RegionOf {
					for _, p := range peerPorts {
						if from == to {
							continue
						}
						want := link.Fault{Cut: hits(0, from) != hits(0, to) || hits(1, from) != hits(1, to) || p == ordersPort && hits(3, to)}
						if p == ordersPort && hits(2, to) {
							want.Delay = 700 * time.Millisecond
						}
						i := routeAt[x.peer(from, to, p)]
						if got := c.on(x.hops[i]); got != want {
							t.Fatalf("%s order, at %v, %d to %d, port %d: got %+v, want %+v", faultOrder, at, from, to, p, got, want)
						}
						if r := x.routes[i]; r.Target != x.listen[to][p] || r.Path.RTT != w.Network.RTT[home][region] || (r.Path.Loss == 0.01) != (home != region) {
							t.Fatalf("%d to %d, port %d: %+v", from, to, p, r)
						}
					}
				}
			}
		}
	}
}

func TestAValidatorStaysDownUntilItsLastFaultEnds(t *testing.T) {
	w := parse(t, 4, `fault = [
		{kind = "crash", at_s = 10, duration_s = 20, of_f = [0, 1]},
		{kind = "wipe",  at_s = 20, duration_s = 20, of_f = [0, 1]},
		{kind = "pause", at_s = 35, duration_s = 900, of_f = [0, 1]}]`)
	order := w.FaultOrder(nil)
	var got []ailments
	for _, at := range changes(w) {
		got = append(got, conditionAt(w, order, at).validators[order[0]])
	}
	want := []ailments{
		{down: true}, {down: true, disk: wiped}, {down: true, disk: wiped},
		{down: true, disk: wiped, paused: true}, {paused: true}, {},
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAHundredAndFiftyValidatorsHaveEnoughPorts(t *testing.T) {
	if x := wired(t, parse(t, 150, overlappingFaults)); len(x.routes) > 10_000 {
		t.Errorf("%d routes", len(x.routes))
	}
}

func TestWhatCannotBeHonouredIsAnError(t *testing.T) {
	err := Check(parse(t, 4, `fault = [
		{kind = "power_loss", at_s = 1, duration_s = 1, of_f = [0, 1]},
		{kind = "lie", at_s = 1, duration_s = 1, of_f = [0, 1], behaviours = ["empty"]}]
		[network]
		regions = ["here", "there"]
		rtt_ms = [[1, 20], [30, 1]]`))
	for _, want := range []string{"power_loss", "rtt_ms"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("no complaint about %s in: %v", want, err)
		}
	}
}

// The engine's tests show that it follows the genesis's turns.
func TestProposerOrderFollowsTheDraw(t *testing.T) {
	w := parse(t, 7, "[network]\nfault_order = 'proposer'")
	g, err := Genesis(w, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	for height := range 30 {
		for turn, v := range FaultOrder(w, g, unit.Height(height)) {
			if v != g.Turns()[(height+turn)%7] {
				t.Fatalf("after height %d, turn %d is not validator %d's", height, turn, v)
			}
		}
	}
}

func TestAddressOrderIsCometBFTsOwnRotation(t *testing.T) {
	w := parse(t, 7, "[network]\nfault_order = 'address'")
	g, err := Genesis(w, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	var members []*types.Validator
	for _, v := range g.Validators {
		members = append(members, types.NewValidator(ed25519.PubKey(v.Key[:]), v.Power))
	}
	set := types.NewValidatorSet(members)
	for height := unit.Height(1); height < 30; height++ {
		for turn, v := range FaultOrder(w, g, height-1) {
			due := set
			for range turn {
				due = due.CopyIncrementProposerPriority(1)
			}
			if unit.Key(due.GetProposer().PubKey.Bytes()) != g.Validators[v].Key {
				t.Fatalf("from height %d, turn %d is not validator %d's", height, turn, v)
			}
		}
		set.IncrementProposerPriority(1)
	}
}
