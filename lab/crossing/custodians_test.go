package crossing

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// newSmallRig has four programs running, and has put $1,000 into the account of alice.
func newSmallRig(t *testing.T) *rig {
	r := newRig(t, plan{
		validators: 1, custodians: 4, threshold: 3, turn: 400 * time.Millisecond, dispute: time.Minute,
		blockClock: 15 * time.Second, ledgerBlock: 100 * unit.Millisecond, cuttable: true,
	})
	for i := range r.programs {
		r.install(i)
	}
	r.halyard(0, "", "keys new alice")
	r.halyard(0, "Credited 1000 USD", "bridge deposit 1000 --wallet wallet.key")
	return r
}

// forge posts a batch with stolen hot keys.
func (r *rig) forge(generation string, withdrawals []contract.Withdrawal, refunds []bool) error {
	v := r.view()
	committee, quorum := r.committee(generation), contract.Quorum{}
	b := &contract.Batch{Era: v.Era, LastWithdrawal: v.LastWithdrawal, LastSettled: v.LastSettled, Withdrawals: withdrawals, Refunds: refunds}
	digest := r.contract.BatchDigest(b)
	for seat := range r.threshold {
		sig := testkit.Wallet(hotName(generation, seat)).Sign(digest)
		quorum.Add(committee, contract.Signer.HotKey, digest, sig[:])
	}
	_, err := r.wallet.Send(r.Context(), r.contract.Post(b, quorum))
	return contract.Explain(err)
}

// order has a generation's cold keys change the draft of an order, by the commands.
func (r *rig) order(generation string, change func(*contract.Order)) {
	var file struct {
		Bridge contract.Contract `json:"bridge"`
		Order  contract.Order    `json:"order"`
	}
	must(r.T, json.Unmarshal([]byte(r.halyard(0, "", "bridge order draft")), &file))
	change(&file.Order)
	text, _ := json.Marshal(file)
	must(r.T, os.WriteFile(r.path("order.json"), text, 0o600))
	var signatures []string
	for seat := range r.threshold {
		signatures = append(signatures, r.halyard(0, "", "bridge order sign order.json %s.key", coldName(generation, seat)))
	}
	r.halyard(1, "have signed, and 3 must", "bridge order send order.json --wallet wallet.key %s %[1]s %s", signatures[0], signatures[1])
	r.halyard(0, "carried out", "bridge order send order.json --wallet wallet.key %s", strings.Join(signatures, " "))
}

func (r *rig) metrics(program int) string {
	response, err := http.Get("http://" + r.settings[program].Admin + "/metrics")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

func TestOneHonestProgramLocksOutAForgedBatch(t *testing.T) {
	t.Parallel()
	thief, payee := testkit.Address("thief"), testkit.Address("payee")
	for name, forgery := range map[string]struct {
		payees  []unit.Address // of $100 each, of which the ledger has one, to payee
		refunds []bool
		stalled bool
	}{
		"another payee":                  {payees: []unit.Address{thief}},
		"while finality has stalled":     {payees: []unit.Address{thief}, stalled: true},
		"no such withdrawal":             {payees: []unit.Address{payee, thief}},
		"a refund of a credited deposit": {refunds: []bool{true}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSmallRig(t)
			alice, err := unit.ParseAddress(r.halyard(0, "", "keys show alice"))
			must(t, err)
			for _, m := range r.programs[:3] {
				m.kill()
			}
			r.setBlockClock(0) // the dispute cannot end, however slow this machine is
			r.order("founder", func(o *contract.Order) { o.KeepSettled = contract.MinDepositBase })
			r.halyard(0, "Withdrawal number 1", "withdraw 100 %v", payee)
			r.halyard(0, "That is 100 USD", "bridge owed alice")
			var withdrawals []contract.Withdrawal
			for _, to := range forgery.payees {
				withdrawals = append(withdrawals, contract.Withdrawal{Account: alice, To: to, Amount: 100 * unit.USD})
			}
			r.await("the program to read the contract", func() bool { return strings.Contains(r.metrics(3), "halyard_bridge_seated 1") })
			r.providers[3].stalled.Store(forgery.stalled)
			must(t, r.forge("founder", withdrawals, forgery.refunds))
			r.await("the lock", func() bool { return r.view().Locked })
			r.await("the metrics", func() bool { return strings.Contains(r.metrics(3), "halyard_bridge_locked 1") })
			r.providers[3].stalled.Store(false)
			r.setBlockClock(r.blockClock)
			r.halyard(1, "locked", "bridge claim 1 --wallet wallet.key")
			r.halyard(1, "nothing was withdrawn", "bridge withdraw 5 %v", payee)

			r.order("founder", func(o *contract.Order) {
				o.Locked, o.KeepWithdrawals, o.KeepSettled = false, 0, contract.MinDepositBase
				o.Committee.Signers[0].MayLock = false
			})
			r.halyard(1, "not a hot key that may lock", "bridge lock --wallet %s.key", hotName("founder", 0))
			r.install(1)
			r.install(2)
			r.halyard(0, "Paid 100 USD", "bridge follow 1")
			if v := r.view(); v.Locked || v.Balance != 900*unit.USD || r.tokens(thief) != 0 || r.tokens(payee) != 100*unit.USD {
				t.Errorf("the contract is %+v, and the thief has %v", v, r.tokens(thief))
			}
		})
	}
}

