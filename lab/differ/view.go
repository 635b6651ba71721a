package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"strings"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A view is all that can be seen of a block that has just committed.
type view struct {
	*match.Result
	parent    *ledger.State
	matcher   *match.Matcher
	savesBook bool
}

// parts are what the two builds must agree on, with causes before their effects.
// They name each field, so that a later build may have more.
var parts = []struct {
	name  string
	write func(*view, io.Writer)
}{
	{"fills", (*view).writeFills},
	{"outcomes", (*view).writeOutcomes},
	{"accounts", (*view).writeAccounts},
	{"book", (*view).writeBook},
	{"header", (*view).writeHeader},
}

// line has the block's height, and a short hash of each part.
func (v *view) line() string {
	words := []string{fmt.Sprint(v.Header.Height)}
	for _, part := range parts {
		hash := sha256.New()
		part.write(v, hash)
		words = append(words, fmt.Sprintf("%x", hash.Sum(nil)[:8]))
	}
	return strings.Join(words, " ")
}

// show writes the parts out, for diff to compare.
func (v *view) show(w io.Writer) {
	for _, part := range parts {
		fmt.Fprintln(w, "#", part.name)
		part.write(v, w)
	}
}

func (v *view) writeFills(w io.Writer) {
	for _, f := range v.Fills {
		fmt.Fprintln(w, f.Kind, f.Market, f.Price, f.Size, f.Maker.Account, f.Maker.Order, f.Maker.Fee, f.Taker.Account, f.Taker.Order, f.Taker.Fee)
	}
}

func (v *view) writeOutcomes(w io.Writer) {
	for _, s := range v.Statements {
		fmt.Fprintln(w, s.Account)
		for _, o := range s.Outcomes {
			fmt.Fprintln(w, "", o.ID, o.Status, o.Reason)
		}
	}
	for _, e := range v.Unheeded {
		fmt.Fprintln(w, "unheeded", e.Account, e.Nonce)
	}
}

// someAccounts are a few that the block has touched. The ledger's root covers the others.
func (v *view) someAccounts() (addresses []unit.Address) {
	for i := int(v.Header.Height % 4); i < len(v.Statements); i += 4 + len(v.Statements)/8 {
		addresses = append(addresses, v.Statements[i].Account)
	}
	return addresses
}

// writeAccounts reads the state before the block too, since a reader may still hold that.
func (v *view) writeAccounts(w io.Writer) {
	for _, state := range []*ledger.State{v.parent, v.State} {
		funds := state.Funds()
		fmt.Fprintln(w, "funds", funds.Custody, funds.Insurance, funds.Treasury, funds.Settling, funds.Advanced, funds.WithdrawalRoom)
		for _, address := range v.someAccounts() {
			a, exists := state.View(address)
			if isVault(state, address) { // 76b2f28f showed a vault with money to withdraw. No block depends on that.
				a.MayWithdraw = 0
			}
			fmt.Fprintln(w, address, exists, a.Equity, a.Balance, a.InitialMargin, a.MaintenanceMargin, a.MayWithdraw, a.Volume, len(a.Keys))
			for _, p := range a.Positions[:min(len(a.Positions), 8)] {
				fmt.Fprintln(w, "", p.Market, p.Size, p.Leverage, p.Isolated, p.Cost, p.FundingOwed, p.FundingAllTime, p.Margin, p.LiquidationPrice)
			}
		}
	}
}

// isVault also compiles with a release that has no vaults.
func isVault(state any, address unit.Address) bool {
	s, hasVaults := state.(interface{ IsVault(unit.Address) bool })
	return hasVaults && s.IsVault(address)
}

func (v *view) writeBook(w io.Writer) {
	for _, l := range v.Depth {
		fmt.Fprintln(w, "level", l.Market, l.Side, l.Price, l.Size)
	}
	bids, asks := v.matcher.Depth(unit.Market(v.Header.Height%2), 10)
	for _, l := range append(bids, asks...) {
		fmt.Fprintln(w, "depth", l.Side, l.Price, l.Size)
	}
	for _, address := range v.someAccounts() {
		for _, o := range v.matcher.UnfinishedOrders(address) {
			fmt.Fprintln(w, "open", o.ID, o.Order.Price, o.Order.Size, o.Cut, o.Filled, o.Armed, o.Waiting, o.Bracket, o.Dead)
		}
	}
	if v.savesBook {
		fmt.Fprintf(w, "checkpoint %x\n", sha256.Sum256(savedBook(v.matcher)))
	}
}

func (v *view) writeHeader(w io.Writer) {
	h := &v.Header
	fmt.Fprintln(w, "body", h.Body, "\nfills", h.Fills, "\nstatements", h.Statements, "\nbook", h.Book, "\nledger", h.Ledger, "\nheader", h.Hash())
	fmt.Fprintf(w, "notes %x\nterms %x\n", sha256.Sum256(v.ProvenNotes), sha256.Sum256(v.EncodedTerms))
}
