// Package config reads and writes a validator's home folder:
//
//	config.toml    this validator's own settings
//	genesis.json   the same on every validator
//	validator.key  its secret consensus key, unless a remote signer has it
//	node.key       its secret node key, if genesis gives it one; an observer has only this key
//	card.json      what it published in order to be in genesis, if it enrolled
//	acme/          its TLS certificate, if an authority has given it one
//	data/          all that it stores while it runs
//
// Beside the keys, last-signature.json holds what the consensus key has signed.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/prometheus/common/model"

	"github.com/halyard-exchange/halyard/internal/consensus/remotesigner"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrInvalid is wrapped by every complaint about a home folder, but for those
// about the contents of its genesis.
var ErrInvalid = errors.New("bad_config")

// Config is config.toml. Validators of one network may differ in all of it.
type Config struct {
	LogLevel       slog.Level `toml:"log_level" comment:"DEBUG, INFO, WARN or ERROR. The log goes to standard error."`
	LogFormat      string     `toml:"log_format" comment:"text or json."`
	ProposeTimeout Duration   `toml:"propose_timeout" comment:"How long to wait for a block from a proposer that is not known to be down."`
	KeepOutcomes   Duration   `toml:"keep_outcomes" comment:"How long the outcomes of orders, and their proofs, can be fetched."`
	// KeepBlocks turns pruning on. Without it, blocks and fills take about 60 GiB a day at the peak; with it, a week
	// of them fits in 1 TB. It is off because what every validator has pruned is gone for good. Turn it on if the disk
	// cannot hold the whole chain. See journal/bugs/fixed/storage/bug-47-disk-fills.md and journal/bugs/fixed/storage/bug-111-history-outlasts-blocks.md.
	KeepBlocks     uint64 `toml:"keep_blocks" comment:"How many of the newest blocks to keep, with their fills. 0 keeps all.\nOutside a devnet they must cover keep_outcomes, and on a validator history.keep too."`
	StateSyncAfter uint64 `toml:"state_sync_after" comment:"How many blocks behind this validator must be to fetch a recent ledger instead of applying them all.\nIt then fetches their fills in the background, but not the blocks themselves. 0 means those of about a minute, or of four while it has a book."`
	MemoryMiB      int    `toml:"memory_mib" comment:"The memory that this node may use. 0 means what its cgroup allows, or else all of the machine's.\nThe design peak needs 4096."`
	// SecondMark lets a network resume by itself after a power cut of all, where it otherwise waits for go-aheads. It costs
	// one more sync for each signature. It is off because a restore of both devices then goes unnoticed. Turn it on if
	// the machine has a device that no snapshot or image includes. See journal/decisions/recovery/second-mark.md.
	SecondMark string  `toml:"second_mark,omitempty" comment:"A folder on a second device, with which this validator trusts its record of signatures after a reboot.\nNEVER restore that device together with this folder's: the validator may then sign twice, and if all do so, fills are reverted in silence."`
	Listen     Listen  `toml:"listen" comment:"Where this validator listens, each as host:port."`
	API        API     `toml:"api"`
	Signer     Signer  `toml:"signer" comment:"A remote signer keeps the consensus key off this machine."`
	Follow     Follow  `toml:"follow" comment:"Observers follow the chain without a vote, and serve traders."`
	History    History `toml:"history"`
	Store      Store   `toml:"store" comment:"A cold store takes old blocks and history off this disk. They are served from there."`
	Gossip     Gossip  `toml:"gossip"`
	Prices     Prices  `toml:"prices"`
	Peers      []Peer  `toml:"peers" comment:"Where to reach each validator, this one included, in the order of genesis.json."`

	Newcomer  bool            `toml:"newcomer,omitempty" comment:"This validator is not in genesis.json: a decree seats it."`
	Addresses map[string]Peer `toml:"addresses,omitempty" comment:"Where to reach validators, by name. These take the place of any in peers, or in a decree."`
}

