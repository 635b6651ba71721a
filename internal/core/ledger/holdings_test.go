package ledger

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An account grows and shrinks over many blocks. Its Trader must agree with a plain copy, however
// early or late its pending positions are merged, and must leave every earlier state as it was.
func TestATradersPendingPositionsAgreeWithAPlainAccount(t *testing.T) {
	const markets = 200
	random, address := rand.New(rand.NewPCG(3, 4)), testkit.Address("ana")
	s := New(testkit.Genesis(1, markets, "ana"))
	first, _ := s.Account(address)
	plain := *first
	states, encodings := []*State{s}, [][]byte{plain.AppendTo(nil)}
	for block := range 300 {
		d := s.Begin(1, s.time, s.cut)
		trader := d.Trader(address)
		for range random.IntN(30) {
			p := margin.Position{Market: unit.Market(random.IntN(markets >> random.IntN(3)))}
			if grows := block/20%2 == 0; grows && random.IntN(4) > 0 {
				p.Size = unit.Lots(1 + random.IntN(9))
			} else if len(plain.positions) > 0 {
				p.Market = plain.positions[random.IntN(len(plain.positions))].Market
			}
			switch random.IntN(40) {
			case 0:
				trader.account()
			case 1, 2, 3, 4:
				trader.ExpectFill(1, unit.Market(random.IntN(markets))) // which never comes
			}
			trader.editFields()
			trader.setPosition(&p)
			plain.setPosition(p)
			if m := unit.Market(random.IntN(markets)); trader.Position(m) != plain.position(m).Size || trader.Position(p.Market) != p.Size {
				t.Fatalf("block %d: the Trader has other positions in markets %d and %d", block, m, p.Market)
			}
		}
		edits, _ := d.accountEdits()
		s = &State{head: d.head, directory: s.directory.with(edits)}
		got, _ := s.Account(address)
		if !slices.Equal(got.positions, plain.positions) || got.held != plain.held || !reflect.DeepEqual(got.allHeld, plain.allHeld) {
			t.Fatalf("block %d: the account is %+v, and should be %+v", block, got, plain)
		}
		states, encodings = append(states, s), append(encodings, plain.AppendTo(nil))
	}
	for i, earlier := range states {
		if a, _ := earlier.Account(address); !bytes.Equal(a.AppendTo(nil), encodings[i]) {
			t.Fatalf("a later block has changed the account of state %d", i)
		}
	}
}
