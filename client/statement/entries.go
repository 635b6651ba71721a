package statement

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// pageSize is the most that a validator lists at once.
const pageSize = 5000

// maxHalvings bounds how often a list asks for smaller pages.
const maxHalvings = 5

// An entry is one fill, payment of funding or transfer. Its fields are exported for the sake of gob.
type entry struct {
	Height unit.Height
	Time   unit.Time
	Kind   string

	Market, Side, Role, Size, Price, Rate string
	Reference, ClientID, Counterparty     string
	ID                                    uint64 // of the order or the action

	Transfer, ClosedPnL, Funding, Fee, Haircut unit.Micros
}

func (e *entry) change() unit.Micros { return e.Transfer + e.ClosedPnL + e.Funding - e.Fee - e.Haircut }

// entries yields all of an account's from a time up to a height. Those of one block come as it applied them: funding, transfers, fills.
func entries(ctx context.Context, c *client.Client, account unit.Address, from unit.Time, upTo unit.Height) iter.Seq2[*entry, error] {
	return func(yield func(*entry, error) bool) {
		h := history{ctx, c, account}
		lists := []*list{{fetch: h.funding}, {fetch: h.transfers}, {fetch: h.fills}}
		for {
			var earliest *list
			for _, l := range lists {
				if err := l.refill(from, upTo); err != nil {
					yield(nil, err)
					return
				}
				if len(l.page) > 0 && (earliest == nil || l.page[0].Height < earliest.page[0].Height) {
					earliest = l
				}
			}
			if earliest == nil || earliest.page[0].Height > upTo || !yield(&earliest.page[0], nil) {
				return
			}
			earliest.page = earliest.page[1:]
		}
	}
}

// A list is one of the three histories, read a page at a time.
type list struct {
	fetch    func(*halyardv1.Range) ([]entry, *halyardv1.Coverage, error)
	page     []entry // what is left of it
	after    []byte
	hasEnded bool
	halvings int // of pageSize
}

// refill fetches the next page if the last is used up.
func (l *list) refill(from unit.Time, upTo unit.Height) error {
	for len(l.page) == 0 && !l.hasEnded {
		page, coverage, err := l.fetch(&halyardv1.Range{From: int64(from), Limit: pageSize >> l.halvings, OldestFirst: true, After: l.after})
		if ranOutOfTime := errors.Is(err, client.ErrUnreachable) && errors.Is(err, context.DeadlineExceeded); ranOutOfTime && l.halvings < maxHalvings {
			l.halvings++ // The link may be too slow to bring such a page within the client's patience.
			continue
		}
		if err := cmp.Or(err, checkWhole(coverage, upTo)); err != nil {
			return err
		}
		l.hasEnded = len(coverage.GetNext()) == 0
		if !l.hasEnded && bytes.Equal(coverage.Next, l.after) {
			return fmt.Errorf("%w: the history does not move on", client.ErrBadProof)
		}
		l.page, l.after = page, coverage.GetNext()
	}
	return nil
}

// checkWhole refuses a page that may lack something of the blocks up to a height.
func checkWhole(coverage *halyardv1.Coverage, upTo unit.Height) error {
	for _, gap := range coverage.GetGaps() {
		end := unit.Time(gap.To).Clock().Add(time.Second).UTC().Format(time.RFC3339)
		switch gap.Cause {
		case "trailing":
		case "pruned":
			return refusal.Errorf(refusal.NotKept, "the validator keeps history only from %s: begin the statement later, or ask a node that keeps more", end)
		default:
			return refusal.Errorf(refusal.NotKept, "the validators that were asked lack some history from before %s: try again, or ask another", end)
		}
	}
	if reached := unit.Height(coverage.GetHeight()); len(coverage.GetNext()) == 0 && reached < upTo {
		return refusal.Errorf(refusal.CatchingUp, "the validators' history has reached block %d, and block %d is needed: try again", reached, upTo)
	}
	return nil
}

// history fetches pages of one account's entries.
type history struct {
	ctx     context.Context
	client  *client.Client
	account unit.Address
}

func (h history) funding(r *halyardv1.Range) (page []entry, _ *halyardv1.Coverage, _ error) {
	listed, err := h.client.FundingPayments(h.ctx, h.account, r)
	p := parser{err}
	for _, f := range listed.GetFunding() {
		page = append(page, entry{
			Height: unit.Height(f.Height), Time: unit.Time(f.Time), Kind: "funding",
			Market: f.Market, Size: f.Position, Price: f.IndexPrice, Rate: f.ExactRate, Funding: p.micros(f.Amount),
		})
	}
	return page, listed.GetCoverage(), p.err
}

func (h history) transfers(r *halyardv1.Range) (page []entry, _ *halyardv1.Coverage, _ error) {
	listed, err := h.client.TransferHistory(h.ctx, h.account, r)
	p := parser{err}
	for _, t := range listed.GetTransfers() {
		e := entry{Height: unit.Height(t.Height), Time: unit.Time(t.Time), Kind: t.Kind, ID: t.Id}
		if t.Number != 0 {
			e.Reference = fmt.Sprint(t.Number)
		}
		switch amount := p.micros(t.Amount); {
		case t.To == h.account.String():
			e.Transfer, e.Counterparty = amount, cmp.Or(t.From, t.Destination)
		case t.To == genesis.TreasuryAddress.String() && t.Id == 0:
			e.Kind, e.Fee = "withdrawal_fee", amount
		default:
			e.Transfer, e.Counterparty = -amount, cmp.Or(t.To, t.Destination)
		}
		page = append(page, e)
	}
	return page, listed.GetCoverage(), p.err
}

func (h history) fills(r *halyardv1.Range) (page []entry, _ *halyardv1.Coverage, _ error) {
	listed, err := h.client.FillHistory(h.ctx, h.account, r)
	p := parser{err}
	for _, f := range listed.GetFills() {
		if !f.Detailed {
			return nil, nil, refusal.Errorf(refusal.NotKept, "the validator does not know what profit the fills of block %d closed; ask another", f.Height)
		}
		e := entry{
			Height: unit.Height(f.Height), Time: unit.Time(f.Time), Kind: cmp.Or(f.Cause, f.Kind),
			Market: f.Market, Side: f.Side, Role: "maker", Size: f.Size, Price: f.Price,
			Reference: fmt.Sprint(f.Height, "/", f.Sequence), ID: f.OrderId, ClientID: f.ClientId,
			ClosedPnL: p.micros(f.ClosedPnl), Fee: p.micros(f.Fee), Haircut: p.micros(f.Haircut),
		}
		if f.Taker {
			e.Role = "taker"
		}
		page = append(page, e)
	}
	return page, listed.GetCoverage(), p.err
}
