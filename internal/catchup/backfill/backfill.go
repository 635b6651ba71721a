// Package backfill gets from peers all that a node should keep of past blocks and has missed, and gives the same to others.
package backfill

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// lookEvery is how often a node that lacks nothing looks for what its book has skipped since.
	lookEvery = 250 * time.Millisecond
	// askAgainAfter is when peers are asked again for a block or a receipt that none of them had.
	askAgainAfter = 30 * time.Second
	// storeRest is how long work is put off that needs a cold store which is down. Each try may take seconds from the rest.
	storeRest = 5 * time.Second
	// slowPage is the time from which a peer must rest after a page.
	slowPage = time.Second
	// receiptsRest is how many times as long as a page of receipts took they wait, while blocks are coming.
	// Each receipt needs its own headers, and blocks bring their receipts with none.
	receiptsRest = 4
	// noteEvery is how many items lie between two notes on the disk of how far a part has been sought.
	noteEvery = 1024
	// maxLooked bounds how many heights are looked at in the archive before the other parts have a turn.
	maxLooked = 4096
)

var pageTerms = peering.Terms{LeastPatience: slowPage, MostPatience: slowPage}

// Verify checks a block's commit; see engine.Engine.Verify.
type Verify func(commit []byte) (d engine.Decided, txsRoot []byte, err error)

// Backfill fetches all that this node should keep and has missed, newest first and in the background, and serves
// the same to others. That is every part of the blocks that a jump passed over, and what its book has skipped.
//
// A block's header proves each of its parts, and later headers prove that (ties.go), so any one peer will do as their source.
// The exceptions are the terms and
// endings of a block of protocol 1. As with the book itself, those are believed once validators with over a third of
// the power have given the same hash. An observer cannot weigh its upstreams, so it needs those hashes signed (signed_hashes.go).
type Backfill struct {
	*pager
	// These say where else the past may be had (rescue.go). Each may be nil.
	HasCopies  func() bool
	OpenCopies func() []Copy
	Followers  func() []Follower
	// AskValidators, if set, is vouch.Service.Ask. It gives the hashes of blocks to which no headers lead.
	AskValidators func(ctx context.Context, question []byte) (answer []byte, wasHeard bool)
	// Imported, if set, gives the hashes that the operator has vouched for.
	Imported func() map[unit.Height]unit.Hash
	// IsVacant, if set, reports whether an observer has found no parent for one of its places.
	IsVacant func(unit.Validator) bool
	// ScarceUpTo, if set, is the height up to which few peers say that they have the blocks, or 0. It only changes the order of fetching.
	ScarceUpTo func() unit.Height

	peers    int
	loaded   voter.Head // the ledger that was on the disk at the start
	verify   Verify
	ranking  *peering.Ranking
	searches []*search // each depends only on those before it
	status   *watch.Value[Status]
	agent    *hashAgent    // only a validator's
	gathered chan gathered // only an observer's

	retired     archive.Retirements // nil if the validators never change
	headersTurn unit.Validator      // who was last asked for headers
	traced      *handover.Lineage   // of one of the node's own blocks, or nil; see lineageFor
	untied      []Untied
	receiptPass receiptPass
	rescue      rescue
	refetch     refetch
	checkOldAt  time.Time   // when to try checkOldBlocks again; zero once it has succeeded
	unreadFrom  unit.Height // the lowest height that was passed over since the cold store had lost its record, or 0

	askAgainAfter time.Duration // the constant, except in tests
}

// A search finds the missing items of one part. It goes in passes, each down through the numbers that are new.
type search struct {
	part      archive.Part
	isRefetch bool           // It is for what the cold store has lost, and has no other field set: see refetch.go.
	turn      unit.Validator // who was asked last
	// leader is the search of the part on which this one builds, if both come from the book. This one follows close behind it,
	// so that the newest heights become whole first. Those are the ones that no copy, store or stopped node has.
	leader     *search
	restsUntil time.Time // The cold store was down for its next item; or see receiptsRest.

	soughtTo uint64 // The passes that have ended came up to this.
	top      uint64 // of the pass in hand
	next     uint64 // The pass has come down to this.
	toNote   uint64 // An earlier soughtTo. It is noted on the disk late, so that the items are surely there first.
	givenUp  uint64 // the greatest height whose item was needed and could not be had

	// answers has, for items from next downwards, the hash that each peer gave. It is zero if the peer lacks the item.
	answers answers
	// vouched is the same by validator. It is that very map unless this node is an observer, whose peers are its upstreams.
	vouched answers
	// lackers has, for endings, the peers that have said that they lack an item. They may still know its hash.
	lackers   map[uint64]map[unit.Validator]bool
	goneSince time.Time               // zero unless no peer has the next item, and it is one that is never given up
	asked     map[unit.Validator]bool // about the next item, whether or not they have answered
	wasPutOff bool                    // Some peer has answered that it cannot give that item now.
	sweep     *sweep                  // nil unless every peer has been asked about that item in vain
}

