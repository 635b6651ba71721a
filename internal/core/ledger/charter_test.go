package ledger_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func governed() *genesis.Genesis { return testkit.WithOperators(testkit.Genesis(4, 1)) }

func draftAt(s *ledger.State, height unit.Height) *ledger.Draft {
	d := s.Begin(height, s.Time()+unit.Second, s.Cut())
	d.Open(nil, nil)
	return d
}

// fromStranger is a decree in the envelope of a key that has no account.
func fromStranger(decree *charter.Decree, at unit.Time) *envelope.Envelope {
	return testkit.Sign(testkit.Key("stranger"), unit.ID(at), testkit.Enact(decree))
}

func enact(d *ledger.Draft, decree *charter.Decree) refusal.Code {
	return d.Act(new(fromStranger(decree, d.Time()).Excerpt(0)))
}

// recordStore is a disk that is given only what changes.
type recordStore map[string][]byte

func (disk recordStore) save(next, prev *ledger.State) {
	next.Changes(prev, func(key, value []byte) { disk[string(key)] = value })
}

func (disk recordStore) records(yield func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(disk)) {
		if disk[key] != nil && !yield([]byte(key), disk[key]) {
			return
		}
	}
}

func TestTheFirstBlockOfProtocol2RecordsTheUpgrade(t *testing.T) {
	g := governed()
	g.Upgrade.Height = 5
	before := draftAt(ledger.New(g), 4).Seal().State
	if before.ProveCharters() != nil {
		t.Error("a state of protocol 1 proves charters")
	}
	for name, result := range map[string]*ledger.Result{
		"at the height": draftAt(before, 5).Seal(), "after empty blocks": draftAt(before, 9).Seal(), "as a reset": before.Reset(5),
	} {
		proof, err := wire.Decode[block.CharterProof](result.State.ProveCharters().Append(nil))
		if err != nil || proof.Root() != result.Header.Ledger {
			t.Fatalf("%s: the proof does not give the header's root: %v", name, err)
		}
		if proof.Charters[1].Height != 5 || !slices.Equal(proof.Charters.Operators(1), g.Upgrade.Operators) {
			t.Errorf("%s: the charters are %v", name, proof.Charters)
		}
		if proof.Charters[1].Height++; proof.Root() == result.Header.Ledger {
			t.Errorf("%s: a forged height is proved too", name)
		}

		disk := recordStore{}
		disk.save(before, nil)
		disk.save(result.State, before)
		if root, err := ledger.RootOf(g, disk.records); err != nil || root != result.Header.Ledger {
			t.Errorf("%s: the records give another root: %v", name, err)
		}
		other := *g
		other.Upgrade.Operators = g.Upgrade.Operators[:3]
		for _, given := range []*genesis.Genesis{g, &other} {
			loaded, err := ledger.Load(given, disk.records)
			if err != nil || loaded.Root() != result.Header.Ledger {
				t.Fatalf("%s: the state does not load: %v", name, err)
			}
			if err := loaded.CheckUpgrade(); (err == nil) != (given == g) {
				t.Errorf("%s: with %d operators given, the upgrade's check says %v", name, len(given.Upgrade.Operators), err)
			}
		}
	}
}

func TestADecreeBeginsItsCharterAfterTheNotice(t *testing.T) {
	g := governed()
	start := ledger.New(g)
	d := draftAt(start, 10)
	if code := enact(d, testkit.Decree(g)); code != refusal.None {
		t.Fatal(code)
	}
	made := d.Seal()
	b, err := block.Decode(testkit.Certify(g, made.Header, made.Body).Txs())
	if err != nil {
		t.Fatal(err)
	}
	checked, err := start.Check(10, b)
	if err != nil {
		t.Fatal(err)
	}
	disk := recordStore{}
	disk.save(start, nil)
	disk.save(checked.State, start)
	state, err := ledger.Load(g, disk.records)
	if err != nil || state.Root() != made.Header.Ledger {
		t.Fatal("the state does not load: ", err)
	}
	if state.ProtocolAt(265) != genesis.Newest || state.ProtocolAt(266) != genesis.Newest+1 || start.ProtocolAt(266) != genesis.Newest {
		t.Errorf("the charters are %v, and were %v", state.Charters(), start.Charters())
	}
	for height, needsUpgrade := range map[unit.Height]bool{265: false, 266: true, 300: true} {
		reset := state.Reset(height)
		_, err := state.Check(height, testkit.Certify(g, reset.Header, reset.Body))
		if errors.Is(err, genesis.ErrUpgradeNeeded) != needsUpgrade || (err != nil) != needsUpgrade {
			t.Errorf("a reset at %d gets %v", height, err)
		}
	}

	b.Body.Decree.Signature[0] ^= 1
	b.Header.Body = unit.Sum(b.Body.Append(nil))
	if _, err := start.CheckContents(10, b, nil); refusal.CodeOf(err) != refusal.BadSignature {
		t.Errorf("a decree that its sender did not sign gets %v", err)
	}
}

