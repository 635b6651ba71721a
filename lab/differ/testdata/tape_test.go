// This file is copied into package match of the release, whose tests have the traffic that it draws on.

package match

import (
	"bufio"
	"crypto/ed25519"
	"encoding/gob"
	"flag"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/differ/tape"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var (
	tapeFile = flag.String("tape", "", "the file to write")
	tapeSeed = flag.Uint64("seed", 0, "decides all that is on the tape")
)

var scenes = []string{"ordinary", "edges", "halts", "capped", "crashes", "decrees", "village", "town"}

// A tapeScript gives the further envelopes of a scene's nth block.
type tapeScript func(state *ledger.State, n int) []*envelope.Envelope

// laterScenes are those that only a later release can play, by name. Each completes the genesis.
var laterScenes = map[string]func(*traffic) tapeScript{}

func TestTape(t *testing.T) {
	head := tape.Head{Scene: scenes[*tapeSeed%uint64(len(scenes))]}
	if *tapeSeed%32 == 31 {
		head.Scene = "city"
	}
	tr := newTraffic(*tapeSeed)
	people, blocks := setScene(tr, &head)
	var later tapeScript
	if set := laterScenes[head.Scene]; set != nil {
		later = set(tr)
	}
	if err := tr.genesis.Validate(); err != nil {
		t.Fatal(err)
	}
	head.Genesis = *tr.genesis
	file, err := os.Create(*tapeFile)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	out := bufio.NewWriter(file)
	defer out.Flush()
	encoder := gob.NewEncoder(out)
	if err := encoder.Encode(&head); err != nil {
		t.Fatal(err)
	}
	m, state := New(tr.genesis), ledger.New(tr.genesis) // only for scenes that read the ledger
	for n := range blocks {
		tr.advance()
		b := tape.Block{Height: tr.height, Time: tr.time, Reset: head.Scene != "decrees" && later == nil && tr.oneIn(400)}
		if !b.Reset {
			if head.Scene == "crashes" && n%20 == 10 {
				tr.prices[n/20%2] = tr.prices[n/20%2] * unit.Ticks(100+(8+n%220/6)*(1-n/40%2*2)) / 100
			}
			people.movePrices(n)
			envelopes := append(tr.block(nil).Envelopes, people.envelopes()...)
			for tr.oneIn(2) {
				envelopes = slices.Insert(envelopes, tr.IntN(len(envelopes)+1), tr.rare())
			}
			if head.Scene == "decrees" && n%60 == 5 && n/60 < 7 {
				action := testkit.Enact(testkit.Amend(state.Charters(), tr.amendment(n/60)))
				envelopes = append(envelopes, testkit.Sign(testkit.Key("clerk"), unit.ID(tr.time), action))
			}
			if later != nil {
				envelopes = append(envelopes, later(state, n)...)
			}
			for i, e := range envelopes {
				if tr.oneIn(40) && e.HasCancel() {
					envelopes[i] = e.WithoutPlacements()
				}
				b.Envelopes = append(b.Envelopes, tape.Envelope{Raw: e.Raw, Lane: uint8(tr.Uint32()), CancelsOnly: envelopes[i].CancelsOnly})
			}
			for i := range 4 {
				if n%220 >= 180 && n%220 <= 204 { // so that prices go stale
					break
				}
				report := *tr.report(i, n)
				if !tr.oneIn(4) && head.Scene != "halts" { // so that most blocks trade
					report = testkit.Report(i, tr.time, slices.Clone(tr.prices))
				}
				b.Reports = append(b.Reports, report)
			}
			if head.Scene == "decrees" || later != nil {
				state = m.Run(state, Input{Height: b.Height, Time: b.Time, Cut: state.NextCut(), Reports: b.Reports, Envelopes: envelopes}).State
				m.Commit()
			}
		}
		if err := encoder.Encode(&b); err != nil {
			t.Fatal(err)
		}
	}
}