// Listen is the addresses of one validator's own sockets.
type Listen struct {
	API       string `toml:"api" comment:"For traders."`
	Admin     string `toml:"admin" comment:"For the operator. It has no authentication: keep it on loopback."`
	Consensus string `toml:"consensus" comment:"For other validators: votes and blocks,"`
	Control   string `toml:"control" comment:"the witness round and repairs,"`
	Orders    string `toml:"orders" comment:"and order gossip."`
	// Follow lets observers take traders' connections off this node: one observer served 7,000 clients on under two
	// cores. It is off because each follower costs upload. Turn it on to run observers, and say in the
	// [follow] table who may connect. See journal/decisions/api/observers.md.
	Follow string `toml:"follow" comment:"For the observers that follow this node. Empty lets none."`
}

// API is how this validator serves traders.
type API struct {
	// PublicURL lets traders find this validator, and the trading screen fail over to it. The gain was not measured.
	// It is off because a listed port draws load and attacks to a voter. Set it if this validator is to serve the
	// public itself, and not through observers. See journal/decisions/api/observers.md.
	PublicURL string `toml:"public_url" comment:"Where traders reach this validator, as in 'https://a.example:8080'. Every validator's network page lists it.\nEmpty keeps it unlisted."`
	// Fallbacks keep the trading screen working while this observer is down. The gain was not measured. There are none
	// by default, since only the operator knows of other observers. List them if you run several. See
	// journal/decisions/api/observers.md, which covers observers but not this setting.
	Fallbacks []string `toml:"fallbacks" comment:"Other observers' public URLs, to which the trading screen served here may fail over."`
	Bridge    string   `toml:"bridge" comment:"The network's bridge, if it has one, as CHAIN_ID:0xCONTRACT. The trading screen deposits to it."`
	// Faucet gives test money to whoever asks, so that a newcomer can trade at once; there is no gain to measure. It
	// is off because it makes money from nothing. Only a devnet turns it on. See journal/runs/reviews/attacks.md.
	Faucet string `toml:"faucet,omitempty" comment:"Set by a devnet, and refused on any other network: where the trading screen's requests for test money go."`

	// TLS hides traders' requests from the network, and lets a browser use WebCrypto, with which the trading screen
	// checks a commit in 3.9 ms and not 33. Its cost to the node was not measured. It is off because it needs the
	// operator's certificate. Turn it on for any public port that has no proxy to do it. See
	// journal/decisions/clients/typescript-client.md.
	TLSCertificate string `toml:"tls_certificate" comment:"With a PEM certificate chain and its key, the port speaks only TLS. Both are read again when they change.\nA relative path is in the home folder. Or set acme to an authority's directory, and the node gets its own."`
	TLSKey         string `toml:"tls_key"`
	// ACME spares the operator the getting and renewing of certificates. It is off because it accepts an authority's terms,
	// and needs a public name and port 443. Turn it on where you have those. See journal/decisions/operations/services-and-alerts.md.
	ACME string `toml:"acme,omitempty" comment:"In place of those files, the directory of an ACME authority that is to certify the name in public_url. This accepts its terms."`

	ConnectionsPerAddress int            `toml:"connections_per_address" comment:"What one IPv4 address, or one IPv6 /64, may have: open connections,"`
	CallsPerAddress       int            `toml:"calls_per_address" comment:"calls and streams in progress,"`
	RequestsPerSecond     int            `toml:"requests_per_second" comment:"and requests a second. Orders are not counted: a request holds thousands, and a stream any number."`
	Exempt                []netip.Prefix `toml:"exempt" comment:"Addresses without those three limits. List your proxy, if you have one: headers that name a client are not read."`
}

// Signer says where a remote signer connects, by CometBFT's protocol.
type Signer struct {
	// Listen turns the remote signer on. A thief on this machine then cannot take the consensus key, and the signer's
	// record is a second guard against signing twice. Its delay was not measured. It is off because it needs a second
	// machine, without which the validator cannot vote. Turn it on where real money is guarded. See
	// journal/decisions/operations/operators.md.
	Listen   string `toml:"listen" comment:"tcp://HOST:PORT or unix:///PATH. If empty, votes are signed with validator.key."`
	Identity string `toml:"identity" comment:"Over TCP, the public key in hex by which the signer is known. If empty, the consensus key, as halyard signer uses."`
}

