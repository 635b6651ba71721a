package engine

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// askEvery is the pace of questions, while there is a reason to ask.
	askEvery = 250 * time.Millisecond
	// minAskGap bounds the work that one peer's questions can cause.
	minAskGap = 20 * time.Millisecond
	// maxOwed is how many unanswered questions a peer may still answer.
	maxOwed = 16
	// sittingOutLife is how long a peer's word that it is sitting out is believed.
	sittingOutLife = time.Second
)

// A statusPoll asks the peers where the chain is and what they have seen this validator sign, and answers the same
// questions from them. It feeds the answers to the sign guard and the sync status (package signguard), and acts on
// what those conclude. A validator that is following the chain asks nothing.
type statusPoll struct {
	p2p.BaseReactor
	pollNeeds
	logger    *slog.Logger
	contacts  *contacts
	seating   seating
	firstOpen int64 // a height of its own validators
	hasVote   bool  // If not, it is sent no votes, and learns of blocks only by asking.
	powers    signguard.PeerPowers
	began     time.Time
	wake      chan struct{}
	lacksPast func() bool

	lastDecided func() (unit.Height, []byte) // that of Config

	recording sync.Mutex        // taken before mu, so that the record gets what the guard has learnt in order
	onRecord  signrecord.Record // what was last given to learn

	mu       sync.Mutex
	guard    *signguard.Guard
	status   *signguard.SyncStatus
	peers    []polledPeer // by validator
	goAheads goAheads
	believed *cmtproto.Commit // the highest that a peer has shown
	// awaitsSigner says that the remote signer has yet to show its record. That may hold a lock which no peer has kept,
	// so no vote of a height in doubt is chosen until then.
	awaitsSigner bool
}

// pollNeeds is all that the status poll uses of the rest of the engine.
type pollNeeds struct {
	blocks *store.BlockStore
	seen   *seenVotes
	// checkCommit verifies that a quorum precommitted a block.
	checkCommit func(*cmtproto.Commit) (*types.Commit, error)
	// isPolka reports whether the signatures are a quorum's prevotes for the block.
	isPolka func(*cmtproto.Commit) bool
	// forward saves such prevotes, and sends them to every peer.
	forward func(*cmtproto.Commit)
	// lock returns this validator's last precommit for a block, or nil.
	lock func() *cmtproto.Vote
	// replayed reports whether consensus has replayed its log, before which seen may lack votes.
	replayed func() bool
	// reachable reports whether a validator is up, as far as this one can tell.
	reachable func(validator int) bool
	// cast sends a vote that is signed already, and signAndCast signs it first.
	cast, signAndCast func(cmtproto.Vote)
	// learn writes into the record what the guard has learnt.
	learn func(signrecord.Record) error
	// timeline returns the one that the open height is on. The other three are those of givenup.go.
	timeline     func() timeline.ID
	newestHeader func(askers timeline.ID) []byte
	sift         func(*answer) bool
	recheck      func(believed *cmtproto.Commit)
	// reviewed is called whenever there may be news of blocks to fetch.
	reviewed func()
}

// A polledPeer is a peer as its questions and answers have shown it.
type polledPeer struct {
	asked     time.Time // when it last asked us
	signsFrom int64     // as that question said
	owed      int       // how many answers it owes us. Any more are ignored, since checking one is work.
	answered  bool      // since this start
}

