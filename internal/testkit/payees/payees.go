// Package payees gives tests the table of good and bad payees, which is protocol/payee/testdata/payees.json.
package payees

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Row is a text, with the verdicts on it.
type Row struct {
	Text          string
	IsPayee       bool           // of a transfer, a decree's payout or a seat's pay
	IsDestination bool           // of a withdrawal
	Names         []unit.Address // as a destination
	Why           string
}

// Table looks for the file from the test's folder upwards.
func Table(t testing.TB) (rows []Row) {
	t.Helper()
	dir, err := os.Getwd()
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if text, missing := os.ReadFile(filepath.Join(dir, "protocol/payee/testdata/payees.json")); missing == nil {
			err = json.Unmarshal(text, &rows)
			break
		}
	}
	if len(rows) == 0 || err != nil {
		t.Fatalf("the table of payees cannot be read: %v", err)
	}
	return rows
}
