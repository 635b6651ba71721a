package api

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var ana = testkit.Address("ana").String()

func same(t *testing.T, got, want proto.Message) {
	t.Helper()
	if !proto.Equal(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}

func TestATradeInEveryProtocol(t *testing.T) {
	for name, option := range map[string]connect.ClientOption{
		"gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb(), "Connect": connect.WithHTTPGet(), "JSON": connect.WithProtoJSON(),
	} {
		t.Run(name, func(t *testing.T) {
			v := start(t, nil)
			c := v.client(option)
			fills := must(c.StreamFills(t.Context(), connect.NewRequest(&pb.FillsRequest{From: &pb.Cursor{Height: 1}, Accounts: []string{ana}})))
			sell, buy := v.sign("ana", order(unit.Sell, 250, 100_050)), v.sign("ben", order(unit.Buy, 100, 100_100))
			equal(t, "receipts", submit(t, c, sell.Raw, buy.Raw), "received received")
			v.Commit()

			if !fills.Receive() {
				t.Fatal(fills.Err())
			}
			want := &pb.Fill{
				Height: 1, Kind: "trade", Cause: "trade", Market: "M0", TakerSide: "buy", Price: "1000.5", Size: "1",
				Maker: &pb.Party{Account: ana, OrderId: uint64(sell.Nonce), Fee: "0.10005"},
				Taker: &pb.Party{Account: buy.Account.String(), OrderId: uint64(buy.Nonce), Fee: "0.350175"},
			}
			same(t, fills.Msg().Fills[0], want)
			same(t, call(t, c.GetBlock, &pb.GetBlockRequest{}).Fills[0], want)
			same(t, call(t, c.GetDepth, &pb.GetDepthRequest{Market: "M0"}), &pb.GetDepthResponse{Height: 1, Asks: []*pb.Level{{Price: "1000.5", Size: "1.5"}}})
			same(t, call(t, c.GetOpenOrders, &pb.GetOpenOrdersRequest{Account: ana}).Orders[0], &pb.OpenOrder{
				Id: uint64(sell.Nonce), Market: "M0", Side: "sell", Price: "1000.5", Size: "2.5", Filled: "1", TimeInForce: "limit", Expiry: 1000,
			})
			outcomes := call(t, c.ListOutcomes, &pb.OutcomesRequest{Accounts: []string{buy.Account.String()}}).Pages[0].Outcomes
			same(t, outcomes[0], &pb.Outcome{Height: 1, Sequence: outcomes[0].Sequence, Account: buy.Account.String(), Id: uint64(buy.Nonce), Status: "filled", FilledLots: 100,
				Envelope: buy.Fingerprint.String()})
			equal(t, "a refusal", refusalIn(failure(t, c.GetDepth, &pb.GetDepthRequest{Market: "DOGE"})).GetCode(), "unknown_market")
		})
	}
}

func TestAccountAndMarketViews(t *testing.T) {
	v := start(t, nil)
	c, poor, bot := v.client(), testkit.Address("poor").String(), testkit.Address("bot")
	equal(t, "stale at genesis", call(t, c.GetMarkets, &pb.GetMarketsRequest{}).Markets[0].Stale, true)
	equal(t, "withdrawals suspended", call(t, c.GetAccount, &pb.GetAccountRequest{Account: poor}).WithdrawalsSuspended, true)
	until := unit.Time(v.nonce.Load()) + 7200*unit.Second
	grant := envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: bot, Until: until}}
	submit(t, c, v.sign("ana", order(unit.Sell, 100, 100_100)).Raw, v.sign("poor", grant, order(unit.Buy, 100, 100_100)).Raw)
	v.Commit()

	// One contract bought at 1001 with the index at 1000, for a fee of 0.035%.
	got := call(t, c.GetAccount, &pb.GetAccountRequest{Account: poor})
	same(t, got, &pb.GetAccountResponse{
		Height: 1, Account: poor, Owner: poor, Collateral: "98.64965", Balance: "99.64965",
		Equity: "98.64965", CrossEquity: "98.64965",
		InitialMargin: "50", MaintenanceMargin: "25", Free: "48.64965", Withdrawable: "48.64965", Transferable: "48.64965",
		MaxOpenOrders: 19, MaxActionsPerSecond: 20, Keys: []*pb.Key{{Address: bot.String(), Until: int64(until)}},
		Positions: []*pb.Position{{
			Market: "M0", Size: "1", Cost: "1001", EntryPrice: "1001", IndexPrice: "1000", UnrealizedPnl: "-1", Funding: "0",
			LiquidationPrice: "924.46", Leverage: 20, Margin: "0", InitialMargin: "50",
		}},
	})
	markets := call(t, c.GetMarkets, &pb.GetMarketsRequest{})
	m := markets.Markets[0]
	equal(t, "the market", fmt.Sprint(m.Name, " ", m.Tick, " ", m.IndexPrice, " ", m.OpenInterest, " ", m.Stale), "M0 0.01 1000 1 false")
	equal(t, "custody", markets.Custody, "2000100")

	status := call(t, c.GetStatus, &pb.GetStatusRequest{})
	equal(t, "the status's root", status.LedgerRoot, call(t, c.GetBlock, &pb.GetBlockRequest{Height: status.Height}).Block.LedgerRoot)
	served := call(t, c.GetGenesis, &pb.GetGenesisRequest{})
	equal(t, "genesis", must(genesis.Parse([]byte(served.Json))).Hash().String(), served.Hash)
	equal(t, "its hash", served.Hash, v.Genesis.Hash().String())
}

