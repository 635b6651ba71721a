package api

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A session holds back the blocks that do not concern its account for its quiet time,
	// which the client chooses within these bounds.
	minQuiet     = 100 * time.Millisecond
	defaultQuiet = time.Second
	maxQuiet     = 10 * time.Second

	// An update ends once it has updateHeights blocks, or updateBytes of leaves.
	updateHeights = 32
	updateBytes   = 512 << 10
	// maxBlocksAhead bounds how far a session's blocks run ahead of its statements, as the client must keep them.
	maxBlocksAhead = 64
	// maxFillsBytes is what an account's fills in one block may take of the 64 MiB that clients read. The rest is for the block's proof.
	maxFillsBytes = 64<<20 - 64<<10
	// maxSessionFills never fit in that, since their paths alone are longer.
	maxSessionFills = 1 << 17
	// headerBytes is about the size of a block's proof without its commit.
	headerBytes = 1 << 10
)

// A session is all that one account's client needs, over one connection: it takes envelopes, and gives their
// receipts and the account's proved fills and outcomes. Like a stream, it holds only its place in the archive.
type session struct {
	subscription
	account   unit.Address
	quiet     time.Duration
	maxFills  uint64 // as the client chose it, or 0
	handovers *handover.History

	nextBlock     unit.Height
	nextStatement unit.Height // at most nextBlock
	// waitingSince is when the block at nextStatement was first found without its outcomes, or else zero.
	waitingSince time.Time
}

// newSession reads a session's parameters from its URL.
func (x *exchange) newSession(ctx context.Context, query url.Values) (*session, error) {
	account, err := parseAddress(query.Get("account"))
	if err != nil {
		return nil, err
	}
	from, err := parseNumber(query, "from")
	if err != nil {
		return nil, err
	}
	quietMS, err := parseNumber(query, "quiet_ms")
	if err != nil {
		return nil, err
	}
	maxFills, err := parseNumber(query, "max_fills")
	if err != nil {
		return nil, err
	}

	s := &session{maxFills: maxFills, handovers: x.node.Handovers(), account: account, quiet: defaultQuiet, nextBlock: unit.Height(from)}
	s.archive, s.lease = x.archive, leaseOf(ctx)
	s.lease.free = freeBytes // There are far fewer sessions than calls, and each update has a commit.
	s.filter = filter{accounts: map[unit.Address]bool{account: true}, complete: true}
	s.render = renderer{charters: x.charters, leaves: true, proofs: true}
	if from == 0 {
		s.nextBlock, err = x.nextBlock(ctx)
		if err != nil {
			return nil, err
		}
	}
	s.nextStatement = s.nextBlock
	if quietMS != 0 {
		quietMS = min(quietMS, uint64(maxQuiet.Milliseconds()))
		s.quiet = max(time.Duration(quietMS)*time.Millisecond, minQuiet)
	}
	return s, nil
}

// parseNumber gives 0 for a parameter that is absent.
func parseNumber(query url.Values, name string) (uint64, error) {
	if !query.Has(name) {
		return 0, nil
	}
	number, err := strconv.ParseUint(query.Get(name), 10, 63)
	if err != nil {
		return 0, refusal.Errorf(refusal.BadRequest, "%s is %.50q, which is not a whole number", name, query.Get(name))
	}
	return number, nil
}

// serveSession runs a session until either of its directions fails.
func (x *exchange) serveSession(ctx context.Context, conn connect.StreamingHandlerConn, socket *socket) error {
	s, err := x.newSession(ctx, conn.Peer().Query)
	if err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	client := submitter{
		meter: socket.meter,
		receive: func() (*pb.SubmitRequest, error) {
			request := new(pb.SubmitRequest)
			return request, conn.Receive(request)
		},
		reply: func(receipts []*pb.SubmitResponse) error {
			return conn.Send(&pb.SessionUpdate{Receipts: receipts})
		},
		stopReading: socket.stopReading,
	}
	socket.readers.Go(func() { end(x.admitAll(ctx, client)) })
	return x.sendUpdates(ctx, s, conn)
}

