package archive

import (
	"errors"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (c *chain) keptFromAfter(h unit.Height) unit.Height {
	_, err := c.Block(h)
	if gap, ok := errors.AsType[*NotKeptError](err); ok {
		return gap.KeptFrom
	}
	return 0
}

func (c *chain) copyOf(h unit.Height) *Record {
	c.t.Helper()
	encoded, err := c.Encoded(h)
	record, decodeErr := DecodeRecord(h, encoded)
	if err := errors.Join(err, decodeErr); err != nil {
		c.t.Fatal(err)
	}
	return record
}

func TestAJumpLeavesAGapUntilItIsFilled(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	donor, c := newChain(t, Options{FS: vfs.NewMem()}), newChain(t, options)
	donor.trade(6, false)
	c.trade(2, false)
	if err := c.Jump(donor.state, 6); err != nil {
		t.Fatal(err)
	}
	for _, want := range []Gap{{3, 6}, {3, 4}} {
		c.reopen(options)
		gap, found, err := c.Gap()
		if err != nil || !found || gap != want || c.height != 6 || c.state.Root() != donor.state.Root() || c.keptFromAfter(3) != gap.To+1 {
			t.Fatalf("at height %d, with gap %v (%v); want the donor's ledger at 6 and gap %v", c.height, gap, err, want)
		}
		if err := c.Fill(gap, []*Record{donor.copyOf(gap.To), donor.copyOf(gap.To - 1)}); err != nil {
			t.Fatal(err)
		}
	}
	if gap, found, _ := c.Gap(); found {
		t.Errorf("gap %v is left", gap)
	}
	if record, _, err := c.Withdrawal(4); err != nil || !reflect.DeepEqual(record.Fills, donor.results[4].Fills) {
		t.Errorf("the block of withdrawal 4 is %+v, %v", record, err)
	}
}

func TestARecordMatchesOnlyItsOwnBlock(t *testing.T) {
	c := newChain(t, Options{FS: vfs.NewMem()})
	c.trade(1, false)
	r := c.results[1]
	root := types.ToTxs(testkit.Certify(c.genesis, r.Header, r.Body).Txs()).Hash()
	for name, spoil := range map[string]func(*Record){
		"":                   func(*Record) {},
		"a larger fill":      func(r *Record) { r.Fills[0].Size++ },
		"a fill left out":    func(r *Record) { r.Fills = nil },
		"another withdrawal": func(r *Record) { r.Withdrawals[0].Destination = "thief" },
		"another index":      func(r *Record) { r.Index.Prices[0].Price++ },
		"another header":     func(r *Record) { r.RawHeader[1]++ },
		"another height":     func(r *Record) { r.Height++ },
		"no contents":        func(r *Record) { r.RawHeader = nil },
	} {
		record := c.copyOf(1)
		if spoil(record); record.Matches(root) != (name == "") {
			t.Errorf("a record with %q is misjudged", name)
		}
	}
}

func TestOldBlocksAreDroppedOnlyIfAsked(t *testing.T) {
	for keep, want := range map[uint64]unit.Height{0: 0, 5: pruneEvery - 4} {
		options := Options{FS: vfs.NewMem(), KeepBlocks: keep}
		c := newChain(t, options)
		c.trade(pruneEvery+1, false)
		if c.reopen(options); c.keptFromAfter(1) != want || c.height != pruneEvery+1 {
			t.Errorf("keeping %d: at height %d, kept from %d, want %d", keep, c.height, c.keptFromAfter(1), want)
		}
	}
}
