package hyperliquid_test

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// Parsing comes before any signature, so it is the one cost that a stranger can cause without bound.
func TestALongListIsRefusedBeforeItsItemsAreRead(t *testing.T) {
	for kind, list := range map[string]string{"order": "orders", "cancelByCloid": "cancels", "batchModify": "modifies"} {
		body := []byte(`{"action":{"type":"` + kind + `","grouping":"na","` + list + `":[{}` + strings.Repeat(",{}", 21_000) + `]}}`)
		var err error
		if allocations := testing.AllocsPerRun(2, func() { _, err = hyperliquid.ParseRequest(body) }); allocations > 100 {
			t.Errorf("%s takes %v allocations", kind, allocations)
		}
		if refusal.CodeOf(err) != refusal.TooLarge {
			t.Errorf("%s gets %v", kind, err)
		}
	}
}

func TestTheLargestBatchIsRead(t *testing.T) {
	const name = `"0x00000000000000000000000000000001"`
	const item = `{"oid":` + name + `,"order":{"a":0,"b":true,"p":"1","s":"1","r":false,"t":{"trigger":{"isMarket":true,"triggerPx":"1","tpsl":"sl"}},"c":` + name + `}}`
	r, err := hyperliquid.ParseRequest([]byte(`{"action":{"type":"batchModify","a":true,"modifies":[` + item + strings.Repeat(","+item, eip712.MaxOrders-1) +
		`]},"nonce":1,"signature":{"r":"1","s":"1","v":27},"vaultAddress":null,"expiresAfter":null}`))
	if err != nil || len(r.Items) != eip712.MaxOrders {
		t.Error(err)
	}
}