func newStatusPoll(cfg Config, self int, applied int64, record signrecord.Record, needs pollNeeds) *statusPoll {
	now := time.Now()
	powers := cfg.peerPowers(self)
	guarded := signguard.Config{
		ChainID:   cfg.ChainID,
		Key:       cfg.Validators[self].PubKey,
		Powers:    powers,
		Record:    record,
		LostChain: cfg.LostChain,
		LacksPast: cfg.LacksPast != nil,

		SeatsMayChange: cfg.Charters != nil,
		Timelines:      cfg.Timelines,
		HashOf:         needs.hashOf,
	}
	p := &statusPoll{
		pollNeeds: needs,
		logger:    cfg.Logger,
		contacts:  cfg.ownContacts(),
		seating:   cfg.seating(),
		firstOpen: applied + 1,
		hasVote:   cfg.Validators[self].Power > 0,
		powers:    powers,
		began:     now,
		lacksPast: func() bool { return cfg.LacksPast != nil && cfg.LacksPast() },
		wake:      make(chan struct{}, 1),
		guard:     signguard.New(guarded, applied+1, now),
		status:    signguard.NewSyncStatus(powers, applied).AtPace(cfg.Pace),
		peers:     make([]polledPeer, powers.Validators()),
	}
	p.lastDecided = cfg.LastDecided
	p.goAheads = goAheads{cfg.ChainID, unit.Validator(self), cfg.Key, cfg.Validators, map[unit.Validator]goAhead{}}
	_, p.awaitsSigner = cfg.Remote.(recordKeeper)
	p.onRecord = signrecord.Record{ForgotTo: record.ForgotTo, Rebooted: record.Rebooted, GoAhead: record.GoAhead}
	p.status.SetDisk(p.guard.Disk())
	p.BaseReactor = *p2p.NewBaseReactor("status poll", p)
	return p
}

func (p *statusPoll) GetChannels() []*p2p.ChannelDescriptor {
	answerBytes := 3*int(types.MaxCommitBytes(len(p.peers))) + (maxHandedBack+2)*maxSignedBytes + maxPassedOn*maxGoAheadBytes
	return []*p2p.ChannelDescriptor{
		channel(questionChannel, 6, 2, maxSignedBytes),
		channel(answerChannel, 6, 2, answerBytes),
	}
}

func (p *statusPoll) AddPeer(peer p2p.Peer) { p.ask(peer) }

func (p *statusPoll) Receive(e p2p.Envelope) {
	from, known := p.contacts.seatOf(e.Src.ID())
	if !known {
		return
	}
	switch e.ChannelID {
	case questionChannel:
		q := unpack[question](e)
		if q == nil {
			return
		}
		admitted := p.admit(from, q)
		if admitted {
			e.Src.TrySend(pack(answerChannel, p.answer(from, q)))
		}
	case answerChannel:
		if a := unpack[answer](e); a != nil && p.isOwedBy(from) && p.sift(a) {
			p.hear(from, a)
		}
	}
}

// admit notes a peer's question, and reports false if it came too soon after the last.
func (p *statusPoll) admit(from int, q *question) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	peer := &p.peers[from]
	if time.Since(peer.asked) < minAskGap {
		return false
	}
	peer.asked = time.Now()
	peer.signsFrom = q.SignsFrom
	return true
}

func (p *statusPoll) answer(to int, q *question) *answer {
	p.mu.Lock()
	a := &answer{Asked: q.Asked, SignsFrom: p.guard.SignsFrom(), Disk: p.guard.DiskForPeers()}
	if a.Disk == signguard.Doubted && p.awaitsSigner {
		a.Disk = signguard.Outdated // Its signer may yet show a lock or a later height, so it must not count as heard.
	}
	if q.Timeline != nil {
		a.GoAheads = p.passOnGoAheads()
	}
	p.mu.Unlock()
	if q.Timeline != nil {
		a.Newest = p.newestHeader(*q.Timeline)
	}
	a.Base, a.Height = p.blocks.Base(), p.blocks.Height()
	if a.Height > max(q.Proven, 0) {
		a.Commit = p.blocks.LoadSeenCommit(a.Height).ToProto()
	}
	if !p.powers.Sits(to) {
		return a // It has cast no vote among these validators, and CometBFT would panic if asked for one.
	}
	replayed := p.replayed()
	p.seen.handBack(to, a)
	if !replayed {
		a.Open = 0 // the log may hold more of the asker's votes
	}
	askerIsInDoubt := q.SignsFrom > a.Open
	if askerIsInDoubt {
		lock := p.lock()
		if lock.GetHeight() > a.Open && a.Disk != signguard.Outdated {
			a.Open = 0 // It has just moved on, and must not seem to have had no lock at the height that it left.
		}
		a.Lock = p.seen.showLock(lock, a.Open)
		p.handBackFromCommit(to, a)
	}
	return a
}