// setScene completes the genesis. It returns those who trade beside the traffic's own few, and for how many blocks.
func setScene(tr *traffic, head *tape.Head) (*populace, int) {
	tr.addWallets()
	tr.signed, tr.desks = true, true
	g := tr.genesis
	g.Validators = testkit.Genesis(4, 0).Validators
	g.Upgrade.Founding = genesis.Newest
	g.Rules.FundingInterval, g.Rules.WithdrawalPause = 20*unit.Second, 10*unit.Second
	g.Rules.MaxLifetime = anyOf(tr, unit.Height(40), 4000)
	testkit.WithOperators(g).Rules.DecreeNotice, g.Rules.MarginNotice = 16, unit.Second
	switch head.Scene {
	case "edges":
		tr.edges, g.Rules.MinOrderValue = true, 15*unit.USD
	case "halts":
		g.Rules.HaltGap, tr.exitsRest = 2*unit.Second, true
	case "capped":
		g.Markets[0].OpenInterestCap, g.Markets[1].MakerFee = 1500*unit.USD, -100
		g.Markets[1].Tiers = []genesis.Tier{{Above: 300 * unit.USD, InitialMargin: 100_000, MaintenanceMargin: 50_000}}
		g.Rules.WithdrawalShare, g.Rules.WithdrawalFloor = 1000, 100*unit.USD
	case "crashes":
		g.Insurance, head.SettlementShare = 20*unit.USD, anyOf(tr, 0, 1, 5)
		return populate(tr, 60, 2, 6), 1000
	case "decrees":
		return populate(tr, 40, 2, 6), 600
	case "village":
		head.SettlementShare = anyOf(tr, 0, 0, 20)
		return populate(tr, 400, 3+tr.IntN(10), 60), 400
	case "town":
		return populate(tr, 6000, 3+tr.IntN(140), 700), 60
	case "city":
		return populate(tr, 120_000, 20+tr.IntN(380), 3000), 30
	}
	return &populace{traffic: tr}, 1000
}

// A populace is many accounts in many markets, of which a few are far busier than the rest.
// Most begin with positions and little margin, and the first ones are rich and quote.
type populace struct {
	*traffic
	members  []member
	perBlock int
}

type member struct {
	key     ed25519.PrivateKey
	address unit.Address
	nonce   unit.ID
	orders  []unit.ID
}

func populate(tr *traffic, members, markets, perBlock int) *populace {
	g, p := tr.genesis, &populace{traffic: tr, members: make([]member, members), perBlock: perBlock}
	for _, market := range testkit.Genesis(0, markets).Markets[len(g.Markets):] {
		if tr.oneIn(4) {
			market.Tiers = []genesis.Tier{{Above: 2000 * unit.USD, InitialMargin: 100_000, MaintenanceMargin: 50_000}}
		}
		g.Markets, tr.prices = append(g.Markets, market), append(tr.prices, 100_000)
	}
	var opposite []genesis.Position
	for i := range p.members {
		key := testkit.Key(fmt.Sprint("member ", i))
		p.members[i] = member{key: key, address: signature.KeyOf(key).Address()}
		if i >= members/20*18 { // it has to be paid first
			continue
		}
		a := genesis.Account{Address: p.members[i].address, Collateral: 20 * unit.USD, Positions: opposite}
		if opposite = nil; i%2 == 0 {
			held := anyOf(tr, 0, 1, 1, 1, 1, 2, 2, 3, 5)
			if tr.oneIn(50) {
				held = markets
			}
			for _, m := range p.someMarkets(held) {
				size := unit.Lots(1+tr.IntN(1<<tr.IntN(8))) * anyOf(tr, unit.Lots(1), -1)
				a.Positions = append(a.Positions, genesis.Position{Market: m, Size: size})
				opposite = append(opposite, genesis.Position{Market: m, Size: -size})
			}
		}
		for _, position := range a.Positions {
			a.Collateral += unit.Micros(max(position.Size, -position.Size)) * unit.USD * unit.Micros(10+tr.IntN(20)) / 10
		}
		if i < p.makers() {
			a.Collateral += 1_000_000 * unit.USD
		}
		g.Accounts = append(g.Accounts, a)
	}
	return p
}

func (p *populace) makers() int { return 1 + len(p.members)/100 }

// skewed is below n, and mostly small.
func (p *populace) skewed(n int) int { return min(n-1, int(math.Pow(float64(n+1), p.Float64()))-1) }

func (p *populace) someMarkets(n int) (markets []unit.Market) {
	for range n {
		markets = append(markets, unit.Market(p.skewed(len(p.prices))))
	}
	slices.Sort(markets)
	return slices.Compact(markets)
}

