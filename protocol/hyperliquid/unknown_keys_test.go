package hyperliquid

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/refusal"
)

func TestAnUnknownKeyInAnActionIsRefusedByName(t *testing.T) {
	const (
		twap    = `"type":"twapOrder","twap":{"a":0,"b":true,"s":"1","r":false,"m":5,"t":false}`
		order   = `"a":0,"b":true,"p":"1","s":"1","r":false,"t":{"limit":{"tif":"Gtc"%s}}%s`
		payment = `"type":"usdSend","signatureChainId":"0x1","hyperliquidChain":"Testnet","destination":"x","amount":"1","time":1`
	)
	orders := func(inLimit, inOrder string) string {
		return `"type":"order","grouping":"na","orders":[{` + fmt.Sprintf(order, "", "") + `},{` + fmt.Sprintf(order, inLimit, inOrder) + `}]`
	}
	for action, key := range map[string]string{
		twap:                           "",
		twap + `,"details":{"s":"90"}`: "details",
		twap + `,"time":5`:             "time", // which another type has
		orders("", `,"c":null`):        "",
		orders("", `,"cloid":"0x1"`):   "orders[1].cloid",
		orders(`,"hidden":false`, ""):  "orders[1].t.limit.hidden",
		`"type":"cancel","cancels":[{"a":0,"o":1}],"f":false`: "",
		`"type":"cancel","cancels":[{"asset":3,"o":1}]`:       "cancels[0].asset",
		payment + `,"nonce":1`:                                "",
		payment + `,"token":"ETH"`:                            "token",
	} {
		_, err := ParseRequest([]byte(`{"action":{` + action + `},"nonce":1,"isFrontend":true,"signature":{"r":"0x1","s":"0x1","v":27}}`))
		isNamed := refusal.CodeOf(err) == refusal.BadRequest && strings.Contains(err.Error(), strconv.Quote(key))
		if key == "" && err != nil || key != "" && !isNamed {
			t.Errorf("{%s} gets %v, and its unknown key is %q", action, err, key)
		}
	}
}
