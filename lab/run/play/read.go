package play

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/homing"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// errUnproved is wrapped by every complaint about what a validator streamed.
var errUnproved = errors.New("unproved")

// page is what the two feeds' messages have in common.
type page interface {
	GetHeight() uint64
	GetNext() *halyardv1.Cursor
	GetBlock() *halyardv1.Block
	GetLeaves() []*halyardv1.Leaf
}

// A reader puts one subscription's pages together into heights.
type reader struct {
	*Player
	*subscription
	height unit.Height // the one being read
	block  *halyardv1.Block
	leaves []*halyardv1.Leaf
}

// read runs a subscription until it ends. After a retryable refusal, the accounts
// that stay ask again; any other failure takes the line down.
func (p *Player) read(s *subscription, from unit.Height) {
	defer s.end()
	r := &reader{Player: p, subscription: s, height: from}
	err := r.stream()
	if u, ok := errors.AsType[*unfinished](err); ok && !errors.Is(err, errUnproved) {
		proof, _ := proto.Marshal(u.proof) // it has only bytes fields, which cannot fail
		p.Record.Add(&record.Forgery{At: now(), Validator: s.line.validator, Height: r.height, Detail: err.Error(), Proof: proof})
	}
	switch refused := refusalIn(err); {
	case errors.Is(err, errUnproved):
		p.Record.Add(&record.Forgery{At: now(), Validator: s.line.validator, Height: r.height, Detail: err.Error()})
		s.line.fail(err)
	case s.ctx.Err() != nil:
	case codeOf(refused) == refusal.NotKept && s.feed == fillFeed && !p.Workload.Clients.SeekOutcomes:
		_ = watch.Sleep(s.ctx, retryDelay) // it is fetching them, and meanwhile its accounts get no block
	case codeOf(refused) == refusal.NotKept && r.notKept(unit.Height(refused.GetKeptFrom())):
	case codeOf(refused) == refusal.CatchingUp && s.feed == outcomeFeed && p.Workload.Clients.SeekOutcomes:
		r.bookBehind()
		_ = watch.Sleep(s.ctx, retryDelay)
	case codeOf(refused).Retryable():
		_ = watch.Sleep(s.ctx, retryDelay)
	default:
		s.line.fail(fmt.Errorf("subscription: %w", cmp.Or(err, io.EOF)))
	}
}

func refusalIn(err error) *halyardv1.Refusal {
	if failure, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range failure.Details() {
			value, _ := detail.Value() // nil if it is of an unknown type
			if refused, ok := value.(*halyardv1.Refusal); ok {
				return refused
			}
		}
	}
	return nil
}

func (r *reader) stream() error {
	var accounts []string
	for address := range r.subscription.byAddress {
		accounts = append(accounts, address.String())
	}
	ctx, from, proved := r.subscription.ctx, &halyardv1.Cursor{Height: uint64(r.height)}, halyardv1.Format_FORMAT_PROVED
	if r.feed == fillFeed {
		pages, err := r.line.api.StreamFills(ctx, connect.NewRequest(&halyardv1.FillsRequest{From: from, Accounts: accounts, Format: proved}))
		if err != nil {
			return err
		}
		return readPages(r, pages)
	}
	pages, err := r.line.api.StreamOutcomes(ctx, connect.NewRequest(&halyardv1.OutcomesRequest{From: from, Accounts: accounts, Format: proved}))
	if err != nil {
		return err
	}
	return readPages(r, pages)
}

func readPages[T any, P interface {
	*T
	page
}](r *reader, pages *connect.ServerStreamForClient[T]) error {
	for pages.Receive() {
		if err := r.take(P(pages.Msg())); errors.As(err, new(*connect.Error)) {
			return err // a call for handovers has failed, so the checker must judge the proof
		} else if err != nil {
			return fmt.Errorf("%w: %w", errUnproved, err)
		}
	}
	return pages.Err() // the subscription's context releases the stream
}

func (r *reader) take(p page) error {
	if unit.Height(p.GetHeight()) != r.height {
		return fmt.Errorf("a page of height %d came instead", p.GetHeight())
	}
	if r.block == nil {
		r.block = p.GetBlock()
	}
	if r.leaves = append(r.leaves, p.GetLeaves()...); p.GetNext().GetHeight() == p.GetHeight() {
		return nil
	}
	b, err := r.prover.prove(r.line, r.height, r.block.GetProof())
	if err != nil {
		return err
	}
	if r.feed == fillFeed {
		err = r.deliverFills(&b)
	} else {
		err = r.deliverStatements(&b)
	}
	if err == nil {
		r.height, r.block, r.leaves = r.height+1, nil, nil
	}
	return err
}

