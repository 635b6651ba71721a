package main

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnEthereumAccountTradesWithANativeOne(t *testing.T) {
	u := newUser(t, 4)
	u.run("keys new alice")
	owner, bot := testkit.Wallet("owner"), testkit.Wallet("bot")
	u.devnet(fmt.Sprintf("--no-bots --fund %s=10000 --fund %v=100000", u.run("keys show alice"), owner.Address()))
	g, err := config.ReadGenesis(filepath.Join(u.home, "devnet", config.GenesisFile))
	if err != nil {
		t.Fatal(err)
	}
	now := func() unit.ID { return unit.ID(unit.TimeOf(time.Now())) }
	submit := func(validator int, e *envelope.Envelope) *halyardv1.Receipt {
		exchange := halyardv1connect.NewExchangeClient(http.DefaultClient, fmt.Sprint("http://127.0.0.1:", u.apiPort+validator))
		response, err := exchange.Submit(t.Context(), connect.NewRequest(&halyardv1.SubmitRequest{Envelopes: [][]byte{e.Raw}}))
		if err != nil {
			return nil
		}
		return response.Msg.Receipts[0]
	}
	received := func(validator int, e *envelope.Envelope) bool { return submit(validator, e).GetReceived() }

	approval := envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: bot.Address()}}
	u.await("the approval to be received", func() bool { return received(0, testkit.Request(g, owner, owner.Address(), now(), nil, approval)) })
	u.run("order sell 0.05 BTC --price 65000.1 --key alice --via 1")
	bid := testkit.Place(envelope.Order{Price: 650_001, Size: 1000})
	var bids *envelope.Envelope
	u.await("the API wallet's orders to be received", func() bool {
		bids = testkit.Request(g, bot, owner.Address(), now(), nil, bid, bid)
		return received(2, bids)
	})
	u.fills("alice", 3, 2)

	// Had the replay filled, the last order would come too late. The validator refuses it
	// if its book has followed that block by now, and otherwise the book ignores it.
	if receipt := submit(3, bids); !receipt.GetReceived() && receipt.GetRefusal().GetCode() != "replayed" {
		t.Errorf("the replay neither reached the book nor was refused as one: %v", receipt)
	}
	bid.Order.Size = 3000
	u.await("the owner's order to be received", func() bool { return received(3, testkit.Request(g, owner, owner.Address(), now(), nil, bid)) })
	for validator := range 4 {
		fills := u.fills("alice", validator, 3)
		for i, size := range []string{"0.01", "0.01", "0.03"} {
			if f := fills[i]; f.Size != size || f.Price != "65000.1" || f.Taker.Account != owner.Address().String() {
				t.Errorf("validator %d's fill %d is %+v", validator, i, f)
			}
		}
	}
}