// IdentityOr is Identity, or else the key given.
func (s Signer) IdentityOr(key unit.Key) (unit.Key, error) {
	if s.Identity == "" {
		return key, nil
	}
	err := key.UnmarshalText([]byte(s.Identity))
	return key, err
}

// Peer is the addresses at which to dial another validator.
type Peer struct {
	Consensus string `toml:"consensus" json:"consensus"`
	Control   string `toml:"control" json:"control"`
	Orders    string `toml:"orders" json:"orders"`
}

// AddressOf says where to reach the validator that has a seat.
func (c *Config) AddressOf(number int, seat genesis.Validator) Peer {
	if named, found := c.Addresses[seat.Name]; found {
		return named
	}
	if number < len(c.Peers) {
		return c.Peers[number]
	}
	return Peer{seat.Contact.Consensus, seat.Contact.Control, seat.Contact.Orders}
}

// History says how long traders can look back.
type History struct {
	Keep         Duration `toml:"keep" comment:"How long fills, trades, funding, transfers, minute candles and the orders that filled can be listed.\n0s means as long as blocks are kept, and at least 30 days. Hourly and daily candles are kept for ever."`
	KeepUnfilled Duration `toml:"keep_unfilled" comment:"And the orders that ended with nothing filled, which are nearly all."`
}

// usualHistory is the least that a node keeps unless it is told.
const usualHistory = 30 * 24 * time.Hour

// HistoryKeep is how long traders can look back. Unless the operator has said, that is as far as the node's blocks go.
func (c *Config) HistoryKeep(g *genesis.Genesis) time.Duration {
	const forEver = 100 * 366 * 24 * time.Hour
	switch {
	case c.History.Keep.Duration != 0:
		return c.History.Keep.Duration
	case c.KeepBlocks == 0:
		return forEver
	}
	return max(usualHistory, time.Duration(c.KeepBlocks)*g.Rules.BlockInterval.Duration())
}

// Gossip tunes this validator's lane and what it keeps of the others.
type Gossip struct {
	SealInterval Duration `toml:"seal_interval" comment:"How long orders are gathered into one batch. 0s suits it to the network: 40ms for 60 validators, 100ms for 150."`
	Capacity     int      `toml:"capacity" comment:"The work that this validator can do in a second, of which 120,000 messages are about 170,000. 0 means 200,000 for each of the first 4 cores, and 350,000 for each of the next 4. State less if the cores are slow or shared."`
	DirectKiB    int      `toml:"direct_kib_s" comment:"How much upload is spent on sending batches straight to every peer. The rest go through relays, except cancels within the lane's quota."`
	RetainFor    Duration `toml:"retain_for" comment:"How long batches are kept in memory for validators whose books trail,"`
	RetainMiB    int      `toml:"retain_mib" comment:"and how much memory that may take. Twice as much is allowed while this book, or a third of all books, trail."`
}

// Prices says where index prices come from.
type Prices struct {
	Interval Duration `toml:"interval" comment:"How often to poll the sources and report to the network. A move of 0.05% in a stream is reported at once.\nOnly this one needs a restart."`
	feed.Settings
}

// Duration is a time.Duration written as in "1m30s".
type Duration struct{ time.Duration }

// MarshalText writes what time.ParseDuration reads.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads what time.ParseDuration does, and also days, weeks and years, as in "7d".
func (d *Duration) UnmarshalText(text []byte) error {
	var err error
	if d.Duration, err = time.ParseDuration(string(text)); err == nil {
		return nil
	}
	if long, longErr := model.ParseDuration(string(text)); longErr == nil {
		d.Duration = time.Duration(long)
		return nil
	}
	return fmt.Errorf("%w; write it as in '500ms', '1h30m' or '7d'", err)
}

