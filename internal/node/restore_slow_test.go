package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 174. A copy that is made of a running validator has an archive that is newer than the engine's stores.
func TestTheChainResumesFromACopyOfARunningValidator(t *testing.T) {
	n := newComebackNetwork(t)
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	n.stop(0)
	torn := n.backUp(0)
	n.start(0)
	n.ready(0)
	fill := n.fill(0)
	n.stop(0, 1, 2, 3)
	for _, name := range []string{archiveDir, bookDir} { // The old book would only wait 20 s for batches that nobody has.
		if err := os.RemoveAll(filepath.Join(torn, name)); err != nil {
			t.Fatal(err)
		}
	}
	copyArchive(t, n.configs[0].Dir, torn)

	n.wipe(1, 2, 3)
	n.configs[0].Dir = torn
	if err := os.Remove(n.configs[0].RecordPath()); err != nil {
		t.Fatal(err)
	}
	for _, v := range []int{1, 2, 3} {
		copyArchive(t, torn, n.configs[v].Dir)
	}
	n.resumesWith(fill)
}

// Bug 175. Every validator has lost its disk, and an observer has the chain.
func TestTheChainResumesFromAnObserversArchive(t *testing.T) {
	n := newComebackNetwork(t)
	observer := n.observerOf(0)
	n.start(0, 1, 2, 3)
	api, stopObserver := launch(t, observer)
	n.ready(0, 1, 2, 3)
	fill := n.fill(0)
	question := &pb.GetBlockRequest{Height: fill.Block.Height}
	await(t, "the observer to have the fill", api.GetBlock, question, nil)
	stopObserver()
	n.stop(0, 1, 2, 3)

	n.wipe(0, 1, 2, 3)
	for v := range n.configs {
		copyArchive(t, observer.Dir, n.configs[v].Dir)
	}
	n.resumesWith(fill)
}

func TestARestoredLedgerMustBeTheOneThatItsCommitProves(t *testing.T) {
	n := newComebackNetwork(t)
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	height := unit.Height(n.fill(0).Block.Height)
	n.stop(0, 1, 2, 3)
	validators := (&node{Config: n.configs[0]}).engineValidators()
	commits := engine.NewCommits(n.configs[0].Genesis.ChainID, validators)
	stored, err := archive.Open(filepath.Join(n.configs[0].Dir, archiveDir), archive.Options{})
	require.NoError(t, err)
	state, top, err := stored.LoadLedger(n.configs[0].Genesis)
	require.NoError(t, err)
	_, err = proveLedger(commits, stored, state.Root())
	require.NoError(t, err, "the true ledger")
	filled, err := stored.Block(height)
	require.NoError(t, err)
	_, err = proveLedger(commits, stored, filled.Header.Parent)
	require.Error(t, err, "another ledger is believed")
	_, err = proveLedger(engine.NewCommits("another chain", validators), stored, state.Root())
	require.Error(t, err, "a commit of another chain is believed")

	stored.PublishBlock(archive.Block{Height: top + 1, Commit: filled.Commit})
	require.NoError(t, errors.Join(stored.Save(state, state), stored.Close()))
	empty := n.configs[1]
	empty.Dir = t.TempDir()
	taken, err := empty.graft(n.configs[0].data())
	require.NoError(t, err)
	require.Zero(t, taken, "the commit of another block is believed")
}

// observerOf returns an observer that follows a validator which has yet to start.
func (n *comebackNetwork) observerOf(v int) Config {
	var pool ports.Pool
	n.t.Cleanup(pool.Release)
	port := func() string {
		address, err := pool.Take()
		if err != nil {
			n.t.Fatal(err)
		}
		return address.String()
	}
	upstream := &n.configs[v]
	upstream.Settings.Listen.Follow = port()
	upstream.Settings.Follow.Strangers = 1
	settings := config.DefaultObserver([]string{upstream.Settings.Listen.Follow})
	settings.Listen = config.Listen{API: port(), Admin: port()}
	return Config{Genesis: upstream.Genesis, Key: config.NewKey(), Settings: settings, Dir: n.t.TempDir(), Logger: upstream.Logger.With("observer", true)}
}

func copyArchive(t *testing.T, from, to string) {
	if err := os.CopyFS(filepath.Join(to, archiveDir), os.DirFS(filepath.Join(from, archiveDir))); err != nil {
		t.Fatal(err)
	}
}

