package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// What a claim can be about, beside the action itself.
const (
	oldEnded  = "the end of the old order" // 1 if the errand ended it
	oldFilled = "the fills of the old order"
	oldOpen   = "the old order's being open afterwards" // 1 if it filled or ended after the claim's height
)

// The three clients cancel, replace, deposit and withdraw through the liar, who also sends their deposits as its own.
func TestNoClientMisreportsACancelOrADepositThroughASeededLiar(t *testing.T) {
	kinds := []string{"cancel", "cancel all", "replace", "deposit", "withdraw"}
	runAgainstLiar(t, kinds, func(*network, *truth, []*errand) {})
}

// Every validator is killed and loses its book, while errands of every kind are under way.
func TestNoClientMisreportsAnActionThroughASeededLiarAndAReset(t *testing.T) {
	kinds := []string{"pay", "quote", "replace", "cancel", "take", "deposit", "cancel all", "withdraw"}
	facts := runAgainstLiar(t, kinds, func(n *network, facts *truth, errands []*errand) {
		time.Sleep(6 * time.Second)
		n.await("an action of each client to be done", func() bool { return facts.clientsWithEffects(errands) == len(clientNames) })
		n.killAll()
		for i := range n.nodes {
			must(t, os.RemoveAll(filepath.Join(config.HomeOf(n.dir, i), "data", "book")))
		}
		n.start()
	})
	if !facts.reset {
		t.Error("the book was not reset")
	}
}

var clientNames = []string{"Go", "TypeScript", "the command"}

// runAgainstLiar runs errands of those kinds, and meanwhile disturb. It judges all that the clients said.
func runAgainstLiar(t *testing.T, kinds []string, disturb func(*network, *truth, []*errand)) *truth {
	n := new(network)
	n.user = newUser(t, len(n.nodes)*portsEach)
	n.dir = filepath.Join(n.home, "net")
	var honest []string
	for i := range n.nodes {
		honest = append(honest, fmt.Sprint("http://127.0.0.1:", n.apiPort+i*portsEach))
	}
	liar, front := startSeededLiar(t, *liarSeed, honest)
	errands := planKinds(kinds, front, honest)
	house, thief := &errand{Seed: unit.Sum([]byte("house")).String()}, &errand{Seed: unit.Sum([]byte("thief")).String()}
	flags := fmt.Sprintf("--custodians %v --fund %v=10000000 --fund %v=1000", signature.KeyOf(house.key()), house.account(), thief.account())
	for _, e := range errands {
		flags += fmt.Sprintf(" --fund %v=1000", e.account())
	}
	n.run("init --dir %s --port %d --hosts 127.0.0.1%s --prices %s %s",
		n.dir, n.apiPort, strings.Repeat(",127.0.0.1", len(n.nodes)-1), steadyPrices(t), flags)
	t.Cleanup(n.killAll)
	n.start()
	n.await("the markets to open", func() bool {
		out, err := n.command("markets BTC --network " + n.dir).Output()
		return err == nil && !strings.Contains(string(out), "stale")
	})

	genesisPath := filepath.Join(n.dir, "genesis.json")
	g, err := config.ReadGenesis(genesisPath)
	must(t, err)
	liar.thief = func(nonce unit.ID, deposit envelope.Action) (*envelope.Envelope, error) {
		return envelope.Sign(g.ChainID, thief.key(), thief.account(), nonce, deposit)
	}
	witness, err := client.New(client.Config{Genesis: g, Endpoints: honest, Key: house.key()})
	must(t, err)
	defer witness.Close()
	trading, closeHouse := context.WithCancel(t.Context())
	defer closeHouse()
	openHouse(trading, t, witness)
	prepareErrands(t, errands, witness, honest, house)

	facts := &truth{paid: map[unit.Address]int64{}, fills: map[unit.Address][]trade{}, endings: map[orderOf]client.Outcome{}}
	var running sync.WaitGroup
	defer running.Wait()
	defer closeHouse()
	running.Go(func() { facts.follow(trading, witness) })
	finished := make(chan struct{})
	running.Go(func() {
		defer close(finished)
		runErrands(n.user, errands, g, genesisPath, house.account())
	})
	disturb(n, facts, errands)
	<-finished
	liar.retire()

	// An order that still rests can fill until its lifetime is over.
	var end unit.Height
	n.await("the newest block", func() bool {
		end, err = witness.Expiry(t.Context(), quoteLifetime)
		return err == nil
	})
	n.await("the last blocks", func() bool { return facts.reached(end) })
	facts.judge(t, errands)
	return facts
}

