package crossing

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/devnet/anvil"
	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// patience is for a slow, busy machine. Nothing waits that long in a test that passes.
	patience  = 5 * time.Minute
	blockTime = 200 * time.Millisecond
	plenty    = 1_000_000_000 * unit.USD
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type plan struct {
	validators, custodians, threshold int
	turn, dispute                     time.Duration
	blockClock                        time.Duration // how far each EVM block moves the chain's clock
	ledgerBlock                       unit.Time     // 0 for the default interval
	notice                            unit.Height   // of a decree; 0 for the default
	cuttable                          bool          // whether machines talk through links
	withdrawalFee                     unit.Micros
	gethPrice                         uint64 // of gas, in wei, for a chain on geth; 0 for anvil
}

// A rig is a network with a bridge. Its contract takes deposits from $1, so the ledger refuses some.
type rig struct {
	plan
	*testing.T
	dir        string
	pool       ports.Pool
	genesis    *genesis.Genesis
	endpoints  []string
	prices     string // the URL of their source
	ledger     *bridge.Ledger
	validators []*machine
	programs   []*machine
	settings   []bridge.Settings
	providers  []*provider
	firstKey   int // install gives program i the attestation key of custodian firstKey+i

	chain     *anvil.Chain
	giveEther func(*signature.WalletKey) (*evm.Sender, error)
	contract  contract.Contract
	token     unit.Address
	senders   map[string]*evm.Sender
	wallet    *evm.Sender // rich in ether and tokens
	mining    sync.Mutex  // held while a block is mined
}

func newRig(t *testing.T, p plan) *rig {
	if os.Getenv("HALYARD_CONTRACTS") == "" {
		t.Skip("NOT RUN: make test-bridge runs this")
	}
	t.Parallel()
	r := &rig{plan: p, T: t, dir: t.TempDir(), senders: map[string]*evm.Sender{}}
	t.Cleanup(r.pool.Release)
	r.startValidators()
	if p.gethPrice > 0 {
		r.startGeth()
	} else {
		r.startAnvil()
	}
	r.placePrograms()
	_, err := config.Directory{Endpoints: r.endpoints, Bridge: r.contract}.Write(r.dir)
	must(t, err)
	r.await("fresh prices", func() bool {
		markets, err := r.ledger.Markets(t.Context())
		return err == nil && !markets.Markets[0].Stale
	})
	return r
}

func (r *rig) port() netip.AddrPort {
	address, err := r.pool.Take()
	must(r.T, err)
	return address
}

func (r *rig) machine(dir string, args ...string) *machine {
	m := &machine{t: r.T, dir: dir, args: args}
	r.Cleanup(func() {
		if m.kill(); r.Failed() {
			log, _ := os.ReadFile(dir + ".log")
			r.Logf("the end of the log of %s:\n%s", filepath.Base(dir), log[max(0, len(log)-2000):])
		}
	})
	return m
}

func (r *rig) link(from, to *machine, target string) string {
	if !r.cuttable {
		return target
	}
	return link(from, to, target)
}

// every runs a step until the test ends.
func (r *rig) every(period time.Duration, step func()) {
	var loop sync.WaitGroup
	r.Cleanup(loop.Wait)
	loop.Go(func() {
		for ; r.Context().Err() == nil; time.Sleep(period) {
			step()
		}
	})
}

