package backfill

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// pastBlocks is the length of the chain that a newcomer has jumped over.
const pastBlocks = 12

// A past is a chain in which each block has a fill, a transfer and a withdrawal, and four validators.
// The last is a newcomer, which has only the newest ledger.
type past struct {
	*solo.Chain
	t        *testing.T
	net      *meshtest.Network
	peers    map[int]*mesh.Mesh // those that are up
	mu       sync.Mutex
	archives []*archive.Archive // of those that serve
	newcomer *archive.Archive
}

func newPast(t *testing.T, options archive.Options) *past { return newUpgradedPast(t, options, 0) }

// newProtocol1Past has only blocks that commit to no terms or finished orders.
func newProtocol1Past(t *testing.T, options archive.Options) *past {
	return newUpgradedPast(t, options, 2*pastBlocks)
}

// newUpgradedPast has blocks of protocol 2 from that height on.
func newUpgradedPast(t *testing.T, options archive.Options, upgrade unit.Height) *past {
	t.Parallel()
	p := newChain(t, upgrade)
	p.net, p.peers, p.newcomer = meshtest.New(t, 4), map[int]*mesh.Mesh{}, p.jumped(options)
	return p
}

// newChain is a past with no network and no newcomer.
func newChain(t *testing.T, upgrade unit.Height) *past {
	g := testkit.Genesis(1, 1, "ana", "ben")
	g.Upgrade.Height = upgrade
	p := &past{Chain: solo.New(t, g), t: t}
	p.trade()
	return p
}

func (p *past) trade() {
	for range pastBlocks {
		state, height := p.Ledger()
		p.Pass(unit.Second)
		if height == 0 {
			state = p.Commit().State   // It sets the chain's clock.
			p.Pass(unit.Second / 1000) // Virtual time stands still, and the next block's IDs must not meet this one's.
		}
		order := envelope.Order{Side: unit.Sell, Price: 100_000, Size: 2, Expiry: 1000}
		sell := testkit.Sign(testkit.Key("ana"), unit.ID(state.Time()), testkit.Place(order),
			envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: unit.USD, Destination: "bank"}},
			envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Amount: unit.USD, Address: testkit.Address("ben")}})
		order.Side = unit.Buy
		if r := p.Commit(sell, testkit.Sign(testkit.Key("ben"), unit.ID(state.Time()), testkit.Place(order))); len(r.Fills) != 1 || len(r.Withdrawals) != 1 {
			p.t.Fatalf("the test's block has %d fills and %d withdrawals", len(r.Fills), len(r.Withdrawals))
		}
	}
}

// jumped is an archive that has only the newest ledger.
func (p *past) jumped(options archive.Options) *archive.Archive {
	options.FS = cmp.Or[vfs.FS](options.FS, vfs.NewMem())
	state, height := p.Ledger()
	a := p.open(options)
	if err := errors.Join(a.Jump(state, height), a.Close()); err != nil {
		p.t.Fatal(err)
	}
	return p.open(options)
}

func (p *past) open(options archive.Options) *archive.Archive {
	a, err := archive.Open("data", options)
	if err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() { _ = a.Close() })
	return a
}

func (p *past) config(v int, m *mesh.Mesh) peering.Node {
	state, height := p.Ledger()
	g := testkit.Genesis(4, 1)
	g.Upgrade.Height = p.Genesis.Upgrade.Height
	return peering.Node{
		Genesis: g, Self: unit.Validator(v), Control: m, Orders: m,
		Head: watch.New(voter.Head{Height: height, State: state}), Logger: slog.New(slog.DiscardHandler),
	}
}

// serve has a validator give from an archive.
func (p *past) serve(v int, a *archive.Archive, txs archive.TxsSource) {
	m := p.net.Listen(v)
	newPager(p.config(v, m), a, txs, 4).serving.Store(true)
	m.Start()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.peers[v], p.archives = m, append(p.archives, a)
}

// lie has a validator change one byte of each item.
func (p *past) lie(v int) {
	m, asked := p.net.Listen(v), 0
	m.Handle(mesh.KindGetPage, mesh.Decoded(func(from unit.Validator, g *getPage) {
		asked++
		items := pageOf(p.Archive, p.Txs, &getPage{Part: g.Part, From: g.From, To: g.To})
		for i := range items {
			items[i] = slices.Clone(items[i])
			items[i][len(items[i])-1] ^= byte(1 + asked%2)
		}
		m.Send(int(from), mesh.KindPage, (&piece{getPage: *g, Bytes: items.Append(nil)}).Append(nil))
	}))
	m.Start()
	p.peers[v] = m
}

