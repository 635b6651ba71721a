package ledger

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/marketset"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// MaxKeys bounds an account's unexpired trading keys.
const MaxKeys = genesis.MaxKeys

// Account is one trader's money, positions and keys. State.View values it.
type Account struct {
	plainFields
	positions   []margin.Position // by market
	allHeld     *marketset.Set    // their markets, if they are many and held does not cover them; it never changes
	keys        []Key             // in the order granted
	subaccounts *subaccountNames
	volume      *volume // also that of its subaccounts
}

// plainFields are all of an Account that has no pointer. A page packs only these and the positions: see fitsInPage.
type plainFields struct {
	owner     unit.Address // of a subaccount; otherwise zero
	overdue   overdue      // see grace.go
	balance   wide.Int     // the cross pool's
	held      uint64       // bit m is set if positions has market m, for the first heldBits markets
	since     unit.ID      // orders with lower IDs are from before it was opened, and their records may be gone
	ownSince  unit.ID      // requests with lower IDs that name no account were signed as another's wallet
	spent     unit.Time    // of ownAllowance
	calledFor unit.Time    // the payment of funding in whose roll it was last called ahead of its turn, or 0
	// unrecorded is above every ID that the table of records covers for this address.
	// Most orders that fill are newer than that, and so need no search of the table.
	unrecorded unit.ID
}

// Key lets a signer trade for an account, but not take money out of it.
type Key struct {
	Address unit.Address
	Until   unit.Time // the first time at which it no longer works
	Name    string    // of an API wallet
	Shared  bool      // it is an owner's API wallet that trades the subaccounts too, or a subaccount's copy of one
}

// owns reports whether signer has full control of the account at address.
func (a *Account) owns(address, signer unit.Address) bool {
	return signer.Is(&address) || signer.Is(&a.owner) && signer != unit.Address{}
}

func (a *Account) mayTrade(address, signer unit.Address, now unit.Time) bool {
	for i := range a.keys {
		if k := &a.keys[i]; k.Address.Is(&signer) && now < k.Until {
			return true
		}
	}
	return a.owns(address, signer)
}

// heldBits is how many markets Account.held covers.
const heldBits = 64

// setPositions replaces the list of positions, which must be in order of market.
func (a *Account) setPositions(positions []margin.Position) {
	a.positions = positions
	a.held = 0
	for i := range positions {
		if m := positions[i].Market; m < heldBits {
			a.held |= 1 << m
		}
	}
	a.allHeld = nil
	if len(positions) <= maxPackedPositions {
		return
	}
	// Only a hostile record names a market that cannot exist.
	if last := positions[len(positions)-1].Market; last >= heldBits && last < genesis.MaxMarkets {
		a.allHeld = new(marketset.Set)
		for i := range positions {
			a.allHeld.Add(positions[i].Market)
		}
	}
}

// find returns where a market's position is or belongs. Every order asks, and each probe
// of a search would wait for memory, so it counts bits unless there are few to search.
func (a *Account) find(m unit.Market) (int, bool) {
	if m < heldBits {
		bit := uint64(1) << m
		return bits.OnesCount64(a.held & (bit - 1)), a.held&bit != 0
	}
	if a.allHeld != nil {
		return a.allHeld.Find(m)
	}
	low, high := bits.OnesCount64(a.held), len(a.positions)
	for low < high { // slices.BinarySearchFunc would copy each position that it probes
		mid := (low + high) / 2
		switch cmp.Compare(a.positions[mid].Market, m) {
		case 0:
			return mid, true
		case -1:
			low = mid + 1
		default:
			high = mid
		}
	}
	return low, false
}

func (a *Account) position(m unit.Market) margin.Position {
	if i, ok := a.find(m); ok {
		return a.positions[i]
	}
	return margin.Position{Market: m}
}

// setPosition stores p, unless it is blank.
func (a *Account) setPosition(p margin.Position) {
	i, found := a.find(p.Market)
	if p.IsBlank() {
		if found {
			a.noteHeld(slices.Delete(a.positions, i, i+1), p.Market)
		}
	} else if found {
		a.positions[i] = p
	} else {
		a.noteHeld(slices.Insert(a.positions, i, p), p.Market)
	}
}

