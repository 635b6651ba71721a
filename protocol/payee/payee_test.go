package payee_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/payees"
	"github.com/halyard-exchange/halyard/protocol/payee"
)

func TestTheTableOfPayees(t *testing.T) {
	for _, row := range payees.Table(t) {
		if _, err := payee.Parse(row.Text); (err == nil) != row.IsPayee {
			t.Errorf("%q, %s: as a payee: %v", row.Text, row.Why, err)
		}
		named, err := payee.ReadDestination(row.Text)
		if (err == nil) != row.IsDestination || !slices.Equal(named, row.Names) {
			t.Errorf("%q, %s: as a destination it names %v: %v", row.Text, row.Why, named, err)
		}
	}
}
