package lane_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func signedReport(key ed25519.PrivateKey, validator unit.Validator, price unit.Ticks) *lane.Contents {
	report := &block.Report{Validator: validator, Prices: []unit.Ticks{price, 0}}
	report.Signature = signature.Sign(key, report.Message(lanetest.ChainID))
	return &lane.Contents{Report: report}
}

func TestVerdictsDoNotDependOnThePool(t *testing.T) {
	w := newWorld(t, 4)
	o, other := &w.origins[0], w.origins[1]
	order := lanetest.Orders(1, 3)
	miscounted := *order
	miscounted.Actions = order.Actions[:2]
	impostor := lanetest.Origin{Self: 0, Key: other.Key}
	outsider := lanetest.Origin{Self: 4, Key: other.Key}
	cases := []struct {
		name  string
		batch *lane.Batch
		want  lane.Verdict
	}{
		{"orders", o.Next(1, order, lanetest.Cancels(9, 1)), lane.Sound},
		{"one bad envelope", o.Next(1, order, lanetest.Tampered(9)), lane.Void},
		{"nothing", o.Next(1), lane.Sound},
		{"a forged deposit", o.Next(1, testkit.Sign(testkit.Key("ana"), 1, envelope.Action{
			Kind: envelope.Deposit, Account: &envelope.AccountAction{Number: 1, Attestations: make([]envelope.Attestation, 1)},
		})), lane.Void},
		{"a malformed envelope", o.Next(1, &envelope.Envelope{Raw: []byte{1}, Actions: order.Actions}), lane.Void},
		{"a false count", o.Next(1, &miscounted), lane.Void},
		{"another's key", impostor.Next(1, order), lane.Forged},
		{"no such origin", outsider.Next(1, order), lane.Forged},
		{"a report", o.Carry(1, signedReport(o.Key, 0, 5)), lane.Sound},
		{"a wrongly signed report", o.Carry(1, signedReport(other.Key, 0, 5)), lane.Void},
		{"a report in another's name", o.Carry(1, signedReport(o.Key, 1, 5)), lane.Void},
	}
	var pool []*lane.Checked
	for _, c := range cases {
		pool = append(pool, &lane.Checked{Batch: w.parse(c.batch)})
	}
	lane.Verify(charter.Founding(w.genesis), nil, pool)
	for i, c := range cases {
		if alone := w.check(c.batch); alone.Verdict != c.want || pool[i].Verdict != c.want {
			t.Errorf("%s: verdict %d alone and %d pooled, want %d", c.name, alone.Verdict, pool[i].Verdict, c.want)
		}
	}
}

func TestEveryByteIsSignedAndHashed(t *testing.T) {
	w := newWorld(t, 2)
	w.origins[0].Next(1)
	good := w.origins[0].Next(2, lanetest.Orders(1, 1))
	for i := range good.Raw {
		raw := slices.Clone(good.Raw)
		raw[i] ^= 1
		if b, err := lane.Parse(raw); err == nil && (b.Hash == good.Hash || w.check(b).Verdict != lane.Forged) {
			t.Fatalf("a change to byte %d went unnoticed", i)
		}
	}
}

// FuzzBatch signs whatever it is given, as a lying origin would.
func FuzzBatch(f *testing.F) {
	w := newWorld(f, 1)
	o := w.origins[0]
	for _, b := range []*lane.Batch{o.Next(1, lanetest.Orders(1, 3), lanetest.Cancels(4, 1)), o.Carry(2, signedReport(o.Key, 0, 5))} {
		f.Add(b.Raw[:len(b.Raw)-ed25519.SignatureSize])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = lane.Parse(body)
		unsigned, err := lane.Parse(append(slices.Clone(body), make([]byte, ed25519.SignatureSize)...))
		if err != nil {
			return
		}
		sig := signature.Sign(o.Key, lane.MessageOf(unsigned, lanetest.ChainID))
		b, err := lane.Parse(append(slices.Clone(body), sig[:]...))
		if err != nil {
			t.Fatal(err)
		}
		c := &lane.Checked{Batch: b}
		if lane.Verify(charter.Founding(w.genesis), nil, []*lane.Checked{c}); (c.Verdict == lane.Forged) != (b.Origin != 0) {
			t.Fatalf("verdict %d on a batch of lane %d", c.Verdict, b.Origin)
		}
		if c.Verdict == lane.Sound && !bytes.Equal(lane.Seal(lanetest.ChainID, o.Key, b.Header, c.Contents).Raw, b.Raw) {
			t.Fatal("a sound batch has a second encoding")
		}
	})
}