// deny has a validator say at once that it lacks whatever it is asked for.
func (p *past) deny(v int) {
	m := p.net.Listen(v)
	m.Handle(mesh.KindGetPage, mesh.Decoded(func(from unit.Validator, g *getPage) {
		nothing := make(page, g.To-g.From+1)
		m.Send(int(from), mesh.KindPage, (&piece{getPage: *g, Bytes: nothing.Append(nil)}).Append(nil))
	}))
	m.Start()
	p.peers[v] = m
}

func (p *past) verify() Verify {
	key := p.Genesis.Validators[0].Key
	return engine.NewCommits(testkit.ChainID, []engine.Validator{{PubKey: key[:], Power: 1}}).Verify
}

// join starts the newcomer's mesh, and waits until no answer would be lost for want of a connection.
func (p *past) join(m *mesh.Mesh) {
	m.Start()
	for v, peer := range p.peers {
		meshtest.Eventually(p.t, "a connection", func() bool { return m.Connected(v) && peer.Connected(3) })
	}
}

// fill starts the newcomer's backfill.
func (p *past) fill() *Backfill {
	m := p.net.Listen(3)
	b := New(p.config(3, m), p.newcomer, p.newcomerTxs, 4)
	p.run(b, m)
	return b
}

// vouchedBy answers as package vouch does: if two of the four validators agree. An archive may be nil.
func vouchedBy(g *genesis.Genesis, peers func() []*archive.Archive) func(context.Context, []byte) ([]byte, bool) {
	return func(ctx context.Context, question []byte) ([]byte, bool) {
		height, given := wire.Uint[unit.Height](wire.NewReader(question[1:])), map[string]bool{}
		for _, a := range slices.DeleteFunc(slices.Clone(peers()), func(a *archive.Archive) bool { return a == nil }) {
			answer := AnswerDigests(ctx, g, a, question)
			item, _ := a.Export(archive.Records, uint64(height), nil) // These archives have no ledger, so HashOf finds no block.
			if record, err := archive.DecodeBlock(archive.Records, height, item); err == nil && question[0] == block.AboutHash {
				header, _ := handover.ParseHeader(testkit.ChainID, record.Commit)
				answer = header.Hash()
			}
			if answer != nil && given[string(answer)] {
				return answer, true
			}
			given[string(answer)] = true
		}
		return nil, true
	}
}

func (b *Backfill) searchFor(part archive.Part) *search {
	return b.searches[slices.IndexFunc(b.searches, func(s *search) bool { return s.part == part })]
}

func (p *past) run(b *Backfill, m *mesh.Mesh) {
	b.AskValidators = vouchedBy(p.Genesis, func() []*archive.Archive {
		p.mu.Lock()
		defer p.mu.Unlock()
		return slices.Clone(p.archives)
	})
	p.join(m)
	var filling sync.WaitGroup
	filling.Go(func() {
		if err := b.Fill(p.t.Context(), p.verify()); !errors.Is(err, context.Canceled) {
			p.t.Errorf("the backfill ended with %v", err)
		}
	})
	p.t.Cleanup(filling.Wait)
}

func (p *past) newcomerTxs(h unit.Height) ([][]byte, error) {
	record, err := p.newcomer.Block(h)
	if err != nil {
		return nil, err
	}
	return p.newcomer.Txs(record)
}

func (p *past) awaitEnd(b *Backfill) Status {
	meshtest.Eventually(p.t, "the backfill to end", func() bool { return b.Status().Begun && len(b.Status().Fetching) == 0 })
	return b.Status()
}

// has reports whether the newcomer has an item, and fails the test if that is a false one.
func (p *past) has(part archive.Part, number uint64) bool {
	got, _ := p.newcomer.Export(part, number, p.newcomerTxs)
	want, err := p.Archive.Export(part, number, p.Txs)
	if err != nil || got != nil && !bytes.Equal(got, want) {
		p.t.Fatalf("of the %v, it has a false one at %d (%v)", part, number, err)
	}
	return got != nil
}