func TestOpenOrdersArePaged(t *testing.T) {
	v := start(t, nil)
	actions := slices.Repeat([]envelope.Action{order(unit.Buy, 1, 99_000)}, 12)
	for i := range actions {
		actions[i].Order.Market = unit.Market(i % 2)
	}
	c, e := v.client(), v.sign("ana", actions...)
	submit(t, c, e.Raw)
	v.Commit()
	var pages [][]uint64
	for request := (&pb.GetOpenOrdersRequest{Account: ana, Market: "M1", Limit: 3}); len(pages) == 0 || request.AfterId != 0; {
		response := call(t, c.GetOpenOrders, request)
		var page []uint64
		for _, o := range response.Orders {
			page = append(page, o.Id-uint64(e.Nonce))
		}
		pages, request.AfterId = append(pages, page), response.NextAfterId
	}
	equal(t, "pages", fmt.Sprint(pages), "[[1 3 5] [7 9 11]]")
}

func TestAWithdrawalsReceiptVerifies(t *testing.T) {
	v := start(t, nil)
	withdraw := func(destination string) envelope.Action {
		return envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: 12_500_000, Destination: destination}}
	}
	const notUTF8 = "bank\xff"
	e := v.sign("ana", withdraw("bank"), withdraw(notUTF8))
	submit(t, v.client(), e.Raw)
	v.Commit()
	v.restart()
	c := v.client()
	receipt := call(t, c.GetWithdrawal, &pb.GetWithdrawalRequest{Account: ana, Id: uint64(e.ID(1))})
	same(t, call(t, c.GetWithdrawal, &pb.GetWithdrawalRequest{Number: 2}), receipt)
	same(t, receipt.Withdrawal, &pb.Withdrawal{Height: 1, Number: 2, Account: ana, Id: uint64(e.ID(1)), Amount: "12.5", Destination: "bank\uFFFD"})
	proved := must(client.NewVerifier(v.Genesis).Block(receipt.Block.Proof))
	equal(t, "the proved destination", must(proved.Withdrawal(receipt.Leaf)).Destination, notUTF8)

	whole := call(t, c.GetBlock, &pb.GetBlockRequest{Height: 1, Format: pb.Format_FORMAT_BOTH, WithTxs: true})
	same(t, whole.WithdrawalLeaves[1], receipt.Leaf)
	equal(t, "the first transaction", string(whole.Txs[0]), string(whole.Block.Proof.Header))
}

