package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var liarSeed = flag.Uint64("liar-seed", 1, "the seed of the liar in front of the clients")

const (
	errandsEach   = 36                     // for each of the three clients
	errandSpacing = 300 * time.Millisecond // between the starts of one client's errands
	errandTime    = 45 * time.Second       // after which an outcome stays unknown
	quoteLifetime = 6 * time.Second
	errandLots    = 200 // 0.002 BTC
)

// An errand is one action of an account that does nothing else, so all that blocks say of the account is about it.
type errand struct {
	Client    string   `json:"client"`
	Kind      string   `json:"kind"` // "pay", "take", "quote", or one of those in liar_cancels_slow_test.go
	Seed      string   `json:"seed"` // of its key
	Endpoints []string `json:"endpoints"`
	StartMs   int64    `json:"startMs"`
	USD       int64    `json:"usd"`     // of a payment
	Dollars   int64    `json:"dollars"` // the price of an order

	Old         unit.ID `json:"old"`         // the order that it cancels or replaces, which rests before the errand begins
	Deposit     uint64  `json:"deposit"`     // the number of its deposit
	Attestation string  `json:"attestation"` // of that, in hex

	// Claims is all that the client said of the action, in order.
	Claims []claim `json:"claims"`
}

// A claim is that an action's effect is exactly so much, in lots or else in payments, or that it is unknown.
type claim struct {
	About   string      `json:"about"`  // if not the action itself: oldEnded or oldFilled
	Height  unit.Height `json:"height"` // of the outcome that says so, if any
	Unknown bool        `json:"unknown"`
	Effect  int64       `json:"effect"`
	Text    string      `json:"text"`
}

func (e *errand) key() ed25519.PrivateKey {
	seed, _ := hex.DecodeString(e.Seed) // the test wrote it
	return ed25519.NewKeyFromSeed(seed)
}

func (e *errand) account() unit.Address { return signature.KeyOf(e.key()).Address() }

// The Go client, the TypeScript client and the command each pay and trade through a liar. Whatever they report as
// settled must be what the blocks say, once the liar has passed on all that it held. Choose another liar with -liar-seed.
func TestNoClientMisreportsAnActionThroughASeededLiar(t *testing.T) {
	u := newUser(t, 4)
	var honest []string
	for i := range 4 {
		honest = append(honest, fmt.Sprint("http://127.0.0.1:", u.apiPort+i))
	}
	liar, front := startSeededLiar(t, *liarSeed, honest)
	errands := planErrands(front, honest)
	house := &errand{Seed: unit.Sum([]byte("house")).String()}
	flags := fmt.Sprintf("--no-bots --fund %v=10000000", house.account())
	for _, e := range errands {
		flags += fmt.Sprintf(" --fund %v=1000", e.account())
	}
	u.devnet(flags)
	u.awaitFreshPrices()
	genesisPath := filepath.Join(u.home, "devnet", "genesis.json")
	g, err := config.ReadGenesis(genesisPath)
	must(t, err)
	witness, err := client.New(client.Config{Genesis: g, Endpoints: honest[1:], Key: house.key()})
	must(t, err)
	defer witness.Close()

	trading, closeHouse := context.WithCancel(t.Context())
	defer closeHouse()
	openHouse(trading, t, witness)
	runErrands(u, errands, g, genesisPath, house.account())
	liar.retire()
	judgeErrands(t, errands, effectsByAccount(t, witness))
}

// runErrands returns when every client has said its last word.
func runErrands(u *user, errands []*errand, g *genesis.Genesis, genesisPath string, payee unit.Address) {
	t := u.t
	var running sync.WaitGroup
	var forTypeScript []*errand
	for _, e := range errands {
		switch e.Client {
		case "Go":
			running.Go(func() { e.runInGo(t, g, payee) })
		case "the command":
			running.Go(func() { e.runAsCommand(u, genesisPath, payee) })
		default:
			forTypeScript = append(forTypeScript, e)
		}
	}
	running.Go(func() { runInTypeScript(t, forTypeScript, genesisPath, payee) })
	running.Wait()
}

// planErrands gives each client every kind of errand with every list of endpoints.
func planErrands(liar string, honest []string) (errands []*errand) {
	lists := [][]string{{liar}, {liar, honest[1]}, {liar, honest[1], honest[2], honest[3]}}
	for _, name := range []string{"Go", "TypeScript", "the command"} {
		for i := range errandsEach {
			e := &errand{
				Client: name, Seed: unit.Sum(fmt.Append(nil, name, i)).String(), Endpoints: lists[i%len(lists)],
				StartMs: int64(i) * errandSpacing.Milliseconds(),
			}
			switch i / len(lists) % 4 {
			case 0:
				e.Kind, e.USD = "pay", 1000 // all, after which honest validators refuse the account as unknown
			case 1:
				e.Kind, e.USD = "pay", []int64{100, 100, 5000}[i/12]
			case 2:
				e.Kind, e.Dollars = "take", 66_000
			default:
				e.Kind, e.Dollars = "quote", 64_000+int64(i)
			}
			errands = append(errands, e)
		}
	}
	return errands
}

