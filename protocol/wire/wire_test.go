package wire_test

import (
	"encoding/hex"
	"errors"
	"math"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/internal/wiretest"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// sample uses every primitive.
type sample struct {
	Small    uint8
	Large    uint64
	Signed   int64
	Flag     bool
	Text     string
	Children []sample
}

func (s *sample) Append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendUint(wire.AppendUint(b, s.Small), s.Large), s.Signed)
	return wire.AppendList(wire.AppendBytes(wire.AppendBool(b, s.Flag), s.Text), s.Children)
}

func (s *sample) Read(r *wire.Reader) {
	s.Small, s.Large, s.Signed = wire.Uint[uint8](r), wire.Uint[uint64](r), wire.Int[int64](r)
	s.Flag, s.Text, s.Children = r.Bool(), string(r.Bytes(4)), wire.List[sample](r, 2)
}

var samples = []sample{
	{},
	{math.MaxUint8, math.MaxUint64, math.MinInt64, true, "four", []sample{{Signed: math.MaxInt64}, {Signed: -1}}},
}

func TestRoundTrip(t *testing.T) {
	for _, s := range samples {
		wiretest.RoundTrip(t, s)
	}
}

func TestLayout(t *testing.T) {
	s := sample{1, 300, -3, true, "ab", []sample{{}}}
	if got, want := hex.EncodeToString(s.Append(nil)), "01"+"ac02"+"05"+"01"+"026162"+"01"+"000000000000"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestOnlyTheOneEncodingIsAccepted(t *testing.T) {
	for name, input := range map[string]string{
		"a padded zero":           "8000" + "0000000000",
		"a padded one":            "8100" + "0000000000",
		"too large for its type":  "8002" + "0000000000",
		"over 64 bits":            "00" + "ffffffffffffffffff02" + "00000000",
		"a bool of 2":             "000000" + "02" + "0000",
		"a string over its limit": "00000000" + "056162636465" + "00",
		"a list over its limit":   "0000000000" + "03" + "000000000000" + "000000000000" + "000000000000",
	} {
		b, _ := hex.DecodeString(input)
		if _, err := wire.Decode[sample](b); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAClaimedCountCostsNoMemory(t *testing.T) {
	const claimed = 1 << 20
	input := wire.AppendUint(nil, uint64(claimed))
	for range claimed {
		input = append(input, 0xff)
	}
	r := wire.NewReader(input)
	if items := wire.List[sample](r, claimed); r.Err() == nil || cap(items) > 1024 {
		t.Errorf("made room for %d items; error %v", cap(items), r.Err())
	}
}

func TestAppendingToAResultLeavesTheInputAlone(t *testing.T) {
	input := []byte{1, 'a', 'b'}
	_ = append(wire.NewReader(input).Bytes(1), 'x')
	if input[2] != 'b' {
		t.Error("the input was overwritten")
	}
}

func FuzzReader(f *testing.F) { wiretest.Fuzz(f, samples...) }
