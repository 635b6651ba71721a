package statement

import (
	"encoding/csv"
	"encoding/gob"
	"io"
	"regexp"
	"strconv"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Without byteOrderMark, Excel does not read a file as UTF-8.
const byteOrderMark = "\uFEFF"

var columns = []string{
	"time_utc", "height", "kind", "market", "side", "role", "size", "price", "funding_rate",
	"transfer", "closed_pnl", "funding", "fee", "haircut", "change", "balance",
	"reference", "id", "client_id", "counterparty",
}

// writeCSV writes the spooled entries between a line for the opening balance and one for the closing.
func writeCSV(w io.Writer, spool *gob.Decoder, r Request, s Summary) error {
	if _, err := io.WriteString(w, byteOrderMark); err != nil {
		return err
	}
	out := csv.NewWriter(w) // It keeps its first error.
	_ = out.Write(columns)
	_ = out.Write((&entry{Time: r.From, Kind: "opening_balance"}).cells(s.Opening))
	balance := s.Opening
	for range s.Entries {
		var e entry
		if err := spool.Decode(&e); err != nil {
			return err
		}
		balance += e.change()
		_ = out.Write(e.cells(balance))
	}
	_ = out.Write((&entry{Time: r.To, Kind: "closing_balance"}).cells(balance))
	out.Flush()
	return out.Error()
}

func (e *entry) cells(balance unit.Micros) []string {
	at := ""
	if e.Time != 0 {
		at = e.Time.Clock().UTC().Format("2006-01-02T15:04:05.000000Z")
	}
	return []string{
		at, unlessZero(uint64(e.Height)), plain(e.Kind), plain(e.Market), plain(e.Side), plain(e.Role), plain(e.Size), plain(e.Price), plain(e.Rate),
		e.Transfer.String(), e.ClosedPnL.String(), e.Funding.String(), e.Fee.String(), e.Haircut.String(), e.change().String(), balance.String(),
		asText(e.Reference), asText(unlessZero(e.ID)), asText(e.ClientID), asText(e.Counterparty),
	}
}

func unlessZero(n uint64) string {
	if n == 0 {
		return ""
	}
	return strconv.FormatUint(n, 10)
}

var (
	wordOrNumber = regexp.MustCompile(`^(\w*|-?[\d.]+)$`)
	// A spreadsheet may split a line at semicolons or tabs, and so begin a cell in the middle of another.
	innerFormula = regexp.MustCompile(`([;\t\r\n][\s"]*)([-+=@])`)
)

// plain is for what should be a word or a number. A validator could put a formula there, so anything else is made text.
func plain(cell string) string {
	if wordOrNumber.MatchString(cell) {
		return cell
	}
	return asText(cell)
}

// asText keeps a spreadsheet from running a formula, dropping leading zeros or rounding a long ID.
func asText(cell string) string {
	if cell == "" {
		return ""
	}
	if strings.ContainsAny(cell, ";\t\r\n") {
		cell = innerFormula.ReplaceAllString(cell, "$1'$2")
	}
	return "'" + cell
}
