package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A record's first byte says which part of the state it belongs to.
const (
	headTable = iota
	accountsTable
	reportsTable
	filledTable
	actedTable
	depositsTable
	walletsTable
	retiredTable
	waitingTable
	switchesTable
	advancesTable
	registryTable
)

// keyLengths is that of the rest of a record's key, by table.
var keyLengths = [...]int{
	headTable: 0, accountsTable: 20, reportsTable: 8, filledTable: 28, actedTable: 29,
	depositsTable: 8, walletsTable: 20, retiredTable: 28, waitingTable: 8, switchesTable: 20, advancesTable: 28,
	registryTable: registryKeyLength,
}

// number is a plain integer in a trie.
type number uint64

func (n number) AppendTo(b []byte) []byte { return wire.AppendUint(b, n) }

// Records is how many the state holds. It counts each record of an order, though Changes gives those by the page.
func (s *State) Records() int {
	return 1 + s.directory.len() + s.reports.Len() + s.filled.count + s.acted.Len() +
		s.deposits.Len() + s.wallets.Len() + s.retired.Len() + s.waiting.Len() + s.switches.Len() + s.advances.Len() + s.registry.Len()
}

// Changes calls put, in key order, with each record that differs from since's.
// A nil value is a deletion, and a nil since gives every record. Its cost
// follows the number of changes, and put may keep its arguments.
func (s *State) Changes(since *State, put func(key, value []byte)) {
	if since == nil {
		since = new(State)
	}
	if s.root == since.root {
		return
	}
	put([]byte{headTable}, s.head.append(nil))
	s.putCharters(since, put)
	var room grow.Pile[byte]
	var scratch []byte
	// putEncoded takes a key of that length, and then the value, from scratch.
	putEncoded := func(keyLength int, isDeleted bool) {
		record := append(room.Take(len(scratch))[:0], scratch...)
		if isDeleted {
			put(record, nil)
		} else {
			put(record[:keyLength:keyLength], record[keyLength:])
		}
	}
	s.directory.changesSince(since.directory, func(address unit.Address, a *Account) {
		if scratch = append(append(scratch[:0], accountsTable), address[:]...); a != nil {
			scratch = a.AppendTo(scratch)
		}
		putEncoded(1+len(address), a == nil)
	})
	putChanges(reportsTable, s.reports, since.reports, put)
	s.filled.changesSince(since.filled, func(k orderKey, p page) {
		if scratch = k.append(append(scratch[:0], filledTable)); p != nil {
			scratch = p.AppendTo(scratch)
		}
		putEncoded(1+orderKeyBytes, p == nil)
	})
	putChanges(actedTable, s.acted, since.acted, put)
	putChanges(depositsTable, s.deposits, since.deposits, put)
	putChanges(walletsTable, s.wallets, since.wallets, put)
	putChanges(retiredTable, s.retired, since.retired, put)
	putChanges(waitingTable, s.waiting, since.waiting, put)
	putChanges(switchesTable, s.switches, since.switches, put)
	putChanges(advancesTable, s.advances, since.advances, put)
	putChanges(registryTable, s.registry, since.registry, put)
}

func putChanges[V trie.Value](table byte, now, since trie.Trie[V], put func(key, value []byte)) {
	for c := range now.ChangesSince(since) {
		var value []byte
		if !c.Deleted {
			value = c.Value.AppendTo(nil)
		}
		put(slices.Concat([]byte{table}, c.Key), value)
	}
}