func (r *reader) deliverFills(b *client.Block) error {
	fills, err := openLeaves(r.leaves, b.Fill)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	clock := time.Now()
	r.advance(r.height, b.Header.Time, clock)
	var held []record.HeldFill
	for _, fill := range fills {
		maker, taker := r.told(fill.Maker.Account, r.height), r.told(fill.Taker.Account, r.height)
		if maker != nil || taker != nil {
			held = append(held, record.HeldFill{Fill: fill.Fill, Sequence: fill.Sequence, ByMaker: maker != nil, ByTaker: taker != nil})
		}
		if taker != nil {
			r.noteTakersFill(taker, fill.Taker.Order, clock)
		}
	}
	if len(held) > 0 {
		r.Record.Add(&record.Delivery{At: unit.TimeOf(clock), Validator: r.line.validator, Height: r.height, Fills: held})
	}
	return nil
}

func (p *Player) noteTakersFill(taker *account, order unit.ID, clock time.Time) {
	p.progress.Fills++
	if request := taker.answer(order); request != nil {
		p.progress.FillLatency = clock.Sub(request.scheduled)
	}
}

func (r *reader) deliverStatements(b *client.Block) error {
	statements, err := openLeaves(r.leaves, b.Statement)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(r.height, b.Header.Time, time.Now())
	var held []block.Statement
	for _, statement := range statements {
		if a := r.told(statement.Account, r.height); a != nil {
			held = append(held, statement)
			r.noteOutcomes(a, statement.Outcomes)
		}
	}
	if len(held) > 0 {
		r.Record.Add(&record.Delivery{At: now(), Validator: r.line.validator, Height: r.height, Statements: held})
	}
	return nil
}

func (p *Player) noteOutcomes(a *account, outcomes []block.Outcome) {
	if !p.progress.Running {
		p.notePreloaded(a, len(outcomes)) // nothing trades or expires yet, so an order has just one
	}
	for i := range outcomes {
		a.answer(outcomes[i].ID)
		a.answeredUpTo = max(a.answeredUpTo, outcomes[i].ID)
		a.doubts.noteOutcome(&outcomes[i])
	}
}

// An account leaves eagerMoves validators in a row at once for having no outcomes.
// After that perhaps nobody has them, and it moves only at every patientAsks-th refusal.
const (
	eagerMoves  = 6
	patientAsks = 8
)

// bookBehind moves the accounts whose validator has told them to resume elsewhere.
func (r *reader) bookBehind() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clock := time.Now()
	for _, a := range r.subscription.accounts {
		if !r.serves(a) || !r.mayMove(a) || r.subscription.ctx.Err() != nil {
			continue
		}
		place := &a.places[r.feed]
		if place.behind++; place.behind <= eagerMoves || place.behind%patientAsks == 0 {
			r.failOver(a, record.BookBehind, homing.Failed, clock, clock)
		}
	}
}

// maxNotKept is how many validators an account asks for a height before it does without.
const maxNotKept = 4

// notKept deals with the accounts that need heights which the validator lacks, and
// reports whether there are any such heights. keptFrom is 0 if it has kept none at all.
// The format gives an account no reason to move, so it does without, unless it seeks outcomes.
func (r *reader) notKept(keptFrom unit.Height) bool {
	head, _ := r.prover.head()
	if keptFrom == 0 || keptFrom > head {
		keptFrom = head + 1
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	clock := time.Now()
	for _, a := range r.subscription.accounts {
		place := &a.places[r.feed]
		if !r.serves(a) || place.next < r.height || place.next >= keptFrom || r.subscription.ctx.Err() != nil {
			continue
		}
		if place.notKept++; place.notKept < maxNotKept && r.mayMove(a) && r.Workload.Clients.SeekOutcomes {
			r.failOver(a, record.HeightNotKept, homing.Failed, clock, clock)
			continue
		}
		r.Record.Add(&record.Gap{
			At: unit.TimeOf(clock), Account: uint32(a.Number), Validator: r.line.validator,
			From: place.next, To: keptFrom, Fills: r.feed == fillFeed,
		})
		place.next, place.toldBy = keptFrom, nil
	}
	return keptFrom > r.height
}
