package block

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func drawStatements(random *rand.Rand, count int) []Statement {
	statements, first := make([]Statement, count), uint32(0)
	for i := range statements {
		s := Statement{Account: unit.Address{byte(2 * i >> 8), byte(2 * i)}, First: first}
		for range 1 + random.IntN(1<<random.IntN(6)) {
			s.Outcomes = append(s.Outcomes, Outcome{
				ID: unit.ID(random.Uint64() >> (11 + random.IntN(53))), Filled: unit.Lots(random.Int64() >> random.IntN(64)),
				Status: Status(random.IntN(int(Waiting) + 1)), Reason: refusal.Code(random.IntN(200)),
				ClientID: unit.ClientID{byte(random.IntN(2) * 0xff)}, Envelope: unit.Fingerprint{byte(random.IntN(2) * 0xff)},
			})
		}
		statements[i], first = s, first+uint32(len(s.Outcomes))
	}
	return statements
}

// checkListing requires a Listing to agree with the decoding of the same bytes, if they have one.
func checkListing(t *testing.T, encoded []byte) {
	var l Listing
	listed, whole := wire.NewReader(encoded), wire.NewReader(encoded)
	l.Read(listed)
	statements := wire.List[Statement](whole, math.MaxInt32)
	if whole.Close() != nil {
		return
	}
	if err := listed.Close(); err != nil || l.Len() != len(statements) || l.Tree().Root() != merkle.Of(statements).Root() {
		t.Fatalf("%d statements are listed as %d: %v", len(statements), l.Len(), err)
	}
	for i, s := range statements {
		if !bytes.Equal(l.Item(i), s.Append(nil)) || l.Account(i) != s.Account || l.First(i) != s.First || l.Reach(i) != s.First+uint32(len(s.Outcomes)) {
			t.Fatalf("statement %d is listed wrongly", i)
		}
		for skipped := range len(s.Outcomes) + 1 {
			var rest []Outcome
			for o := range l.Outcomes(i, s.First+uint32(skipped)) {
				rest = append(rest, *o)
			}
			if !slices.Equal(rest, s.Outcomes[skipped:]) {
				t.Fatalf("after %d of its outcomes, statement %d has %v", skipped, i, rest)
			}
		}
	}
}

func TestAListingAgreesWithTheStatements(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for count := range 40 {
		statements := drawStatements(random, count)
		encoded := wire.AppendList(nil, statements)
		checkListing(t, encoded)

		var l Listing
		l.Read(wire.NewReader(encoded))
		for number := range 2 * count {
			if i, found := l.Find(unit.Address{0, byte(number)}); i != (number+1)/2 || found != (number%2 == 0) {
				t.Fatalf("account %d is at %d: %v", number, i, found)
			}
		}
		cutShort := wire.NewReader(encoded[:random.IntN(len(encoded))])
		if l.Read(cutShort); cutShort.Close() == nil {
			t.Fatal("a list that was cut short was read")
		}
	}
}

func FuzzListing(f *testing.F) {
	f.Add(wire.AppendList(nil, drawStatements(rand.New(rand.NewPCG(3, 4)), 3)))
	f.Fuzz(checkListing)
}