var searchOrder = []archive.Part{archive.Receipts, archive.Blocks, archive.Records, archive.Statements, archive.Terms, archive.Endings}

// New registers its messages with the meshes, which must not have started.
func New(node peering.Node, a *archive.Archive, txs archive.TxsSource, peers int) *Backfill {
	b := &Backfill{pager: newPager(node, a, txs, peers), peers: peers, loaded: node.Head.Load(), status: watch.New(Status{})}
	b.askAgainAfter = askAgainAfter
	if node.Seats != nil {
		b.retired = node.Seats
	}
	b.expectReceiptPass()
	b.ranking = peering.NewRanking(pageTerms)
	for _, part := range searchOrder {
		s := &search{
			part: part, turn: unit.Validator(rand.IntN(b.peerCount())),
			answers: answers{}, vouched: answers{}, asked: map[unit.Validator]bool{},
			lackers: map[uint64]map[unit.Validator]bool{},
		}
		if !b.isObserver() {
			s.vouched = s.answers
		}
		if isCheckedByHash(part) {
			s.leader = b.searches[len(b.searches)-1]
		}
		b.searches = append(b.searches, s)
	}
	if b.isObserver() {
		b.gathered = make(chan gathered, 1)
		node.Orders.Handle(mesh.KindHashes, mesh.Decoded(b.onGathered))
	} else {
		b.agent = newHashAgent(b.pager)
	}
	return b
}

func comesFromTheBook(part archive.Part) bool {
	return part == archive.Statements || isCheckedByHash(part)
}

func isCheckedByHash(part archive.Part) bool { return part == archive.Terms || part == archive.Endings }

func neverGivenUp(part archive.Part) bool { return part == archive.Receipts || part == archive.Blocks }

func (b *Backfill) isObserver() bool { return int(b.Self) >= b.peers }

// peerCount is how many numbers are in use. A validator has room for more.
func (b *Backfill) peerCount() int {
	return cmp.Or(len(b.peerSeats()), b.peers)
}

// peerSeats is nil unless the peers are seats that can change.
func (b *Backfill) peerSeats() genesis.Validators {
	if b.isObserver() || b.Seats == nil {
		return nil
	}
	return b.Sitting()
}

// sources lists the peers that are asked, and waited for. A seat with no power is one only while it is connected.
func (b *Backfill) sources() (peers []unit.Validator) {
	seats := b.peerSeats()
	for peer := range unit.Validator(cmp.Or(len(seats), b.peers)) {
		if peer != b.Self && (seats == nil || seats[peer].Power > 0 || b.Control.Connected(int(peer))) {
			peers = append(peers, peer)
		}
	}
	if b.IsVacant != nil {
		if filled := slices.DeleteFunc(slices.Clone(peers), b.IsVacant); len(filled) > 0 { // With nobody to ask, nothing is known to be gone.
			return filled
		}
	}
	return peers
}

// Status is safe for concurrent use.
func (b *Backfill) Status() Status { return b.status.Load() }

// Fill works until ctx ends or the disk fails.
func (b *Backfill) Fill(ctx context.Context, verify Verify) (err error) {
	b.verify = verify
	if err := b.checkOldBlocks(ctx); err != nil {
		return err
	}
	for _, s := range b.searches {
		s.soughtTo, err = b.archive.SoughtTo(s.part)
		if err != nil {
			return err
		}
		s.top, s.next, s.toNote = s.soughtTo, s.soughtTo, s.soughtTo
		if s.givenUp, err = b.archive.LastForgone(s.part, uint64(b.lastToSeek())); err != nil {
			return err
		}
		b.rescue.isOwed = b.rescue.isOwed || s.givenUp != 0
	}
	defer b.endRound()
	if err := b.takeFromCopies(ctx); err != nil {
		return err
	}
	b.serving.Store(true)
	defer b.serving.Store(false)
	for ctx.Err() == nil {
		if !b.checkOldAt.IsZero() && time.Now().After(b.checkOldAt) {
			if err := b.checkOldBlocks(ctx); err != nil {
				return err
			}
		}
		due, err := b.look(b.loaded.State.Withdrawals(), b.lastToSeek()) // Later blocks bring their own receipts.
		if err != nil {
			return err
		}
		isBusy := b.traceAhead(ctx) || len(due) > 0
		if !isBusy {
			if isBusy, err = b.traceReceipts(ctx); err != nil {
				return err
			}
		}
		b.beginScarceRound()
		for _, s := range slices.DeleteFunc(due, b.yieldsToRescue) {
			if err := b.ask(ctx, s); err != nil && !errors.Is(err, coldstore.ErrUnavailable) { // The next look meets that too.
				return err
			}
		}
		isRescuing, err := b.rescueSome(ctx)
		if err != nil {
			return err
		}
		isRefetching, err := b.refetchSome(ctx)
		if err != nil {
			return err
		}
		if !isBusy && !isRescuing && !isRefetching {
			_ = watch.Sleep(ctx, lookEvery) // The loop ends if ctx has.
		}
	}
	return ctx.Err()
}