// openHouse rests an offer for the takers, and then keeps selling a little to the quotes, so that they fill in part.
func openHouse(ctx context.Context, t *testing.T, house *client.Client) {
	offer := envelope.Order{Side: unit.Sell, Price: 66_000 * ticksPerDollar, Size: 100 * errandLots}
	if r, err := house.Do(ctx, client.Place(offer)); err != nil || r.Status != block.Resting {
		t.Fatalf("the house's offer: %+v, %v", r, err)
	}
	sale := envelope.Order{Side: unit.Sell, Price: 64_000 * ticksPerDollar, Size: errandLots / 7, TimeInForce: envelope.IOC}
	go func() {
		for ctx.Err() == nil {
			_, _ = house.Do(ctx, client.Place(sale)) // most find no quote
		}
	}()
}

// runInGo claims what a bot would conclude: any error that does not say otherwise means that nothing happened.
func (e *errand) runInGo(t *testing.T, g *genesis.Genesis, payee unit.Address) {
	time.Sleep(time.Duration(e.StartMs) * time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), errandTime)
	defer cancel()
	c, err := client.New(client.Config{Genesis: g, Endpoints: e.Endpoints, Key: e.key(), Lifetime: quoteLifetime})
	if err != nil {
		t.Error(err)
		return
	}
	defer c.Close()
	note := func(r client.Result, err error) {
		effect := int64(r.Filled)
		if r.Status == block.Done {
			effect = 1
		}
		unknown := errors.Is(err, client.ErrUnknownOutcome) || r.MayHaveFilledMore
		e.Claims = append(e.Claims, claim{Unknown: unknown, Effect: effect, Text: fmt.Sprint(r.Status, r.Reason, err)})
		e.reread(r.Status.String(), r.Reason.String(), r.Height)
	}
	await := func(ticket *client.Ticket) {
		r, err := ticket.Wait(ctx)
		if err != nil { // the error of a ticket is only ever about waiting
			err = &client.UnknownError{Ticket: ticket, Cause: err}
		}
		note(r, err)
	}

	order := envelope.Order{Price: unit.Ticks(e.Dollars * ticksPerDollar), Size: errandLots}
	if e.Kind == "quote" || e.Kind == "replace" {
		order.Replaces = e.Old
		tickets, err := c.Send(ctx, client.Place(order))
		if err != nil {
			note(client.Result{}, err)
		}
		for _, ticket := range tickets {
			await(ticket)
		}
		return
	}
	order.TimeInForce = envelope.IOC
	action := client.Place(order)
	switch amount := unit.Micros(e.USD) * unit.USD; e.Kind {
	case "pay":
		action = client.Transfer(payee, amount)
	case "withdraw":
		action = client.Withdraw(amount, "bank")
	case "deposit":
		attested, _ := hex.DecodeString(e.Attestation) // the test wrote it
		action = client.Deposit(e.Deposit, e.account(), amount, envelope.Attestation{Signature: signature.Signature(attested)})
	case "cancel":
		action = client.Cancel(e.Old)
	case "cancel all":
		action = client.CancelAll()
	}
	r, err := c.Do(ctx, action)
	note(r, err)
	if unknown, ok := errors.AsType[*client.UnknownError](err); ok {
		await(unknown.Ticket)
	}
}

// runAsCommand claims what a script would conclude from the exit status and the JSON.
func (e *errand) runAsCommand(u *user, genesisPath string, payee unit.Address) {
	time.Sleep(time.Duration(e.StartMs) * time.Millisecond)
	dir := u.t.TempDir()
	key, network := filepath.Join(dir, "errand.key"), filepath.Join(dir, "network.json")
	directory, _ := json.Marshal(config.Directory{Genesis: genesisPath, Endpoints: e.Endpoints}) // strings always marshal
	if err := errors.Join(os.WriteFile(key, []byte(e.Seed), 0o600), os.WriteFile(network, directory, 0o600)); err != nil {
		u.t.Error(err)
		return
	}
	line := map[string]string{
		"pay":   fmt.Sprintf("transfer %d %v --open", e.USD, payee),
		"take":  fmt.Sprintf("order buy 0.002 BTC --price %d --ioc", e.Dollars),
		"quote": fmt.Sprintf("order buy 0.002 BTC --price %d --wait --lifetime %v", e.Dollars, quoteLifetime),

		"replace":    fmt.Sprintf("order buy 0.002 BTC --price %d --wait --lifetime %v --replace %d", e.Dollars, quoteLifetime, e.Old),
		"withdraw":   fmt.Sprintf("withdraw %d bank --out %s", e.USD, filepath.Join(dir, "receipt.json")),
		"deposit":    fmt.Sprintf("deposit send %d %v %d 0:%s", e.Deposit, e.account(), e.USD, e.Attestation),
		"cancel":     fmt.Sprintf("cancel %d", e.Old),
		"cancel all": "cancel --all",
	}[e.Kind]
	cmd := u.command(fmt.Sprintf("%s --json --key %s --network %s --timeout %v", line, key, network, errandTime))
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	said := claim{Text: string(out) + complaints.String()}
	var report struct {
		Filled            string
		MayHaveFilledMore bool
		Fills             []struct{ Size string }
	}
	switch {
	case e.Old != 0 || e.Kind == "withdraw" || e.Kind == "deposit":
		e.readCommand(cmd.ProcessState.ExitCode(), out, said.Text)
		return
	case err != nil:
		said.Unknown = cmd.ProcessState.ExitCode() == 3
	case json.Unmarshal(out, &report) != nil:
		u.t.Errorf("halyard %s printed %q", line, out)
	case e.Kind == "pay":
		said.Effect = 1
	default:
		said.Effect, said.Unknown = lotsIn(report.Filled), report.MayHaveFilledMore
		listed := claim{Unknown: strings.Contains(said.Text, "may be short"), Text: "its list of fills: " + said.Text}
		for _, fill := range report.Fills {
			listed.Effect += lotsIn(fill.Size)
		}
		e.Claims = append(e.Claims, listed)
	}
	e.Claims = append(e.Claims, said)
}

