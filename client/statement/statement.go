// Package statement exports all that moved an account's money between two dates, as CSV that adds up to its balance.
//
// The balance here is the account's equity without its open profit. So it includes the margins of isolated
// positions, and funding from the moment at which that is paid. Like all history, a statement is a validator's word.
package statement

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Request chooses a statement.
type Request struct {
	Account unit.Address
	// From and To are block times, both included. Zero means the account's beginning, and the present.
	From, To unit.Time
	// Progress, if set, is told now and then how many entries have been read, and the time of the last.
	Progress func(entries int, reached unit.Time)
}

// A Summary says how a statement leads from its opening balance to its closing one.
type Summary struct {
	Entries   int         `json:"entries"`
	Opening   unit.Micros `json:"opening"`
	Transfers unit.Micros `json:"transfers"` // with deposits and withdrawals
	ClosedPnL unit.Micros `json:"closedPnl"`
	Funding   unit.Micros `json:"funding"` // received
	Fees      unit.Micros `json:"fees"`    // paid, less rebates
	Haircuts  unit.Micros `json:"haircuts"`
	Closing   unit.Micros `json:"closing"`
	// Reconciled says that the entries were summed from the account's beginning, and gave its present balance.
	// Otherwise the opening balance was worked back from the present one.
	Reconciled bool `json:"reconciled"`
}

// ErrMismatch says that an account's whole history does not add up to its balance.
var ErrMismatch = errors.New("the history does not add up to the balance")

// Write reads the account's history from r.From up to the present, and then writes the statement.
// If any of that history is missing, it writes nothing. Its memory does not grow with the history, which waits in a temporary file.
func Write(ctx context.Context, c *client.Client, w io.Writer, r Request) (Summary, error) {
	if r.To != 0 && r.To < r.From {
		return Summary{}, refusal.Errorf(refusal.BadRequest, "the statement would end before it begins")
	}
	if r.Account == genesis.TreasuryAddress || r.Account == genesis.InsuranceAddress {
		return Summary{}, refusal.Errorf(refusal.BadRequest, "the treasury and the insurance fund are no accounts, and no history has their shares of fills")
	}
	balance, height, err := presentBalance(ctx, c, r.Account)
	if err != nil {
		return Summary{}, err
	}
	spool, err := os.CreateTemp("", "halyard-statement")
	if err != nil {
		return Summary{}, err
	}
	defer os.Remove(spool.Name())
	defer spool.Close()

	s, changeUpToNow, err := gather(ctx, c, spool, r, height)
	if err != nil {
		return Summary{}, err
	}
	s.Opening, s.Reconciled = balance-changeUpToNow, r.From == 0
	s.Closing = s.Opening + s.Transfers + s.ClosedPnL + s.Funding - s.Fees - s.Haircuts
	if founding := foundingBalance(c, r.Account); s.Reconciled && s.Opening != founding {
		return Summary{}, fmt.Errorf("%w: it gives %v, and the account has %v at height %d", ErrMismatch, founding+changeUpToNow, balance, height)
	}
	if _, err := spool.Seek(0, io.SeekStart); err != nil {
		return Summary{}, err
	}
	return s, writeCSV(w, gob.NewDecoder(spool), r, s)
}

// gather spools and sums the statement's entries. It also returns their change together with that of all later ones, up to a height.
func gather(ctx context.Context, c *client.Client, spool io.Writer, r Request, height unit.Height) (s Summary, change unit.Micros, _ error) {
	buffer := bufio.NewWriter(spool)
	encoder, read := gob.NewEncoder(buffer), 0
	for e, err := range entries(ctx, c, r.Account, r.From, height) {
		if err != nil {
			return s, 0, err
		}
		change += e.change()
		read++
		if r.Progress != nil && read%pageSize == 0 {
			r.Progress(read, e.Time)
		}
		if r.To != 0 && e.Time > r.To {
			continue
		}
		s.add(e)
		if err := encoder.Encode(e); err != nil {
			return s, 0, err
		}
	}
	return s, change, buffer.Flush()
}

func (s *Summary) add(e *entry) {
	s.Entries++
	s.Transfers += e.Transfer
	s.ClosedPnL += e.ClosedPnL
	s.Funding += e.Funding
	s.Fees += e.Fee
	s.Haircuts += e.Haircut
}

func foundingBalance(c *client.Client, account unit.Address) unit.Micros {
	for _, a := range c.Genesis().Accounts {
		if a.Address == account {
			return a.Collateral
		}
	}
	return 0
}

// presentBalance is that of a block whose history has all the funding that the balance does. An emptied account has 0.
func presentBalance(ctx context.Context, c *client.Client, account unit.Address) (unit.Micros, unit.Height, error) {
	for {
		a, err := c.Holdings(ctx, account)
		if height, isDated := client.RefusedAt(err); isDated && refusal.CodeOf(err) == refusal.UnknownAccount {
			return 0, height, nil
		}
		if err != nil {
			return 0, 0, err
		}
		if !a.FundingUnlisted {
			balance, err := balanceOf(a)
			return balance, unit.Height(a.Height), err
		}
		select {
		case <-time.After(c.Genesis().Rules.BlockInterval.Duration()):
		case <-ctx.Done():
			return 0, 0, context.Cause(ctx)
		}
	}
}

func balanceOf(a *halyardv1.GetAccountResponse) (unit.Micros, error) {
	var p parser
	balance := p.micros(a.Equity)
	for _, position := range a.Positions {
		balance -= p.micros(position.UnrealizedPnl)
	}
	return balance, p.err
}

// A parser reads amounts, and keeps its first error. An empty one is 0.
type parser struct{ err error }

func (p *parser) micros(text string) unit.Micros {
	amount, err := unit.ParseMicros(cmp.Or(text, "0"))
	p.err = cmp.Or(p.err, err)
	return amount
}