// checkOldBlocks finds those that lack their transactions. Nothing else waits for it if the cold store is down.
func (b *Backfill) checkOldBlocks(ctx context.Context) error {
	err := b.archive.MakeGapOfLacking(ctx, b.lacksTxs)
	if b.checkOldAt = (time.Time{}); coldstore.IsDown(err) {
		b.checkOldAt = time.Now().Add(storeRest)
		return nil
	}
	return err
}

// lastToSeek is the newest height of which anything is sought. The book may yet follow later ones.
func (b *Backfill) lastToSeek() unit.Height { return max(b.loaded.Height, b.archive.BookHeight()) }

func (b *Backfill) searchFor(part archive.Part) *search {
	return b.searches[slices.Index(searchOrder, part)]
}

func (b *Backfill) lacksTxs(h unit.Height) bool {
	_, err := b.txs(h)
	return errors.Is(err, archive.ErrNoTxs) || refusal.CodeOf(err) == refusal.NotKept
}

// look moves each search on to the next item that it lacks, and returns those for which a peer is to be asked.
func (b *Backfill) look(lastWithdrawal uint64, lastHeight unit.Height) (due []*search, err error) {
	b.reopenUnread()
	status := Status{Begun: true, LookedTo: lastHeight, AwaitsStore: !b.checkOldAt.IsZero()}
	last := uint64(lastHeight)
	awaitsBlocks := false
	var goneUpTo uint64
	for _, s := range b.searches {
		var ready bool
		switch s.part {
		case archive.Receipts:
			ready, err = b.lookForReceipt(s, lastWithdrawal)
		case archive.Blocks:
			ready, err = b.lookForBlock(s)
			awaitsBlocks = ready && s.sweep == nil
			goneUpTo = s.goneUpTo()
			if awaitsBlocks && time.Now().Before(b.searchFor(archive.Receipts).restsUntil) {
				due = nil
			}
		case archive.Records:
			ready, err = b.lookForRecords(s, goneUpTo)
		default:
			ready, err = b.lookThroughHeights(s, last, awaitsBlocks)
			last = s.top
			status.LookedTo = min(status.LookedTo, unit.Height(s.soughtTo)) // A pass may have begun well below lastHeight.
		}
		if err != nil {
			return nil, err
		}
		s.answers.forgetAbove(s.next)
		s.vouched.forgetAbove(s.next)
		maps.DeleteFunc(s.lackers, func(number uint64, _ map[unit.Validator]bool) bool { return number > s.next })
		status.add(s, b.archive.KeptFrom())
		if ready {
			due = append(due, s)
		}
	}
	if p := &b.receiptPass; p.isAwaited {
		status.Fetching = append(status.Fetching, Lack{archive.Headers, uint64(p.from)})
	}
	status.Untied, status.LostInVain = b.stillUntied(), b.refetch.sought
	status.Rescuing = b.rescue.review(b.Status(), status)
	status.IsStuck = b.rescue.wasInVain && len(status.Fetching) > 0
	b.status.Store(status)
	return due, nil
}

func (b *Backfill) lookForReceipt(s *search, last uint64) (ready bool, err error) {
	if s.top < last {
		s.top, s.next = last, last
	}
	if s.next <= s.soughtTo {
		return false, nil
	}
	lacking, err := b.archive.LackingReceipt(s.soughtTo+1, s.next)
	if err != nil {
		return false, err
	}
	if lacking == 0 {
		s.soughtTo = s.top
		s.forgetFailures()
		return false, b.archive.SetSoughtTo(s.part, s.top)
	}
	return b.insistOn(s, lacking), nil
}