// noteHeld is setPositions for a list that has gained or lost one market. It spares reading hundreds of positions.
func (a *Account) noteHeld(positions []margin.Position, m unit.Market) {
	if a.allHeld == nil || len(positions) <= maxPackedPositions || positions[len(positions)-1].Market < heldBits {
		a.setPositions(positions)
		return
	}
	a.positions, a.allHeld = positions, new(*a.allHeld)
	a.held ^= 1 << m // which is no bit beyond heldBits
	a.allHeld.Flip(m)
}

// standing is an account valued at the index.
type standing struct {
	cross         margin.Health
	isolated      wide.Int // the equity of all other pools
	isolatedPools int
}

func (s standing) equity() wide.Int { return s.cross.Equity.Add(s.isolated) }

func (h *head) standing(a *Account) (s standing) {
	s.cross.Equity = a.balance
	for i := range a.positions {
		p := &a.positions[i]
		s.include(p, &h.markets[p.Market].mark)
	}
	return s
}

func (s *standing) include(p *margin.Position, m *margin.Mark) {
	if p.Isolated {
		s.isolated = s.isolated.Add(p.Equity(m))
		s.isolatedPools++
	} else {
		s.cross.Include(p, m)
	}
}

func (s *standing) exclude(p *margin.Position, m *margin.Mark) {
	if p.Isolated {
		s.isolated = s.isolated.Sub(p.Equity(m))
		s.isolatedPools--
	} else {
		s.cross.Exclude(p, m)
	}
}

func (a *Account) flat() bool {
	return !slices.ContainsFunc(a.positions, func(p margin.Position) bool { return p.Size != 0 })
}

// empty reports whether a has neither money nor a position.
func (a *Account) empty() bool { return a.flat() && a.balance == wide.Zero }

// AppendTo encodes a.
func (a *Account) AppendTo(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(a.balance.Append(append(b, a.owner[:]...)), uint32(a.overdue)), a.since)
	b = wire.AppendUint(b, a.unrecorded)
	b = wire.AppendUint(b, a.ownSince)
	b = a.subaccounts.append(b)
	b = wire.AppendUint(wire.AppendInt(b, a.spent), uint64(len(a.positions)))
	for i := range a.positions { // AppendList would call through a dictionary.
		b = a.positions[i].Append(b)
	}
	b = wire.AppendList(b, a.keys)
	if a.calledFor != 0 || a.volume != nil { // Protocol 1 has neither.
		b = wire.AppendInt(b, a.calledFor)
	}
	if a.volume != nil {
		b = a.volume.append(b)
	}
	return b
}

func readAccount(r *wire.Reader) *Account {
	a := new(Account)
	r.Fill(a.owner[:])
	a.balance, a.overdue, a.since = wide.Read(r), overdue(wire.Uint[uint32](r)), wire.Uint[unit.ID](r)
	a.unrecorded = wire.Uint[unit.ID](r)
	a.ownSince = wire.Uint[unit.ID](r)
	a.subaccounts = readSubaccountNames(r)
	a.spent = wire.Int[unit.Time](r)
	positions := wire.List[margin.Position](r, genesis.MaxMarkets)
	a.keys = wire.List[Key](r, 2*MaxKeys) // its own and its owner's
	if len(r.Rest()) > 0 {
		a.calledFor = wire.Int[unit.Time](r)
	}
	if len(r.Rest()) > 0 {
		a.volume = readVolume(r)
	}
	for i, p := range positions {
		if i > 0 && p.Market <= positions[i-1].Market {
			r.Fail("market %d is out of order", p.Market)
			return a
		}
	}
	a.setPositions(positions)
	return a
}

// Append encodes k. A key's Until is above zero, so its sign can say Shared, and keys from before protocol 4 keep their bytes.
func (k *Key) Append(b []byte) []byte {
	until := k.Until
	if k.Shared {
		until = -until
	}
	return wire.AppendBytes(wire.AppendInt(append(b, k.Address[:]...), until), k.Name)
}

// Read decodes k.
func (k *Key) Read(r *wire.Reader) {
	r.Fill(k.Address[:])
	k.Until, k.Name = wire.Int[unit.Time](r), string(r.Bytes(eip712.MaxText))
	if k.Until < 0 {
		k.Until, k.Shared = -k.Until, true
	}
}
