package match

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"iter"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// unsigned is an envelope whose signature is only the right size. Signatures are
// checked in gossip, so the matcher stores and passes them on but never reads them.
func unsigned(key unit.Key, account unit.Address, nonce unit.ID, actions ...envelope.Action) *envelope.Envelope {
	seal := envelope.Seal{Key: key, Signer: key.Address(), Account: account, Nonce: nonce, Count: uint8(len(actions))}
	binary.LittleEndian.PutUint64(seal.Signature[:], uint64(nonce))
	e := &envelope.Envelope{Seal: seal, Actions: actions, Tree: merkle.Of(actions)}
	root := e.Tree.Root()
	e.Fingerprint = unit.FingerprintOf(slices.Concat(root[:], key[:], seal.Signature[:]))
	return e
}

// A floor plays a workload into a Matcher, a second to a block.
type floor struct {
	*workload.Workload
	span        time.Duration // of the workload's time, in each block
	genesis     *genesis.Genesis
	matcher     *Matcher
	state       *ledger.State
	height      unit.Height
	zero        unit.Height // the last block of the preload
	next        func() (workload.Request, bool)
	waiting     workload.Request
	keys        []ed25519.PrivateKey // by account number
	nonces      []unit.ID            // the next of each account
	isDelegated bool                 // a trading key signs every order
	isNamed     bool                 // every order has a client ID, and is cancelled by that
	ids         []unit.ID            // of each placement

	// See withBuilders.
	setUp  func()                      // plays blocks before the preload
	more   func() []*envelope.Envelope // for each block of the flow
	vaults map[int]unit.Address        // of the accounts whose orders are for one
}

const preloadSeconds, warmSeconds = 40, 40

// newFloor reads peak.toml, with some pieces of its text replaced by others.
func newFloor(b testing.TB, edits ...string) *floor { return floorOf(b, "peak.toml", edits...) }

func floorOf(b testing.TB, file string, edits ...string) *floor {
	text, err := os.ReadFile("../../../workloads/" + file)
	if err != nil {
		b.Fatal(err)
	}
	for edit := range slices.Chunk(edits, 2) {
		if !bytes.Contains(text, []byte(edit[0])) {
			b.Fatalf("%s has no %q", file, edit[0])
		}
		text = bytes.Replace(text, []byte(edit[0]), []byte(edit[1]), 1)
	}
	w, err := workload.Parse(text, workload.Overrides{})
	if err != nil {
		b.Fatal(err)
	}
	f := &floor{Workload: w, span: time.Second, genesis: testkit.Genesis(1, w.Markets.Count), zero: preloadSeconds, nonces: make([]unit.ID, len(w.Population)+1), ids: []unit.ID{0}}
	f.keys = make([]ed25519.PrivateKey, len(f.nonces))
	accounts := make([]genesis.Account, len(w.Population))
	shard.Crew(runtime.GOMAXPROCS(0)).Each(len(accounts), func(i int) { // A million keys take half a minute of CPU.
		a := &w.Population[i]
		f.keys[a.Number] = testkit.Key(fmt.Sprint(a.Number))
		accounts[i] = genesis.Account{Address: signature.KeyOf(f.keys[a.Number]).Address(), Collateral: unit.Micros(a.Collateral)}
		for _, p := range a.Positions {
			accounts[i].Positions = append(accounts[i].Positions, genesis.Position{Market: unit.Market(p.Market - 1), Size: unit.Lots(p.Size)})
		}
	})
	f.genesis.Accounts = append(f.genesis.Accounts, accounts...)
	return f
}

// open preloads the book, and plays enough of the flow to fill the nonce window.
// The preload comes in envelopes of the sizes that the flow draws, unless bulk is set.
func (f *floor) open(b testing.TB, bulk bool) *floor {
	f.state, f.matcher = ledger.New(f.genesis), New(f.genesis)
	if f.setUp != nil {
		f.setUp()
	}
	stream := f.Stream()
	f.preload(stream.Preload(), bulk)
	f.flow(b, stream)
	for range warmSeconds {
		f.follow(f.second())
	}
	return f
}

// flow starts the messages that follow the preload.
func (f *floor) flow(b testing.TB, stream *workload.Stream) {
	next, stop := iter.Pull(stream.Run())
	b.Cleanup(stop)
	f.next = next
	f.waiting, _ = next()
}