// Load rebuilds a state from the records that Changes gave, in any order, and
// keeps no reference to them. It is safe on hostile records, but the state must
// not be used until the caller has compared its Root with one that it trusts.
func Load(g *genesis.Genesis, records iter.Seq2[[]byte, []byte]) (*State, error) {
	s := new(State)
	var accounts []addressedAccount
	var filled []pageEdit
	reports, wallets := s.reports.Edit(), s.wallets.Edit()
	waiting, advances, registry := s.waiting.Edit(), s.advances.Edit(), s.registry.Edit()
	numbers := map[byte]*trie.Editor[number]{
		actedTable: s.acted.Edit(), depositsTable: s.deposits.Edit(), retiredTable: s.retired.Edit(),
		switchesTable: s.switches.Edit(),
	}
	var headRecord, charters []byte
	var lastHeld unit.Market
	for key, value := range records {
		if bytes.Equal(key, chartersKey) {
			charters = bytes.Clone(value)
			continue
		}
		if err := checkKey(key); err != nil {
			return nil, err
		}
		r := wire.NewReader(value)
		switch table, rest := key[0], key[1:]; table {
		case headTable:
			if err := checkProtocol(value); err != nil {
				return nil, err
			}
			headRecord = bytes.Clone(value)
			continue
		case accountsTable:
			a := readAccount(r)
			accounts = grow.Append(accounts, addressedAccount{unit.Address(rest), a})
			if len(a.positions) > 0 {
				lastHeld = max(lastHeld, a.positions[len(a.positions)-1].Market)
			}
		case reportsTable:
			p := new(report)
			p.Read(r)
			reports.Set(rest, p)
		case filledTable:
			filled = grow.Append(filled, pageEdit{readOrderKey(rest), readPage(r)})
		case walletsTable:
			wallets.Set(rest, readBinding(r))
		case waitingTable:
			waiting.Set(rest, readHandover(r))
		case advancesTable:
			advances.Set(rest, advance{wide.Read(r)})
		case registryTable:
			registry.Set(rest, bytes.Clone(value))
			continue
		default:
			numbers[table].Set(rest, wire.Uint[number](r))
		}
		if err := r.Close(); err != nil {
			return nil, fmt.Errorf("ledger record %x: %w", key, err)
		}
	}
	if err := s.head.load(g, headRecord, charters); err != nil {
		return nil, err
	}
	if int(lastHeld) >= len(s.markets) {
		return nil, fmt.Errorf("an account of the ledger has a position in market %d, which is unknown", lastHeld)
	}
	if err := s.bindCharters(); err != nil {
		return nil, err
	}
	s.directory = directory{}.with(accounts)
	s.reports, s.wallets, s.retired = reports.Freeze(), wallets.Freeze(), numbers[retiredTable].Freeze()
	s.filled, s.acted, s.deposits = loadRecords(filled), numbers[actedTable].Freeze(), numbers[depositsTable].Freeze()
	s.waiting, s.advances, s.registry = waiting.Freeze(), advances.Freeze(), registry.Freeze()
	s.switches = numbers[switchesTable].Freeze()
	return s.seal(), nil
}

// RootOf is the Root of the state that Load would make of the records, which must be in
// key order within each table. It is safe on hostile records, and keeps none but the head.
func RootOf(g *genesis.Genesis, records iter.Seq2[[]byte, []byte]) (unit.Hash, error) {
	var h head
	var tables [len(keyLengths)]trie.Hasher
	var headRecord, charters []byte
	for key, value := range records {
		if bytes.Equal(key, chartersKey) {
			charters = bytes.Clone(value)
			continue
		}
		if err := checkKey(key); err != nil {
			return unit.Hash{}, err
		}
		inOrder := tables[key[0]].Add(key[1:], value)
		if !inOrder {
			return unit.Hash{}, fmt.Errorf("ledger record %x is repeated or out of order", key)
		}
		if key[0] == headTable {
			headRecord = bytes.Clone(value)
		}
	}
	if err := h.load(g, headRecord, charters); err != nil {
		return unit.Hash{}, err
	}
	var roots [][32]byte
	for table := headTable + 1; table < registryTable; table++ {
		roots = append(roots, tables[table].Root())
	}
	index, _ := h.indexWith(withRegistry(roots, tables[registryTable].Root()))
	return index.Root(), nil
}

var errNoHead = errors.New("the ledger's head record is missing")

func checkKey(key []byte) error {
	if len(key) == 0 || int(key[0]) >= len(keyLengths) || len(key) != 1+keyLengths[key[0]] {
		return fmt.Errorf("ledger record %.64x: unknown key", key)
	}
	return nil
}

