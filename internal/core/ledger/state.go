package ledger

import (
	"encoding/binary"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// State is the ledger after some block. It is safe for concurrent use, and
// callers must not modify what it returns. It does not hold the height, because
// an empty block leaves it as it is.
type State struct {
	head
	reports  trie.Trie[*report]   // each validator's latest
	filled   recordTable          // what each order has filled
	acted    trie.Trie[number]    // account actions, by actedKey, until they are too old to replay
	deposits trie.Trie[number]    // runs of credited numbers: the first, by the last
	wallets  trie.Trie[binding]   // by the API wallet's address
	retired  trie.Trie[number]    // the wallets that are no longer approved, by time and address
	waiting  trie.Trie[*handover] // planned fills that are yet to be made, by their place in the plan
	switches trie.Trie[number]    // the last deadline of each account's dead-man switch, by its address
	advances trie.Trie[advance]   // those that are unpaid, by pool
	registry trie.Trie[entry]     // see registry.go
	index    block.Index          // what the root is the hash of, so that prices can be proved
	root     unit.Hash
	others   unit.Hash // of all but the prices; with notesHash it gives the index's Rest

	directory directory // the accounts
	watchlist watchlist

	viewOf *State // the committed state, if AsOf has made this one from it
}

// head is the small part of a State, which every block rewrites.
type head struct {
	genesis     *genesis.Genesis // as amended; see Terms
	genesisHash unit.Hash
	protocol    genesis.Protocol
	charters    charter.History
	progress
	nextMargins unit.Time // the NextMargins of genesis

	time     unit.Time
	cut      block.Cut
	floor    unit.ID
	resets   uint64
	reviewed orderKey  // where the next review of order records begins
	spent    unit.Time // of sharedAllowance
	budget   budget.Budget
	mode     budget.Mode
	markets  []market
	funds
	withdrawals uint64
	notesHash   unit.Hash // of the last block's Notes, so that a peer can prove them

	// See reset.go. The records have these from protocol 3 on, so they must be 0 until then.
	farTarget unit.ID   // no cancel has named a higher ID, but for those within NonceAhead
	resetAt   unit.Time // the time of the last reset, which is that of the cut before it

	pauses []pause // likewise; oldest first, and never changed in place

	// protocol4From is the time of the last block before protocol 4, or of a genesis that began with it. It is 0 until then.
	protocol4From unit.Time
	snapshots     snapshots // from protocol 4

	// From protocol 5; see bridge.go.
	epoch   unit.Time
	refunds block.Refunds

	// unsettled is set while some fills of a settlement are yet to be planned or made.
	// Only then can there be advances, of which advanced is the sum. See bankruptcy.go.
	unsettled bool
	advanced  wide.Int

	// planningBlocks is how many blocks have worked on a plan that is not yet complete, and otherwise 0.
	// The plan follows from the rest of the state, and is no part of the root. See planning.go.
	planningBlocks uint32
	plan           *sharedPlan

	// lastPlaces has each party's last place in a complete plan. It follows from the waiting handovers, and never changes.
	// Neither of these is part of the root. See settling.go.
	lastPlaces     map[unit.Address]uint64
	testedShare    int
	testedClosings int // see WithClosingShare

	// listOverdue counts the blocks in a row that have found more due pools than they could list, as an account's overdue does.
	// It stands for the wait of the pools that were left out, whose own counts do not run. See grace.go.
	listOverdue uint32
	graceClock  uint32 // the blocks in which liquidations have run since no pool was due; from protocol 4

	// roll is set while the notes have yet to list some holders of the last payment of funding. See roll.go.
	roll *roll

	// shutOut is set if the last block may have turned takers away. See funding.go.
	shutOut bool

	// See outflow.go.
	pausedUntil unit.Time
	outflow     unit.Micros
}

// funds is the money that is in no account, and the total.
type funds struct {
	custody   unit.Micros // deposits less withdrawals
	insurance wide.Int    // never negative
	treasury  wide.Int    // the fees that did not go to insurance
}

// New is the state at a valid genesis.
func New(g *genesis.Genesis) *State {
	s := &State{head: head{
		genesis: g, genesisHash: g.Hash(), charters: charter.Founding(g),
		time:    unit.TimeOf(g.Time),
		cut:     make(block.Cut, len(g.Validators)),
		budget:  budget.New(len(g.Validators)),
		markets: withListings(nil, g),
		funds:   funds{custody: g.Insurance, insurance: wide.Of(g.Insurance)},
	}}
	s.enterCharter(1, s.time)
	accounts := make([]addressedAccount, 0, len(g.Accounts))
	for _, opening := range g.Accounts {
		a := &Account{plainFields: plainFields{balance: wide.Of(opening.Collateral)}}
		for _, p := range opening.Positions {
			m := &s.markets[p.Market]
			a.setPosition(margin.Position{Market: p.Market, Size: p.Size, Cost: wide.Product(p.Size, m.mark.Value)})
			m.openInterest += max(p.Size, 0)
		}
		accounts = append(accounts, addressedAccount{opening.Address, a})
		s.custody += opening.Collateral
	}
	s.directory = directory{}.with(accounts)
	return s.seal()
}

// seal gives a finished state its root.
func (s *State) seal() *State {
	s.index, s.others = s.indexWith(s.tableRoots())
	s.root = s.index.Root()
	return s
}

func (s *State) tableRoots() [][32]byte {
	return withRegistry([][32]byte{
		s.directory.root(), s.reports.Root(), s.filled.root(), s.acted.Root(),
		s.deposits.Root(), s.wallets.Root(), s.retired.Root(), s.waiting.Root(), s.switches.Root(),
		s.advances.Root(),
	}, s.registry.Root())
}

// hashRecords commits to all but the charters of a state with this head, given the roots of its other tables in order.
func (h *head) hashRecords(roots [][32]byte) unit.Hash {
	if h.protocol < genesis.Protocol5 {
		return h.hashTables(roots)
	}
	return h.bridgeProofWith(roots).Records()
}

func (h *head) hashTables(roots [][32]byte) unit.Hash {
	b := h.append([]byte("halyard/ledger"))
	for _, root := range roots {
		b = append(b, root[:]...)
	}
	return unit.Sum(b)
}

// indexWith is the index of a state with this head and those roots.
func (h *head) indexWith(roots [][32]byte) (index block.Index, others unit.Hash) {
	others = h.hashRecords(roots)
	if h.recordsCharters() {
		others = block.WithCharters(others, h.charters)
	}
	index = block.Index{Prices: make([]block.IndexPrice, len(h.markets)), Rest: block.RestOf(others, h.notesHash)}
	for i := range h.markets {
		index.Prices[i] = block.IndexPrice{Price: h.markets[i].index, Stale: h.markets[i].stale}
	}
	return index, others
}

// Root commits to the whole state and to the genesis.
func (s *State) Root() unit.Hash { return s.root }

// Genesis is the network's, as it was founded. See Terms for what decrees can change.
func (h *head) Genesis() *genesis.Genesis { return h.genesis.Founding() }

// Time is that of the cut.
func (h *head) Time() unit.Time { return h.time }

// Cut is how far into each lane the ledger's blocks have read.
func (h *head) Cut() block.Cut { return h.cut }

// Floor is the highest ID that the last reset of the book made void.
func (h *head) Floor() unit.ID { return h.floor }

// Withdrawals is how many there have been. They are numbered from 1.
func (h *head) Withdrawals() uint64 { return h.withdrawals }

// Price is the index of one of the markets of Terms.
func (h *head) Price(m unit.Market) unit.Ticks { return h.markets[m].index }

// Stale reports whether m's index lacks a quorum of recent reports.
func (h *head) Stale(m unit.Market) bool { return h.markets[m].stale }

// Account finds an account.
func (s *State) Account(address unit.Address) (*Account, bool) { return s.directory.find(address) }

// actedKey starts with the ID, so that the records to forget come first. A revocation
// has a record apart, or the key that it revokes could use its ID first.
func (h *head) actedKey(x *envelope.Excerpt) []byte {
	if h.isKeptLong(&x.Seal) { // It sorts as if it were newer, and so is kept for longer.
		const ofLateRequest = 2 // where other keys have a bool
		return append(append(numberKey(uint64(x.ID().Time()+genesis.CounterLag)), x.Account[:]...), ofLateRequest)
	}
	key := append(numberKey(uint64(x.ID())), x.Account[:]...)
	return wire.AppendBool(key, x.IsRevocation())
}

// numberKey sorts as n does.
func numberKey(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }
