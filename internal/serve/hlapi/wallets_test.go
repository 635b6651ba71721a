package hlapi

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestTenWalletsThatShareANonceLoseNoOrderAndRepeatNone(t *testing.T) {
	v := newChain(t).serve()
	var requests []signed
	for i := range envelope.Slots {
		v.rest(ana, envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: wallet(fmt.Sprint(i)).Address(), Name: fmt.Sprint(i)}})
	}
	v.about(ana, "extraAgents").has("0.slot", 1, "9.slot", 10)
	at := unit.Time(v.nonce.Add(1)) * unit.Millisecond
	for i := range envelope.Slots {
		r := v.signAt(at, wallet(fmt.Sprint(i)), slices.Repeat([]envelope.Action{buy(1, 10)}, eip712.MaxOrders)...)
		v.trade(r).has(first+".resting.oid", "…")
		requests = append(requests, r)
	}
	v.about(ana, "openOrders").has("#", 640)

	var copies []*envelope.Envelope // which a lying validator can make
	for _, r := range requests {
		raw := slices.Clone(r.Raw)
		copy(raw[1+len(r.Signer):], new(ana.Address())[:])
		for slot := range envelope.Slot(envelope.Slots + 1) {
			copies = append(copies, must(must(envelope.Decode(raw)).InSlot(slot)))
		}
	}
	v.commit(copies...)
	v.about(ana, "openOrders").has("#", 640)
}