func TestBadQueriesGetStableCodes(t *testing.T) {
	v := start(t, nil)
	v.Apply(nil)
	c := v.client()
	for want, errs := range map[string][]error{
		"bad_request": {
			failure(t, c.GetAccount, &pb.GetAccountRequest{Account: "ana"}),
			failure(t, c.GetDepth, &pb.GetDepthRequest{Market: "M0", Levels: maxLevels + 1}),
			failure(t, c.GetOpenOrders, &pb.GetOpenOrdersRequest{Account: ana, Limit: maxOrders + 1}),
			failure(t, c.GetBlock, &pb.GetBlockRequest{Format: 9}),
			failure(t, c.GetWithdrawal, &pb.GetWithdrawalRequest{}),
			failure(t, c.GetFill, &pb.GetFillRequest{}),
			failure(t, c.GetFill, &pb.GetFillRequest{Height: 1}),
			failure(t, c.ListFills, &pb.FillsRequest{Accounts: []string{""}}),
		},
		"unknown_account": {failure(t, c.GetAccount, &pb.GetAccountRequest{Account: account(1).String()})},
		"unknown_market":  {failure(t, c.GetOpenOrders, &pb.GetOpenOrdersRequest{Account: ana, Market: "M9"})},
		"too_large":       {failure(t, c.ListOutcomes, &pb.OutcomesRequest{Accounts: make([]string, maxFilterAccounts+1)})},
		"not_kept": {
			failure(t, c.GetBlock, &pb.GetBlockRequest{Height: 2}),
			failure(t, c.GetFill, &pb.GetFillRequest{Height: 2}),
			failure(t, c.GetWithdrawal, &pb.GetWithdrawalRequest{Number: 1}),
		},
	} {
		for i, err := range errs {
			equal(t, fmt.Sprint(want, " ", i), refusalIn(err).GetCode(), want)
		}
	}
	if err := failure(t, c.GetBlock, &pb.GetBlockRequest{WithTxs: true}); connect.CodeOf(err) != connect.CodeInternal || strings.Contains(err.Error(), "secret") {
		t.Errorf("the node's own failure was told as %v", err)
	}
	v.Behind.Store(true)
	equal(t, "depth with no book", connect.CodeOf(failure(t, c.GetDepth, &pb.GetDepthRequest{Market: "M0"})), connect.CodeUnavailable)
	equal(t, "old prices", refusalIn(failure(t, c.GetMarkets, &pb.GetMarketsRequest{})).GetCode(), "catching_up")
	equal(t, "a receipt that it lacks", refusalIn(failure(t, c.GetWithdrawal, &pb.GetWithdrawalRequest{Number: 1})).GetCode(), "catching_up")
	equal(t, "the newest block", refusalIn(failure(t, c.GetBlock, &pb.GetBlockRequest{})).GetCode(), "catching_up")
	equal(t, "an account that may exist by now", refusalIn(failure(t, c.GetAccount, &pb.GetAccountRequest{Account: account(1).String()})).GetCode(), "catching_up")
}

func TestPlainJSONAsFromCurlOrABrowser(t *testing.T) {
	v := start(t, nil)
	expect := func(method, call, body string, status int, want string) {
		t.Helper()
		request := must(http.NewRequest(method, v.url+"/halyard.v1.Exchange/"+call, strings.NewReader(body)))
		request.Header.Set("Content-Type", "application/json")
		response := must(http.DefaultClient.Do(request))
		defer response.Body.Close()
		var text bytes.Buffer
		_ = json.Compact(&text, must(io.ReadAll(response.Body))) // what is not JSON shows as nothing
		if response.StatusCode != status || !strings.Contains(text.String(), want) || response.Header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s %s: %s %v %s", call, body, response.Status, response.Header, &text)
		}
	}
	sell, buy := base64.StdEncoding.EncodeToString(v.sign("ana", order(unit.Sell, 3, 100_001)).Raw), base64.StdEncoding.EncodeToString(v.sign("ben", order(unit.Buy, 2, 100_001)).Raw)
	expect("OPTIONS", "Submit", "", 204, "")
	expect("POST", "Submit", fmt.Sprintf(`{"envelopes":[%q,%q,""]}`, sell, buy), 200, `[{"received":true},{"received":true},{"received":false,"refusal":{"code":"malformed"`)
	v.Commit()
	expect("POST", "ListFills", `{}`, 200, `"sequence":0,"kind":"trade","market":"M0","takerSide":"buy","price":"1000.01","size":"0.02"`)
	expect("GET", `GetDepth?encoding=json&message={"market":"M0"}`, "", 200, `"bids":[],"asks":[{"price":"1000.01","size":"0.01"}]`)
	expect("POST", "GetDepth", `{"market":"DOGE"}`, 404, `"message":"unknown_market: `)
	expect("POST", "ListFills", `{"account":"misspelt"}`, 400, `unknown field`)
	expect("POST", "GetStatus", `{`, 400, `invalid_argument`)
}