// resumesWith starts every validator, and requires each to go on with a chain that has that block, even after a restart.
func (n *comebackNetwork) resumesWith(fill *pb.GetBlockResponse) {
	all := []int{0, 1, 2, 3}
	for _, areRecordsLost := range []bool{true, false} {
		n.start(all...)
		for _, v := range all {
			n.setUp("a status", func() bool { return n.status(v) != nil })
			if len(damagedCopies(n.configs[v].data())) > 0 {
				n.t.Fatalf("validator %d took the copy for damaged", v)
			}
		}
		if areRecordsLost {
			n.goAhead(0, 1, 2)
		}
		n.ready(all...)
		for _, v := range all {
			n.pass(v, 3)
			got := await(n.t, "the fill", n.apis[v].GetBlock, &pb.GetBlockRequest{Height: fill.Block.Height}, nil)
			if len(got.Fills) != 1 || got.Block.Time != fill.Block.Time {
				n.t.Fatalf("validator %d has %v, not %v", v, got, fill)
			}
		}
		n.stop(all...)
	}
}

// Bug 189. The engine keeps the blocks' transactions, without which no peer can be given a block.
func TestAValidatorWithAnOlderEngineFetchesTheBlocksBetween(t *testing.T) {
	n := newComebackNetwork(t)
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	n.fill(0)
	n.stop(0)
	older := n.backUp(0)
	n.start(0)
	n.ready(0)
	fill := n.fill(0)
	n.stop(0)
	stores := filepath.Join(n.configs[0].Dir, engineDir)
	if err := errors.Join(os.RemoveAll(stores), os.Rename(filepath.Join(older, engineDir), stores)); err != nil {
		t.Fatal(err)
	}

	n.start(0)
	question := &pb.GetBlockRequest{Height: fill.Block.Height, WithTxs: true}
	await(t, "the transactions of the fill's block", n.apis[0].GetBlock, question, nil)
}

// Bug 190. Every validator is given an archive of whose newest blocks no engine has the transactions.
func TestANewDiskGetsTheOlderBlocksOfARestoredChain(t *testing.T) {
	n := newComebackNetwork(t)
	all := []int{0, 1, 2, 3}
	n.start(all...)
	n.ready(all...)
	older := n.fill(0)
	for _, v := range all {
		await(t, "the older fill", n.apis[v].GetBlock, &pb.GetBlockRequest{Height: older.Block.Height}, nil)
	}
	n.stop(all...)
	var copies []string
	for _, v := range all {
		copies = append(copies, n.backUp(v))
	}
	n.start(all...)
	n.ready(all...)
	n.fill(0)
	n.stop(all...)
	newest := n.configs[0].Dir
	for v, dir := range copies {
		n.configs[v].Dir = dir
		for _, name := range []string{filepath.Join(dir, archiveDir), filepath.Join(dir, bookDir), n.configs[v].RecordPath()} {
			if err := os.RemoveAll(name); err != nil {
				t.Fatal(err)
			}
		}
		copyArchive(t, newest, dir)
	}
	n.start(all...)
	n.goAhead(0, 1, 2)
	n.ready(all...)

	n.stop(3)
	n.wipe(3)
	n.start(3)
	n.setUp("the new disk to get a block that every peer has whole", func() bool {
		_, err := comebackAsk(n.apis[3].GetBlock, &pb.GetBlockRequest{Height: older.Block.Height})
		return err == nil
	})
}

// Bug 243. The copies are made in a halt, while a validator and an observer still run.
func TestTheArchiveOfARunningNodeHasTheLastBlockOfAHaltedChain(t *testing.T) {
	n := newComebackNetwork(t)
	observer := n.observerOf(0)
	n.start(0, 1, 2, 3)
	_, stopObserver := launch(t, observer)
	defer stopObserver()
	n.ready(0, 1, 2, 3)
	n.pass(0, 5)
	n.stop(1, 2, 3)

	for name, dir := range map[string]string{"validator": n.configs[0].Dir, "observer": observer.Dir} {
		copyIsLevel := func() bool {
			copied := t.TempDir()
			if os.CopyFS(copied, os.DirFS(filepath.Join(dir, archiveDir))) != nil {
				return false // A file was deleted meanwhile.
			}
			a, err := archive.Open(copied, archive.Options{})
			if err != nil {
				return false
			}
			defer a.Close()
			status := n.status(0)
			return status != nil && uint64(a.Height()) == status.Height
		}
		if !comebackWithin(30*time.Second, copyIsLevel) {
			t.Errorf("a copy of the %s's archive lacks the newest blocks", name)
		}
	}
}