// handBackFromCommit adds a validator's precommit in the newest commit, unless the answer has a vote of that height
// or a later one. This validator may have restarted, and so have forgotten every other sign that the asker's record is old.
func (p *statusPoll) handBackFromCommit(validator int, a *answer) {
	isAsLate := func(vote *cmtproto.Vote) bool { return vote.Height >= a.Height }
	if len(a.Votes) == maxHandedBack || slices.ContainsFunc(a.Votes, isAsLate) {
		return
	}
	commit := p.blocks.LoadSeenCommit(a.Height)
	if commit == nil {
		return
	}
	if vote := p.precommitIn(commit, validator); vote != nil {
		a.Votes = append(a.Votes, vote)
	}
}

// precommitIn returns nil if the commit has none of that validator's.
func (p *statusPoll) precommitIn(commit *types.Commit, validator int) *cmtproto.Vote {
	for i, signature := range commit.Signatures {
		if bytes.Equal(signature.ValidatorAddress, p.seen.addresses[validator]) {
			return commit.GetVote(int32(i)).ToProto()
		}
	}
	return nil
}

func (p *statusPoll) ask(peer p2p.Peer) {
	seat, known := p.contacts.seatOf(peer.ID())
	if !known {
		return
	}
	p.mu.Lock()
	q := question{Asked: int64(time.Since(p.began)), Proven: p.status.Proven(), SignsFrom: p.guard.SignsFrom(), Timeline: new(p.timeline())}
	asked := &p.peers[seat]
	asked.owed = min(asked.owed+1, maxOwed)
	p.mu.Unlock()
	peer.TrySend(pack(questionChannel, &q))
}

// isOwedBy counts an answer, and reports false if the peer owed none.
func (p *statusPoll) isOwedBy(peer int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.peers[peer].owed == 0 {
		return false
	}
	p.peers[peer].owed--
	return true
}

func (p *statusPoll) hear(from int, a *answer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.peers[from].answered = true
	if a.Commit.GetHeight() > p.status.Proven() {
		if commit, err := p.checkCommit(a.Commit); err == nil {
			p.believed = a.Commit
			p.status.Prove(commit.Height)
			p.guard.Prove(commit.Height, commit.BlockID.Hash)
		} else if p.seating.charters != nil {
			return // Validators that are still unknown here may have signed it. The peer must not seem to be no further on.
		}
	}
	asked := p.began.Add(min(time.Duration(a.Asked), time.Since(p.began)))
	p.status.Hear(from, signguard.PeerStatus{Asked: asked, Base: a.Base, Height: a.Height, Disk: a.Disk})
	p.guard.Hear(from, a.forGuard())
	p.hearGoAheads(a.GoAheads)
	showsLock := a.Lock != nil && a.Lock.Height == a.Open && a.Open == p.guard.Open()
	if showsLock && p.guard.NeedsProofOfLock(from) && p.isPolka(a.Lock) {
		p.guard.ProveLock(from)
		p.forward(a.Lock)
	}
	p.status.SetDisk(p.guard.Disk())
	p.poke()
}

// forGuard is the part of an answer that concerns signing.
func (a *answer) forGuard() signguard.Answer {
	heard := signguard.Answer{Open: a.Open, SignsFrom: a.SignsFrom, Disk: a.Disk, Votes: a.Votes, Proposal: a.Proposal}
	if a.Lock != nil {
		heard.Lock = &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: a.Lock.Height, Round: a.Lock.Round, BlockID: a.Lock.BlockID}
	}
	return heard
}

func (p *statusPoll) poke() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// inherit takes over from the poll of an engine that has stopped. That one is over if it had reached a change of seats.
func (p *statusPoll) inherit(last *statusPoll, isOver bool) {
	last.mu.Lock()
	defer last.mu.Unlock()
	p.guard.KeepShown(last.guard)
	if isOver {
		p.guard.Succeed(last.guard)
		p.status.Succeed(last.status)
	}
}

// reach notes that a height is open.
func (p *statusPoll) reach(height int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.guard.Enter(height, time.Now())
	p.status.SetDisk(p.guard.Disk())
}

// recall tells the guard of votes that this validator's own disk shows it to have signed.
func (p *statusPoll) recall(votes []*cmtproto.Vote) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, vote := range votes {
		p.guard.Recall(vote)
	}
}

