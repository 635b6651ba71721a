package recovery

import (
	"bytes"
	"io"
	"testing"

	"github.com/halyard-exchange/halyard/internal/ledger"
	"github.com/halyard-exchange/halyard/internal/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestACopyIsTakenOnlyIfItProvesItself(t *testing.T) {
	const anchorHeight = 8
	g := testkit.Genesis(4, 1, "ana")
	blank, matcher := ledger.New(g), match.New(g)
	traded := matcher.Run(blank, match.Input{Height: 1, Time: blank.Time() + unit.Second, Cut: blank.Cut()}).State
	matcher.Commit()
	var book bytes.Buffer
	captured := matcher.Checkpoint()
	if _, err := captured.WriteTo(&book); err != nil {
		t.Fatal(err)
	}
	captured.Release()
	named, _ := shelve(t, book.Bytes())
	signedBy := func(c checkpoint, validators ...int) *certified {
		all := &certified{checkpoint: c}
		for _, v := range validators {
			signed := signature.Sign(testkit.ValidatorKey(v), c.signedAsAnchor(g.ChainID))
			all.Signers = append(all.Signers, block.Endorsement{Validator: unit.Validator(v), Signature: signed})
		}
		return all
	}
	ofAnotherBook, _ := shelve(t, []byte("another book"))
	empty := &certified{checkpoint: checkpoint{Height: anchorHeight}}

	for name, test := range map[string]struct {
		anchor      *certified
		given, head *ledger.State
		taken       bool
	}{
		"signed by f+1":                  {signedBy(named, 0, 2), traded, traded, true},
		"signed by f":                    {signedBy(named, 2), traded, traded, false},
		"signed twice by one":            {signedBy(named, 2, 2), traded, traded, false},
		"not the book that was signed":   {signedBy(ofAnotherBook, 0, 2), traded, traded, false},
		"not this chain's ledger":        {signedBy(named, 0, 2), blank, traded, false},
		"empty, as the ledger shows":     {empty, blank, blank, true},
		"empty, though there were cuts":  {empty, traded, traded, false},
		"empty, with the genesis ledger": {empty, blank, traded, false},
	} {
		var encodedLedger, given bytes.Buffer
		if err := WriteLedger(&encodedLedger, test.given); err != nil {
			t.Fatal(err)
		}
		for _, section := range [][]byte{test.anchor.Append(nil), encodedLedger.Bytes(), book.Bytes()} {
			if err := writeSection(&given, section); err != nil {
				t.Fatal(err)
			}
		}
		onlyEmptyBlocks := func(unit.Height) ([][]byte, error) { return nil, nil }
		cfg := Config{Genesis: g, Blocks: onlyEmptyBlocks, Dir: t.TempDir()}
		head := voter.Head{Height: anchorHeight + 3, State: test.head}
		if _, err := readCopy(bytes.NewReader(given.Bytes()), cfg, head); (err == nil) != test.taken {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := readCopy(io.LimitReader(&given, 20), cfg, head); err == nil {
			t.Errorf("%s: taken though it was cut short", name)
		}
	}
}
