package hlapi

import (
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/coder/websocket"

	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An address may have 512 connections by default. With fewer it takes every topic, and nobody else can follow an account.
func TestOneAddressCannotTakeAllSubscriptions(t *testing.T) {
	c := newChain(t)
	logger := slog.New(slog.DiscardHandler)
	port := api.Handler(c, c.Archive, logger)
	s := New(Config{Node: c, Port: port, Archive: c.Archive, History: c.History(), Logger: logger})
	s.times.silence = 10 * patience
	c.run(s.Run)
	door := api.NewDoor(api.Limits{Connections: 512, Calls: 4096, RequestsPerSecond: 5000})
	listener, server := must(net.Listen("tcp", "127.0.0.1:0")), api.NewServer(door.Handler(port))
	go func() { _ = server.Serve(door.Listener(listener)) }()
	t.Cleanup(func() { _ = server.Close() })
	dialFrom := func(ip string) *client {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(ip)}}
		options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}}
		conn, _, err := websocket.Dial(t.Context(), "http://"+listener.Addr().String()+"/ws", options)
		if err != nil {
			return nil
		}
		t.Cleanup(func() { _ = conn.CloseNow() })
		return &client{t, conn}
	}
	subscribes := func(k *client, kind string, user unit.Address) bool {
		return k.say(`{"method":"subscribe","subscription":{"type":%q,"user":"%v"}}`, kind, user).next().at("channel") == "subscriptionResponse"
	}
	honest := dialFrom("127.0.0.3")
	if !subscribes(honest, "orderUpdates", ana.Address()) {
		t.Fatal("the control failed")
	}

	sockets, taken := 0, 0
	for full := false; !full && sockets < 512; sockets++ {
		k := dialFrom("127.0.0.2")
		for user := 0; k != nil && user < maxSocketUsers && !full; user++ {
			address := unit.Address{1, byte(sockets >> 8), byte(sockets), byte(user)}
			for _, kind := range []string{"orderUpdates", "userEvents", "notification"} {
				full = full || !subscribes(k, kind, address)
				taken++
			}
			if full = full || !subscribes(k, "webData3", address); !full {
				k.next() // its state
				taken++
			}
		}
		full = full || k == nil
	}
	if !subscribes(honest, "orderUpdates", ben.Address()) {
		t.Errorf("one address holds %d subscriptions on %d sockets, and a trader at another cannot follow its orders", taken, sockets)
	}
}