func TestMoneyMadeWithStolenAttestationKeysCannotLeave(t *testing.T) {
	newSmallRig(t).lockOutMadeMoney()
}

func TestAThiefCannotPutOffTheLockByDisturbingTheValidators(t *testing.T) {
	r := newSmallRig(t)
	r.every(r.dispute/10, func() {
		v, err := r.contract.View(t.Context(), evm.Latest)
		r.validators[0].cut(err == nil && v.LastWithdrawal > 0)
		time.Sleep(2 * r.turn)
		r.validators[0].cut(false)
	})
	r.lockOutMadeMoney()
}

// lockOutMadeMoney withdraws $500 that no tokens back, and requires a lock.
func (r *rig) lockOutMadeMoney() {
	t := r.T
	r.setBlockClock(time.Hour)
	r.await("the chain's clock to be ahead", func() bool { return time.Until(r.view().Time()) > time.Hour })
	r.setBlockClock(0) // the dispute cannot end, and the block stays fresh, however slow this machine is
	if !r.succeeds(r.makeMoney(500*unit.USD).Do(t.Context(), client.Withdraw(500*unit.USD, testkit.Address("fence").String()))) {
		t.Fatal("the ledger refused the thief")
	}
	r.await("the lock", func() bool { return r.view().Locked })
	r.await("the shortfall", func() bool { return strings.Contains(r.metrics(0), "halyard_bridge_shortfall_usd 500\n") })
	if got := r.view().Balance; got != 1000*unit.USD {
		t.Errorf("the contract holds %v", got)
	}
}

func TestWithdrawalsCannotSpendTheGasForALock(t *testing.T) {
	r := newSmallRig(t)
	r.setBlockClock(0)
	// A batch that was sent while its key was still rich could overtake the forged one.
	r.await("the deposit's batch", func() bool { return r.view().LastSettled > contract.MinDepositBase })
	const littleWei = 2_000_000_000_000_000 // 0.002 ether, which would pay for a few small batches
	signers := r.committee("founder").Signers
	for _, signer := range signers {
		must(t, r.chain.Node.Do(t.Context(), nil, "anvil_setBalance", signer.Hot, fmt.Sprintf("%#x", littleWei)))
	}
	r.halyard(0, "Withdrawal number 1", "withdraw 0.000001 %v", testkit.Address("payee"))
	r.await("a program to decline the batch", func() bool {
		if r.view().LastWithdrawal > 0 {
			t.Fatal("a program spent its last ether on a batch")
		}
		log, _ := os.ReadFile(r.programs[0].dir + ".log")
		return strings.Contains(string(log), evm.ErrLowOnEther.Error())
	})
	thief := testkit.Address("thief")
	must(t, r.forge("founder", []contract.Withdrawal{{Account: thief, To: thief, Amount: 100 * unit.USD}}, nil))
	r.await("the lock", func() bool { return r.view().Locked })
	for _, signer := range signers {
		if wei, err := r.chain.Node.Wei(t.Context(), signer.Hot); err != nil || wei > littleWei {
			t.Errorf("%v has %g wei, so the lock may not have been paid from a reserve: %v", signer.Hot, wei, err)
		}
	}
}

