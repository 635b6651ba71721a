package node

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A validator comes back by state sync, past a transfer and a TWAP. Hyperliquid's replies cannot name
// a gap, so it must either refuse or say what a validator that never stopped says.
func TestHyperliquidHistoryHasNoSilentHoleAfterAStateSync(t *testing.T) {
	const steady, synced = 0, 3
	n := newComebackNetwork(t)
	n.start(0, 1, 2)
	n.ready(0, 1, 2)
	n.pass(steady, 10)
	n.do(steady, "ana", comebackTransfer(), "done")
	n.do(steady, "ana", comebackQuote(), "resting")
	twap := envelope.Order{Side: unit.Buy, Price: envelope.NoLimit(unit.Buy), Size: 100, Expiry: 100_000}
	twap.SetSchedule(envelope.Schedule{Slices: 2, Seconds: 1, Slippage: 10_000})
	n.send(steady, "bo", testkit.Place(twap))
	fills := &pb.AccountHistoryRequest{Account: testkit.Address("bo").String()}
	whole := func(l *pb.ListAccountFillsResponse) bool { return len(l.Fills) == 2 && len(l.Coverage.Gaps) == 0 }
	await(t, "both slices", n.apis[steady].ListAccountFills, fills, whole)
	n.pass(steady, 20)

	n.configs[synced].Settings.StateSyncAfter = 8
	n.configs[synced] = jumping(n.configs[synced])
	n.start(synced)
	n.ready(synced)
	await(t, "the fills that it jumped over", n.apis[synced].ListAccountFills, fills, whole)

	// entries is how long the reply is, or -1 for a refusal.
	entries := func(t *testing.T, v int, query string) int {
		response, err := http.Post(n.url(v)+"/info", "application/json", strings.NewReader(query))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		var list []any
		if response.StatusCode != http.StatusOK || json.Unmarshal(body, &list) != nil {
			return -1
		}
		return len(list)
	}
	for name, query := range map[string]string{
		"control: transfers from time 1": `"type":"userNonFundingLedgerUpdates","startTime":1`,
		"control: fills from time 0":     `"type":"userFillsByTime","startTime":0`,
		"transfers from time 0":          `"type":"userNonFundingLedgerUpdates","startTime":0`,
		"slices from time 1":             `"type":"userTwapSliceFillsByTime","startTime":1`,
	} {
		t.Run(name, func(t *testing.T) {
			query := fmt.Sprintf(`{%s,"user":"%v"}`, query, testkit.Address("bo"))
			var want int
			n.setUp("the steady validator's reply", func() bool { want = entries(t, steady, query); return want > 0 })
			for range 5 { // it may refuse by chance, when its index is a block behind
				if got := entries(t, synced, query); got >= 0 && got != want {
					t.Fatalf("it answers 200 with %d entries, and a validator that never stopped has %d", got, want)
				}
			}
		})
	}
}