// planKinds gives each client each kind of errand with each list of endpoints. The liar alone is the most common list.
func planKinds(kinds []string, liar string, honest []string) (errands []*errand) {
	const each = 40
	lists := [][]string{{liar, honest[1], honest[2], honest[3]}, {liar}, {liar}, {liar, honest[1]}, {liar}}
	for _, name := range clientNames {
		for i := range each {
			e := &errand{
				Client: name, Seed: unit.Sum(fmt.Append(nil, name, i)).String(), Kind: kinds[i%len(kinds)],
				Endpoints: lists[i/len(kinds)%len(lists)], StartMs: int64(i*7%each) * errandSpacing.Milliseconds(),
				USD: 100, Dollars: 64_000 + int64(i),
			}
			if e.Kind == "take" {
				e.Dollars = 66_000
			}
			if e.Kind == "replace" && i/len(kinds)%2 == 1 {
				e.Dollars = 6_000_000 // far beyond the band, so that only its cancel is carried out
			}
			if e.Kind == "withdraw" && i < len(kinds) {
				e.USD = 5000 // more than there is
			}
			errands = append(errands, e)
		}
	}
	return errands
}

// prepareErrands attests the deposits, and rests the orders that are to be cancelled or replaced.
func prepareErrands(t *testing.T, errands []*errand, witness *client.Client, honest []string, custodian *errand) {
	g := witness.Genesis()
	var placing sync.WaitGroup
	for i, e := range errands {
		switch e.Kind {
		case "deposit":
			e.Deposit = uint64(i + 1)
			attested := client.Attest(g.AttestedChain(), 0, custodian.key(), e.Deposit, e.account(), unit.Micros(e.USD)*unit.USD)
			e.Attestation = hex.EncodeToString(attested.Signature[:])
		case "cancel", "cancel all", "replace":
			placing.Go(func() { e.Old = e.restOld(t, client.Config{Genesis: g, Endpoints: honest, Key: e.key()}, int64(i)) })
		}
	}
	placing.Wait()
	if t.Failed() {
		t.FailNow()
	}
}

// restOld places the old order until a block takes it.
func (e *errand) restOld(t *testing.T, settings client.Config, dollarsUp int64) unit.ID {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	c, err := client.New(settings)
	if err != nil {
		t.Error(err)
		return 0
	}
	defer c.Close()
	for ctx.Err() == nil {
		tickets, _ := c.Send(ctx, client.Place(envelope.Order{Price: unit.Ticks((64_000 + dollarsUp%40) * ticksPerDollar), Size: errandLots}))
		for _, ticket := range tickets {
			if r, err := ticket.First(ctx); err == nil && r.Status == block.Resting {
				return r.ID
			}
		}
	}
	t.Errorf("an old order was not placed: %v", ctx.Err())
	return 0
}

