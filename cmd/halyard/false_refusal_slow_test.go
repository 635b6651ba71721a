package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
)

// falseRefuser stands in front of a validator, and refuses every envelope with the words given. If it carries
// them, it first hands the envelope to the validator and waits for a block, while it holds back its sessions.
func falseRefuser(t *testing.T, validator string, carries bool, code, detail string) string {
	return falseRefuserOf(t, func([]byte) bool { return true }, validator, carries, code, detail)
}

// falseRefuserOf is honest about a request unless it picks its first envelope.
func falseRefuserOf(t *testing.T, picks func(envelope []byte) bool, validator string, carries bool, code, detail string) string {
	target, err := url.Parse(validator)
	must(t, err)
	behind := halyardv1connect.NewExchangeClient(http.DefaultClient, validator)
	var holding sync.Mutex
	answer := func(ctx context.Context, request *halyardv1.SubmitRequest) *halyardv1.SubmitResponse {
		if len(request.Envelopes) > 0 && !picks(request.Envelopes[0]) {
			if response, err := behind.Submit(ctx, connect.NewRequest(request)); err == nil {
				return response.Msg
			}
		}
		if carries {
			holding.Lock()
			time.AfterFunc(1500*time.Millisecond, holding.Unlock)
			_, _ = behind.Submit(ctx, connect.NewRequest(request))
			time.Sleep(time.Second)
		}
		refused := &halyardv1.Receipt{Refusal: &halyardv1.Refusal{Code: code, Detail: detail}}
		return &halyardv1.SubmitResponse{Receipts: slices.Repeat([]*halyardv1.Receipt{refused}, len(request.Envelopes))}
	}
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(target))
	routes.Handle(halyardv1connect.ExchangeSubmitProcedure, connect.NewUnaryHandler(halyardv1connect.ExchangeSubmitProcedure,
		func(ctx context.Context, r *connect.Request[halyardv1.SubmitRequest]) (*connect.Response[halyardv1.SubmitResponse], error) {
			return connect.NewResponse(answer(ctx, r.Msg)), nil
		}))
	routes.HandleFunc("/session", func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		back, _, err := websocket.Dial(ctx, validator+r.URL.RequestURI(), nil)
		if err != nil {
			return
		}
		defer back.CloseNow()
		back.SetReadLimit(-1)
		front, err := websocket.Accept(w, r, nil)
		if err != nil {
			return
		}
		go func() {
			defer front.CloseNow()
			for {
				kind, update, err := back.Read(ctx)
				holding.Lock()
				ok := err == nil && front.Write(ctx, kind, update) == nil
				holding.Unlock()
				if !ok {
					return
				}
			}
		}()
		for {
			request := new(halyardv1.SubmitRequest)
			kind, data, err := front.Read(ctx)
			if err != nil || proto.Unmarshal(data, request) != nil {
				return
			}
			data, _ = proto.Marshal(&halyardv1.SessionUpdate{Receipts: []*halyardv1.SubmitResponse{answer(ctx, request)}})
			_ = front.Write(ctx, kind, data) // the next read reports a failure
		}
	})
	server := httptest.NewUnstartedServer(routes)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.Protocols.SetHTTP1(true)
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	return server.URL
}

// refusersDevnet starts four validators. It returns their URLs, and a way to write a network file with other ones.
func refusersDevnet(t *testing.T, names ...string) (u *user, honest []string, networkOf func(...string) string) {
	u = newUser(t, 4)
	flags := "--no-bots"
	for _, name := range names {
		u.run("keys new %s", name)
		flags += " --fund " + u.run("keys show %s", name) + "=1000"
	}
	u.devnet(flags)
	u.awaitFreshPrices()
	for i := range 4 {
		honest = append(honest, fmt.Sprint("http://127.0.0.1:", u.apiPort+i))
	}
	return u, honest, func(endpoints ...string) string {
		text, _ := json.Marshal(config.Directory{Genesis: filepath.Join(u.home, "devnet", "genesis.json"), Endpoints: endpoints})
		path := filepath.Join(t.TempDir(), "network.json")
		must(t, os.WriteFile(path, text, 0o600))
		return path
	}
}

// A command that fails without saying that its action may have taken effect invites the user, or a script, to run it again.
func TestTheCommandDoesNotReportAsRefusedAPaymentThatALiarCarried(t *testing.T) {
	u, honest, networkOf := refusersDevnet(t, "alice", "bob", "carol", "dave")
	liar := falseRefuser(t, honest[0], true, "insufficient_funds", "the amount is more than can be withdrawn")
	firstOfFour := networkOf(liar, honest[1], honest[2], honest[3])
	receipt := " --out " + filepath.Join(u.home, "receipt.json")
	warns := regexp.MustCompile(`may have taken effect|may yet|WAS withdrawn`)

	for _, test := range []struct{ who, command string }{
		{"alice", "transfer 100 dave --network " + firstOfFour},
		{"bob", "transfer 1000 dave --network " + firstOfFour},
		{"carol", "withdraw 100 bank --network " + networkOf(liar) + receipt},
	} {
		out, err := u.command(test.command + " --key " + test.who).CombinedOutput()
		time.Sleep(2 * time.Second)
		account, _ := u.command("account " + test.who).CombinedOutput()
		if paid := !strings.Contains(string(account), "\n1000.00 "); paid && err != nil && !warns.Match(out) {
			what, _, _ := strings.Cut(test.command, " --")
			t.Errorf("%s's money has gone, but halyard %s ended with %v and printed only %q", test.who, what, err, out)
		}
	}
}

// The command cancels an order that is turned away. An edit that was placed all the same has ended its old order by then.
func TestAnEditThatALiarRefusedAndCarriedDoesNotExitWithOne(t *testing.T) {
	u, honest, networkOf := refusersDevnet(t, "alice")
	old := u.says("order buy 0.01 BTC --price 60000 --key alice --json", `"id": "(\d+)"`)
	var first sync.Map
	isFirst := func(envelope []byte) bool {
		picked, _ := first.LoadOrStore(nil, string(envelope))
		return picked == string(envelope)
	}
	liar := falseRefuserOf(t, isFirst, honest[0], true, "insufficient_margin", "too little margin")
	edit := u.command("order buy 0.01 BTC --price 61000 --or-keep-old --key alice --replace " + old + " --network " + networkOf(liar))
	out, _ := edit.CombinedOutput()
	t.Logf("%s", out)
	if status := edit.ProcessState.ExitCode(); status == 1 && !strings.Contains(u.run("orders alice"), old) {
		t.Errorf("order %s is gone, and the command says that nothing was done", old)
	}
}

// docs/operating/custody.md: "The answer `replayed` means that the number has already been credited."
func TestACustodianIsNotToldThatADepositWasCreditedWhenItWasNot(t *testing.T) {
	u, honest, networkOf := refusersDevnet(t, "courier", "payer")
	attestation := u.run("deposit sign 77 payer 500 --key %s", filepath.Join(u.home, "devnet", "faucet.key"))
	liar := falseRefuser(t, honest[0], false, "replayed", "deposit 77 has been credited already")
	out, _ := u.command("deposit send 77 payer 500 " + attestation + " --network " + networkOf(liar)).CombinedOutput()
	time.Sleep(2 * time.Second)
	credited := strings.Contains(u.run("account payer"), "\n1500.00 ")
	if !credited && strings.HasPrefix(string(out), "error: replayed") {
		t.Errorf("deposit 77 was never credited, but the command printed %q", out)
	}
}