func (p *past) mustHave(from uint64, parts ...archive.Part) {
	p.t.Helper()
	for _, part := range parts {
		for number := from; number <= pastBlocks; number++ {
			if !p.has(part, number) {
				p.t.Errorf("of the %v, it lacks %d", part, number)
			}
		}
	}
}

func TestANewcomerGetsEveryPartOfThePastBesideALiar(t *testing.T) {
	p := newUpgradedPast(t, archive.Options{}, pastBlocks/2)
	p.lie(0)
	p.serve(1, p.Archive, p.Txs)
	p.serve(2, p.Archive, p.Txs)
	if gone := p.awaitEnd(p.fill()).Gone; gone != nil {
		t.Errorf("it has given up on %v", gone)
	}
	p.mustHave(1, archive.Receipts, archive.Blocks)
	p.mustHave(2, archive.Statements, archive.Terms, archive.Endings) // The first block has no outcomes.
}

// One honest copy is enough for what a commit proves. The backfill is unfinished while a peer that is down may have more.
func TestWhatNoCommitProvesIsNotTakenFromOnePeer(t *testing.T) {
	p := newProtocol1Past(t, archive.Options{})
	p.lie(0)
	p.serve(1, p.Archive, p.Txs)
	b := p.fill()
	meshtest.Eventually(t, "all but the terms", func() bool {
		return slices.Equal(b.Status().Fetching, []Lack{{archive.Terms, pastBlocks + 1}, {archive.Endings, pastBlocks + 1}})
	})
	p.mustHave(2, archive.Receipts, archive.Blocks, archive.Statements)
	if p.has(archive.Terms, pastBlocks) {
		t.Error("it took terms on one peer's word")
	}
	p.serve(2, p.Archive, p.Txs)
	p.awaitEnd(b)
	p.mustHave(2, archive.Terms, archive.Endings)
}

// A peer's book trails under load, and while it is replayed after a restart. With the liar's denial, that peer's
// "I lack it" would leave too few to vouch, and the newcomer would say that it is whole.
func TestNothingIsGivenUpBecauseAPeersBookTrails(t *testing.T) {
	p := newProtocol1Past(t, archive.Options{})
	p.deny(0)
	p.serve(1, p.Archive, p.Txs)
	trailing := p.open(archive.Options{FS: vfs.NewMem()})
	p.serve(2, trailing, p.Txs)
	b := p.fill()
	meshtest.Eventually(t, "all else", func() bool { return p.has(archive.Statements, 2) })

	for height := range unit.Height(pastBlocks + 1) {
		record, err := p.Archive.Block(height + 1)
		if err != nil {
			t.Fatal(err)
		}
		book, err := p.Archive.Book(record)
		if err != nil {
			t.Fatal(err)
		}
		trailing.PublishBook(book.Height, book.Statements, book.Terms, book.Depth)
	}
	p.awaitEnd(b)
	p.mustHave(2, archive.Terms, archive.Endings)
}

func TestReceiptsAreFetchedWhateverKeepBlocksIs(t *testing.T) {
	p := newPast(t, archive.Options{KeepBlocks: 3})
	for v := range 3 {
		p.serve(v, p.Archive, p.Txs)
	}
	p.awaitEnd(p.fill())
	p.mustHave(1, archive.Receipts)
	if p.has(archive.Blocks, 2) {
		t.Error("it fetched a block that it is not to keep")
	}
}

func TestOrdersThatFilledAreFetchedAfterTheirOutcomesHaveGrownOld(t *testing.T) {
	p := newPast(t, archive.Options{KeepOutcomes: (3 * unit.Second).Duration()})
	for v := range 3 {
		p.serve(v, p.Archive, p.Txs)
	}
	p.awaitEnd(p.fill())
	p.mustHave(2, archive.Endings)
}

// withOneKeeper has one peer give all of the past, and two say that they have none of it.
func (p *past) withOneKeeper() Status {
	p.serve(0, p.Archive, p.Txs)
	p.deny(1)
	p.deny(2)
	return p.awaitAllSought(p.fill())
}

