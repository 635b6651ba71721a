package engine

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// fetchWindow is how many blocks are asked for ahead of the one being applied.
	fetchWindow = 16
	// fetchWait is how long a peer has for a block before another is asked too.
	fetchWait = time.Second
	// starvedAfter is how long a block may stay missing before a jump is sought.
	starvedAfter = 5 * time.Second
	// Peers that have delivered are preferred once there are this many.
	minTrusted = 4
)

// A fetcher gets the blocks that are proven to be decided and are missing here,
// from many peers at once, and feeds them to the running consensus. So one
// mechanism serves a validator that was down, paused, cut off or slow. It takes
// no peer's word for anything, and never gives up.
type fetcher struct {
	p2p.BaseReactor
	fetcherNeeds
	cfg      Config
	contacts *contacts
	wake     chan struct{}
	owed     []chan *getBlock // by validator: the blocks that it has asked of us

	mu     sync.Mutex
	wanted map[int64]*wanted
	record []reliability // by validator
	search *search       // see lostlock.go; nil nearly always
}

// fetcherNeeds is all that the fetcher uses of the rest of the engine.
type fetcherNeeds struct {
	// open returns the open height.
	open func() int64
	// survey returns the highest block known to be decided, and the peers that claim to hold a given one.
	survey func(height int64) (proven int64, holders []int)
	// load reads a stored block for a peer, and prove verifies one that a peer has sent.
	load  func(*getBlock) (*sentBlock, error)
	prove func(*sentBlock) (*proved, error)
	// checkTimeline refuses one that was given up. That may come to light while the block waits.
	checkTimeline func(*proved) error
	// takeCandidate checks and keeps a block that has not been decided.
	takeCandidate func(height int64, id types.BlockID, encoded []byte) error
	// ingest has consensus commit a block, and fail stops the engine if it could not.
	ingest func(*proved) error
	fail   func(error)
}

type wanted struct {
	asked []int     // whom, in order
	first time.Time // when it was first wanted
	since time.Time // when it was last asked for, or zero if that came to nothing
	block *proved
	from  int // who sent it
}

// A proved block has come with a valid commit, and has passed the intake's rules.
type proved struct {
	*types.Block
	parts  *types.PartSet
	commit *types.Commit
	sent   *sentBlock
}

func (b *proved) decided() comet.Decided {
	return comet.Decided{Block: b.Block, Parts: b.parts, Commit: b.commit}
}

// reliability is how a peer met our last request. A failure counts down further.
type reliability int

const (
	untried   reliability = 0
	delivered reliability = 1
)

func newFetcher(cfg Config, needs fetcherNeeds) *fetcher {
	contacts := cfg.ownContacts()
	f := &fetcher{
		fetcherNeeds: needs,
		cfg:          cfg,
		contacts:     contacts,
		wake:         make(chan struct{}, 1),
		owed:         make([]chan *getBlock, contacts.room),
		wanted:       map[int64]*wanted{},
		record:       make([]reliability, contacts.room),
	}
	for v := range f.owed {
		f.owed[v] = make(chan *getBlock, 2*fetchWindow)
	}
	f.BaseReactor = *p2p.NewBaseReactor("fetcher", f)
	return f
}

func (f *fetcher) GetChannels() []*p2p.ChannelDescriptor {
	cfg := f.cfg
	blockBytes := cfg.wireBlockBytes() + types.MaxCommitBytes(f.contacts.room) + maxSignedBytes
	return []*p2p.ChannelDescriptor{channel(getBlockChannel, 5, 2*fetchWindow, maxSignedBytes), channel(blockChannel, 1, 1, int(blockBytes))}
}

// AddPeer serves the peer's requests, one at a time.
func (f *fetcher) AddPeer(peer p2p.Peer) {
	from, known := f.contacts.seatOf(peer.ID())
	go func() {
		for known {
			select {
			case <-peer.Quit():
				return
			case get := <-f.owed[from]:
				if sent, err := f.load(get); err == nil {
					peer.Send(pack(blockChannel, sent))
				}
			}
		}
	}()
}

func (f *fetcher) Receive(e p2p.Envelope) {
	from, known := f.contacts.seatOf(e.Src.ID())
	if !known {
		return
	}
	if e.ChannelID == blockChannel {
		if sent := unpack[sentBlock](e); sent != nil {
			f.receive(from, sent)
		}
	} else if get := unpack[getBlock](e); get != nil {
		select {
		case f.owed[from] <- get:
		default:
		}
	}
}

func (f *fetcher) receive(from int, sent *sentBlock) {
	if sent.Commit == nil {
		f.receiveCandidate(from, sent.Block)
		return
	}
	f.mu.Lock()
	w := f.wanted[sent.Commit.GetHeight()]
	expected := w != nil && w.block == nil && slices.Contains(w.asked, from)
	f.mu.Unlock()
	if !expected {
		return
	}
	block, err := f.prove(sent)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		f.refuse(w, from, sent.Commit.Height, err)
	} else {
		w.block, w.from, f.record[from] = block, from, delivered
	}
	f.poke()
}