// Bug 239. The transactions of the blocks that a validator has jumped over are in its archive, and not in its engine.
func TestARestoredArchiveTakesAwayNoBlockThatWasJumpedOver(t *testing.T) {
	for name, oldArchiveIsKept := range map[string]bool{"from peers": false, "from the replaced archive": true} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			n.fill(3)
			n.stop(3)
			n.pass(0, 30)
			question := &pb.GetBlockRequest{Height: n.fill(0).Block.Height, WithTxs: true}
			n.pass(0, 40) // The ledger that it fetches is then later than that block.
			usual := n.configs[3]
			n.configs[3] = jumping(usual)
			n.configs[3].Settings.StateSyncAfter = 8
			n.start(3)
			servesTxs := func() bool {
				_, err := comebackAsk(n.apis[3].GetBlock, question)
				return err == nil
			}
			n.setUp("the block that was jumped over", servesTxs)
			n.stop(3)
			n.configs[3] = usual
			n.pass(0, 10)
			n.stop(0, 1, 2)

			if !oldArchiveIsKept {
				require.NoError(t, os.RemoveAll(n.configs[3].data().Path(archiveDir)))
			}
			n.restoreArchive(3, n.configs[0].Dir)
			if !oldArchiveIsKept {
				n.start(0, 1, 2)
			}
			n.start(3)
			if !comebackWithin(time.Minute, servesTxs) {
				t.Errorf("the transactions of block %d are no longer served%s", question.Height, n.describe(3))
			}
		})
	}
}

// Bug 240. Three validators are back on old disks, whose books wait for batches that nobody has. The fourth stays down.
func TestTradingResumesAfterARestoreWhileAValidatorIsDown(t *testing.T) {
	n := newComebackNetwork(t)
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	n.fill(0)
	n.stop(0, 1, 2, 3)
	copies := []string{n.backUp(0), n.backUp(1), n.backUp(2)}
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	n.fill(0)
	n.pass(0, 5)
	n.stop(0, 1, 2, 3)

	// The engines stay, so that no validator needs a go-ahead.
	newest := n.backUp(0)
	for v, older := range copies {
		for _, name := range []string{archiveDir, bookDir} {
			path := filepath.Join(n.configs[v].Dir, name)
			if err := errors.Join(os.RemoveAll(path), os.Rename(filepath.Join(older, name), path)); err != nil {
				t.Fatal(err)
			}
		}
		n.restoreArchive(v, newest)
	}

	// The restart shows that the validators remember the restore.
	n.start(0, 1, 2)
	n.pass(0, 1)
	n.stop(0, 1, 2)
	n.start(0, 1, 2)
	if !n.trades(0, 90*time.Second) {
		t.Errorf("trading has not resumed%s", n.describe(0, 1, 2))
	}
}

// restoreArchive is halyard restore --archive.
func (n *comebackNetwork) restoreArchive(v int, from string) {
	r, err := PrepareRestore(n.t.Context(), n.configs[v], from, OnlyLedger)
	require.NoError(n.t, err)
	defer r.Close()
	_, err = r.Install()
	require.NoError(n.t, err)
}

// Bug 246. The only copy has the newest archive and book, but an older engine. So nobody has the newest blocks' transactions.
func TestRestingOrdersSurviveARestoreFromACopyOfARunningValidator(t *testing.T) {
	n := newComebackNetwork(t)
	all := []int{0, 1, 2, 3}
	n.start(all...)
	n.ready(all...)
	n.do(0, "ana", comebackQuote(), "resting")
	n.stop(0)
	older := n.backUp(0)
	n.start(0)
	n.ready(0)
	n.do(0, "ana", comebackQuote(), "resting")

	n.haltBesideTheFirst()
	want := n.status(0).GetBookOrders()
	n.stop(0)
	copied := n.configs[0].Dir
	stores := filepath.Join(copied, engineDir)
	err := errors.Join(os.RemoveAll(stores), os.Rename(filepath.Join(older, engineDir), stores), os.Remove(n.configs[0].RecordPath()))
	if err != nil {
		t.Fatal(err)
	}
	n.wipe(1, 2, 3)
	for _, v := range all[1:] {
		copyArchive(t, copied, n.configs[v].Dir)
	}

	n.start(all...)
	n.goAhead(0, 1, 2)
	requireBooks := func() {
		n.ready(all...)
		for _, v := range all {
			if orders := n.status(v).GetBookOrders(); orders != want || orders == 0 {
				t.Fatalf("validator %d's book has %d orders, want %d", v, orders, want)
			}
		}
	}
	requireBooks()

	// Three lose their disks again before the next anchor. They can fetch those blocks' records, but not their transactions.
	n.pass(0, 25)
	n.haltBesideTheFirst()
	n.wipe(1, 2, 3)
	n.start(1, 2, 3)
	n.goAhead(1, 2)
	requireBooks()
}

// haltBesideTheFirst stops the other validators.
func (n *comebackNetwork) haltBesideTheFirst() {
	n.setUp("a halt in which the book has followed the last block", func() bool {
		n.stop(1, 2, 3)
		time.Sleep(2 * time.Second)
		status := n.status(0)
		hasFollowed := status != nil && status.BookHeight == status.Height
		if !hasFollowed { // The others have stopped before they passed on that block's batches.
			n.start(1, 2, 3)
			n.ready(0, 1, 2, 3)
		}
		return hasFollowed
	})
}
