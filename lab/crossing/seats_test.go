package crossing

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestCustodiansThatAreValidatorsLeaveTheContractWithTheirSeats(t *testing.T) {
	r := newRig(t, plan{validators: 4, custodians: 4, threshold: 3, turn: 400 * time.Millisecond, dispute: time.Minute, blockClock: 10 * time.Second, notice: 16})
	payee, generations := testkit.Address("payee"), []string{"founder", "founder", "founder", "founder"}
	var operators []string
	for i := range r.validators {
		operators = append(operators, config.OperatorKeyOf(r.dir, i))
		r.settings[i].KeyFile = filepath.Join(r.validators[i].dir, config.NodeKeyFile)
		r.install(i)
	}
	draft := func(changes string) {
		must(t, os.RemoveAll(r.path("decree.json")))
		r.halyard(0, "A deposit needs 3 of these custodians", "decree draft decree.json %s", changes)
		for _, key := range operators[:3] {
			r.halyard(0, "", "decree sign decree.json --key %s", key)
		}
		r.await("all to vote", func() bool { return strings.Contains(r.halyard(0, "", "decree show decree.json"), "Sendable: yes") })
	}
	awaitCharter := func() {
		r.await("the charter", func() bool { return !strings.Contains(r.halyard(0, "", "decree list"), "pending") })
	}
	draft("--custodians validators")
	r.halyard(0, "", "decree send decree.json")
	awaitCharter()
	r.halyard(0, "", "keys new trader")
	r.halyard(0, "Credited 1000 USD", "bridge deposit 1000 --wallet wallet.key")

	for i, founder := range r.genesis.Validators {
		heir, api := r.startNewcomer(fmt.Sprint("heir-", i))
		draft(fmt.Sprintf("--retire %s --add %s", founder.Name, filepath.Join(heir.dir, config.CardFile)))
		r.halyard(1, "must leave the contract with its seat", "decree send decree.json")
		hot, cold := r.sender(hotName("heir", i)).Key.Address(), r.sender(coldName("heir", i)).Key.Address()
		order := r.halyard(0, "", "bridge order draft --decree decree.json --signers %v:%v", hot, cold)
		must(t, os.WriteFile(r.path("order.json"), []byte(order), 0o600))
		var signatures []string
		for seat, generation := range generations[:3] {
			signatures = append(signatures, r.halyard(0, "", "bridge order sign order.json %s.key", coldName(generation, seat)))
		}
		r.halyard(0, "Enacted at height", "bridge order send order.json %s --decree decree.json --wallet wallet.key", strings.Join(signatures, " "))
		r.halyard(1, "not a hot key that may lock", "bridge lock --wallet %s.key", hotName("founder", i))
		awaitCharter()
		r.halyard(0, "", "status --home %s --wait ready --timeout %v", heir.dir, patience)
		r.validators[i].kill()
		r.validators[i], r.endpoints[i], generations[i], operators[i] = heir, api, "heir", config.OperatorKeyBeside(heir.dir)
		_, err := config.Directory{Endpoints: r.endpoints, Bridge: r.contract}.Write(r.dir)
		must(t, err)
	}

	for i, heir := range r.validators {
		s := &r.settings[i]
		s.KeyFile, s.HotKeyFile, s.Validators = filepath.Join(heir.dir, config.NodeKeyFile), r.path(hotName("heir", i)+".key"), r.endpoints
		r.install(i)
	}
	if err := r.forge("founder", []contract.Withdrawal{{Account: payee, To: payee, Amount: 1}}, nil); !strings.Contains(fmt.Sprint(err), "of another era, contents or signer") {
		t.Fatalf("a batch of the founders: %v", err)
	}
	r.halyard(0, "Credited 50 USD", "bridge deposit 50 --wallet wallet.key")
	r.halyard(0, "Paid 1050 USD", "bridge withdraw all %v", payee)
	if got, metrics := r.tokens(payee), r.metrics(0); got != 1050*unit.USD || !strings.Contains(metrics, "halyard_bridge_out_of_step 0") {
		t.Errorf("the payee has %v, and a program reports:\n%s", got, metrics)
	}
	r.order("heir", func(o *contract.Order) {
		o.Committee.Signers = append(o.Committee.Signers, r.committee("founder").Signers[0])
	})
	r.await("the programs to notice a signer with no seat", func() bool { return strings.Contains(r.metrics(0), "halyard_bridge_out_of_step 1") })
}

// startNewcomer starts a validator that has no seat yet, and gives the URL of its API.
func (r *rig) startNewcomer(name string) (*machine, string) {
	home, first := r.path(name), r.portRun(5)
	sitting, err := config.ReadConfig(r.validators[0].dir)
	must(r.T, err)
	r.halyard(0, "", "enrol --home %s --chain-id %s --name %s --host 127.0.0.1 --port %d --prices %s --min-sources 1", home, r.genesis.ChainID, name, first, r.prices)
	r.halyard(0, "", "join --newcomer --home %s --network %s --hash %v", home, r.validators[0].dir, r.genesis.Hash())
	own, err := config.ReadConfig(home)
	must(r.T, err)
	own.Prices = sitting.Prices
	must(r.T, config.WriteConfig(home, own))
	m := r.machine(home, "node", "--home", home)
	m.start()
	return m, fmt.Sprint("http://127.0.0.1:", first)
}

// portRun takes so many consecutive ports, and gives the first.
func (r *rig) portRun(length uint16) uint16 {
	first := r.port().Port()
	for last := first; last-first+1 < length; {
		next := r.port().Port()
		if next != last+1 {
			first = next
		}
		last = next
	}
	return first
}