func TestWriterSealsWhatOthersAccept(t *testing.T) {
	w := newWorld(t, 4)
	writer := lane.NewWriter(w.genesis, 0, w.origins[0].Key, 0)
	writer.Committed(block.Tip{}, lane.MaxBlockWork)
	var want []unit.ID
	for i := range unit.ID(150) {
		writer.Add(lanetest.Orders(i, 1+int(i)%envelope.MaxActions))
		want = append(want, i)
	}
	writer.Report([]unit.Ticks{7}, block.Load{}, 0)
	now := 100 * unit.Second
	for some := true; some; some, _ = writer.Waiting() {
		now -= unit.Second // the clock is running backwards
		w.add(now, writer.Seal(now).Batch)
	}
	cut := w.store.Choose(w.cut, nil, lane.MaxBlockWork)
	span := w.mustRead(cut)
	if cut[0].Number < 4 || !slices.Equal(lanetest.Nonces(span), want) || span.Reports[0].Prices[0] != 7 {
		t.Errorf("%d batches carried %v and %v", cut[0].Number, lanetest.Nonces(span), span.Reports)
	}
	if writer.Committed(cut[0], lane.MaxBlockWork); writer.Backlog() != 0 {
		t.Errorf("backlog of %d with everything committed", writer.Backlog())
	}
}

func TestWriterLeavesAnIncarnationThatCannotCommit(t *testing.T) {
	w := newWorld(t, 4)
	w.genesis.Upgrade.Founding = genesis.Protocol3 // whose runs are numbered by the clock
	for name, committed := range map[string]block.Tip{
		"the clock was set back": {Incarnation: 9000, Number: 3},
		"a twin won":             {Incarnation: 1000, Number: 1, Hash: unit.Hash{1}},
	} {
		writer := lane.NewWriter(w.genesis, 0, w.origins[0].Key, unit.Second)
		writer.Seal(0)
		writer.Seal(0)
		writer.Committed(committed, lane.MaxBlockWork)
		if b := writer.Seal(0); b.Number != 1 || b.Incarnation <= committed.Incarnation {
			t.Errorf("%s: went on with %+v", name, b.Header)
		}
	}
}

// BenchmarkVerify is a validator's cost for one pool of batches that each hold
// one envelope of one order: the worst case of a quiet lane.
func BenchmarkVerify(b *testing.B) {
	for _, size := range []int{1, 4, 16, 64} {
		b.Run(fmt.Sprintf("batches=%d", size), func(b *testing.B) {
			w := newWorld(b, size)
			var raws [][]byte
			for i := range w.origins {
				raws = append(raws, w.origins[i].Next(1, lanetest.Orders(unit.ID(i), 1)).Raw)
			}
			for b.Loop() {
				pool := make([]*lane.Checked, size)
				for i, raw := range raws {
					batch, _ := lane.Parse(raw)
					pool[i] = &lane.Checked{Batch: batch}
				}
				lane.Verify(charter.Founding(w.genesis), nil, pool)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*size*2), "µs/signature")
		})
	}
}

func TestALanesStampsFollowAClockThatIsSetBack(t *testing.T) {
	const now, ahead = 1000 * unit.Second, 4600 * unit.Second
	w := newWorld(t, 4)
	writer := lane.NewWriter(w.genesis, 0, w.origins[0].Key, now)
	writer.Seal(ahead)
	if stamp := writer.Seal(now).Stamp; stamp != now {
		t.Errorf("with the clock right again, a batch is stamped %v ahead", (stamp - now).Duration())
	}
	if stamp := writer.Seal(now - unit.Second).Stamp; stamp < now {
		t.Error("a small step of the clock reorders the lane")
	}
}

// The validator once ran with its clock ahead, so the ledger has its lane in an incarnation of the future.
func TestALaneThatIsLeftForAnotherIncarnationKeepsItsCancels(t *testing.T) {
	w := newWorld(t, 4)
	w.genesis.Upgrade.Founding = genesis.Protocol3 // whose runs are numbered by the clock
	cancel := testkit.Sign(testkit.Key("ana"), 1, envelope.Action{Kind: envelope.CancelAll})
	writer := lane.NewWriter(w.genesis, 0, w.origins[0].Key, unit.Second)
	writer.Add(cancel)
	writer.Add(lanetest.Orders(2, 1))
	writer.Seal(0)
	writer.Committed(block.Tip{Incarnation: 9000, Number: 3}, lane.MaxBlockWork)
	if got := writer.Seal(0).Contents.Envelopes; len(got) != 1 || got[0].Fingerprint != cancel.Fingerprint {
		t.Errorf("the new incarnation begins with %d envelopes, and not with the cancel alone", len(got))
	}
}

// Such a validator restarts twice, and its first batch has not committed in between, or its disk does not show that.
func TestRestartsBehindAnIncarnationOfTheFutureDoNotForkTheLane(t *testing.T) {
	w := newWorld(t, 4)
	w.genesis.Upgrade.Founding = genesis.Protocol3 // whose runs are numbered by the clock
	firstBatch := func(started unit.Time) lane.SignedHeader {
		writer := lane.NewWriter(w.genesis, 0, w.origins[0].Key, started)
		writer.Committed(block.Tip{Incarnation: 9000, Number: 3}, lane.MaxBlockWork)
		return writer.Seal(started).SignedHeader()
	}
	if fork := (lane.Fork{firstBatch(unit.Second), firstBatch(3 * unit.Second)}); fork.IsLie() {
		t.Error("an honest validator has signed two batches for one place")
	}
}
