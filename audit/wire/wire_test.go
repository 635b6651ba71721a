package wire

import (
	"bytes"
	"encoding/hex"
	"os"
	"strings"
	"testing"
)

func TestTheWorkedExamplesOfTheProtocol(t *testing.T) {
	doc, err := os.ReadFile("../../docs/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	seed := [32]byte(bytes.Repeat([]byte{1}, 32))
	order := Action{Kind: Place, Price: 64000, Size: 1000, Expiry: 500}
	key := NewKey(seed)
	envelope, _ := key.Seal("halyard-example", key.Address(), 1798761600000000, order)
	order.Price *= 10
	wallet := NewWallet(seed)
	wallet.source = "a" // as in the document
	request := wallet.Sign(Market{Tick: Million / 10, Lot: 10}, 1798761600000, order)
	for _, line := range []string{"envelope   " + hex.EncodeToString(envelope), "request    " + string(request.Body)} {
		if !strings.Contains(string(doc), line+"\n") {
			t.Errorf("the document lacks %s", line)
		}
	}
	if request.ID != 1798761600000427 {
		t.Errorf("the request's ID is %d", request.ID)
	}
}