func (r *rig) startValidators() {
	g := &genesis.Genesis{ChainID: "crossing", Time: time.Now().UTC().Truncate(time.Second), Rules: genesis.DefaultRules(), Markets: config.DefaultMarkets()[:1]}
	g.EIP712, g.Custodians.Threshold = genesis.StockDomains(g.ChainID), r.threshold
	g.Rules.BlockInterval = cmp.Or(r.ledgerBlock, g.Rules.BlockInterval)
	g.Rules.DecreeNotice, g.Upgrade.WithdrawalFee = r.notice, r.withdrawalFee
	for i := range r.custodians {
		g.Custodians.Keys = append(g.Custodians.Keys, signature.KeyOf(testkit.CustodianKey(i)))
	}
	prices := feed.NewServer(g)
	server := httptest.NewServer(prices)
	r.Cleanup(server.Close)
	r.prices = "ws://" + server.Listener.Addr().String() + "/prices"
	r.every(blockTime, func() { prices.Set(steadyPrices(g)) })

	configs := make([]config.Config, r.plan.validators)
	for i := range configs {
		c := config.Default()
		for _, address := range []*string{&c.Listen.API, &c.Listen.Admin, &c.Listen.Consensus, &c.Listen.Control, &c.Listen.Orders} {
			*address = r.port().String()
		}
		c.Prices.Settings = feed.Trusting(r.prices)
		home := config.HomeOf(r.dir, i)
		configs[i], r.endpoints = c, append(r.endpoints, "http://"+c.Listen.API)
		r.validators = append(r.validators, r.machine(home, "node", "--home", home))
	}
	for i, from := range r.validators {
		for j, to := range r.validators {
			l := configs[j].Listen
			peer := config.Peer{Consensus: r.link(from, to, l.Consensus), Control: r.link(from, to, l.Control), Orders: r.link(from, to, l.Orders)}
			configs[i].Peers = append(configs[i].Peers, peer)
		}
	}
	must(r.T, config.Found(r.dir, g, configs))
	for _, m := range r.validators {
		m.start()
	}
	var err error
	r.genesis = g
	r.ledger, err = bridge.NewLedger(client.Config{Genesis: g, Endpoints: r.endpoints})
	must(r.T, err)
	r.Cleanup(r.ledger.Close)
}

func steadyPrices(g *genesis.Genesis) []unit.Ticks {
	return []unit.Ticks{unit.Ticks(g.Markets[0].Price / g.Markets[0].Tick)}
}

func (r *rig) startAnvil() {
	var err error
	r.chain, err = anvil.Start(r.Context(), os.Getenv("HALYARD_CONTRACTS"), r.port(), r.path("evm.log"),
		"--auto-impersonate", "--gas-limit", "200000000")
	must(r.T, err)
	r.Cleanup(r.chain.Stop)
	r.giveEther = func(key *signature.WalletKey) (*evm.Sender, error) { return r.chain.Fund(r.Context(), key) }
	r.setBlockClock(r.blockClock)
	r.every(blockTime, func() {
		r.mining.Lock()
		defer r.mining.Unlock()
		_ = r.chain.Node.Do(r.Context(), nil, "evm_mine") // whatever waits for the block will say
	})
	r.wallet = r.sender("wallet")
	terms := contract.Terms{Network: r.genesis.Hash(), MinDeposit: unit.USD, DisputePeriod: r.dispute, Cap: plenty, DepositBase: contract.MinDepositBase}
	r.contract, err = r.chain.Deploy(r.Context(), r.wallet, &terms, r.committee("founder"))
	must(r.T, err)
	r.token = terms.Token
	r.send(r.wallet, anvil.Mint(r.token, r.wallet.Key.Address(), plenty))
}

func (r *rig) setBlockClock(step time.Duration) {
	must(r.T, r.chain.Node.Do(r.Context(), nil, "anvil_setBlockTimestampInterval", int(step.Seconds())))
}

func (r *rig) path(name string) string { return filepath.Join(r.dir, name) }

// sender has the Ethereum key of that name, which is also in the file NAME.key.
// The key gets ether only when it is first named, so that what a test takes away stays away.
func (r *rig) sender(name string) *evm.Sender {
	if s, isKnown := r.senders[name]; isKnown {
		return s
	}
	key := testkit.Wallet(name)
	must(r.T, os.WriteFile(r.path(name+".key"), fmt.Appendf(nil, "0x%x\n", key[:]), 0o600))
	s, err := r.giveEther(key)
	must(r.T, err)
	r.senders[name] = s
	return s
}

func hotName(generation string, seat int) string  { return fmt.Sprint(generation, "-hot-", seat) }
func coldName(generation string, seat int) string { return fmt.Sprint(generation, "-cold-", seat) }

func (r *rig) committee(generation string) contract.Committee {
	c := contract.Committee{Threshold: uint8(r.threshold)}
	for seat := range r.custodians {
		hot, cold := r.sender(hotName(generation, seat)), r.sender(coldName(generation, seat))
		c.Signers = append(c.Signers, contract.Signer{Hot: hot.Key.Address(), MayLock: true, Cold: cold.Key.Address()})
	}
	return c
}