// Default is every setting but the peers and the price sources.
func Default() Config {
	return Config{
		LogLevel:  slog.LevelInfo,
		LogFormat: "text",
		API: API{
			ConnectionsPerAddress: 512, CallsPerAddress: 4096, RequestsPerSecond: 5000, Fallbacks: []string{},
			Exempt: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128")},
		},
		Follow:         Follow{Upstreams: []string{}, Seeds: []string{}, Admit: []unit.Key{}},
		ProposeTimeout: Duration{3 * time.Second},
		KeepOutcomes:   Duration{time.Hour},
		Listen:         Listen{API: ":8080", Admin: "127.0.0.1:8081", Consensus: ":8082", Control: ":8083", Orders: ":8084"},
		History:        History{KeepUnfilled: Duration{time.Hour}},
		Store:          Store{LocalBlocks: 100_000},
		Gossip:         Gossip{DirectKiB: 48 << 10, RetainFor: Duration{2 * time.Minute}, RetainMiB: 320},
		Prices:         Prices{Interval: Duration{500 * time.Millisecond}, Settings: feed.DefaultSettings()},
	}
}

// Parse reads a config file. What it leaves out keeps its default.
func Parse(text []byte) (Config, error) {
	c := Default()
	err := DecodeTOML(text, &c)
	return c, err
}

// JumpAfter is state_sync_after on the network of g.
func (c *Config) JumpAfter(g *genesis.Genesis) uint64 {
	const usualBlocks = 256
	return cmp.Or(c.StateSyncAfter, uint64(g.Rules.Blocks(usualBlocks)))
}

// JumpWithBookAfter is JumpAfter for a validator that has a book, which a jump would cost. By default it is the
// distance between snapshots at the design peak: peers keep at least so many blocks' batches, and to replay them is quicker.
func (c *Config) JumpWithBookAfter(g *genesis.Genesis) uint64 {
	const usualBlocks = 1024
	return cmp.Or(c.StateSyncAfter, uint64(g.Rules.Blocks(usualBlocks)))
}

// minKeepBlocks leaves a peer the blocks that follow any ledger on offer. It is also
// more than the blocks that a restart may have to replay.
const minKeepBlocks = 64

// checkKeepBlocks requires a node that guards real money to keep the blocks behind all else that it keeps.
//
// An outcome is served only with its block. A validator that loses its disk makes its history again from its peers'
// blocks, so history that outlasted them would vanish as disks were replaced. A day of history, which is the least,
// also covers the blocks since a snapshot, against which the last book is checked (see package booksync).
func (c *Config) checkKeepBlocks(g *genesis.Genesis) error {
	if c.KeepBlocks == 0 {
		return nil
	}
	if err := within("keep_blocks", c.KeepBlocks, minKeepBlocks, math.MaxInt32); err != nil {
		return err
	}
	if g.IsDevnet() {
		return nil
	}
	setting, span := "keep_outcomes", c.KeepOutcomes.Duration
	if keep := cmp.Or(c.History.Keep.Duration, usualHistory); !c.IsObserver() && keep > span {
		setting, span = "history.keep", keep
	}
	// Liars need not keep their empty blocks to the pace, and have up to a third of the turns.
	needed := uint64(span/g.Rules.BlockInterval.Duration()) * 3 / 2
	if c.KeepBlocks < needed {
		return fmt.Errorf("keep_blocks is %d; it must be 0, or at least %d to cover the %v of %s", c.KeepBlocks, needed, span, setting)
	}
	return nil
}

