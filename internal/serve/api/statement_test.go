package api

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/statement"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// withHistory is a validator that pays funding every 2 s, and a client of it.
func withHistory(t testing.TB) (*validator, *client.Client) {
	g := testkit.Genesis(1, 3, "ana", "ben")
	g.Rules.NonceBehind, g.Rules.FundingInterval = 3600*unit.Second, 2*unit.Second
	g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address("poor"), Collateral: 600 * unit.USD})
	g.Insurance = 0
	v := startFrom(t, g, nil)
	index := v.OpenHistory()
	ctx, stop := context.WithCancel(context.Background())
	var indexing sync.WaitGroup
	indexing.Go(func() { _ = index.Run(ctx) })
	t.Cleanup(indexing.Wait)
	t.Cleanup(stop)
	c := must(client.New(client.Config{Genesis: g, Endpoints: []string{v.url}}))
	t.Cleanup(c.Close)
	return v, c
}

// tradeOften gives ana and ben so many hundreds of fills.
func (v *validator) tradeOften(hundreds int) {
	for i := range hundreds {
		side, price := unit.Side(i%2), unit.Ticks(99_990+i%17)
		v.Commit(v.sign("ana", slices.Repeat([]envelope.Action{order(side, 7, price)}, 100)...), v.sign("ben", order(side.Opposite(), 700, price)))
	}
}

func (v *validator) awaitHistory() {
	_, height := v.Ledger()
	if err := v.History().Await(v.t.Context(), height); err != nil {
		v.t.Fatal(err)
	}
}

func TestStatementsAddUpToTheMicro(t *testing.T) {
	v, c := withHistory(t)
	const destination = `=1+1,"é";@A1`
	v.Commit(v.sign("ana", testkit.Deposit(1, testkit.Address("cy"), 50*unit.USD)))
	v.Commit(v.sign("cy", client.Transfer(testkit.Address("ana"), 50*unit.USD)), v.sign("ana", client.Withdraw(12_345_678, destination)))
	v.Commit(v.sign("ana", client.SetLeverage(0, 10, true)))
	v.tradeOften(53) // over a page
	before, _ := v.Ledger()
	lots := unit.Lots(10_000 * unit.USD / (100_000 * v.Genesis.Markets[0].StepValue()))
	v.Commit(v.sign("ana", order(unit.Sell, lots, 100_000)), v.sign("poor", order(unit.Buy, lots, 100_000)))
	v.Commit(v.sign("ben", order(unit.Buy, 10*lots, 100_700))) // a premium
	for range 8 {
		v.Pass(unit.Second)
		v.Commit()
	}
	after, _ := v.Ledger()
	v.Commit(v.sign("ben", cancelAll))
	v.SetPrices(90_000)
	for range 8 {
		v.Pass(unit.Second)
		v.Commit()
	}
	v.awaitHistory()

	kinds := map[string]bool{}
	for _, name := range []string{"ana", "ben", "cy", "poor"} {
		var file bytes.Buffer
		r := statement.Request{Account: testkit.Address(name)}
		whole := must(statement.Write(t.Context(), c, &file, r))
		rows := must(csv.NewReader(&file).ReadAll())
		cell := func(row []string, column string) string { return row[slices.Index(rows[0], column)] }
		balance := whole.Opening
		for _, row := range rows[1:] {
			kinds[cell(row, "kind")] = true
			balance += must(unit.ParseMicros(cell(row, "change")))
			equal(t, "a running balance", cell(row, "balance"), balance.String())
			if cell(row, "kind") == "withdrawal" {
				equal(t, "the destination", cell(row, "counterparty"), `'=1+1,"é";'@A1`)
			}
		}
		now, _ := v.Ledger()
		equal(t, name+"'s closing balance", balance, cashOf(now.View(r.Account)))

		r.From, r.To = before.Time()+1, after.Time()
		part := must(statement.Write(t.Context(), c, io.Discard, r))
		equal(t, name+"'s balance at the first date", part.Opening, cashOf(before.View(r.Account)))
		equal(t, name+"'s balance at the second", part.Closing, cashOf(after.View(r.Account)))
	}
	for _, kind := range []string{"deposit", "transfer", "withdrawal", "trade", "funding", "deleverage"} {
		equal(t, "a line of the kind "+kind, kinds[kind], true)
	}
}

func TestAStatementThatDoesNotAddUpIsNotWritten(t *testing.T) {
	v, _ := withHistory(t)
	v.tradeOften(1)
	v.awaitHistory()
	other := testkit.Genesis(1, 3, "ana")
	other.Accounts[0].Collateral++
	c := must(client.New(client.Config{Genesis: other, Endpoints: []string{v.url}}))
	defer c.Close()
	var file bytes.Buffer
	if _, err := statement.Write(t.Context(), c, &file, statement.Request{Account: testkit.Address("ana")}); !errors.Is(err, statement.ErrMismatch) || file.Len() > 0 {
		t.Errorf("it wrote %d bytes: %v", file.Len(), err)
	}
}

// cashOf is a statement's balance, worked out from other figures than the statement's own.
func cashOf(v ledger.AccountView, _ bool) unit.Micros {
	cash := v.Balance
	for _, p := range v.Positions {
		cash += p.Margin - p.FundingOwed
	}
	return cash
}

func BenchmarkStatementOf100000Fills(b *testing.B) {
	v, c := withHistory(b)
	v.tradeOften(1000)
	v.awaitHistory()
	for b.Loop() {
		equal(b, "entries", must(statement.Write(b.Context(), c, io.Discard, statement.Request{Account: testkit.Address("ana")})).Entries, 100_000)
	}
}