// remember tells the guard what the remote signer has on record.
func (p *statusPoll) remember(record signrecord.Record) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.guard.Remember(record)
	p.awaitsSigner = false
	p.status.SetDisk(p.guard.Disk())
	p.poke()
}

// guardsLock returns the lock that the guard keeps at the open height, or nil.
func (p *statusPoll) guardsLock() *cmtproto.Vote {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.guard.Lock()
}

// recalled returns the last votes that this validator signed at the open height before it started.
func (p *statusPoll) recalled() []*cmtproto.Vote {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.guard.Recalled()
}

// applied notes that the app has a block, and when the votes for it were cast.
func (p *statusPoll) applied(height int64, voted time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.status.Apply(height, voted, time.Now())
	p.poke()
}

func (p *statusPoll) run(ctx context.Context) {
	ticker := time.NewTicker(askEvery / 2)
	defer ticker.Stop()
	var asked time.Time
	for ctx.Err() == nil {
		p.review()
		if time.Since(asked) >= askEvery && p.hasQuestions() {
			asked = time.Now()
			p.Switch.Peers().ForEach(p.ask)
		}
		p.reviewed()
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-p.wake:
		}
	}
}

// review draws conclusions from the answers so far, and casts the votes that have become due.
func (p *statusPoll) review() {
	lacksPast := p.lacksPast()
	p.recording.Lock()
	defer p.recording.Unlock()
	p.mu.Lock()
	now := time.Now()
	if p.believed != nil {
		p.recheck(p.believed)
	}
	p.reviewSeats()
	p.status.Review(now)
	for peer := range p.peers {
		if !p.reachable(peer) {
			p.guard.Lose(peer)
		}
	}
	var handedBack []cmtproto.Vote
	justCleared := false
	if !p.awaitsFirstAnswers(now) {
		justCleared = p.guard.Review(now)
		p.guard.ReviewHold(lacksPast, now)
		p.status.SetDisk(p.guard.Disk())
	}
	if justCleared {
		handedBack = p.guard.HandedBack()
		p.logger.Info("the chain needs this validator's vote; it goes on from what its peers saw it sign",
			"height", p.guard.Open(), "votes", len(handedBack), "locked", p.guard.Locked())
	}
	var due []cmtproto.Vote
	if !p.awaitsSigner {
		due = p.guard.Release(p.seen.polka(p.guard.Open()))
	}
	learnt := p.guard.Learnt()
	p.mu.Unlock()

	if p.record(learnt) != nil {
		return // The engine has failed.
	}
	for _, vote := range handedBack { // perhaps only some peers got it the first time
		p.cast(vote)
	}
	for _, vote := range due {
		p.signAndCast(vote)
	}
}

// record needs p.recording.
func (p *statusPoll) record(learnt signrecord.Record) error {
	if learnt == p.onRecord {
		return nil
	}
	err := p.learn(learnt)
	if err == nil {
		p.onRecord = learnt
	}
	return err
}

// awaitsFirstAnswers reports whether it is too soon after the start to conclude anything without some peer's answer.
//
// This matters only if many machines were rolled back to snapshots, which leave their records looking intact. The peer
// that can show them to be old may be only a moment slower than the first quorum.
// It needs p.mu.
func (p *statusPoll) awaitsFirstAnswers(now time.Time) bool {
	allAnswered := p.powers.All(func(peer int) bool { return p.peers[peer].answered })
	return !allAnswered && now.Sub(p.began) < signguard.StragglerWait
}

// hasQuestions reports whether there is a reason to poll the peers.
func (p *statusPoll) hasQuestions() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	open := p.guard.Open()
	behind := p.status.Proven() > open || p.seen.overtaken(open+1)
	return behind || !p.hasVote || p.guard.InDoubt(open) || p.guard.AwaitsPast() || p.status.NeedsEvidence(time.Now())
}

// admitVote reports whether to sign a vote now. A vote of a height in doubt is kept, and may be signed later.
func (p *statusPoll) admitVote(vote *cmtproto.Vote) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.guard.InDoubt(vote.Height) || p.guard.HoldsBack() {
		p.guard.Postpone(*vote)
		p.poke()
	}
	admitted := p.guard.MayVote(vote.Height)
	if admitted {
		p.guard.Signing(vote)
	}
	return admitted
}