func (f *floor) preload(requests iter.Seq[workload.Request], bulk bool) {
	var sizes []int
	for _, batch := range f.Flow.Batch {
		sizes = append(sizes, slices.Repeat([]int{int(batch.Value)}, int(100*batch.Weight+0.5))...)
	}
	var envelopes []*envelope.Envelope
	var orders, drawn int
	for request := range requests {
		for rest := request.Messages; len(rest) > 0; drawn++ {
			n := len(rest)
			if !bulk {
				n = min(n, sizes[drawn*37%len(sizes)])
			}
			envelopes, rest = append(envelopes, f.envelope(request.Account, f.timeOf(f.height), rest[:n])), rest[n:]
		}
		if orders += len(request.Messages); orders*preloadSeconds > f.Book.RestingOrders*int(f.height+1+preloadSeconds-f.zero) {
			f.follow(f.input(envelopes))
			envelopes = nil
		}
	}
	f.follow(f.input(envelopes))
	f.height = f.zero
}

func (f *floor) timeOf(height unit.Height) unit.Time {
	return unit.TimeOf(testkit.Start) + unit.Time(height)*unit.Second
}

func (f *floor) envelope(account int, at unit.Time, messages []workload.Message) *envelope.Envelope {
	nonce := max(f.nonces[account], unit.ID(at)+1)
	f.nonces[account] = nonce + unit.ID(len(messages))
	actions := make([]envelope.Action, len(messages))
	for i, m := range messages {
		if m.Kind == workload.Cancel {
			actions[i] = envelope.Action{Kind: envelope.Cancel, Target: f.ids[m.Order]}
			if f.isNamed {
				actions[i] = envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: nameOf(int(m.Order))}}
			}
			continue
		}
		f.ids = append(f.ids, nonce+unit.ID(i))
		tif := [...]envelope.TimeInForce{workload.PostOnly: envelope.PostOnly, workload.IOC: envelope.IOC, workload.ReduceOnly: envelope.IOC}[m.Kind]
		actions[i] = testkit.Place(envelope.Order{
			Market: unit.Market(m.Market - 1), Side: unit.Side(m.Side), TimeInForce: tif, ReduceOnly: m.Kind == workload.ReduceOnly,
			Price: unit.Ticks(m.Price), Size: unit.Lots(m.Size), Expiry: f.zero + 1 + unit.Height(m.Expires/f.span),
		})
		if f.isNamed {
			actions[i].Order.ClientID = nameOf(len(f.ids) - 1)
		}
	}
	key := signature.KeyOf(f.keys[account])
	if f.isDelegated {
		return unsigned(tradingKeyOf(account), key.Address(), nonce, actions...)
	}
	if vault, isLeader := f.vaults[account]; isLeader {
		return unsigned(key, vault, nonce, actions...)
	}
	return unsigned(key, key.Address(), nonce, actions...)
}

// withTradingKeys has every account trade by a key that it has granted, as most bots do.
func (f *floor) withTradingKeys(b testing.TB) *floor {
	const setUpBlocks = 20
	f.setUp = func() {
		f.zero += setUpBlocks
		f.actForAll(b, func(n int) envelope.Action {
			return actionOf(envelope.GrantKey, envelope.AccountAction{Address: tradingKeyOf(n).Address(), Until: f.timeOf(100_000)})
		}, 1, len(f.Population))
		f.height, f.isDelegated = setUpBlocks, true
	}
	return f
}

func tradingKeyOf(account int) unit.Key {
	return unit.Key(unit.Sum(binary.AppendUvarint(nil, uint64(account))))
}

// nameOf is a client ID that looks random, as most bots' do.
func nameOf(order int) unit.ClientID {
	hash := unit.Sum(binary.AppendUvarint(nil, uint64(order)))
	return unit.ClientID(hash[:])
}

// second makes the next block of the flow.
func (f *floor) second() Input {
	var envelopes []*envelope.Envelope
	for ok := true; ok && f.waiting.At < time.Duration(f.height+1-f.zero)*f.span; f.waiting, ok = f.next() {
		at := f.timeOf(f.zero) + unit.Time(f.waiting.At.Microseconds())*unit.Time(time.Second/f.span)
		envelopes = append(envelopes, f.envelope(f.waiting.Account, at, f.waiting.Messages))
	}
	if f.more != nil {
		envelopes = append(envelopes, f.more()...)
	}
	return f.input(envelopes)
}

func (f *floor) input(envelopes []*envelope.Envelope) Input {
	f.height++
	var prices []unit.Ticks
	for _, price := range f.Index.At((time.Duration(f.height) - time.Duration(f.zero)) * f.span) {
		prices = append(prices, unit.Ticks(price/f.Markets.Tick))
	}
	now := f.timeOf(f.height)
	return Input{Height: f.height, Time: now, Cut: f.state.Cut(), Reports: testkit.Reports(f.genesis, now, prices...), Envelopes: envelopes}
}

func (f *floor) follow(in Input) (*Result, time.Duration) {
	start := time.Now()
	result := f.matcher.Run(f.state, in)
	f.matcher.Commit()
	f.state = result.State
	return result, time.Since(start)
}