func TestARecipientThatBurnsAllGasHoldsUpNobody(t *testing.T) {
	r := newSmallRig(t)
	greedy, payee := testkit.Address("greedy"), testkit.Address("payee")
	r.send(r.wallet, evm.Call{To: &r.token, Data: evm.Calldata("setGreedy(address)", evm.Address(greedy))})
	r.setBlockClock(0)
	for _, to := range []unit.Address{greedy, greedy, greedy, payee} {
		r.halyard(0, "Withdrawal number", "withdraw 10 %v", to)
	}
	r.await("the batches", func() bool { return r.view().LastWithdrawal == 4 })
	r.setBlockClock(r.blockClock)
	r.await("the payment", func() bool { return r.tokens(payee) == 10*unit.USD })
	r.await("the returns", func() bool { return r.view().LastDeposit == contract.MinDepositBase+4 })
}

func TestTheProgramsFollowTheContractOnceEveryFounderIsReplaced(t *testing.T) {
	r := newSmallRig(t)
	payee, heirs := testkit.Address("payee"), r.committee("heir")
	r.order("founder", func(o *contract.Order) { o.Committee = heirs })
	r.halyard(0, "Withdrawal number 1", "withdraw 100 %v", payee)
	r.await("the founders to notice", func() bool { return strings.Contains(r.metrics(0), "halyard_bridge_seated 0") })
	if err := r.forge("founder", []contract.Withdrawal{{Account: payee, To: payee, Amount: 1}}, nil); !strings.Contains(fmt.Sprint(err), "of another era, contents or signer") {
		t.Fatalf("a batch of the founders: %v", err)
	}
	r.halyard(1, "not a hot key that may lock", "bridge lock --wallet %s.key", hotName("founder", 1))
	r.replaceAttesters()
	for i := range r.threshold { // the last goes on with its old keys
		r.settings[i].HotKeyFile = r.path(hotName("heir", i) + ".key")
		r.install(i)
	}
	r.halyard(0, "Paid 100 USD", "bridge follow 1")
	r.halyard(1, "cannot be claimed", "bridge claim 1 --wallet wallet.key")
	r.halyard(0, "Credited 50 USD", "bridge deposit 50 --wallet wallet.key")
	r.halyard(0, "Paid 950 USD", "bridge withdraw all %v", payee)
	if got := r.tokens(payee); got != 1050*unit.USD {
		t.Errorf("the payee has %v", got)
	}

	named := string(slices.Concat(readFile(t, "../../deploy/bridge-alerts.yml"), readFile(t, "../../deploy/dashboard.json")))
	for _, name := range regexp.MustCompile(`halyard_bridge_\w+`).FindAllString(named, -1) {
		if !strings.Contains(r.metrics(0), "# TYPE "+name+" ") {
			t.Errorf("deploy/ names %s, which is not exported", name)
		}
	}
}

// replaceAttesters has a decree give the ledger a new set of custodians, and waits until it is in force.
func (r *rig) replaceAttesters() {
	r.firstKey += r.custodians
	var keys []string
	for i := range r.custodians {
		keys = append(keys, signature.KeyOf(testkit.CustodianKey(r.firstKey+i)).String())
	}
	r.halyard(0, "", "decree draft decree.json --threshold %d --custodians %s", r.threshold, strings.Join(keys, ","))
	r.halyard(0, "", "decree sign decree.json --key %s", config.HomeOf(config.OperatorKeysFolder, 0)+".key")
	r.halyard(0, "", "decree send decree.json")
	r.await("the decree", func() bool {
		terms, err := r.ledger.Terms(r.Context())
		return err == nil && terms.Custodians.Keys[0].String() == keys[0]
	})
}