// sendUpdates sends all that a session has not yet been sent, whenever that includes something
// of its account, and otherwise when its quiet time is over.
func (x *exchange) sendUpdates(ctx context.Context, s *session, conn connect.StreamingHandlerConn) error {
	news, leave := x.waker.join(s.account)
	defer leave()
	timer := time.NewTimer(s.quiet)
	defer timer.Stop()

	var quietUntil time.Time
	for {
		var update *pb.SessionUpdate
		var more bool
		var failure error
		read := func(end unit.Height) error {
			update, more, failure = s.nextUpdate(end)
			if !lacksRoom(failure) {
				return nil
			}
			if isEmpty(update) {
				return failure
			}
			more, failure = true, nil
			return nil
		}
		if err := x.inTurn(ctx, s.nextStatement, s.filter, read); err != nil {
			return err
		}
		if !isEmpty(update) {
			if err := conn.Send(update); err != nil {
				return err
			}
		}
		s.lease.release()
		if failure != nil {
			return failure
		}
		if len(update.Statements) > 0 {
			quietUntil = time.Now().Add(s.quiet)
		}
		update = nil // It is no longer counted.
		if more && ctx.Err() == nil {
			continue
		}

		// If the quiet time is over and there is still no block, the next is sent soon after it comes.
		timer.Reset(max(time.Until(quietUntil), minQuiet))
		select {
		case <-news:
		case <-timer.C:
		case <-x.waker.closed:
			return archive.ErrClosed
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func isEmpty(update *pb.SessionUpdate) bool {
	return len(update.Blocks) == 0 && len(update.Statements) == 0
}

// nextUpdate takes what the archive has from the session's cursors on, below the height end, and reports whether it may have more.
// An update that comes with an error holds what came before the error.
func (s *session) nextUpdate(end unit.Height) (update *pb.SessionUpdate, more bool, err error) {
	update = new(pb.SessionUpdate)
	blocksEnd := s.nextStatement + maxBlocksAhead
	if s.waitingSince.IsZero() { // Otherwise fills run ahead of the outcomes that are awaited.
		blocksEnd = min(blocksEnd, end)
	}
	moreBlocks, blockErr := s.addBlocks(update, blocksEnd)
	if s.lease.size > maxFillsBytes/2 && blockErr == nil { // Statements might make it more than a client reads.
		return update, true, nil
	}
	moreStatements, statementErr := s.addStatements(update, end)
	blocksHaveRoom := s.nextBlock-s.nextStatement < maxBlocksAhead
	more = moreStatements || (moreBlocks && blocksHaveRoom)
	if errors.Is(blockErr, errTooManyFills) {
		blockErr = nil
		if s.nextStatement == s.nextBlock { // The client must first have all that came before.
			blockErr = s.refuseBlock()
		}
	}
	return update, more, cmp.Or(statementErr, blockErr)
}

var errTooManyFills = errors.New("the account has too many fills in the block")

func (s *session) mostFills() int {
	return int(min(cmp.Or(s.maxFills, maxSessionFills), maxSessionFills))
}

// fillsIn lists the account's fills. Even to count many of them takes a turn.
func (s *session) fillsIn(record *archive.Record) ([]uint32, error) {
	const fewFills = freeBytes / maxFillBytes
	sequences := s.filter.fills(record, 0, fewFills+1)
	if len(sequences) > fewFills {
		if s.lease.turn == nil {
			return nil, noRoom(0)
		}
		sequences = s.filter.fills(record, 0, s.mostFills()+1)
	}
	if len(sequences) > s.mostFills() || !s.render.leavesFit(record, sequences, maxFillsBytes) {
		return nil, errTooManyFills
	}
	return sequences, nil
}

// refuseBlock ends the session at a block that its client must take from the streams, which have pages.
// A client that names no max_fills may know only one way past a block, which is to be told that it is not kept.
func (s *session) refuseBlock() error {
	code := refusal.TooLarge
	if s.maxFills == 0 {
		code = refusal.NotKept
	}
	const text = "the account has more fills in block %d than this session can bring: take that block from StreamFills and StreamOutcomes, and go on from the next"
	return &refusalBefore{refusal.Errorf(code, text, s.nextBlock), s.nextBlock + 1}
}

func (s *session) addBlocks(update *pb.SessionUpdate, end unit.Height) (more bool, err error) {
	began := time.Now()
	for size := 0; size < updateBytes && len(update.Blocks) < updateHeights && s.nextBlock < end; {
		if time.Since(began) >= maxBookLag { // Blocks from a slow store are sent as they come.
			break
		}
		record, err := s.archive.Block(s.nextBlock)
		if errors.Is(err, archive.ErrNotYet) {
			return false, nil
		}
		if err != nil {
			return false, err
		}
		sequences, err := s.fillsIn(record)
		if err != nil {
			return false, err
		}
		fillsBytes, proofBytes := s.render.fillsBytes(record, len(sequences)), headerBytes
		if len(update.Blocks) == 0 {
			proofBytes += len(record.Commit)
		} else if fillsBytes > updateBytes { // A large block goes alone.
			break
		}
		if err := s.lease.reserve(proofBytes + fillsBytes); err != nil {
			return true, err
		}
		if n := len(update.Blocks); n > 0 {
			previous := update.Blocks[n-1].Proof
			previous.SignedHeader = handover.WithoutCommit(previous.SignedHeader) // a slice of the archive's own bytes
		}
		if s.nextBlock > 1 && s.handovers.At(s.nextBlock).First == s.nextBlock {
			update.Handovers = append(update.Handovers, s.handovers.From(s.nextBlock - 1)[0].Proto())
		}
		b := &pb.SessionBlock{Proof: s.render.proof(record)}
		_, b.Fills = s.render.fills(record, sequences)
		update.Blocks = append(update.Blocks, b)
		size += fillsBytes
		s.nextBlock++
	}
	return true, nil
}

func (s *session) addStatements(update *pb.SessionUpdate, end unit.Height) (more bool, err error) {
	for size := 0; s.nextStatement < s.nextBlock; s.nextStatement++ {
		if size >= updateBytes || s.nextStatement >= end {
			return true, nil
		}
		record, err := s.archive.Block(s.nextStatement)
		if err != nil {
			return false, err
		}
		outcomes, err := s.archive.Listing(record)
		if errors.Is(err, archive.ErrNotYet) {
			return false, s.waitForOutcomes()
		}
		if err != nil {
			return false, err
		}
		s.waitingSince = time.Time{}
		indexes, bytes := s.filter.statements(outcomes.Listing, 0), 0
		for _, index := range indexes {
			bytes += s.render.statementBytes(outcomes, index)
		}
		if bytes > updateBytes && !isEmpty(update) { // A large statement goes alone.
			return true, nil
		}
		if err := s.lease.reserve(bytes); err != nil {
			return true, err
		}
		statement := new(pb.SessionStatement)
		for _, index := range indexes {
			statement.Leaves = append(statement.Leaves, s.render.statement(outcomes, index))
		}
		update.Statements = append(update.Statements, statement)
		size += bytes
	}
	return false, nil
}

// waitForOutcomes refuses once a block's outcomes are overdue. Its witnesses have them, so the client should move.
func (s *session) waitForOutcomes() error {
	if s.waitingSince.IsZero() {
		s.waitingSince = time.Now()
	}
	if time.Since(s.waitingSince) >= maxBookLag {
		return errNoOutcomes
	}
	return nil
}
