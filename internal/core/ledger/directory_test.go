package ledger

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The addresses share long prefixes, as those that a depositor chooses may.
func crowdedAddress(random *rand.Rand) (address unit.Address) {
	address[0], address[9], address[19] = byte(random.IntN(16)<<4), byte(random.IntN(4)), byte(random.IntN(40))
	return address
}

func randomAccount(random *rand.Rand) *Account {
	a := &Account{plainFields: plainFields{balance: wide.Of(random.Int64N(3)), overdue: overdue(random.IntN(20) / 19)}}
	for range random.IntN(1 << random.IntN(5)) {
		a.setPosition(margin.Position{Market: unit.Market(random.IntN(100)), Size: unit.Lots(random.IntN(5) - 2), Leverage: 1})
	}
	if random.IntN(8) == 0 {
		a.keys = []Key{{Name: "bot"}}
	}
	return a
}

// The addresses fill a few sections evenly, and a few others thinly.
func spreadAddress(random *rand.Rand) (address unit.Address) {
	address[0], address[1], address[2] = byte(random.IntN(3)*127), byte(random.IntN(256)), byte(random.IntN(4)<<6)
	if random.IntN(20) == 0 {
		address = unit.Address{byte(random.IntN(256))}
	}
	address[19] = address[1] / 4
	return address
}

// The addresses part from each other at every depth, so that new ones often branch off above several pages.
func ladderAddress(random *rand.Rand) (address unit.Address) {
	address[19] = byte(random.IntN(100))
	if bit := random.IntN(200); bit < 152 {
		address[bit/8] = 0x80 >> (bit % 8)
		address[19] %= byte(1 + bit%7*12)
	}
	return address
}

func TestADirectoryHasTheRootTheAccountsAndTheChangesOfATrie(t *testing.T) {
	t.Run("crowded", func(t *testing.T) { followATrie(t, crowdedAddress) })
	t.Run("spread", func(t *testing.T) { followATrie(t, spreadAddress) })
	t.Run("ladder", func(t *testing.T) { followATrie(t, ladderAddress) })
}

func followATrie(t *testing.T, randomAddress func(*rand.Rand) unit.Address) {
	random := rand.New(rand.NewPCG(1, 1))
	type version struct {
		directory
		twin trie.Trie[*Account]
	}
	versions := []version{{}}
	for round := range 200 {
		last := versions[round]
		twin := last.twin.Edit()
		var edits []addressedAccount
		for range random.IntN(1 << random.IntN(13)) {
			edit := addressedAccount{address: randomAddress(random)}
			if grows := round/25%2 == 0; random.IntN(20) > 0 == grows {
				edit.Account = randomAccount(random)
				twin.Set(edit.address[:], edit.Account)
			} else {
				twin.Delete(edit.address[:])
			}
			edits = append(edits, edit)
		}
		next := version{last.with(edits), twin.Freeze()}
		versions = append(versions, next)

		old := versions[random.IntN(len(versions))] // which later edits must have left alone
		for _, v := range []version{next, old} {
			requireSameAccounts(t, v.directory, v.twin)
		}
		var got, want [][]byte
		next.changesSince(old.directory, func(address unit.Address, a *Account) { got = append(got, encodeChange(address[:], a)) })
		for c := range next.twin.ChangesSince(old.twin) {
			want = append(want, encodeChange(c.Key, c.Value))
		}
		if !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("round %d: %d changes, which are not the trie's %d", round, len(got), len(want))
		}
	}
}

func encodeChange(address []byte, a *Account) []byte {
	if a == nil {
		return slices.Clone(address)
	}
	return a.AppendTo(slices.Clone(address))
}

func requireSameAccounts(t *testing.T, d directory, twin trie.Trie[*Account]) {
	t.Helper()
	if d.root() != twin.Root() || d.len() != twin.Len() {
		t.Fatalf("%d accounts under %x, where the trie has %d under %x", d.len(), d.root(), twin.Len(), twin.Root())
	}
	var got, want, wantAll []unit.Address
	for key, a := range twin.Range(nil) {
		if found, _ := d.find(unit.Address(key)); !bytes.Equal(encodeChange(key, found), encodeChange(key, a)) {
			t.Fatalf("account %x is %+v, and should be %+v", key, found, a)
		}
		if a.empty() || a.position(3).Size != 0 || a.position(3+marketTraits).Size != 0 {
			want = append(want, unit.Address(key))
		}
	}
	for address := range d.scan(isEmpty | holds(3)) {
		got = append(got, address)
	}
	for _, first := range []unit.Address{{}, {0x30, 9: 2, 19: 17}, {0x81}} {
		later := slices.DeleteFunc(slices.Clone(want), func(a unit.Address) bool { return compareAddresses(a, first) < 0 })
		for address := range d.scanFrom(first, isEmpty|holds(3)) {
			got = append(got, address)
		}
		wantAll = append(wantAll, later...)
	}
	if want = append(want, wantAll...); !slices.Equal(got, want) {
		t.Fatalf("a scan finds %d accounts, and should find %d", len(got), len(want))
	}
}