func (b *Backfill) lookForBlock(s *search) (ready bool, err error) {
	gap, found, err := b.archive.Gap()
	if err != nil {
		return false, err
	}
	if !found {
		if s.next > 0 {
			b.Logger.Info("fetched the blocks that were jumped over")
		}
		s.soughtTo, s.next = 0, 0
		s.forgetFailures()
		return false, nil
	}
	s.soughtTo = uint64(max(gap.From, b.archive.KeptFrom()) - 1)
	return b.insistOn(s, uint64(gap.To)), nil
}

// insistOn makes an item the next, and reports whether to ask for it now. If no peer has it, all are asked again later.
func (b *Backfill) insistOn(s *search, number uint64) bool {
	if s.next != number {
		s.next = number
		s.forgetFailures()
	}
	isGone := b.hopeless(s, number)
	if s.sweep == nil && (isGone || b.hasAskedInVain(s)) {
		b.beginSweep(s, number-1)
	}
	if isGone {
		clear(s.answers)
		s.goneSince = time.Now()
	}
	return s.isSweeping() || b.mayAskForNext(s)
}

// forgetFailures is called once a search has got the item on which it insisted.
func (s *search) forgetFailures() {
	s.goneSince = time.Time{}
	s.sweep, s.wasPutOff = nil, false
	clear(s.asked)
}

func (b *Backfill) mayAskForNext(s *search) bool {
	if s.part == archive.Records {
		return false // That search is nothing but sweeps.
	}
	return s.goneSince.IsZero() || time.Since(s.goneSince) > b.askAgainAfter
}

// hasAskedInVain reports whether some peer lacks a search's next item or cannot give it now, and no other has given it in its turn.
func (b *Backfill) hasAskedInVain(s *search) bool {
	for _, peer := range b.sources() {
		if !s.asked[peer] {
			return false
		}
	}
	return s.wasPutOff || len(s.answers[s.next]) > 0
}

// lookThroughHeights passes over the items that are here, are not needed or cannot be had.
func (b *Backfill) lookThroughHeights(s *search, last uint64, awaitsBlocks bool) (ready bool, err error) {
	if s.next <= s.soughtTo && last > s.soughtTo {
		s.top, s.next = last, last
	}
	ready, forgone, err := b.passOver(s, awaitsBlocks)
	if err := errors.Join(err, b.forgo(s, forgone)); err != nil || s.next > s.soughtTo {
		return ready, err
	}
	s.soughtTo = s.top
	if s.soughtTo >= s.toNote+noteEvery {
		err = b.archive.SetSoughtTo(s.part, b.belowUnread(s.toNote))
		s.toNote = s.soughtTo
	}
	return false, err
}

// passOver moves a search's pass down, at most to its end. It returns the heights of the items that cannot be had.
func (b *Backfill) passOver(s *search, awaitsBlocks bool) (ready bool, forgone []uint64, err error) {
	for looked := 0; s.next > s.soughtTo; looked++ {
		if looked == maxLooked || s.awaitsLeader() || time.Now().Before(s.restsUntil) {
			return false, forgone, nil
		}
		need, err := b.needOf(s.part, unit.Height(s.next))
		switch {
		case coldstore.IsDown(err):
			s.restsUntil = time.Now().Add(storeRest)
		case err != nil:
			return false, forgone, err
		case need == lacksRecord && awaitsBlocks:
			return false, forgone, nil
		case need == lacksRecord:
			s.next, err = b.belowGap(s.next)
			if err != nil {
				return false, forgone, err
			}
		case need == tooOld:
			s.next = s.soughtTo
		case need == lacksItem && !b.hopeless(s, s.next):
			return true, forgone, nil
		case need == lacksItem:
			forgone = append(forgone, s.next)
			s.next--
		default:
			s.next--
		}
	}
	return false, forgone, nil
}

func (s *search) awaitsLeader() bool { return s.leader != nil && !s.leader.hasPassed(s.next) }

// belowGap is the next height to look at below a block that has no record, or 0 if that block has been pruned.
// It is just below the block's gap, unless the gap has records lower down.
func (b *Backfill) belowGap(height uint64) (uint64, error) {
	gap, found, err := b.archive.GapUpTo(unit.Height(height))
	if err != nil || !found || uint64(gap.To) < height {
		return 0, err
	}
	recorded, err := b.archive.LastHeld(archive.Records, height-1)
	return max(uint64(gap.From)-1, recorded), err
}

// A need is how one height stands, for a part that comes from the book.
type need uint8

const (
	nothingToFetch need = iota
	lacksItem
	lacksRecord // So it is not known whether the block has an item.
	tooOld      // to be kept, as are all below it
)