// servePruned has a validator give from an archive that had the past's finished orders, and has pruned them.
func (p *past) servePruned(v int) {
	a := p.jumped(archive.Options{KeepBlocks: 1, KeepOutcomes: time.Millisecond})
	endings := map[unit.Height][]byte{}
	for h := unit.Height(1); h <= pastBlocks+1; h++ {
		endings[h], _ = p.Archive.Export(archive.Endings, uint64(h), nil)
	}
	if err := a.FillEndings(endings); err != nil {
		p.t.Fatal(err)
	}
	a.PublishBook(pastBlocks+2, nil, nil, nil)
	meshtest.Eventually(p.t, "the finished orders to be pruned", func() bool {
		err := a.SyncBooks() // The archive prunes as it writes.
		item, _ := a.Export(archive.Endings, pastBlocks, nil)
		return err == nil && item == nil
	})
	p.serve(v, a, p.Txs)
}

// Bug 222. The search begins with any peer, and one that is asked for the orders themselves must not lose its say.
func TestFinishedOrdersThatPruningPeersVouchForAreFetched(t *testing.T) {
	for first := range 3 {
		t.Run("", func(t *testing.T) {
			p := newProtocol1Past(t, archive.Options{KeepOutcomes: time.Millisecond})
			p.serve(0, p.Archive, p.Txs)
			p.servePruned(1)
			p.deny(2)
			m := p.net.Listen(3)
			b := New(p.config(3, m), p.newcomer, p.newcomerTxs, 4)
			for _, s := range b.searches {
				s.turn = unit.Validator(first)
			}
			p.run(b, m)
			p.awaitAllSought(b)
			p.mustHave(2, archive.Endings)
		})
	}
}

func TestFinishedOrdersThatAllVouchForAndNoneHasAreGivenUp(t *testing.T) {
	p := newProtocol1Past(t, archive.Options{KeepOutcomes: time.Millisecond})
	m := p.net.Listen(0)
	m.Handle(mesh.KindGetPage, mesh.Decoded(func(from unit.Validator, g *getPage) {
		items := pageOf(p.Archive, p.Txs, g)
		if g.Part == archive.Endings {
			clear(items)
		}
		m.Send(int(from), mesh.KindPage, (&piece{getPage: *g, Bytes: items.Append(nil)}).Append(nil))
	}))
	m.Start()
	p.peers[0] = m
	p.servePruned(1)
	p.servePruned(2)
	if p.awaitAllSought(p.fill()).Unvouched == 0 {
		t.Error("it does not say that it has given them up")
	}
}

// Bug 222. The other peers have new disks too, and so know no hashes.
func TestFinishedOrdersThatOnePeerKeepsAreFetched(t *testing.T) {
	p := newPast(t, archive.Options{})
	p.withOneKeeper()
	p.mustHave(2, archive.Terms, archive.Endings)
}

// The liar is asked first for each part. The terms of the older blocks are no longer kept, so their endings come alone.
func TestOnePeerIsEnoughBesideALiar(t *testing.T) {
	for name, peers := range map[string]int{"for a validator": 4, "for an observer": 3} {
		t.Run(name, func(t *testing.T) {
			p := newPast(t, archive.Options{KeepOutcomes: (3 * unit.Second).Duration()})
			p.lie(0)
			p.deny(1)
			p.serve(2, p.Archive, p.Txs)
			p.awaitAllSought(p.fillFrom(peers))
			p.mustHave(pastBlocks, archive.Terms)
			p.mustHave(2, archive.Endings)
		})
	}
}

// fillFrom is fill with every search beginning at the first peer. With three peers, the newcomer is an observer.
func (p *past) fillFrom(peers int) *Backfill {
	m := p.net.Listen(3)
	b := New(p.config(3, m), p.newcomer, p.newcomerTxs, peers)
	for _, s := range b.searches {
		s.turn = unit.Validator(peers - 1)
	}
	p.run(b, m)
	return b
}

func TestAnObserverIsNotToldThatAnItemIsLackingWhileItsUpstreamSeeksIt(t *testing.T) {
	p := newPast(t, archive.Options{})
	p.newcomer.PublishBook(pastBlocks+2, nil, nil, nil)
	question := getPage{Part: archive.Endings, From: 1, To: pastBlocks}
	for soughtTo, want := range map[unit.Height]int{0: 0, pastBlocks - 1: 0, pastBlocks: pastBlocks} {
		answer, err := wire.Decode[piece](AnswerGetPage(p.newcomer, p.newcomerTxs, soughtTo, question.Append(nil)))
		if err != nil {
			t.Fatal(err)
		}
		if denials, err := wire.Decode[page](answer.Bytes); err != nil || len(*denials) != want {
			t.Errorf("having sought up to %d, it answers %v, want %d denials: %v", soughtTo, denials, want, err)
		}
	}
}