// movePrices now and then moves all markets together, by up to three times their band.
func (p *populace) movePrices(block int) {
	if len(p.members) > 100 && block%8 == 3 {
		factor := math.Exp(anyOf(p.traffic, -0.3, -0.12, -0.06, -0.03, 0.03, 0.06, 0.2))
		for i := range p.prices {
			p.prices[i] = unit.Ticks(float64(p.prices[i]) * factor)
		}
	}
}

func (p *populace) envelopes() (all []*envelope.Envelope) {
	for range p.IntN(2*p.perBlock + 1) {
		i := anyOf(p.traffic, p.skewed(p.makers()), p.skewed(len(p.members)), p.IntN(len(p.members)))
		m := &p.members[i]
		actions := p.actions(m, i < p.makers())
		nonce := max(m.nonce, unit.ID(p.time)-400_000)
		m.nonce = nonce + unit.ID(len(actions))
		for j := range actions {
			if actions[j].Kind == envelope.Place {
				m.orders = append(m.orders, nonce+unit.ID(j))
			}
		}
		all = append(all, testkit.Sign(m.key, nonce, actions...))
	}
	return all
}

func (p *populace) actions(m *member, isMaker bool) (actions []envelope.Action) {
	market := unit.Market(p.skewed(len(p.prices)))
	switch n := p.IntN(100); {
	case isMaker && n < 98:
		for range 1 + p.IntN(24) {
			if len(m.orders) > 0 && p.IntN(5) < 2 {
				j := p.IntN(len(m.orders))
				actions = append(actions, envelope.Action{Kind: envelope.Cancel, Target: m.orders[j]})
				m.orders = slices.Delete(m.orders, j, j+1)
			} else {
				actions = append(actions, testkit.Place(p.orderIn(market, anyOf(p.traffic, envelope.PostOnly, envelope.Limit), -1-p.IntN(1<<p.IntN(10)))))
			}
		}
		return actions
	case n < 60:
		o := p.orderIn(market, anyOf(p.traffic, envelope.IOC, envelope.IOC, envelope.Limit, envelope.FOK), p.IntN(60)-10)
		o.ReduceOnly = p.oneIn(5)
		return []envelope.Action{testkit.Place(o)}
	case n < 75:
		entry := p.orderIn(market, envelope.Limit, p.IntN(40)-20)
		return envelope.Bracket(entry, p.exit(market, entry.Side.Opposite(), envelope.Stop), p.exit(market, entry.Side.Opposite(), envelope.TakeProfit))
	case n < 85:
		return envelope.PositionExits(p.exit(market, unit.Side(p.IntN(2)), envelope.Stop))
	case n < 88 || n == 99:
		return []envelope.Action{{Kind: anyOf(p.traffic, envelope.CancelAll, envelope.CancelMarket), Order: envelope.Order{Market: market}}}
	}
	a := &envelope.AccountAction{
		Address: p.members[p.IntN(len(p.members))].address, Amount: unit.Micros(1+p.IntN(60)) * unit.USD,
		Market: market, Leverage: uint16(p.IntN(21)), Isolated: p.oneIn(2),
	}
	kind := anyOf(p.traffic, envelope.Transfer, envelope.Transfer, envelope.Withdraw, envelope.SetLeverage, envelope.MoveMargin)
	if kind == envelope.Withdraw && p.oneIn(2) {
		a.Amount = envelope.AllWithdrawable
	}
	return []envelope.Action{{Kind: kind, Account: a}}
}

// orderIn draws an order that reaches so many steps of ten ticks past the index.
func (p *populace) orderIn(market unit.Market, tif envelope.TimeInForce, reach int) envelope.Order {
	o := envelope.Order{
		Market: market, Side: unit.Side(p.IntN(2)), TimeInForce: tif,
		Size: unit.Lots(1 + p.IntN(1<<p.IntN(7))), Expiry: p.height + unit.Height(p.IntN(40)),
	}
	o.Price = (p.prices[market]/10 + unit.Ticks(o.Side.Signed(unit.Lots(reach)))) * 10
	if p.oneIn(6) {
		o.ClientID = unit.ClientID{byte(1 + p.IntN(250)), byte(p.IntN(4))}
	}
	return o
}
