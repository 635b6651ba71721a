// Package testkit makes what tests need: a genesis, keys derived from names,
// and properly signed envelopes, reports, deposits and certificates. Only tests
// import it. It panics on misuse.
package testkit

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ChainID is that of every Genesis.
const ChainID = "halyard-test"

// Start is the time of every Genesis.
var Start = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

// Key is the private key that goes by a name.
func Key(name string) ed25519.PrivateKey {
	seed := unit.Sum([]byte("halyard/testkit/" + name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Address is that of Key(name).
func Address(name string) unit.Address { return signature.KeyOf(Key(name)).Address() }

// ValidatorKey is validator i's.
func ValidatorKey(i int) ed25519.PrivateKey { return Key(fmt.Sprint("validator ", i)) }

// CustodianKey is custodian i's.
func CustodianKey(i int) ed25519.PrivateKey { return Key(fmt.Sprint("custodian ", i)) }

// Genesis has the default rules, validators of equal power, two of three
// custodians, an empty insurance fund, and $1,000,000 for each named trader.
// Its markets are M0, M1 and so on, at $1,000 with a tick of $0.01 and a lot of
// 0.01: the price is 100,000 ticks and a lot is worth $10.
func Genesis(validators, markets int, traders ...string) *genesis.Genesis {
	g := &genesis.Genesis{ChainID: ChainID, Time: Start, Rules: genesis.DefaultRules(), Custodians: genesis.Custodians{Threshold: 2}}
	g.EIP712 = genesis.StockDomains(ChainID)
	g.Rules.HaltGap = 0 // tests skip minutes and hours between blocks
	for i := range validators {
		g.Validators = append(g.Validators, genesis.Validator{Name: fmt.Sprint("v", i), Key: signature.KeyOf(ValidatorKey(i)), Power: 1})
	}
	for i := range 3 {
		g.Custodians.Keys = append(g.Custodians.Keys, signature.KeyOf(CustodianKey(i)))
	}
	for i := range markets {
		g.Markets = append(g.Markets, genesis.NewMarket(fmt.Sprint("M", i), unit.USD/100, unit.Million/100, 1000*unit.USD))
	}
	for _, name := range traders {
		g.Accounts = append(g.Accounts, genesis.Account{Address: Address(name), Collateral: 1_000_000 * unit.USD})
	}
	return g
}

// Place is the action that places o.
func Place(o envelope.Order) envelope.Action { return envelope.Action{Kind: envelope.Place, Order: o} }

// Sign signs actions for key's own account.
func Sign(key ed25519.PrivateKey, nonce unit.ID, actions ...envelope.Action) *envelope.Envelope {
	return SignFor(key, signature.KeyOf(key).Address(), nonce, actions...)
}

// SignFor signs actions for any account.
func SignFor(key ed25519.PrivateKey, account unit.Address, nonce unit.ID, actions ...envelope.Action) *envelope.Envelope {
	e, err := envelope.Sign(ChainID, key, account, nonce, actions...)
	if err != nil {
		panic(err)
	}
	return e
}

// Deposit is the action that credits a deposit, vouched for by custodians 0 and 1.
func Deposit(number uint64, to unit.Address, amount unit.Micros) envelope.Action {
	return DepositIn(0, number, to, amount)
}

// DepositIn is a Deposit that names an epoch, unless that is 0.
func DepositIn(epoch unit.Time, number uint64, to unit.Address, amount unit.Micros) envelope.Action {
	a := &envelope.AccountAction{Number: number, Address: to, Amount: amount}
	for i := range 2 {
		signed := signature.Sign(CustodianKey(i), envelope.DepositMessageIn(epoch, ChainID, number, to, amount))
		a.Attestations = append(a.Attestations, envelope.Attestation{Custodian: uint8(i), Signature: signed})
	}
	if epoch != 0 {
		a.Attestations = append(a.Attestations, envelope.EpochMark(epoch))
	}
	return envelope.Action{Kind: envelope.Deposit, Account: a}
}

// Report is one validator's signed prices.
func Report(validator int, at unit.Time, prices []unit.Ticks) block.Report {
	p := block.Report{Validator: unit.Validator(validator), Time: at, Prices: prices}
	p.Signature = signature.Sign(ValidatorKey(validator), p.Message(ChainID))
	return p
}

// Reports has every validator of g report the same prices: those given for the
// first markets, and the starting price for the rest.
func Reports(g *genesis.Genesis, at unit.Time, prices ...unit.Ticks) []block.Report {
	all := make([]unit.Ticks, len(g.Markets))
	for i := range all {
		all[i] = g.Markets[i].StartPrice()
	}
	copy(all, prices)
	reports := make([]block.Report, len(g.Validators))
	for i := range reports {
		reports[i] = Report(i, at, all)
	}
	return reports
}

// Certify makes a block, signed by just enough of g's first validators.
func Certify(g *genesis.Genesis, header block.Header, body block.Body) *block.Block {
	message, need := block.WitnessMessage(g.ChainID, header.Hash()), g.Validators.OneHonest()
	if header.Reset {
		message, need = block.ResetMessage(g.ChainID, header.Parent), g.Validators.Quorum()
	}
	b := &block.Block{Header: header, Body: body}
	for i := 0; need > 0; i++ {
		b.Certificate = append(b.Certificate, block.Endorsement{Validator: unit.Validator(i), Signature: signature.Sign(ValidatorKey(i), message)})
		need -= g.Validators[i].Power
	}
	return b
}
