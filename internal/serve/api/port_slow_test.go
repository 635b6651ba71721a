package api

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// twoAddresses is a validator behind the default limits by address, with a client at each of two addresses.
type twoAddresses struct {
	*validator
	greedyHTTP     *http.Client
	greedy, honest halyardv1connect.ExchangeClient
}

func startWithTwoAddresses(t *testing.T) twoAddresses {
	v := start(t, func(_ *exchange, server *http.Server) {
		server.Handler = NewDoor(Limits{Connections: 512, Calls: 4096, RequestsPerSecond: 5000}).Handler(server.Handler)
	})
	from := func(ip string) *http.Client {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(ip)}}
		transport := &http.Transport{Protocols: new(http.Protocols), DialContext: dialer.DialContext}
		transport.Protocols.SetUnencryptedHTTP2(true)
		t.Cleanup(transport.CloseIdleConnections)
		return &http.Client{Transport: transport}
	}
	greedy := from("127.0.0.2")
	return twoAddresses{
		v, greedy, halyardv1connect.NewExchangeClient(greedy, v.url, connect.WithGRPC()),
		halyardv1connect.NewExchangeClient(from("127.0.0.3"), v.url, connect.WithGRPC()),
	}
}

func TestOneAddressCannotKeepAllTurnsForQueriesBusy(t *testing.T) {
	v := startWithTwoAddresses(t)
	fills := make([]block.Fill, 20_000)
	for i := range fills {
		fills[i] = block.Fill{Price: 100_000, Size: 1, Maker: block.Party{Account: unit.Address{1}}, Taker: block.Party{Account: unit.Address{2}}}
	}
	for range 200 {
		v.invent(fills, nil, nil)
	}
	account := &pb.GetAccountRequest{Account: testkit.Address("ana").String()}
	call(t, v.honest.GetAccount, account) // the control

	ctx, stop := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	for range 1000 {
		flood.Go(func() {
			for ctx.Err() == nil { // each call searches for 250 ms, and finds nothing
				search := &pb.FillsRequest{From: &pb.Cursor{Height: 1}, Accounts: []string{unit.Address{3}.String()}}
				_, _ = v.greedy.ListFills(ctx, connect.NewRequest(search))
				time.Sleep(10 * time.Millisecond)
			}
		})
		time.Sleep(5 * time.Millisecond)
	}
	for range 3 {
		began := time.Now()
		if err := failure(t, v.honest.GetAccount, account); err != nil || time.Since(began) > 3*time.Second {
			t.Errorf("another address asks for its account, and after %v gets: %v", time.Since(began).Round(time.Millisecond), err)
		}
	}
}

// A maker cancels 5,000 quotes at once. That is over the 32 KiB that a call has outside the budget.
func TestOneAddressCannotHoldTheWholeBudgetOfBytes(t *testing.T) {
	v := startWithTwoAddresses(t)
	massCancel := func() error {
		request := new(pb.SubmitRequest)
		for range 50 {
			actions := make([]envelope.Action, 100)
			for i := range actions {
				actions[i] = envelope.Action{Kind: envelope.Cancel, Target: unit.ID(v.nonce.Add(1))}
			}
			request.Envelopes = append(request.Envelopes, v.sign("ana", actions...).Raw)
		}
		return failure(t, v.honest.Submit, request)
	}
	if err := massCancel(); err != nil {
		t.Fatalf("the control: %v", err)
	}

	// Each stream sends part of one message, and then nothing. A stream has no time limit for that.
	streams := 0
	for size := 5 << 20; size > freeBytes; size = size * 3 / 4 {
		for range 3 + 50*(size/(5<<20)) {
			body, sender := io.Pipe()
			t.Cleanup(func() { _ = sender.Close() })
			request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, v.url+"/halyard.v1.Exchange/SubmitStream", body))
			request.Header.Set("Content-Type", "application/grpc")
			go func() {
				if response, err := v.greedyHTTP.Do(request); err == nil {
					_, _ = io.Copy(io.Discard, response.Body)
				}
				_ = body.Close()
			}()
			_, _ = sender.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(size+1)), make([]byte, size)...))
			streams++
			time.Sleep(30 * time.Millisecond)
		}
	}
	time.Sleep(15 * time.Second) // which is longer than any stall that a stream is allowed
	if err := massCancel(); err != nil {
		t.Errorf("after one address has opened %d streams and fallen silent, 5,000 cancels from another get: %v", streams, err)
	}
}

func TestOneAddressCannotFollowAllTheAccountsThatMayBeFollowed(t *testing.T) {
	v := startWithTwoAddresses(t)
	v.Apply(nil)
	opens := func(c halyardv1connect.ExchangeClient, accounts []string) error {
		stream, err := c.StreamFills(t.Context(), connect.NewRequest(&pb.FillsRequest{From: &pb.Cursor{Height: 1}, Accounts: accounts}))
		if err == nil && !stream.Receive() {
			err = stream.Err()
		}
		return err
	}
	many := make([]string, maxFilterAccounts)
	for i := range many {
		many[i] = fmt.Sprintf("0x%040x", i+1)
	}
	for range maxFollowed / maxFilterAccounts {
		_ = opens(v.greedy, many) // a refusal would be fine
	}
	if err := opens(v.honest, many[:1]); err != nil {
		t.Errorf("one address has %d streams, and another that would follow one account gets: %v", maxFollowed/maxFilterAccounts, err)
	}
}