// mayPropose reports whether to sign a proposal now.
func (p *statusPoll) mayPropose(at position) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.guard.MayPropose(at.height, at.round)
}

// awaitTurn is mayPropose, but first waits for as long as the height is about to be cleared.
func (p *statusPoll) awaitTurn(ctx context.Context, at position) bool {
	for p.aboutToClear() {
		if err := watch.Sleep(ctx, minAskGap); err != nil {
			break
		}
	}
	return p.mayPropose(at)
}

func (p *statusPoll) aboutToClear() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.guard.SittingOut() && p.guard.Awaited()
}

// sitsOut reports whether a peer has lately said that it does not sign at a height, and the chain can do without it.
// If the chain needs those who sit out, they are about to sign after all. To skip one of them then would fail its
// round, which needs every vote, and leave it waiting in vain for witnesses.
func (p *statusPoll) sitsOut(validator int, height int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	saysSo := func(v int) bool {
		return time.Since(p.peers[v].asked) < sittingOutLife && height < p.peers[v].signsFrom
	}
	switch {
	case !saysSo(validator):
		return false
	case p.guard.InDoubt(height), p.guard.AwaitsPast():
		return !p.guard.Needed()
	}
	return p.powers.Quorum(func(v int) bool { return p.reachable(v) && !saysSo(v) })
}

// awaited reports whether the chain is probably waiting for this validator, which then lacks the votes that were
// cast before it started.
func (p *statusPoll) awaited() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.guard.Awaited()
}

// standing reports whether this validator is current, and whether it also signs.
func (p *statusPoll) standing() (current, voting bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	return p.status.Current(now), p.status.InTouch(now) && !p.guard.SittingOut()
}

func (p *statusPoll) keepsUp() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.status.KeepsUp(time.Now()) && !p.guard.SittingOut()
}

func (p *statusPoll) sittingOut() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.guard.SittingOut()
}

func (p *statusPoll) inTouch() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.status.InTouch(time.Now())
}

// survey returns the highest block known to be decided, and who claims to hold a given one.
func (p *statusPoll) survey(height int64) (proven int64, holders []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.status.Proven(), p.status.Holders(height)
}

// gone reports whether every peer says that it cannot serve the block of the open height.
func (p *statusPoll) gone() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	seats := p.seating.at(max(p.status.Proven(), p.guard.Open()))
	hasRetired := func(peer int) bool { return peer < len(seats) && seats[peer].Power == 0 }
	return p.status.Gone(p.guard.Open(), hasRetired, time.Now())
}

// progress fills in all of a Progress but what concerns the remote signer.
func (p *statusPoll) progress() Progress {
	p.mu.Lock()
	defer p.mu.Unlock()
	progress := Progress{Current: p.status.Current(time.Now()), Proven: uint64(p.status.Proven())}
	progress.AwaitsPast = p.guard.HoldsBack()
	progress.AwaitsGoAheads = !progress.Current && p.guard.AwaitsGoAheads()
	progress.IsInDoubt, progress.IsListening = p.guard.MayHaveForgotten(), p.guard.IsListening(time.Now())
	if progress.GoneAhead = p.guard.GoneAhead(time.Now()); progress.IsInDoubt || len(progress.GoneAhead) > 0 {
		progress.Backing = p.guard.Backing(time.Now())
	}
	voting := progress.Current && !p.guard.SittingOut()
	if voting || !p.guard.InDoubt(p.guard.Open()) {
		return progress
	}
	progress.Unheard = p.guard.Unheard()
	progress.AllInDoubt, progress.Shown = p.guard.AllInDoubt() && !p.awaitsSigner, uint64(p.guard.Shown())
	progress.ShowsLaterTimeline = p.guard.ShowsLaterTimeline()
	if p.guard.Disk() == signguard.Outdated {
		progress.SignedAt = uint64(p.guard.LastSigned())
	}
	last, settled := p.guard.LastInDoubt()
	if settled {
		progress.SitsOutTo = uint64(last)
	} else {
		progress.AwaitsStatusPoll = true
	}
	return progress
}