func TestWhatCannotArriveGoesBackOnce(t *testing.T) {
	r := newSmallRig(t)
	const doneInPart = 4
	before := r.tokens(r.wallet.Key.Address())
	r.halyard(doneInPart, "its 5 USD went back", "bridge deposit 5 %v --wallet wallet.key", testkit.Address("nobody"))

	owner, agent := testkit.Wallet("owner"), testkit.Wallet("agent")
	r.halyard(0, "Credited", "bridge deposit 100 %v --wallet wallet.key", owner.Address())
	r.useAPIWallet(owner, agent)
	r.halyard(doneInPart, "its 70 USD went back", "bridge deposit 70 %v --wallet wallet.key", agent.Address())
	if got := r.tokens(r.wallet.Key.Address()); got != before-100*unit.USD || r.equity(agent.Address()) != 0 {
		t.Errorf("the wallet has %v of %v", got, before)
	}

	// What stays of $12 is too little to open the account again, so its return waits for another deposit.
	r.halyard(0, "Credited", "bridge deposit 12 %v --wallet wallet.key", testkit.Address("poor"))
	poor := r.trader(testkit.Key("poor"), 0)
	for _, w := range []envelope.Action{client.Withdraw(2*unit.USD, "IBAN DE89"), client.Withdraw(10*unit.USD, owner.Address().String())} {
		if r.setBlockClock(0); !r.succeeds(poor.Do(t.Context(), w)) {
			t.Fatal("a withdrawal failed")
		}
	}
	r.setBlockClock(r.blockClock)
	r.await("the return to wait", func() bool { return strings.Contains(r.halyard(0, "", "bridge owed"), "opened again") })
	r.halyard(0, "Credited", "bridge deposit 10 %v --wallet wallet.key", testkit.Address("poor"))
	r.await("all to arrive", func() bool { return strings.Contains(r.halyard(0, "", "bridge owed"), "Nothing") })
	if got, v := r.equity(poor.Account()), r.view(); got != 12*unit.USD || v.Balance != 1112*unit.USD || v.Locked {
		t.Errorf("the account has %v, and the contract is %+v", got, v)
	}
	if got := r.equity(bridge.RefundAccount); got != (10+5+70+2)*unit.USD {
		t.Errorf("the refund account has %v", got)
	}
}

func (r *rig) succeeds(result client.Result, err error) bool {
	must(r.T, err)
	return result.Status == block.Done
}

// useAPIWallet has an owner approve an API wallet, and that wallet act. The ledger then takes no deposit for its address.
func (r *rig) useAPIWallet(owner, agent *signature.WalletKey) { r.approveAPIWallet(owner, agent)() }

func (r *rig) approveAPIWallet(owner, agent *signature.WalletKey) (use func()) {
	useBy := r.approveAddress(owner, agent.Address())
	return func() { useBy(agent) }
}

func (r *rig) approveAddress(owner *signature.WalletKey, address unit.Address) (useBy func(agent *signature.WalletKey)) {
	conn, err := client.NewConn(r.endpoints[0], client.NewVerifier(r.genesis))
	must(r.T, err)
	r.Cleanup(conn.Close)
	act := func(key *signature.WalletKey, action envelope.Action, isDone func(*halyardv1.GetAccountResponse) bool) {
		r.await("a wallet's action", func() bool {
			if account, err := r.ledger.Holdings(r.Context(), owner.Address()); err == nil && isDone(account) {
				return true
			}
			nonce := unit.ID(time.Now().UnixMilli() * 1000)
			receipts, err := conn.Submit(r.Context(), testkit.Request(r.genesis, key, owner.Address(), nonce, nil, action))
			r.Log(receipts.Refusals, err)
			time.Sleep(time.Second)
			return false
		})
	}
	act(owner, client.GrantKey(address, time.Now().Add(time.Hour).Truncate(time.Second)), func(a *halyardv1.GetAccountResponse) bool { return len(a.Keys) > 0 })
	return func(agent *signature.WalletKey) {
		act(agent, client.SetLeverage(0, 3, false), func(a *halyardv1.GetAccountResponse) bool { return len(a.Positions) > 0 })
	}
}

func TestFortyOneOfSixtyCustodiansAreEnough(t *testing.T) {
	r := newRig(t, plan{validators: 1, custodians: 60, threshold: 41, turn: 2 * time.Second, dispute: time.Hour, blockClock: 10 * time.Minute})
	for i := range r.programs {
		if i%3 != 0 || i == 0 {
			r.install(i)
		}
	}
	r.halyard(0, "", "keys new alice")
	r.halyard(0, "Credited 1000 USD", "bridge deposit 1000 --wallet wallet.key")
	r.halyard(0, "Paid 400 USD", "bridge withdraw 400 --wallet wallet.key")
	if got := r.view().Balance; got != 600*unit.USD {
		t.Errorf("the contract holds %v", got)
	}
}