// Validate reports all that is wrong with c on the network of g.
func (c *Config) Validate(g *genesis.Genesis) error {
	problems := []error{
		within("propose_timeout", c.ProposeTimeout.Duration, 2*g.Rules.BlockInterval.Duration(), time.Minute),
		within("keep_outcomes", c.KeepOutcomes.Duration, time.Second, 366*24*time.Hour),
		c.checkKeepBlocks(g),
		c.validateStore(g),
		within("state_sync_after", c.StateSyncAfter, 0, math.MaxInt32),
		within("memory_mib", c.MemoryMiB, 0, 1<<24),
		within("history.keep", cmp.Or(c.History.Keep.Duration, usualHistory), 24*time.Hour, 10*366*24*time.Hour),
		within("history.keep_unfilled", c.History.KeepUnfilled.Duration, time.Minute, 24*time.Hour),
		within("gossip.seal_interval", c.Gossip.SealInterval.Duration, 0, time.Second),
		within("gossip.retain_for", c.Gossip.RetainFor.Duration, time.Second, 24*time.Hour),
		within("gossip.capacity", c.Gossip.Capacity, 0, 1<<24),
		within("gossip.direct_kib_s", c.Gossip.DirectKiB, 1, 1<<24),
		within("gossip.retain_mib", c.Gossip.RetainMiB, 1, 1<<20),
		within("prices.interval", c.Prices.Interval.Duration, 10*time.Millisecond, g.Rules.ReportLife.Duration()/2),
		address("listen.api", c.Listen.API),
		address("listen.admin", c.Listen.Admin),
		c.validateFollow(),
		c.API.validate(),
		c.Signer.Validate(),
	}
	if c.API.Faucet != "" && !g.IsDevnet() {
		problems = append(problems, fmt.Errorf("api.faucet is set, but %s is not a devnet", g.ChainID))
	}
	if c.LogFormat != "text" && c.LogFormat != "json" {
		problems = append(problems, fmt.Errorf("log_format is %q; it must be text or json", c.LogFormat))
	}
	if c.IsObserver() { // it has no peers, and reports no prices
		return errors.Join(problems...)
	}
	problems = append(problems, Peer{c.Listen.Consensus, c.Listen.Control, c.Listen.Orders}.validate("listen"))
	if err := c.Prices.Validate(g); err != nil {
		problems = append(problems, fmt.Errorf("prices: %w", err))
	}
	if len(c.Peers) != len(g.Validators) {
		problems = append(problems, fmt.Errorf("there are %d peers, but genesis has %d validators", len(c.Peers), len(g.Validators)))
	}
	for _, name := range slices.Sorted(maps.Keys(c.Addresses)) {
		problems = append(problems, c.Addresses[name].validate("addresses."+name))
	}
	for i, p := range c.Peers {
		problems = append(problems, p.validate(fmt.Sprintf("peers[%d]", i)))
	}
	return errors.Join(problems...)
}

var bridgeSyntax = regexp.MustCompile(`^[1-9][0-9]{0,14}:0x[[:xdigit:]]{40}$`)

func (a API) validate() error {
	problems := []error{
		within("api.connections_per_address", a.ConnectionsPerAddress, 1, math.MaxInt32),
		within("api.calls_per_address", a.CallsPerAddress, 1, math.MaxInt32),
		within("api.requests_per_second", a.RequestsPerSecond, 10, 1<<29),
		a.validateTLS(),
	}
	if a.PublicURL != "" && !census.ValidAPI(a.PublicURL) {
		problems = append(problems, fmt.Errorf("api.public_url is %q; it must be an http or https URL", a.PublicURL))
	}
	for _, url := range a.Fallbacks {
		if !census.ValidAPI(url) {
			problems = append(problems, fmt.Errorf("api.fallbacks has %q; each must be an http or https URL", url))
		}
	}
	if a.Bridge != "" && !bridgeSyntax.MatchString(a.Bridge) {
		problems = append(problems, fmt.Errorf("api.bridge is %q; it must be a chain's id, a colon and the contract's address", a.Bridge))
	}
	return errors.Join(problems...)
}

// Validate reports what is wrong with s.
func (s Signer) Validate() error {
	if _, _, err := remotesigner.ParseAddress(s.Listen); err != nil && s.Listen != "" {
		return fmt.Errorf("signer.listen: %w", err)
	}
	if _, err := s.IdentityOr(unit.Key{}); err != nil {
		return fmt.Errorf("signer.identity: %w", err)
	}
	return nil
}

// Logger writes to w at the level and in the format that c asks for.
func (c *Config) Logger(w io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(w, options))
	}
	return slog.New(slog.NewTextHandler(w, options))
}

func (p Peer) validate(name string) error {
	return errors.Join(address(name+".consensus", p.Consensus), address(name+".control", p.Control), address(name+".orders", p.Orders))
}

func address(name, value string) error {
	_, port, _ := net.SplitHostPort(value) // the port is empty on error
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return fmt.Errorf("%s is %q; it must be host:port", name, value)
	}
	if strings.ContainsFunc(value, unicode.IsSpace) {
		return fmt.Errorf("%s is %q; it must have no spaces", name, value)
	}
	return nil
}

func within[N int | uint64 | time.Duration](name string, n, low, high N) error {
	if n < low || n > high {
		return fmt.Errorf("%s is %v; it must be from %v to %v", name, n, low, high)
	}
	return nil
}
