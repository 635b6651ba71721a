package backfill

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
)

func FuzzPages(f *testing.F) {
	f.Add((&page{[]byte("record")}).Append(nil))
	f.Add((&piece{getPage{To: 8}, true, []byte("page")}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		testkit.Canonical[getPage](t, b)
		testkit.Canonical[page](t, b)
		testkit.Canonical[piece](t, b)
	})
}