func (h *head) append(b []byte) []byte {
	b = appendProtocol(b, h.protocol)
	if h.recordsCharters() {
		b = h.progress.append(b)
	}
	b = wire.AppendList(wire.AppendInt(append(b, h.genesisHash[:]...), h.time), h.cut)
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, h.floor), h.resets), h.withdrawals)
	b = append(b, h.notesHash[:]...)
	b = wire.AppendInt(wire.AppendUint(append(b, h.reviewed.account[:]...), h.reviewed.id), h.spent)
	b = h.treasury.Append(h.insurance.Append(wire.AppendInt(b, h.custody)))
	b = h.advanced.Append(wire.AppendBool(b, h.unsettled))
	b = wire.AppendUint(wire.AppendUint(b, h.planningBlocks), h.listOverdue)
	b = wire.AppendInt(wire.AppendInt(b, h.pausedUntil), h.outflow)
	b = wire.AppendBool(b, h.shutOut)
	if h.protocol >= genesis.Protocol2 {
		b = h.roll.append(b)
	}
	if h.protocol >= genesis.Protocol3 {
		b = wire.AppendInt(wire.AppendUint(b, h.farTarget), h.resetAt)
		b = wire.AppendList(b, h.pauses)
	}
	if h.protocol >= genesis.Protocol4 {
		b = wire.AppendUint(wire.AppendInt(b, h.protocol4From), h.graceClock)
		b = h.snapshots.append(b)
	}
	if h.protocol >= genesis.Protocol5 {
		b = h.refunds.Append(wire.AppendInt(b, h.epoch))
	}
	b = h.mode.Append(h.budget.Append(b), h.hasFloors())
	for i := range h.markets {
		b = h.markets[i].append(b)
	}
	return b
}

// read decodes what follows the protocol and the charter, whose terms are g.
func (h *head) read(r *wire.Reader, g *genesis.Genesis) {
	if r.Fill(h.genesisHash[:]); h.genesisHash != g.Hash() {
		r.Fail("the ledger belongs to another genesis")
	}
	lanes := len(g.Founding().Validators) + h.charters.SeatsAdded()
	h.genesis, h.time, h.cut = g, wire.Int[unit.Time](r), wire.List[block.Tip](r, lanes)
	h.floor, h.resets, h.withdrawals = wire.Uint[unit.ID](r), wire.Uint[uint64](r), wire.Uint[uint64](r)
	r.Fill(h.notesHash[:])
	r.Fill(h.reviewed.account[:])
	h.reviewed.id, h.spent = wire.Uint[unit.ID](r), wire.Int[unit.Time](r)
	h.custody, h.insurance, h.treasury = wire.Int[unit.Micros](r), wide.Read(r), wide.Read(r)
	h.unsettled = r.Bool()
	h.advanced = wide.Read(r)
	h.planningBlocks = wire.Uint[uint32](r)
	if h.planningBlocks > 0 {
		h.plan = new(sharedPlan)
	}
	h.listOverdue = wire.Uint[uint32](r)
	h.pausedUntil = wire.Int[unit.Time](r)
	h.outflow = wire.Int[unit.Micros](r)
	h.shutOut = r.Bool()
	if h.protocol >= genesis.Protocol2 {
		h.roll = readRoll(r)
	}
	if h.protocol >= genesis.Protocol3 {
		h.farTarget, h.resetAt = wire.Uint[unit.ID](r), wire.Int[unit.Time](r)
		h.pauses = wire.List[pause](r, maxPauses)
	}
	if h.protocol >= genesis.Protocol4 {
		h.protocol4From, h.graceClock = wire.Int[unit.Time](r), wire.Uint[uint32](r)
		h.snapshots.read(r, lanes)
	}
	if h.protocol >= genesis.Protocol5 {
		h.epoch = wire.Int[unit.Time](r)
		h.refunds.Read(r)
	}
	h.budget = budget.Read(r, lanes)
	h.mode = budget.ReadMode(r, h.hasFloors())
	h.markets = make([]market, len(g.Markets))
	for i := range h.markets {
		h.markets[i].read(r, &g.Markets[i])
	}
}
