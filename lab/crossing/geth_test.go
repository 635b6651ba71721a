package crossing

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/devnet/anvil"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const gwei = 1_000_000_000

// startGeth runs geth's development chain, which has the Amsterdam fork's prices and geth's default limits.
// Its miner takes nothing below the plan's price. Each block moves its clock by a second at least.
func (r *rig) startGeth() {
	const chainID, blockGas = 1337, "60000000"
	at := r.port()
	log, err := os.Create(r.path("evm.log"))
	must(r.T, err)
	defer log.Close()
	geth := exec.Command("geth", "--dev", "--dev.gaslimit", blockGas, "--miner.gaslimit", blockGas, "--miner.gasprice", fmt.Sprint(r.gethPrice),
		"--datadir", r.path("geth"), "--cache", "64", "--nodiscover", "--maxpeers", "0", "--ipcdisable",
		"--http", "--http.addr", at.Addr().String(), "--http.port", fmt.Sprint(at.Port()))
	geth.Stdout, geth.Stderr = log, log
	must(r.T, geth.Start())
	r.Cleanup(func() {
		_ = geth.Process.Kill() // it may have ended
		_ = geth.Wait()
	})

	node := evm.Node("http://" + at.String())
	var faucet []unit.Address
	r.await("geth", func() bool { return node.Do(r.Context(), &faucet, "eth_accounts") == nil && len(faucet) > 0 })
	pay := func(to unit.Address, wei string) error {
		r.mining.Lock()
		defer r.mining.Unlock()
		return node.Do(r.Context(), nil, "eth_sendTransaction", map[string]any{"from": faucet[0], "to": to, "value": wei})
	}
	r.every(blockTime/2, func() { _ = pay(faucet[0], "0x1") }) // it mines only for a transaction; whatever waits for the block will say
	r.chain = &anvil.Chain{Node: node}
	r.giveEther = func(key *signature.WalletKey) (*evm.Sender, error) {
		const hundredEther = "0x56bc75e2d63100000"
		err := pay(key.Address(), hundredEther)
		r.await("a key's ether", func() bool { wei, _ := node.Wei(r.Context(), key.Address()); return err != nil || wei > 0 })
		return &evm.Sender{Node: node, ChainID: chainID, Key: key}, err
	}

	r.wallet = r.sender("wallet")
	r.token, err = contract.Create(r.Context(), r.wallet, filepath.Join(os.Getenv("HALYARD_CONTRACTS"), "out", "TestToken.bin"))
	must(r.T, err)
	terms := contract.Terms{Token: r.token, Network: r.genesis.Hash(), MinDeposit: unit.USD, DisputePeriod: r.dispute, Cap: plenty, DepositBase: contract.MinDepositBase}
	r.contract, err = contract.Deploy(r.Context(), r.wallet, bridgeCode(), terms, r.committee("founder"))
	must(r.T, err)
	r.send(r.wallet, anvil.Mint(r.token, r.wallet.Key.Address(), plenty))
}

func requireGeth(t *testing.T) {
	if _, err := exec.LookPath("geth"); err != nil && os.Getenv("CI") != "" && os.Getenv("HALYARD_CONTRACTS") != "" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip("NOT RUN: this needs geth: go install github.com/ethereum/go-ethereum/cmd/geth@v1.17.12")
	}
}

// payDust queues withdrawals of a cent to new payees while no program runs, so that they make a full batch.
// It requires each to be paid once, and a later withdrawal too.
func (r *rig) payDust(count int) {
	const cent = unit.USD / 100
	payee := func(i int) unit.Address { return testkit.Address(fmt.Sprint("payee", i)) }
	for i := range r.programs {
		r.install(i)
	}
	c := r.trader(testkit.Key("duster"), 0)
	r.halyard(0, "Credited", "bridge deposit 1000 %v --wallet wallet.key", c.Account())
	for _, m := range r.programs {
		m.kill()
	}
	var tickets []*client.Ticket
	for i := range count {
		sent, err := c.Send(r.Context(), client.Withdraw(cent, payee(i).String()))
		must(r.T, err)
		tickets = append(tickets, sent...)
	}
	for _, ticket := range tickets {
		if !r.succeeds(ticket.First(r.Context())) {
			r.Fatal("a withdrawal failed")
		}
	}
	for i := range r.programs {
		r.install(i)
	}
	if !r.succeeds(c.Do(r.Context(), client.Withdraw(100*unit.USD, payee(count).String()))) {
		r.Fatal("the later withdrawal failed")
	}
	left := 900*unit.USD - unit.Micros(count)*cent
	r.await("every payment", func() bool { return r.view().Balance <= left })
	for i := range count {
		if got := r.tokens(payee(i)); got != cent {
			r.Errorf("payee %d has %v", i, got)
		}
	}
	if got, v := r.tokens(payee(count)), r.view(); got != 100*unit.USD || v.Balance != left || v.Locked {
		r.Errorf("the later payee has %v, and the contract is %+v", got, v)
	}
}

func newGethRig(t *testing.T) *rig {
	requireGeth(t)
	r := newRig(t, plan{validators: 1, custodians: 3, threshold: 3, turn: 400 * time.Millisecond, dispute: 30 * time.Second, cuttable: true, gethPrice: 22 * gwei})
	if tip, err := r.chain.Node.Number(t.Context(), "eth_maxPriorityFeePerGas"); err != nil || tip < r.gethPrice {
		t.Fatalf("gas costs %d wei: %v", tip, err)
	}
	return r
}

func TestOnGethDustHoldsUpNobodyAt22Gwei(t *testing.T) { newGethRig(t).payDust(165) }

// No batch of sixteen is then within the ether that geth lets a transaction offer. Nor is a deployment, so the price rises after that.
func TestOnGethDustHoldsUpNobodyAt400Gwei(t *testing.T) {
	r := newGethRig(t)
	for _, p := range r.providers {
		p.meddle(func(w http.ResponseWriter, q *rpcRequest) bool {
			if q.Method == "eth_maxPriorityFeePerGas" {
				fmt.Fprintf(w, `{"result":"%#x"}`, 400*gwei)
			}
			return q.Method == "eth_maxPriorityFeePerGas"
		})
	}
	r.payDust(30)
}

func TestOnGethAForgeryIsLockedAndVoided(t *testing.T) {
	r, thief := newGethRig(t), testkit.Address("thief")
	r.install(0)
	r.forgeOne(thief)
	r.awaitLock()
	r.programs[0].kill()
	r.govern(func(o *contract.Order) { o.KeepWithdrawals = 0 })
	if v := r.view(); v.Locked || v.LastWithdrawal != 0 {
		t.Errorf("the contract is %+v", v)
	}
}

func TestANodeThatRefusesLargeTransactionsInItsOwnWordsGetsSmallerOnes(t *testing.T) {
	const mostHexDigits = 3000 // a batch of about ten, or a claim of about forty
	r := newLoneRig(t)
	r.providers[0].meddle(func(w http.ResponseWriter, q *rpcRequest) bool {
		isRefused := q.Method == "eth_sendRawTransaction" && len(strings.TrimPrefix(fmt.Sprint(q.Params[0]), "0x")) > mostHexDigits
		if isRefused {
			fmt.Fprint(w, `{"error":{"code":-32000,"message":"not on this plan"}}`)
		}
		return isRefused
	})
	r.payDust(60)
}
