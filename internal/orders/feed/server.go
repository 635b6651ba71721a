package feed

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Server publishes prices once to a GET, and at every Set to a WebSocket. It is safe for
// concurrent use. Its format is the preset "halyard":
//
//	{"time":1700000000000,"tickers":[{"symbol":"BTC","price":"65000.5"}]}
type Server struct {
	genesis *genesis.Genesis

	mu      sync.Mutex
	message []byte
	changed chan struct{} // closed when message is replaced
}

// NewServer returns a Server of g's markets that has no prices yet.
func NewServer(g *genesis.Genesis) *Server {
	return &Server{genesis: g, message: []byte("{}"), changed: make(chan struct{})}
}

// StartingPrices answers every GET with the prices in g, as of that moment.
func StartingPrices(g *genesis.Genesis) http.Handler {
	prices := make([]unit.Ticks, len(g.Markets))
	for i := range g.Markets {
		prices[i] = g.Markets[i].StartPrice()
	}
	s := NewServer(g)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.Set(prices)
		s.ServeHTTP(w, r)
	})
}

// Set replaces the prices, which are by market. A price of 0 is left out. Call
// it well within every MaxAge, changed or not, or the prices grow too old to count.
func (s *Server) Set(prices []unit.Ticks) { s.SetUnder(s.genesis, prices) }

// SetUnder is Set for terms that may list more markets than the genesis.
func (s *Server) SetUnder(terms *genesis.Genesis, prices []unit.Ticks) {
	type ticker struct {
		Symbol string `json:"symbol"`
		Price  string `json:"price"`
	}
	tickers := make([]ticker, 0, len(prices))
	for i, price := range prices {
		if m := &terms.Markets[i]; price > 0 {
			tickers = append(tickers, ticker{m.Name, m.FormatPrice(price)})
		}
	}
	message, _ := json.Marshal(map[string]any{"time": time.Now().UnixMilli(), "tickers": tickers}) // these always marshal
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.changed)
	s.message, s.changed = message, make(chan struct{})
}

func (s *Server) latest() ([]byte, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.message, s.changed
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		message, _ := s.latest()
		w.Header().Set("Content-Type", "application/json")
		w.Write(message)
		return
	}
	conn, err := websocket.Accept(w, r, nil)
	if err != nil {
		return // Accept has answered
	}
	defer conn.CloseNow()
	s.push(conn.CloseRead(r.Context()), conn)
}

// push sends only the newest prices, so a slow reader builds no queue.
func (s *Server) push(ctx context.Context, conn *websocket.Conn) {
	for {
		message, changed := s.latest()
		if conn.Write(ctx, websocket.MessageText, message) != nil {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