func TestARefusedDecreeChangesNothing(t *testing.T) {
	g := governed()
	g.Upgrade.Height = 5
	g.Upgrade.Operators[3] = unit.Key{}
	old := ledger.New(g)
	fresh := draftAt(old, 5).Seal().State
	d := draftAt(fresh, 6)
	enact(d, testkit.Decree(g))
	pending := d.Seal().State

	signed := func(edit func(*charter.Decree)) *charter.Decree { return testkit.Decree(g, edit) }
	altered := func(edit func(*charter.Decree)) *charter.Decree { d := testkit.Decree(g); edit(d); return d }
	sets := func(terms ...charter.Term) *charter.Decree {
		return signed(func(d *charter.Decree) { d.Changes = terms })
	}
	second := signed(func(d *charter.Decree) { d.Amends, d.Changes = 2, charter.Changes{charter.ProtocolTerm(4)} })
	for name, c := range map[string]struct {
		state  *ledger.State
		height unit.Height
		decree *charter.Decree
		want   refusal.Code
	}{
		"under protocol 1":      {old, 4, testkit.Decree(g), refusal.BadRequest},
		"amends the genesis":    {old, 4, signed(func(d *charter.Decree) { d.Amends = 0 }), refusal.Replaced},
		"amends no charter":     {fresh, 7, signed(func(d *charter.Decree) { d.Amends = 1<<32 - 1 }), refusal.Replaced},
		"for another network":   {fresh, 7, signed(func(d *charter.Decree) { d.Genesis[0]++ }), refusal.BadRequest},
		"expired":               {fresh, 7, signed(func(d *charter.Decree) { d.Expires = fresh.Time() }), refusal.Expired},
		"changes nothing":       {fresh, 7, sets(), refusal.BadRequest},
		"the same protocol":     {fresh, 7, sets(charter.ProtocolTerm(2)), refusal.BadRequest},
		"an earlier protocol":   {fresh, 7, sets(charter.ProtocolTerm(1)), refusal.BadRequest},
		"skips a protocol":      {fresh, 7, sets(charter.ProtocolTerm(4)), refusal.BadRequest},
		"an unknown term":       {fresh, 7, sets(charter.ProtocolTerm(3), charter.Term{Kind: 99, Value: []byte{3}}), refusal.BadRequest},
		"short of a quorum":     {fresh, 7, altered(func(d *charter.Decree) { d.Signatures = d.Signatures[:2] }), refusal.BadSignature},
		"altered after signing": {fresh, 7, altered(func(d *charter.Decree) { d.Expires++ }), refusal.BadSignature},
		"by a consensus key":    {fresh, 7, altered(func(d *charter.Decree) { d.Sign(g.ChainID, 2, testkit.ValidatorKey(2)) }), refusal.BadSignature},
		"by a seat with no key": {fresh, 7, altered(func(d *charter.Decree) { d.Signatures[2] = charter.Signature{Seat: 3} }), refusal.BadSignature},
		"by no seat":            {fresh, 7, altered(func(d *charter.Decree) { d.Signatures[2].Seat = 4 }), refusal.BadSignature},
		"replayed":              {pending, 7, testkit.Decree(g), refusal.Replayed},
		"stale":                 {pending, 7, signed(func(d *charter.Decree) { d.Expires++ }), refusal.Replaced},
		"while one is pending":  {pending, 7, second, refusal.BadRequest},
	} {
		d := draftAt(c.state, c.height)
		if err := c.state.Admit(fromStranger(c.decree, d.Time()), c.height-1, d.Time()); refusal.CodeOf(err) != c.want {
			t.Errorf("%s: a gate says %v, not %v", name, err, c.want)
		}
		if got := enact(d, c.decree); got != c.want {
			t.Errorf("%s: a block says %q, not %v", name, got, c.want)
		}
		if d.Seal().Header != draftAt(c.state, c.height).Seal().Header {
			t.Errorf("%s: the block has changed", name)
		}
	}
	if err := pending.Charters().Admit(second, g.Hash(), 6+charter.Notice, pending.Time()); err != nil {
		t.Errorf("once the pending charter has begun, the next decree gets %v", err)
	}
}

func TestAGateTakesNoDecreeForAProtocolThatItLacks(t *testing.T) {
	state := ledger.New(governed())
	if err := state.Admit(fromStranger(testkit.Decree(state.Genesis()), state.Time()), 1, state.Time()); refusal.CodeOf(err) != refusal.BadRequest {
		t.Error(err)
	}
}

func TestALedgerOfALaterProtocolNeedsAnUpgrade(t *testing.T) {
	g, disk := governed(), recordStore{"\x7fa new table": {1}}
	disk.save(ledger.New(g), nil)
	disk["\x00"] = bytes.Replace(disk["\x00"], append([]byte("halyard/protocol"), byte(genesis.Newest)), []byte("halyard/protocol\x63another layout"), 1)
	if _, err := ledger.Load(g, disk.records); !errors.Is(err, genesis.ErrUpgradeNeeded) {
		t.Error(err)
	}
}

func BenchmarkEnact(b *testing.B) {
	for name, validators := range map[string]int{"4 validators": 4, "60 validators": 60, "359 validators": 359} {
		b.Run(name, func(b *testing.B) {
			state := ledger.New(testkit.WithOperators(testkit.Genesis(validators, 1)))
			x := fromStranger(testkit.Decree(state.Genesis()), state.Time()).Excerpt(0)
			for b.Loop() {
				if code := state.Begin(1, state.Time(), nil).Act(&x); code != refusal.None {
					b.Fatal(code)
				}
			}
			b.ReportMetric(float64(len(x.Append(nil))), "bytes")
		})
	}
}