// refuse has another peer asked for a block. It needs f.mu.
func (f *fetcher) refuse(w *wanted, from int, height int64, why error) {
	f.cfg.Logger.Warn("a peer sent a false block", "validator", from, "height", height, "err", why)
	w.asked, w.since = slices.DeleteFunc(w.asked, func(v int) bool { return v == from }), time.Time{}
	f.fault(from)
}

// believed returns a wanted block if it is here, unless it was given up, or retired keys have signed it or still may have. It needs f.mu.
func (f *fetcher) believed(w *wanted) *proved {
	if w == nil || w.block == nil {
		return nil
	}
	var err error
	if f.cfg.Ancestry != nil {
		err = f.cfg.Ancestry.CheckAncestry(unit.Height(w.block.Height), w.block.commit.BlockID.Hash)
	}
	if err == nil {
		err = f.checkTimeline(w.block)
	}
	switch {
	case errors.Is(err, handover.ErrUntraced), errors.Is(err, ErrGivenUp):
		return nil
	case err != nil:
		f.refuse(w, w.from, w.block.Height, err)
		w.block = nil
	}
	return w.block
}

// fault needs f.mu.
func (f *fetcher) fault(peer int) { f.record[peer] = min(f.record[peer], untried) - 1 }

// poke is called whenever there is news, and several times a second.
func (f *fetcher) poke() {
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

func (f *fetcher) run(ctx context.Context) {
	for ctx.Err() == nil {
		if block := f.next(); block != nil {
			if err := f.ingest(block); err != nil {
				f.fail(err)
				return
			}
			continue
		}
		select {
		case <-ctx.Done():
		case <-f.wake:
		}
	}
}

// next keeps the window full, and takes the open height's block if it is here.
func (f *fetcher) next() *proved {
	open := f.open()
	proven, _ := f.survey(open)
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.wanted, func(height int64, _ *wanted) bool { return height < open })
	f.askForCandidate(open)
	for height := open; height <= min(proven, open+fetchWindow-1); height++ {
		f.want(height)
	}
	return f.believed(f.wanted[open])
}

// fetchAhead asks for a block outside the window, and returns it once it is here.
func (f *fetcher) fetchAhead(height int64) *proved {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.believed(f.want(height))
}

// starved reports whether a block has long been wanted in vain: perhaps all
// the honest peers have pruned it.
func (f *fetcher) starved(height int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	w := f.wanted[height]
	return w != nil && f.believed(w) == nil && time.Since(w.first) > starvedAfter
}

// want asks for a block, unless it is here or on its way. It needs f.mu.
func (f *fetcher) want(height int64) *wanted {
	w := f.wanted[height]
	if w == nil {
		w = &wanted{first: time.Now()}
		f.wanted[height] = w
	}
	if w.block != nil || time.Since(w.since) < fetchWait {
		return w
	}
	if !w.since.IsZero() {
		f.fault(w.asked[len(w.asked)-1])
	}
	w.since = time.Time{}
	if v, peer := f.choose(height); peer != nil && peer.TrySend(pack(getBlockChannel, &getBlock{Height: height})) {
		w.asked, w.since = append(slices.DeleteFunc(w.asked, func(u int) bool { return u == v }), v), time.Now()
	}
	return w
}

// choose picks at random among the few best holders of a block, leaving out
// those that have failed while there is any other.
func (f *fetcher) choose(height int64) (int, p2p.Peer) {
	_, holders := f.survey(height)
	peer := func(v int) p2p.Peer { return f.Switch.Peers().Get(f.contacts.of(v).id) }
	if holders = slices.DeleteFunc(holders, func(v int) bool { return peer(v) == nil }); len(holders) == 0 {
		return 0, nil
	}
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	slices.SortStableFunc(holders, func(a, b int) int { return int(f.record[b] - f.record[a]) })
	best := 1
	for best < min(len(holders), minTrusted) && f.record[holders[best]] >= untried {
		best++
	}
	v := holders[rand.IntN(best)]
	return v, peer(v)
}

func (e *Engine) load(get *getBlock) (*sentBlock, error) {
	if len(get.Candidate) == 0 {
		encoded, commit, err := e.stores.EncodedBlock(get.Height)
		return &sentBlock{Commit: commit.ToProto(), Block: encoded}, err
	}
	encoded, err := e.candidates.encoded(get.Candidate)
	return &sentBlock{Block: encoded}, err
}

func (e *Engine) prove(sent *sentBlock) (*proved, error) {
	commit, err := e.commits.checkCommit(sent.Commit)
	if err != nil {
		return nil, err
	}
	parts := comet.Split(sent.Block)
	if !parts.HasHeader(commit.BlockID.PartSetHeader) {
		return nil, errors.New("its commit is for other bytes")
	}
	block, err := e.rulesOf(e.commits.at(commit.Height)).Check(commit.Height, parts)
	if err != nil {
		return nil, err
	}
	if !block.HashesTo(commit.BlockID.Hash) {
		return nil, errors.New("its commit is for another header")
	}
	return &proved{block, parts, commit, sent}, nil
}
