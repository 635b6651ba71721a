package rig

// This file has every account pay a builder and a referrer, and every other one lead a vault, so that their cost can be measured.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	mostBuilders, mostReferrers = 100, 1000
	builderFee                  = unit.Million / 10_000
	// agreementsPerTick fills half of the room that blocks have for account actions.
	agreementsPerTick = 20
)

// fundAgreements gives each account the money for a vault, and the time to have earned its allowance of actions.
func fundAgreements(g *genesis.Genesis) {
	g.Time = g.Time.Add(-time.Hour)
	for i := range g.Accounts {
		g.Accounts[i].Collateral += envelope.MinVaultOpening
	}
}

// An agreement is an action with which an account prepares.
type agreement struct {
	account int
	action  envelope.Action
}

// agreementsOf lists them in the order in which they must be sent. A code is registered long before anybody names it.
func agreementsOf(w *workload.Workload) (all []agreement) {
	accounts := len(w.Population)
	builders, referrers := min(mostBuilders, accounts), min(mostReferrers, accounts)
	add := func(account int, kind envelope.Kind, a envelope.AccountAction) {
		all = append(all, agreement{account, envelope.Action{Kind: kind, Account: &a}})
	}
	for n := 1; n <= referrers; n++ {
		add(n, envelope.RegisterReferrer, envelope.AccountAction{Name: fmt.Sprint("R", n)})
	}
	for n := 1; n <= accounts; n++ {
		add(n, envelope.ApproveBuilder, envelope.AccountAction{Address: addressOf(w, accounts-n%builders), Key: addressOf(w, n), Rate: builderFee})
	}
	for n := 1; n <= accounts; n++ {
		add(n, envelope.SetReferrer, envelope.AccountAction{Name: fmt.Sprint("R", 1+n%referrers)})
	}
	for n := 2; n <= accounts; n += 2 {
		add(n, envelope.OpenVault, envelope.AccountAction{Name: "fund", Amount: envelope.MinVaultOpening, Terms: envelope.UsualVaultTerms})
	}
	return all
}

func addressOf(w *workload.Workload, account int) unit.Address {
	return keyring.Address(w.Seed, account, false)
}

// checkAgreements says how many vaults are open and what a builder has earned, so that no figure is of actions that were refused.
func (b *bench) checkAgreements(ctx context.Context, w *workload.Workload) (string, error) {
	api := halyardv1connect.NewExchangeClient(http.DefaultClient, b.api)
	vaults := 0
	for request := new(halyardv1.ListVaultsRequest); ; {
		page, err := api.ListVaults(ctx, connect.NewRequest(request))
		if err != nil {
			return "", err
		}
		if vaults += len(page.Msg.Vaults); page.Msg.Next == "" {
			break
		}
		request.From = page.Msg.Next
	}
	rewards, err := api.GetRewards(ctx, connect.NewRequest(&halyardv1.GetAccountRequest{Account: addressOf(w, len(w.Population)).String()}))
	if err != nil {
		return "", err
	}
	found := fmt.Sprintf("%d vaults are open, and one builder has earned $%s", vaults, rewards.Msg.AsBuilder)
	if vaults < len(w.Population)/2 || rewards.Msg.AsBuilder == "0" {
		return found, errors.New("some vaults have not opened, or a builder has earned nothing")
	}
	return found, nil
}