func (r *rig) placePrograms() {
	for i := range r.custodians {
		dir := r.path(fmt.Sprint("custodian-", i))
		r.programs = append(r.programs, r.machine(dir, "bridge", "run", filepath.Join(dir, "bridge.toml")))
		s := bridge.Settings{GenesisFile: "../genesis.json", KeyFile: "attest.key", HotKeyFile: "../" + hotName("founder", i) + ".key", EVM: r.contract}
		s.Listen, s.Admin, s.Turn.Duration = r.port().String(), r.port().String(), r.turn
		r.settings, r.providers = append(r.settings, s), append(r.providers, &provider{node: r.chain.Node})
	}
	for i, from := range r.programs {
		s := &r.settings[i]
		if r.cuttable {
			s.EVM.Node = evm.Node("http://" + link(from, from, r.providers[i].serve(r.T)))
		}
		for j := range r.validators {
			j = (i + j) % len(r.validators)
			s.Validators = append(s.Validators, "http://"+r.link(from, r.validators[j], strings.TrimPrefix(r.endpoints[j], "http://")))
		}
		for j, to := range r.programs {
			if j != i {
				s.Peers = append(s.Peers, "http://"+r.link(from, to, r.settings[j].Listen))
			}
		}
	}
}

// install gives a custodian's program a new disk, with only its settings and its key, and starts it.
func (r *rig) install(i int) {
	m := r.programs[i]
	m.kill()
	must(r.T, os.RemoveAll(m.dir))
	must(r.T, os.Mkdir(m.dir, 0o700))
	text, err := toml.Marshal(r.settings[i])
	must(r.T, err)
	must(r.T, os.WriteFile(filepath.Join(m.dir, "bridge.toml"), text, 0o600))
	must(r.T, config.WriteKey(filepath.Join(m.dir, "attest.key"), testkit.CustodianKey(r.firstKey+i)))
	m.start()
}

func (r *rig) send(s *evm.Sender, call evm.Call) {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	_, err := s.Send(ctx, call)
	must(r.T, contract.Explain(err))
}

func (r *rig) view() *contract.View {
	r.Helper()
	v, err := r.contract.View(r.Context(), evm.Latest)
	must(r.T, err)
	return v
}

func (r *rig) tokens(holder unit.Address) unit.Micros {
	balance, _, err := r.view().Tokens(r.Context(), holder)
	must(r.T, err)
	return balance
}

func (r *rig) blockAddress(holder unit.Address) {
	r.send(r.wallet, evm.Call{To: &r.token, Data: evm.Calldata("setBlocked(address,bool)", evm.Address(holder), evm.Bool(true))})
}

func (r *rig) equity(account unit.Address) unit.Micros {
	holdings, err := r.ledger.Holdings(r.Context(), account)
	if err != nil {
		return 0
	}
	equity, err := unit.ParseMicros(holdings.Equity)
	must(r.T, err)
	return equity
}

func (r *rig) trader(key ed25519.PrivateKey, validator int) *client.Client {
	first := validator % len(r.endpoints)
	endpoints := append(r.endpoints[first:len(r.endpoints):len(r.endpoints)], r.endpoints[:first]...)
	c, err := client.New(client.Config{Genesis: r.genesis, Endpoints: endpoints, Key: key})
	must(r.T, err)
	r.Cleanup(c.Close)
	return c
}

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(blockTime) {
		if time.Now().After(deadline) {
			r.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (r *rig) awaitFinal(what string, done func(*contract.View) bool) {
	r.Helper()
	r.await(what+" to be final", func() bool {
		final, err := r.contract.View(r.Context(), evm.Finalized)
		return err == nil && done(final)
	})
}

// halyard runs a command in the rig's folder, and requires an exit status and some text in what it says.
// It returns the standard output.
func (r *rig) halyard(status int, want, format string, args ...any) string {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, os.Getenv("HALYARD"), strings.Fields(fmt.Sprintf(format, args...))...)
	var stdout, stderr bytes.Buffer
	cmd.Dir, cmd.Stdout, cmd.Stderr = r.dir, &stdout, &stderr
	cmd.Env = append(os.Environ(), "HALYARD_HOME="+r.dir, "HALYARD_NETWORK="+r.dir)
	err := cmd.Run()
	if said := stdout.String() + stderr.String(); cmd.ProcessState.ExitCode() != status || !strings.Contains(said, want) {
		r.Fatalf("%v: %v, want status %d and %q in:\n%s", cmd.Args[1:], err, status, want, said)
	}
	r.Logf("%v\n%s", cmd.Args[1:], stdout.String()[:min(600, stdout.Len())])
	return strings.TrimSpace(stdout.String())
}