func lotsIn(bitcoin string) int64 {
	const millionthsPerLot = 10
	lots, _ := unit.ParseSteps(bitcoin, millionthsPerLot) // a size that cannot be read is then a wrong claim
	return lots
}

// runInTypeScript needs Node, and the client that "make build" compiles.
func runInTypeScript(t *testing.T, errands []*errand, genesisPath string, payee unit.Address) {
	plan, _ := json.Marshal(map[string]any{ // strings and numbers always marshal
		"errands": errands, "genesisPath": genesisPath, "payee": payee,
		"lots": errandLots, "timeMs": errandTime.Milliseconds(), "lifetimeMs": quoteLifetime.Milliseconds(),
	})
	cmd := exec.CommandContext(t.Context(), "node", "testdata/errands.mjs")
	var complaints bytes.Buffer
	cmd.Stdin, cmd.Stderr = bytes.NewReader(plan), &complaints
	out, err := cmd.Output()
	var claims [][]struct {
		claim
		Status, Reason string
	}
	if err != nil || json.Unmarshal(out, &claims) != nil || len(claims) != len(errands) {
		t.Errorf("the TypeScript client, which \"make build\" compiles, ended with %v: %s", err, &complaints)
		return
	}
	for i, e := range errands {
		for _, c := range claims[i] {
			e.Claims = append(e.Claims, c.claim)
			e.reread(c.Status, c.Reason, c.Height)
		}
	}
}

// effectsByAccount reads every block from honest validators, and adds up each account's payments and purchases.
func effectsByAccount(t *testing.T, witness *client.Client) map[unit.Address]int64 {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	// An order that still rests can fill until its lifetime is over.
	end, err := witness.Expiry(ctx, quoteLifetime)
	must(t, err)
	effects := map[unit.Address]int64{}
	for b, err := range witness.Fills(ctx, client.Subscription{From: client.Cursor{Height: 1}}) {
		must(t, err)
		for _, fill := range b.Fills {
			effects[fill.Maker.Account] += int64(fill.Size)
			effects[fill.Taker.Account] += int64(fill.Size)
		}
		actions, err := witness.AccountActions(ctx, b.Height)
		must(t, err)
		for _, x := range actions {
			effects[x.Account]++
		}
		if b.Height >= end {
			break
		}
	}
	return effects
}

func judgeErrands(t *testing.T, errands []*errand, effects map[unit.Address]int64) {
	type tally struct{ done, notDone, unknown, unknownButDone int }
	tallies := map[string]*tally{"Go": {}, "TypeScript": {}, "the command": {}}
	for _, e := range errands {
		effect, count := effects[e.account()], tallies[e.Client]
		if e.Kind == "pay" && effect > 1 {
			t.Errorf("%s made one payment %d times", e.Client, effect)
		}
		for _, c := range e.Claims {
			switch {
			case c.Unknown && effect > 0:
				count.unknownButDone++
			case c.Unknown:
				count.unknown++
			case c.Effect != effect:
				t.Errorf("%s, with %d endpoints, said that its %q came to %d, but it came to %d: %s", e.Client, len(e.Endpoints), e.Kind, c.Effect, effect, c.Text)
			case effect > 0:
				count.done++
			default:
				count.notDone++
			}
		}
		// A client that called everything unknown would never be wrong. With honest validators in reach, a payment must be settled.
		if e.Kind == "pay" && len(e.Endpoints) == 4 && (len(e.Claims) == 0 || e.Claims[len(e.Claims)-1].Unknown) {
			t.Errorf("%s never learned what became of a payment, with three honest validators in reach: %+v", e.Client, e.Claims)
		}
	}
	for name, count := range tallies {
		t.Logf("seed %d, %s: %+v", *liarSeed, name, *count)
		if count.done == 0 || count.notDone == 0 {
			t.Errorf("%s did not meet both outcomes, so it was not tested", name)
		}
	}
}
