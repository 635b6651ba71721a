package match

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// withBuilders has each account name one of 1,000 referrers, and pay one of 100 builders on every order. Validators take a share too.
// Every other account leads a vault, which makes 10,000 at the peak. If vaultsTrade is set, a tenth of the accounts send their orders
// for their vaults, and each block has ten deposits in those.
func (f *floor) withBuilders(b testing.TB, vaultsTrade bool) *floor {
	const builders, referrers, depositsPerBlock, setUpBlocks = 100, 1000, 10, 60
	f.genesis.Shares = &genesis.FeeShares{Referrers: unit.Million / 10, Validators: unit.Million / 10}
	f.genesis.Time = f.genesis.Time.Add(-time.Hour) // to earn an allowance
	accounts := len(f.Population)
	for i := range f.genesis.Accounts {
		f.genesis.Accounts[i].Collateral += envelope.MinVaultOpening
	}
	own := f.genesis.Accounts[len(f.genesis.Accounts)-accounts:]
	stakes := map[int]unit.Micros{}
	for i, a := range f.Population {
		if stakes[a.Number] = envelope.MinVaultOpening; vaultsTrade && a.Number%10 == 0 {
			stakes[a.Number] = own[i].Collateral
			own[i].Collateral *= 2
		}
	}
	f.setUp = func() {
		f.zero += setUpBlocks
		f.actForAll(b, func(n int) envelope.Action {
			return actionOf(envelope.RegisterReferrer, envelope.AccountAction{Name: fmt.Sprint("R", n)})
		}, 1, referrers)
		f.actForAll(b, func(n int) envelope.Action {
			return actionOf(envelope.SetReferrer, envelope.AccountAction{Name: fmt.Sprint("R", 1+n%referrers)})
		}, 1, accounts)
		f.actForAll(b, func(n int) envelope.Action {
			return actionOf(envelope.ApproveBuilder, envelope.AccountAction{Address: f.addressOf(accounts - n%builders), Key: f.addressOf(n), Rate: 100})
		}, 1, accounts)
		f.vaults = map[int]unit.Address{}
		f.actForAll(b, func(n int) envelope.Action {
			if stakes[n] > envelope.MinVaultOpening {
				f.vaults[n] = f.addressOf(n).Vault(unit.ID(f.timeOf(f.height)) + 1)
			}
			return actionOf(envelope.OpenVault, envelope.AccountAction{Name: "fund", Amount: stakes[n], Terms: envelope.UsualVaultTerms})
		}, 2, accounts)
		f.height = setUpBlocks
	}
	if deposits := 0; vaultsTrade {
		f.more = func() (envelopes []*envelope.Envelope) {
			for range depositsPerBlock {
				deposits++
				deposit := envelope.AccountAction{Address: f.vaults[10+deposits*70%accounts], Amount: envelope.MinVaultDeposit}
				envelopes = append(envelopes, f.act(accounts-2*deposits%accounts-1, actionOf(envelope.VaultDeposit, deposit)))
			}
			return envelopes
		}
	}
	return f
}

func actionOf(kind envelope.Kind, a envelope.AccountAction) envelope.Action {
	return envelope.Action{Kind: kind, Account: &a}
}

func (f *floor) addressOf(n int) unit.Address { return signature.KeyOf(f.keys[n]).Address() }

func (f *floor) act(n int, action envelope.Action) *envelope.Envelope {
	nonce := max(f.nonces[n], unit.ID(f.timeOf(f.height))+1)
	f.nonces[n] = nonce + 1
	return unsigned(signature.KeyOf(f.keys[n]), f.addressOf(n), nonce, action)
}

// actForAll has the accounts step, 2*step and so on to last take an action each, and requires that all succeed.
func (f *floor) actForAll(b testing.TB, action func(n int) envelope.Action, step, last int) {
	var numbers []int
	for n := step; n <= last; n += step {
		numbers = append(numbers, n)
	}
	for part := range slices.Chunk(numbers, block.MaxActions/2) {
		var envelopes []*envelope.Envelope
		for _, n := range part {
			envelopes = append(envelopes, f.act(n, action(n)))
		}
		if result, _ := f.follow(f.input(envelopes)); len(result.Body.Actions) != len(part) {
			b.Fatalf("block %d took %d of %d actions of kind %d", f.height, len(result.Body.Actions), len(part), envelopes[0].Actions[0].Kind)
		}
	}
}
