// Package genesis is the one file that all validators and clients of a network
// share: who validates, what trades, under which rules, and who starts with
// what. It is a client's only root of trust.
package genesis

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Genesis describes a network. Treat it as immutable once validated.
type Genesis struct {
	ChainID    string      `json:"chain_id"`
	Time       time.Time   `json:"time"`
	Validators Validators  `json:"validators"`
	Draw       string      `json:"draw,omitempty"` // see Turns
	Rules      Rules       `json:"rules"`
	Markets    []Market    `json:"markets"`
	Custodians Custodians  `json:"custodians"`
	EIP712     Domains     `json:"eip712,omitzero"`
	Insurance  unit.Micros `json:"insurance_fund"`
	Accounts   []Account   `json:"accounts"`

	// Upgrade comes from a file of its own, and is no part of this one or of its hash.
	Upgrade Upgrade `json:"-"`

	// Only a charter sets these. WithdrawalFee goes to the treasury, on top of each withdrawal.
	FeeTiers      FeeTiers    `json:"-"`
	WithdrawalFee unit.Micros `json:"-"`
	Shares        *FeeShares  `json:"-"` // read it through FeeShares
	Backstop      *Backstop   `json:"-"` // or nil

	founding *Genesis // nil, except in an Amendable
	frozen   frozenHash
}

// A frozenHash is that of one Genesis, and not of its copies, which may have been changed.
type frozenHash struct {
	genesis *Genesis
	hash    unit.Hash
}

// Custodians are the keys that vouch for deposits, Threshold of them at a time.
type Custodians struct {
	Keys      []unit.Key `json:"keys"`
	Threshold int        `json:"threshold"`
	// Founding, if set, is random text that tells this network from any other that has had its chain id.
	Founding string `json:"founding,omitempty"`
}

// AttestedChain is the name of the network in its custodians' attestations. They never expire, so
// without Founding, a network that is founded again under one chain id would credit every old deposit again.
func (g *Genesis) AttestedChain() string {
	if g.Custodians.Founding == "" {
		return g.ChainID
	}
	return g.ChainID + "/" + g.Custodians.Founding
}

// Account is an account that exists from the start.
type Account struct {
	Address    unit.Address `json:"address"`
	Collateral unit.Micros  `json:"collateral"`
	Positions  []Position   `json:"positions,omitempty"`
}

// Position is a cross-margined position, entered at the market's starting price.
type Position struct {
	Market unit.Market `json:"market"`
	Size   unit.Lots   `json:"lots"`
}

// Marshal writes the genesis file.
func (g *Genesis) Marshal() ([]byte, error) { return json.MarshalIndent(g.Founding(), "", "  ") }

// Hash identifies the genesis, however its file is laid out.
func (g *Genesis) Hash() unit.Hash {
	g = g.Founding()
	if g.frozen.genesis == g {
		return g.frozen.hash
	}
	plain := *g
	plain.Time = g.Time.UTC()
	plain.Accounts = nil
	if len(g.Custodians.Keys) == 0 {
		plain.Custodians.Keys = nil
	}
	if len(g.EIP712.Sources)+len(g.EIP712.Chains) == 0 {
		plain.EIP712 = Domains{}
	}
	text, _ := json.Marshal(&plain) // only a time beyond year 9999 can fail, and Validate refuses it
	if len(g.Accounts) > 0 {        // They are the last field.
		text = append(appendAccounts(bytes.TrimSuffix(text, []byte("null}")), g.Accounts), '}')
	}
	return unit.Sum(text)
}

// accountsPerPart is how many accounts one goroutine marshals.
const accountsPerPart = 1 << 14

// appendAccounts appends what json.Marshal gives for some accounts. Every start waits for that, so parts are marshalled side by side.
func appendAccounts(text []byte, accounts []Account) []byte {
	parts := slices.Collect(slices.Chunk(accounts, accountsPerPart))
	items := make([][]byte, len(parts))
	var marshalling sync.WaitGroup
	for i, part := range parts {
		marshalling.Go(func() {
			list, _ := json.Marshal(part) // An account cannot fail.
			items[i] = list[1 : len(list)-1]
		})
	}
	marshalling.Wait()
	return slices.Concat(text, []byte("["), bytes.Join(items, []byte(",")), []byte("]"))
}

// Freeze has Hash remember its answer, which takes a second of CPU for each million accounts. Nothing
// that the file holds may change afterwards. Call it before other goroutines have g.
func (g *Genesis) Freeze() { g.frozen = frozenHash{g, g.Hash()} }

// Turns lists the validators in the order in which those of equal power propose:
// by the hash of Draw and then their key.
//
// Liars whose turns are in a row stop trading for one timeout each. So Draw should
// be text that nobody could foresee when the keys were chosen. With none, this is
// the order of their addresses, in which anyone can pick a place.
func (g *Genesis) Turns() []int {
	turns, tickets := make([]int, len(g.Validators)), make([]unit.Hash, len(g.Validators))
	for i, v := range g.Validators {
		turns[i], tickets[i] = i, unit.Sum(append([]byte(g.Draw), v.Key[:]...))
	}
	slices.SortFunc(turns, func(a, b int) int { return bytes.Compare(tickets[a][:], tickets[b][:]) })
	return turns
}

// Equal reports whether the same attestations are good for both.
func (cs *Custodians) Equal(others *Custodians) bool {
	return cs.Threshold == others.Threshold && slices.Equal(cs.Keys, others.Keys)
}

// MarketNamed finds a market.
func (g *Genesis) MarketNamed(name string) (unit.Market, bool) {
	for i := range g.Markets {
		if g.Markets[i].Name == name {
			return unit.Market(i), true
		}
	}
	return 0, false
}