func TestAuditIsOnTheAdminPortAlone(t *testing.T) {
	v := start(t, nil)
	v.Commit()
	admin := halyardv1connect.NewAdminClient(http.DefaultClient, serve(t, NewServer(AdminHandler(v))))
	equal(t, "the hash", call(t, admin.AuditBook, &pb.AuditBookRequest{Height: 7}).Hash, unit.Hash{7}.String())
	equal(t, "a past height", refusalIn(failure(t, admin.AuditBook, &pb.AuditBookRequest{})).GetCode(), "bad_request")
	public := halyardv1connect.NewAdminClient(http.DefaultClient, v.url)
	equal(t, "on the public port", connect.CodeOf(failure(t, public.AuditBook, &pb.AuditBookRequest{Height: 7})), connect.CodeUnimplemented)
}

// FuzzCalls sends any bytes to any call. Nothing may panic or fail internally,
// and only what is well signed may reach the lane.
func FuzzCalls(f *testing.F) {
	h := newHistory(start(f, nil))
	h.add(20, 8)
	h.Apply(nil)
	h.openIndex()
	x := newExchange(h, h.Archive)
	handler := x.handler(slog.New(slog.DiscardHandler))
	methods := pb.File_halyard_v1_exchange_proto.Services().ByName("Exchange").Methods()
	deposit := testkit.Deposit(1, account(1), unit.USD)
	for _, seed := range []proto.Message{
		&pb.SubmitRequest{Envelopes: [][]byte{h.sign("ana", order(unit.Buy, 1, 100_000)).Raw, h.sign("ben", deposit).Raw, h.sign("ben", cancelAll).Raw}},
		&pb.OutcomesRequest{From: &pb.Cursor{Height: 1, Sequence: 3}, Accounts: names(1, 2), Format: pb.Format_FORMAT_BOTH, Complete: true},
		&pb.FillsRequest{From: &pb.Cursor{Height: 1<<64 - 1, Sequence: 1<<32 - 1}, Markets: []string{"M1"}},
		&pb.GetOpenOrdersRequest{Account: ana, Limit: 1},
		&pb.ListCandlesRequest{Market: "M1", IntervalSeconds: 60, Range: &pb.Range{From: 1, To: 1<<63 - 1, After: make([]byte, 12)}},
	} {
		for method := range uint8(methods.Len()) {
			f.Add(method, must(proto.Marshal(seed)))
		}
	}
	f.Fuzz(func(t *testing.T, choice uint8, body []byte) {
		method, contentType := methods.Get(int(choice)%methods.Len()), "application/proto"
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		if method.IsStreamingServer() {
			n := len(body)
			contentType, body = "application/connect+proto", append([]byte{0, byte(n >> 24), byte(n >> 16), byte(n >> 8), byte(n)}, body...)
			defer time.AfterFunc(time.Millisecond, hangUp).Stop()
		}
		request := httptest.NewRequestWithContext(ctx, "POST", "/halyard.v1.Exchange/"+string(method.Name()), bytes.NewReader(body))
		request.ProtoMajor = 2
		request.Header.Set("Content-Type", contentType)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		if response.Code == http.StatusInternalServerError && method.Name() != "GetBlock" { // the harness lacks some blocks' transactions
			t.Fatalf("%s: %s", method.Name(), response.Body)
		}
		for _, e := range h.TakeLane() {
			if !signature.Verify(e.Key, e.Message(testkit.ChainID, e.Tree.Root()), e.Signature) {
				t.Fatalf("published %x", e.Raw)
			}
		}
	})
}