// reread turns the newest claim, which takes the outcome of an order or a payment at its word, into what a bot concludes
// from that outcome for this kind of errand. An error has neither status nor reason.
func (e *errand) reread(status, reason string, height unit.Height) {
	c := &e.Claims[len(e.Claims)-1]
	c.Height = height
	old := claim{About: oldEnded, Unknown: c.Unknown, Height: height, Text: c.Text}
	switch e.Kind {
	case "deposit":
		if reason == refusal.Replayed.String() { // which says that the number has been credited
			c.Effect = 1
		}
	case "cancel":
		if status == block.Cancelled.String() {
			c.About = oldFilled
			old.Effect = 1
			e.Claims = append(e.Claims, old)
		} else {
			*c = old
		}
	case "cancel all":
		if status == block.Done.String() {
			old.About = oldOpen
		}
		*c = old
	case "replace":
		// The cancel in a replacement stands even if the new order is dropped, so few outcomes say what became of the old.
		wasPlaced := c.Effect > 0
		if wasPlaced {
			old.Effect = 1
		}
		if wasPlaced || reason == refusal.OrderClosed.String() || height == 0 {
			e.Claims = append(e.Claims, old)
		}
	}
}

// readCommand claims what a script would conclude from the exit status, which is 1 only if nothing has happened.
func (e *errand) readCommand(exitStatus int, out []byte, text string) {
	var report struct {
		Filled            string
		MayHaveFilledMore bool
		Height            unit.Height `json:",string"`
		Outcomes          []struct {
			Height unit.Height `json:",string"`
		}
	}
	_ = json.Unmarshal(out, &report) // a report that cannot be read is then a wrong claim
	said := claim{Text: fmt.Sprintf("status %d: %s", exitStatus, text), Unknown: exitStatus > 1, Height: report.Height}
	if len(report.Outcomes) > 0 {
		said.Height = report.Outcomes[0].Height
	}
	if exitStatus == 0 || e.Kind == "deposit" && strings.Contains(text, "error: replayed") {
		said.Effect = 1
	}
	if e.Old != 0 {
		said.About = oldEnded
	}
	if e.Kind == "cancel all" && exitStatus == 0 {
		said.About = oldOpen
		said.Effect = 0
	}
	if e.Kind == "replace" {
		e.Claims = append(e.Claims, claim{Unknown: exitStatus == 3 || report.MayHaveFilledMore, Effect: lotsIn(report.Filled), Text: said.Text})
		mayNotHaveBeenPlaced := exitStatus == 0 && lotsIn(report.Filled) == 0 // it has expired, perhaps on its way
		said.Unknown = said.Unknown || mayNotHaveBeenPlaced
	}
	e.Claims = append(e.Claims, said)
}

// A truth is what the blocks say, read from honest validators as they come.
type truth struct {
	mu      sync.Mutex
	height  unit.Height
	reset   bool
	lost    []unit.Height          // whose outcomes no validator has
	paid    map[unit.Address]int64 // payments from an account, and deposits to it
	fills   map[unit.Address][]trade
	endings map[orderOf]client.Outcome
}

type orderOf struct {
	account unit.Address
	id      unit.ID
}

// A trade is one side of a fill.
type trade struct {
	order  unit.ID
	height unit.Height
	lots   int64
}

// follow reads every block until ctx ends.
func (x *truth) follow(ctx context.Context, witness *client.Client) {
	all := client.Subscription{From: client.Cursor{Height: 1}}
	nextOutcomes, stop := iter.Pull2(witness.Outcomes(ctx, all))
	defer stop()
	for fills, err := range witness.Fills(ctx, all) {
		outcomes, failed, more := nextOutcomes()
		if err != nil || failed != nil || !more {
			return // the test then waits in vain for the last blocks
		}
		actions, err := witness.AccountActions(ctx, fills.Height)
		for err != nil && watch.Sleep(ctx, 100*time.Millisecond) == nil { // the validators may be starting again
			actions, err = witness.AccountActions(ctx, fills.Height)
		}
		x.note(fills, outcomes, actions)
	}
}