// Bug 222. The operator must learn of it before that peer's disk is replaced too.
func TestFinishedOrdersThatTooFewVouchForAreReported(t *testing.T) {
	p := newProtocol1Past(t, archive.Options{})
	if got, want := p.withOneKeeper().Unvouched, unit.Height(pastBlocks+1); got != want {
		t.Errorf("the newest block whose finished orders it has given up is %d, want %d", got, want)
	}
}

func TestNoFinishedOrdersAreReportedIfEnoughVouchForThem(t *testing.T) {
	p := newProtocol1Past(t, archive.Options{})
	p.deny(0)
	p.serve(1, p.Archive, p.Txs)
	p.serve(2, p.Archive, p.Txs)
	if height := p.awaitAllSought(p.fill()).Unvouched; height != 0 {
		t.Errorf("it says that it has given up the finished orders of block %d", height)
	}
}

func TestWhatNoPeerHasIsSaidToBeGone(t *testing.T) {
	p := newPast(t, archive.Options{})
	empty := p.open(archive.Options{FS: vfs.NewMem()})
	for v := range 3 {
		p.serve(v, empty, p.Txs)
	}
	want := []Lack{{archive.Receipts, pastBlocks}, {archive.Blocks, pastBlocks + 1}}
	if gone := p.awaitEnd(p.fill()).Gone; !slices.Equal(gone, want) {
		t.Errorf("it says that %v are gone, want %v", gone, want)
	}
}

func TestNoByteOfAFetchedBlockGoesUnchecked(t *testing.T) {
	p := newPast(t, archive.Options{})
	item, err := p.Archive.Export(archive.Blocks, pastBlocks, p.Txs)
	if err != nil {
		t.Fatal(err)
	}
	for i := range item {
		changed := slices.Clone(item)
		changed[i] ^= 1
		record, err := CheckBlock(p.verify(), archive.Blocks, pastBlocks, changed)
		if err != nil {
			continue
		}
		// The change may have been to what is taken from the commit in any case.
		if err := p.newcomer.Fill(archive.Gap{From: 1, To: pastBlocks}, []*archive.Record{record}); err != nil {
			t.Fatal(err)
		}
		if stored, _ := p.newcomer.Export(archive.Blocks, pastBlocks, p.newcomerTxs); !bytes.Equal(stored, item) {
			t.Fatalf("a change to byte %d of %d was stored", i, len(item))
		}
	}
}

func TestLiarsThatStallGetNoMoreThanTheirShareOfTheTime(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		const peers, liars, stall = 60, 19, time.Minute
		node, network := l.config(peers-1, nil), &slowPeers{loss: l}
		node.Control, node.Orders = network, network
		b := New(node, l.newcomer, l.newcomerTxs, peers)
		b.round = new(round)
		b.gatherLenders(b.round)
		b.round.lenders = b.round.lenders[1:]
		var stalled time.Duration
		s, began := b.searchFor(archive.Blocks), time.Now()
		for time.Since(began) < 2*time.Hour {
			asked, _, err := b.pickPrompt(s, archive.Everything()[0])
			require.NoError(t, err)
			if s.turn, network.takes = asked.peer, pageGap; asked.peer < liars {
				network.takes, stalled = stall, stalled+stall
			}
			asked.fetch(t.Context(), getPage{Part: archive.Headers, From: 1, To: 1})
		}
		require.Less(t, stalled.Seconds()/time.Since(began).Seconds(), 0.34)
	})
}

// slowPeers are all up, and take some time to say that they have nothing.
type slowPeers struct {
	*loss
	takes time.Duration
}

func (*slowPeers) Connected(int) bool { return true }

func (p *slowPeers) Send(peer int, _ mesh.Kind, request []byte) bool {
	time.Sleep(p.takes)
	g, _ := wire.DecodeMessage[getPage](request)
	p.deliver(peer, pieceOf(g, page{nil}))
	return true
}
