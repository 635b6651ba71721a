package match

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

type recordedChain struct {
	Genesis  []byte
	Founding genesis.Protocol
	Blocks   []recordedBlock
}

type recordedBlock struct {
	Batches             [][]byte
	Header, Certificate []byte
	Checkpoint, Records []byte
}

var recordInto = flag.String("record", "", "the folder for chains of the newest protocol: see internal/node/recorded")

func TestRecord(t *testing.T) {
	if *recordInto == "" {
		t.Skip("chains are recorded once, when their protocol is released")
	}
	seen := map[string]int{}
	for seed, name := range []string{"ordinary", "halts", "capped", "crashes", "decrees", "edges", "vaults", "ruin", "onset"} {
		var file bytes.Buffer
		z, _ := gzip.NewWriterLevel(&file, gzip.BestCompression)
		if err := gob.NewEncoder(z).Encode(recordChain(t, uint64(seed), name, seen)); err != nil {
			t.Fatal(err)
		}
		z.Close()
		if err := os.WriteFile(filepath.Join(*recordInto, name+".gob.gz"), file.Bytes(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	t.Log(seen)
}

func recordChain(t *testing.T, seed uint64, name string, seen map[string]int) (chain recordedChain) {
	tr := newTraffic(seed)
	tr.addWallets()
	tr.signed, tr.desks = true, true
	g := tr.genesis
	g.Validators = testkit.Genesis(4, 0).Validators
	g.Rules.FundingInterval, g.Rules.WithdrawalPause = 20*unit.Second, 10*unit.Second
	testkit.WithOperators(g).Rules.DecreeNotice, g.Rules.MarginNotice = 16, unit.Second
	var people *investors
	switch name {
	case "vaults", "ruin", "onset":
		people = newInvestors(tr, name)
	case "ordinary":
		g.Rules.MaxLifetime = 4000
	case "edges":
		tr.edges = true
	case "halts":
		g.Rules.HaltGap, tr.exitsRest = 2*unit.Second, true
	case "capped":
		g.Markets[0].OpenInterestCap, g.Markets[1].MakerFee = 1500*unit.USD, -100
		g.Markets[1].Tiers = []genesis.Tier{{Above: 300 * unit.USD, InitialMargin: 100_000, MaintenanceMargin: 50_000}}
		g.Rules.WithdrawalShare, g.Rules.WithdrawalFloor = 1000, 100*unit.USD
	case "crashes":
		g.Insurance = 20 * unit.USD
		for i := range 60 {
			lots := unit.Lots(40 - 80*(i%2))
			a := genesis.Account{Address: testkit.Address(fmt.Sprint("holder ", i)), Collateral: unit.Micros(45+3*i) * unit.USD}
			a.Positions = []genesis.Position{{Size: lots}, {Market: 1, Size: lots * unit.Lots(1-i/2%2*2)}}[:1+i/4%2]
			g.Accounts = append(g.Accounts, a)
		}
	}
	if err := g.Validate(); err != nil {
		t.Fatal(err)
	}
	chain.Genesis, _ = g.Marshal()
	chain.Founding = g.Upgrade.Protocol()
	m, state := New(g), ledger.New(g)
	for n := range 220 {
		tr.advance()
		if name == "crashes" && n%20 == 10 {
			tr.prices[n/20%2] = tr.prices[n/20%2] * unit.Ticks(100+(8+n/6)*(1-n/40%2*2)) / 100
		}
		for unit.Height(len(chain.Blocks)+1) < tr.height {
			chain.Blocks = append(chain.Blocks, recordedBlock{})
		}
		var rec recordedBlock
		var result *ledger.Result
		if n == 150 && name != "ordinary" {
			m, result = New(g), state.Reset(tr.height)
		} else {
			var extra []*envelope.Envelope
			if name == "decrees" && n%30 == 5 && n < 200 {
				action := testkit.Enact(testkit.Amend(state.Charters(), tr.amendment(n/30)))
				extra = append(extra, testkit.Sign(testkit.Key("clerk"), unit.ID(tr.time), action))
			}
			if people != nil {
				extra = people.act(state, n)
			}
			cut, batches := tr.batches(state, n, extra)
			for _, b := range batches {
				rec.Batches = append(rec.Batches, b.Raw)
			}
			s := lane.Merge(batches, len(cut))
			r := m.Run(state, Input{
				Height: tr.height, Time: tr.time, Cut: cut,
				Reports: s.Reports, Votes: s.Votes, Envelopes: s.Envelopes, Origins: s.Origins, Work: s.Work, Sound: s.Sound,
			})
			m.Commit()
			result = r.Result
			for _, s := range r.Statements {
				for _, o := range s.Outcomes {
					seen[fmt.Sprint(o.Status, "/", o.Reason)]++
				}
			}
		}
		b := testkit.Certify(g, result.Header, result.Body)
		if !b.Header.Reset && n%8 != 0 {
			b.Certificate = nil
		}
		if _, err := state.Check(tr.height, b); err != nil {
			t.Fatal(err)
		}
		state, rec.Header, rec.Certificate = result.State, b.Txs()[0], b.Txs()[2]
		if n%10 == 9 {
			var saved bytes.Buffer
			c := m.Checkpoint()
			c.WriteTo(&saved)
			c.Release()
			var records []byte
			state.Changes(nil, func(k, v []byte) { records = wire.AppendBytes(wire.AppendBytes(records, k), v) })
			x, y := unit.Sum(saved.Bytes()), unit.Sum(records)
			rec.Checkpoint, rec.Records = x[:], y[:]
		}
		chain.Blocks = append(chain.Blocks, rec)
	}
	return chain
}

func (t *traffic) amendment(n int) charter.Amendment {
	higher := genesis.Margins{From: t.time + 15*unit.Second, InitialMargin: 80_000, MaintenanceMargin: 40_000, MinMargin: unit.USD}
	return []charter.Amendment{
		{Fees: charter.FeeChanges{Withdrawal: new(unit.USD / 2), Tiers: &genesis.FeeTiers{{Volume: 200 * unit.USD, MakerFee: -20, TakerFee: 300}}}},
		{Listings: testkit.Listing("NEW"), Margins: charter.MarginChanges{charter.ChangeMargins("M0", higher)}},
		{Markets: charter.MarketChanges{{Name: "M0", MakerFee: new(unit.Decimal(9000)), TakerFee: new(unit.Decimal(9000))}}, Fees: charter.FeeChanges{Tiers: new(genesis.FeeTiers)}},
		{Custodians: testkit.NewCustodians(), Rules: charter.RuleChanges{InsuranceShare: new(unit.Decimal(0))}},
		{Settlements: charter.Settlements{{Name: "M1", Price: unit.Micros(t.prices[1]) * t.genesis.Markets[1].Tick}}},
		{Payouts: charter.Payouts{{To: addressOf(0), Amount: 10 * unit.USD}}},
		testkit.Replace(3, 4),
	}[n]
}

func (t *traffic) batches(state *ledger.State, n int, extra []*envelope.Envelope) (cut block.Cut, batches []lane.Checked) {
	cut = slices.Clone(state.NextCut())
	lanes := [4][]*envelope.Envelope{extra}
	for range t.IntN(36) {
		e := t.envelope()
		if t.oneIn(10) {
			e = t.rare()
		}
		if t.sent = append(t.sent[max(0, len(t.sent)-150):], e); t.oneIn(8) {
			e = t.sent[t.IntN(len(t.sent))]
		}
		if t.oneIn(20) && e.HasCancel() {
			e = e.WithoutPlacements()
		}
		i := t.IntN(4)
		lanes[i] = append(lanes[i], e)
	}
	for i, envelopes := range lanes {
		if t.oneIn(60) {
			cut[i] = block.Tip{Incarnation: cut[i].Incarnation + 1}
		}
		for part := range slices.Chunk(append(envelopes, nil), 8) {
			c := &lane.Contents{Envelopes: part, Charter: state.Charters().At(t.height)}
			if part[len(part)-1] == nil {
				c.Envelopes = part[:len(part)-1]
				if n < 180 || n > 204 {
					c.Report = t.report(i, n)
				}
				if n%20 >= 17 && t.oneIn(2) && state.ProtocolAt(t.height) >= genesis.Protocol4 {
					c.Vote = &block.Snapshot{Height: unit.Height(n / 20 * 20), Chunks: block.List{Root: unit.Hash{byte(n / 20)}, Count: uint32(1 + t.IntN(5)/4)}}
				}
			}
			if t.oneIn(80) {
				c.Envelopes = append(slices.Clone(c.Envelopes), unsigned(signature.KeyOf(randomKeys[0]), addressOf(0), unit.ID(t.time), t.action(0)))
			}
			h := lane.Header{Origin: unit.Validator(i), Incarnation: cut[i].Incarnation, Number: cut[i].Number + 1, Previous: cut[i].Hash, Stamp: t.time - unit.Time(t.IntN(900_000))}
			b := lane.Checked{Batch: lane.Seal(testkit.ChainID, testkit.ValidatorKey(i), h, c)}
			lane.Verify(state.Charters(), nil, []*lane.Checked{&b})
			cut[i], batches = b.Tip(), append(batches, b)
		}
	}
	return cut, batches
}

func (t *traffic) report(i, n int) *block.Report {
	p := &block.Report{Validator: unit.Validator(i), Time: t.time - unit.Time(t.IntN(100_000)), Prices: slices.Clone(t.prices)}
	p.Prices[0] += unit.Ticks(t.IntN(20))
	p.Load = block.Load{
		Capacity: unit.Work(t.IntN(50) * 2000), Demand: unit.Work(t.IntN(50) * 1000), CancelDemand: unit.Work(t.IntN(20) * 500),
		BackedUp: n%50 > 46 || t.oneIn(20), Unsettled: t.oneIn(10),
	}
	if n%60 > 40 && i > 0 {
		p.NameSilent([]unit.Validator{0})
	}
	p.Signature = signature.Sign(testkit.ValidatorKey(i), p.Message(testkit.ChainID))
	return p
}

// rare draws what the usual traffic has little or none of.
func (t *traffic) rare() *envelope.Envelope {
	for {
		i, nonce := t.IntN(randomAccounts), unit.ID(t.time)-unit.ID(t.IntN(500_000))
		amount := unit.Micros(t.IntN(40)-8) * unit.USD
		action := []envelope.Action{
			t.accountAction(i), t.accountAction(i), t.accountAction(i), {Kind: envelope.CancelAll},
			{Kind: envelope.OpenSubaccount, Account: &envelope.AccountAction{Number: uint64(t.IntN(3)), Amount: amount}},
			{Kind: envelope.MoveMargin, Account: &envelope.AccountAction{Market: unit.Market(t.IntN(2)), Amount: amount}},
			{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{Market: unit.Market(t.IntN(2)), Leverage: 20, Isolated: true}},
		}[t.IntN(7)]
		if e, err := envelope.Sign(testkit.ChainID, randomKeys[i], addressOf(i), nonce, action); err == nil && t.oneIn(2) {
			return e
		}
		w := randomWallets[i%walletAccounts]
		sub := w.address.Subaccount(uint16(t.IntN(2)))
		messages := []eip712.Message{
			{Type: eip712.CreateSubAccount, Name: fmt.Sprint("desk ", t.IntN(4))},
			{Type: eip712.SubAccountModify, Address: sub, Name: fmt.Sprint("desk ", t.IntN(9))},
			{Type: eip712.SubAccountTransfer, Address: sub, Deposit: t.oneIn(2), USD: amount},
			{Type: eip712.UpdateIsolatedMargin, Asset: uint32(t.IntN(2)), Buy: true, Margin: amount},
			{Type: eip712.UpdateLeverage, Asset: uint32(t.IntN(2)), Leverage: 15},
			{Type: eip712.TWAPOrder, Items: []eip712.Item{{Asset: uint32(t.IntN(2)), Buy: t.oneIn(2), Size: 400_000}}, Minutes: 5, Randomize: t.oneIn(2)},
			{Type: eip712.TWAPCancel, Items: []eip712.Item{{Target: uint64(t.target(randomAccounts + i%walletAccounts))}}},
			{Type: eip712.Modify, Items: []eip712.Item{{Target: uint64(t.target(randomAccounts + i%walletAccounts)), Buy: t.oneIn(2), Price: unit.Decimal(t.prices[0]/100) * unit.Million, Size: 50_000}}},
			{Type: eip712.USDSend, Destination: addressOf(i).String(), Amount: "11"},
			{Type: eip712.Withdraw, Destination: addressOf(i).String(), Amount: "7"},
		}
		m, account := &messages[t.IntN(len(messages))], w.address
		m.Nonce, m.Domain = uint64(nonce)/1000, t.genesis.EIP712.Sources[0]
		if m.Type.ByOwner() {
			m.Domain = t.genesis.EIP712.Chains[0]
		}
		if m.Type == eip712.SubAccountTransfer && !m.Deposit {
			account = sub
		}
		if e, err := envelope.Wrap(t.genesis, m, w.key.Sign(m.Digest()), w.address, account); err == nil {
			return e
		}
	}
}