func (x *truth) note(fills *client.Fills, outcomes *client.Outcomes, actions []envelope.Excerpt) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.height = fills.Height
	x.reset = x.reset || fills.Header.Reset
	for _, fill := range fills.Fills {
		for _, party := range []block.Party{fill.Maker, fill.Taker} {
			x.fills[party.Account] = append(x.fills[party.Account], trade{party.Order, fills.Height, int64(fill.Size)})
		}
	}
	for _, a := range actions {
		if a.Action.Kind == envelope.Deposit {
			x.paid[a.Action.Account.Address]++
		} else {
			x.paid[a.Account]++
		}
	}
	if outcomes.Lost {
		x.lost = append(x.lost, outcomes.Height)
	}
	for _, o := range outcomes.Outcomes {
		if o.Status.Ends() {
			x.endings[orderOf{o.Account, o.ID}] = o
		}
	}
}

func (x *truth) reached(height unit.Height) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.height >= height
}

// clientsWithEffects counts the clients of which some payment has been made.
func (x *truth) clientsWithEffects(errands []*errand) int {
	x.mu.Lock()
	defer x.mu.Unlock()
	clients := map[string]bool{}
	for _, e := range errands {
		if x.paid[e.account()] > 0 {
			clients[e.Client] = true
		}
	}
	return len(clients)
}

// about is the right figure for a claim, or false if it was in a block whose outcomes are lost.
func (x *truth) about(e *errand, c claim) (figure int64, known bool) {
	ending, hasEnded := x.endings[orderOf{e.account(), e.Old}]
	var ofOld, ofNew, ofOldLater int64
	for _, fill := range x.fills[e.account()] {
		if fill.order != e.Old {
			ofNew += fill.lots
			continue
		}
		ofOld += fill.lots
		if fill.height >= c.Height {
			ofOldLater = 1
		}
	}
	switch c.About {
	case oldFilled:
		return ofOld, true
	case oldOpen:
		if ending.Height > c.Height {
			return 1, true
		}
		return ofOldLater, true
	case oldEnded:
		// A client whose replacement has grown stale cancels the old order, which the replacement has then not ended.
		wanted := refusal.None
		if e.Kind == "replace" {
			wanted = refusal.Replaced
		}
		if ending.Status == block.Cancelled && ending.Reason == wanted {
			return 1, true
		}
		return 0, hasEnded || c.Effect == 0 || len(x.lost) == 0
	}
	return ofNew + x.paid[e.account()], true
}

func (x *truth) judge(t *testing.T, errands []*errand) {
	x.mu.Lock()
	defer x.mu.Unlock()
	type tally struct{ done, notDone, unknown, unknownButDone int }
	byClient, byKind := map[string]tally{}, map[string]tally{}
	for _, e := range errands {
		if x.paid[e.account()] > 1 {
			t.Errorf("%s made one payment %d times", e.Client, x.paid[e.account()])
		}
		if len(e.Claims) == 0 {
			t.Errorf("%s said nothing of its %q", e.Client, e.Kind)
		}
		for _, c := range e.Claims {
			figure, known := x.about(e, c)
			if known && !c.Unknown && c.Effect != figure {
				t.Errorf("%s, with %d endpoints, said of its %q that %s came to %d, but it came to %d: %s",
					e.Client, len(e.Endpoints), e.Kind, cmp.Or(c.About, "it"), c.Effect, figure, c.Text)
			}
			count := func(so tally) tally {
				switch {
				case c.Unknown && figure > 0:
					so.unknownButDone++
				case c.Unknown || !known:
					so.unknown++
				case figure > 0:
					so.done++
				default:
					so.notDone++
				}
				return so
			}
			byClient[e.Client] = count(byClient[e.Client])
			byKind[e.Kind] = count(byKind[e.Kind])
		}
	}
	t.Logf("seed %d: %+v; %+v; lost outcomes: %v", *liarSeed, byClient, byKind, x.lost)
	for _, name := range clientNames {
		if byClient[name].done == 0 || byClient[name].notDone == 0 {
			t.Errorf("%s did not meet both outcomes, so it was not tested", name)
		}
	}
}
