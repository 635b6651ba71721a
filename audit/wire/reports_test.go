package wire

import (
	"encoding/binary"
	"encoding/json"
	"testing"
)

func TestOnlyFreshReportsThatAreNotUnsettledCount(t *testing.T) {
	var g Genesis
	if err := json.Unmarshal([]byte(`{"validators": [{"power": 1}, {"power": 2}, {"power": 4}, {"power": 8}]}`), &g); err != nil {
		t.Fatal(err)
	}
	const since, backedUp, unsettled = 1000, 1, 2
	body := append([]byte{1, 7, 9}, make([]byte, 32)...) // a cut of one tip
	body = append(body, 4)
	for validator, report := range []struct{ time, flags int64 }{{since, 0}, {since - 1, 0}, {since, unsettled}, {since + 1, backedUp}} {
		body = binary.AppendVarint(append(body, byte(validator)), report.time)
		body = binary.AppendVarint(append(body, 1), 100_000) // one price
		body = append(body, 5, 6, 7, byte(report.flags))
		body = append(body, make([]byte, 64)...)
	}
	if power := g.SettledPower(body, since); power != 1+8 {
		t.Errorf("the settled power is %d", power)
	}
	if power := g.SettledPower(body[:len(body)-1], since); power != 0 {
		t.Errorf("a body that is cut short shows a power of %d", power)
	}
}
