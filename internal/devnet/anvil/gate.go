package anvil

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"sync"
)

// A gate stands in front of anvil, and holds other requests back while one of them changes the chain's head.
//
// Meanwhile anvil answers a call that names a block by its hash from the state of another block. A custodian would
// then see a deposit as settled and its refund as missing, and lock the contract. journal/tests/steady-bridge-and-browser-tests.md has the figures.
type gate struct {
	head  sync.RWMutex
	anvil *httputil.ReverseProxy
}

func newGate(anvil netip.AddrPort) *gate {
	const idleConnections = 256 // sixty custodians have several loops each
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: anvil.String()})
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, err error) {
		http.Error(w, err.Error(), http.StatusBadGateway)
	}
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: idleConnections}
	return &gate{anvil: proxy}
}

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	if changesHead(body) {
		g.head.Lock()
		defer g.head.Unlock()
	} else if r.Method == http.MethodPost { // a WebSocket would stop the chain for as long as it is open
		g.head.RLock()
		defer g.head.RUnlock()
	}
	g.anvil.ServeHTTP(w, r)
}

func changesHead(body []byte) bool {
	var request struct{ Method string }
	_ = json.Unmarshal(body, &request) // anvil answers what is malformed
	return request.Method == "evm_mine" || request.Method == "anvil_reorg"
}