func (b *Backfill) needOf(part archive.Part, h unit.Height) (need, error) {
	if h < b.archive.KeptFrom() {
		return tooOld, nil
	}
	held, err := b.archive.Holds(part, h)
	if held || err != nil && !errors.Is(err, coldstore.ErrLost) {
		return nothingToFetch, err
	}
	record, err := b.archive.Block(h)
	if _, notKept := errors.AsType[*archive.NotKeptError](err); notKept {
		return lacksRecord, nil
	} else if errors.Is(err, archive.ErrNotYet) { // The disk has outcomes of blocks that are still to be applied again.
		return nothingToFetch, nil
	} else if errors.Is(err, coldstore.ErrLost) { // Nothing could be checked without the record.
		return nothingToFetch, b.noteUnread(h)
	} else if err != nil {
		return nothingToFetch, err
	}
	switch {
	case b.isTooOld(part, record):
		return tooOld, nil
	case !hasItem(part, record):
		return nothingToFetch, nil
	case part == archive.Terms && b.lacksOutcomes(record):
		return nothingToFetch, nil // Terms are of no use without their outcomes, which nobody had.
	}
	return lacksItem, nil
}

func (b *Backfill) lacksOutcomes(record *archive.Record) bool {
	return record.Header.Statements.Count > 0 && !b.archive.HasOutcomes(record.Height)
}

// hasItem reports whether a block has anything to fetch of a part that comes from the book.
// Changes of depth come with the terms, and the header of a block with no outcomes does not rule them out.
func hasItem(part archive.Part, record *archive.Record) bool {
	if part == archive.Terms {
		return !record.NeedsNoBook()
	}
	return record.Header.Statements.Count > 0
}

// isTooOld reports whether a block's item of a part that comes from the book is no longer to be kept.
func (b *Backfill) isTooOld(part archive.Part, record *archive.Record) bool {
	age := (b.Head.Load().State.Time() - record.Time).Duration()
	return part != archive.Endings && age > b.archive.KeepOutcomes()
}

// ask puts a search's question to the peer whose turn it is, and stores what is true of the answer.
func (b *Backfill) ask(ctx context.Context, s *search) error {
	if s.isSweeping() {
		// The two take turns, since a silent peer can make either last for ever.
		s.sweep.wentLast = !s.sweep.wentLast || !b.mayAskForNext(s)
		if s.sweep.wentLast {
			return b.sweep(ctx, s)
		}
	}
	peer, found := b.nextPeer(s, time.Now())
	if !found {
		return watch.Sleep(ctx, pageGap)
	}
	_, hashIsKnown := b.trueHash(s, s.next)
	g := getPage{Part: s.part, Hashes: isCheckedByHash(s.part) && !hashIsKnown, From: s.soughtTo + 1, To: s.next}
	began := time.Now()
	if g.Hashes && b.isObserver() {
		b.askValidators(ctx, s, peer, g)
		b.restIfSlow(peer, began, time.Now())
		return nil
	}
	items, answered := b.fetch(ctx, peer, g)
	b.restIfSlow(peer, began, time.Now())
	s.asked[peer] = true
	if !answered {
		return nil
	}
	items = items[:min(uint64(len(items)), g.To-g.From+1)]
	if len(items) == 0 {
		s.wasPutOff = true
		return nil // The peer cannot tell yet, and is asked again in its turn.
	}
	for i, item := range items {
		number := g.To - uint64(i)
		switch {
		case g.Hashes:
			s.hear(peer, number, item)
		case len(item) == 0:
			s.hearOfLack(peer, number)
		}
	}
	if g.Hashes {
		return nil
	}
	err := b.store(ctx, s, s.next, items, b.peerSource(peer))
	if s.part == archive.Receipts {
		s.restsUntil = time.Now().Add(receiptsRest * time.Since(began))
	}
	if !errors.Is(err, errFalseHistory) {
		return err
	}
	if _, isUntied := errors.AsType[untiedError](err); !isUntied {
		b.Logger.Warn("a peer sent false history", "validator", peer, "part", s.part, "err", err)
	}
	s.hear(peer, s.next, nil)
	return nil
}

// nextPeer moves a search's turn on to a peer that is not resting.
func (b *Backfill) nextPeer(s *search, now time.Time) (_ unit.Validator, found bool) {
	s.turn, found = b.ranking.NextInTurn(b.sources(), s.turn, now)
	return s.turn, found
}

func (b *Backfill) restIfSlow(peer unit.Validator, began, ended time.Time) {
	b.ranking.Of(peer).TookTurn(began, ended, len(b.sources())-1)
}
