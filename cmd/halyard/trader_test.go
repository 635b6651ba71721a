package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// says checks that what a command prints matches a pattern, and returns the
// pattern's last group.
func (u *user) says(line, pattern string) string {
	u.t.Helper()
	out := u.run("%s", line)
	groups := regexp.MustCompile(pattern).FindStringSubmatch(out)
	if groups == nil {
		u.t.Fatalf("halyard %s printed\n%s\nwhich does not match %s", line, out, pattern)
	}
	return groups[len(groups)-1]
}

// newTraders are alice, whose key is the default, and bob, on a devnet of one
// validator where nobody else trades.
func newTraders(t *testing.T) (u *user, signal func(syscall.Signal) error) {
	u = newUser(t, 1)
	u.run("keys new alice")
	u.run("keys new bob")
	return u, u.devnet("--validators 1 --no-bots --fund " + u.run("keys show") + "=10000 --fund " + u.run("keys show bob") + "=10000")
}

func TestEveryKindOfOrder(t *testing.T) {
	u, _ := newTraders(t)
	ask := u.says("order sell 0.02 BTC --price 65100 --post-only --key bob", `Order (\d+) is resting: sell 0.02 BTC at 65100`)
	u.says("order sell btc 0.03 --price 65200 --key bob --replace "+ask, `is resting: sell 0.03 BTC at 65200`)
	u.says("book BTC", `SIZE\nask +65200 +0.03$`)

	u.fails("order buy 0.01 BTC --price 65200 --post-only", "would_cross")
	u.fails("order buy 0.04 BTC --fok --slippage 3%", "no_liquidity")
	u.says("order buy 0.01 BTC --slippage 3%", `Bought 0.01 BTC at 65200 as taker, fee 0.2282 .*\nOrder \d+ is filled`)
	u.says("order buy 0.05 BTC --price 65200 --ioc", `Bought 0.02 BTC .*\nOrder \d+ is dropped with 0.02 of 0.05 filled .*no_liquidity`)
	u.says("account", `BTC +0.03 +65200 .* 20x cross`)
	u.says("fills bob", `BTC +sell +0.01 +65200 +maker .*\n.* BTC +sell +0.02 +65200 +maker`)
	u.says("fills --all --limit 1", `TAKER\n.* BTC +buy +0.02 +65200 +trade`)
	u.says("fills --market ETH", `^No fills\.$`)

	u.says("order sell 0.03 BTC --stop 60000 --reduce-only", `is armed: sell 0.03 BTC at 59400 or better, once the index falls to 60000`)
	u.says("order sell 0.03 BTC --take-profit 70000 --price 69000", `is armed: .* rises to 70000`)
	u.says("orders", `ioc, reduce_only, stop at 60000\n.* limit, take_profit at 70000`)
	u.says("order buy 1 SOL --price 100 --lifetime 5s --wait", `is expired with 0 of 1 filled`)

	for _, query := range []string{"markets", "book BTC", "account", "orders", "fills", "status", "keys list"} {
		if out := u.run("%s --json", query); !json.Valid([]byte(out)) {
			t.Errorf("halyard %s --json printed %s", query, out)
		}
	}
}

func TestExitsOfAnOrderAndOfAPosition(t *testing.T) {
	u, _ := newTraders(t)
	u.fails("order sell all BTC --stop 60000", "nothing_to_reduce")
	u.fails("order sell 0.01 BTC --stop 60000 --exit-slippage 5%", "bad_flag")
	u.says("order buy 0.02 BTC --price 65000 --with-stop 60000 --with-take-profit 70000",
		`is resting: .*\nOrder \d+ is its stop-loss, at 60000.\nOrder \d+ is its take-profit, at 70000`)
	u.says("orders", `limit, with exits.*\n.* sell +0.02 .* 54000 .* stop at 60000 once its entry fills`)
	u.run("order sell 0.02 BTC --price 65000 --key bob")

	stop := u.says("order sell all BTC --stop 61000 --take-profit 69000", `Order (\d+) is armed: sell all BTC at 54900 .*\n.* rises to 69000`)
	u.says("order sell all BTC --stop 62000 --exit-slippage 1% --replace "+stop, `is armed: sell all BTC at 61380`)
	u.says("orders", `stop at 60000 *\n.* take_profit at 70000 *\n.* sell +all .* take_profit at 69000 *\n.* sell +all .* stop at 62000 *$`)

	u.run("order buy 0.02 BTC --price 65000 --key bob")
	u.says("order sell 0.02 BTC --price 65000", `is filled`)
	u.says("orders", `^No open orders`)
}

func TestATWAPRunsWithoutItsOwner(t *testing.T) {
	u, _ := newTraders(t)
	u.run("order sell 1 BTC --price 65000 --key bob")
	u.says("twap buy 0.03 BTC --over 2s --every 1s --slippage 5% --wait", `Bought 0.0\d BTC at 65000 as taker(.*\n)+Order \d+ is filled`)
	id := u.says("twap buy 0.2 BTC --over 30m", `Order (\d+) is running: buy 0.2 BTC in 61 slices, 30 s apart`)
	u.says("orders", `twap of 61 slices`)
	u.run("cancel %s", id)
	u.says("orders", `^No open orders`)
}

func TestEveryKindOfCancel(t *testing.T) {
	u, _ := newTraders(t)
	first := u.says("order buy 1 SOL --price 100", `Order (\d+)`)
	u.run("order buy 1 SOL --price 101 --client-id dip")
	u.run("order buy 1 SOL --price 102")
	u.run("order buy 0.1 ETH --price 3000")
	u.says("orders --market sol", `100 .*\n.* 101 .* dip\n.* 102 [^\n]*$`)

	u.says("cancel "+first, "Order "+first+" is cancelled")
	u.fails("cancel "+first, "order_closed")
	u.says("cancel --client-id dip", `Cancelled 1 order `)
	u.says("cancel --market SOL", `Cancelled 1 order `)
	u.says("deadman 1h", `will be cancelled at`)
	u.says("deadman off", `is off`)
	u.says("cancel --all", `Cancelled 1 order `)

	u.run("order buy 1 SOL --price 100")
	u.run("deadman 1s")
	u.await("the dead-man switch", func() bool { return u.run("orders") == "No open orders." })
}

func TestSubaccountsAPIKeysAndMargin(t *testing.T) {
	u, _ := newTraders(t)
	u.says("subaccount open 1 1000", u.run("keys show alice/1"))
	u.says("leverage SOL 3 --isolated --account alice/1", `SOL is now 3x isolated`)
	u.run("order sell 1 SOL --price 150 --key bob")

	u.run("keys new bot")
	const asBot = " --key bot --account alice/1"
	u.isTurnedAway("order buy 1 SOL --price 150"+asBot, "key_not_allowed")
	u.run("apikey grant bot --account alice/1")
	u.says("order buy 1 SOL --price 150"+asBot, `is filled`)
	u.isTurnedAway("transfer 100 bob"+asBot, "key_not_allowed")
	u.says("account alice/1", `(?s)a subaccount of `+u.run("keys show")+`.*SOL +1 +150 .*3x isolated.*`+u.run("keys show bot"))
	u.run("apikey revoke bot --account alice/1")
	u.isTurnedAway("cancel --all"+asBot, "key_not_allowed")

	u.awaitFreshPrices()
	u.run("margin add 500 SOL --account alice/1")
	u.run("margin remove 200 SOL --account alice/1")
	u.says("account alice/1", `3x isolated, 3[45]\d\.`) // 300, and about a third of 150
	u.fails("margin remove 900 SOL --account alice/1", "insufficient_funds")
}

func TestAStopThatHasFiredStaysInTheBookWhenItIsAdopted(t *testing.T) {
	u, _ := newTraders(t)
	u.run("keys new bot")
	u.run("apikey grant bot")
	u.run("order sell 0.02 BTC --price 65000 --key bob")
	u.awaitFreshPrices()
	u.says("order buy 0.02 BTC --price 65000", `is filled`)
	u.run("order sell 0.02 BTC --reduce-only --stop 69000 --price 66000 --key bot --account alice")
	u.says("book BTC", `66000`)

	u.says("apikey adopt bot --yes", `STATUS\n.* resting$`)
	u.run("apikey revoke bot")
	u.says("order buy 0.02 BTC --price 66000 --key bob", `is filled`)
}

func TestAKeysStopsAreAdoptedOrListedAsLost(t *testing.T) {
	u, _ := newTraders(t)
	u.run("keys new bot")
	u.run("apikey grant bot")
	const asBot = " --key bot --account alice"
	u.run("order sell 0.02 BTC --price 65000 --key bob")
	u.awaitFreshPrices()
	u.says("order buy 0.02 BTC --price 65000 --with-stop 60000 --with-take-profit 70000"+asBot, `is filled`)
	u.says("order sell all BTC --stop 61000"+asBot, `is armed`)
	u.says("order sell 0.01 BTC --stop 62000 --reduce-only --client-id guard"+asBot, `is armed`)
	u.says("order buy 1 SOL --stop 900"+asBot, `is armed`)

	u.fails("apikey adopt bot", "bad_flag")
	u.says("apikey adopt bot --yes", `STATUS(\n.* armed){4}$`)
	u.says("apikey adopt bot --yes", `has no stop to adopt`)
	u.says("apikey revoke bot", `NO LONGER fill:\n\nID .*\n\d+ +SOL +buy +1 +stop at 900 .*$`)
	u.says("orders", `CLIENT ID\n.* 0.02 .* stop at 60000 *\n.* 0.02 .* take_profit at 70000 *\n.* all .* stop at 61000 *\n.* 0.01 .* stop at 62000 +guard$`)
}

func (u *user) awaitFreshPrices() {
	u.await("index prices", func() bool { return !strings.Contains(u.run("markets"), "stale") })
}

func TestNoTransferOpensASubaccountOfASubaccountsAddress(t *testing.T) {
	u, _ := newTraders(t)
	u.run("subaccount open 1 500")
	u.fails("transfer 100 "+u.run("keys show alice/1")+"/2 --open", "bad_flag")
	u.run("transfer 100 %s/2 --open", u.run("keys show alice"))
	u.run("keys new carol")
	u.run("transfer 100 %s/2 --open", u.run("keys show carol")) // an owner that has no account yet
}

func TestMoneyComesAndGoes(t *testing.T) {
	u, signal := newTraders(t)
	u.run("keys new carol")
	u.fails("account carol", "unknown_account")
	u.fails("transfer 100 "+u.run("keys show carol"), "bad_flag") // it might be a typing mistake
	u.fails("transfer 100 "+u.run("keys show carol")+"/1", "bad_flag")
	u.fails("transfer 100 carol/1/2", "bad_flag") // no key could sign for it
	u.run("transfer 100 carol")
	u.fails("transfer 100000 carol", "insufficient_funds")
	u.says("faucet 20.5 carol", `Deposited 20.5 USD`)

	u.fails("deposit sign 99 carol 1000", "bad_key")
	attestation := u.run("deposit sign 99 carol 1000 --key %s", filepath.Join(u.home, "devnet", "faucet.key"))
	u.isTurnedAway("deposit send 99 carol 2000 "+attestation, "bad_deposit")
	u.run("deposit send 99 carol 1000 %s", attestation)
	u.fails("deposit send 99 carol 1000 "+attestation, "replayed")

	u.awaitFreshPrices()
	receipt, again := filepath.Join(u.home, "receipt.json"), filepath.Join(u.home, "again.json")
	id := u.says("withdraw 20 bank --json --key carol --out "+receipt, `"id": "(\d+)"`)
	u.says("account carol", `WITHDRAWABLE\n1100.50 `)
	u.run("receipt get %s carol --out %s", id, again)
	u.says("withdraw all bank --key carol --out "+filepath.Join(u.home, "rest.json"), `Withdrawal number 2: 1100.5 USD`)

	signal(syscall.SIGINT)
	u.fails("status", "unreachable")
	u.says("receipt verify "+receipt+" --genesis "+filepath.Join(u.home, "devnet", "genesis.json"), `Withdrawal number 1: 20 USD from .* to "bank"`)
	text, _ := os.ReadFile(again)
	if err := os.WriteFile(again, bytes.Replace(text, []byte(`"item": "A`), []byte(`"item": "B`), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	u.fails("receipt verify "+again, "bad_proof")
}

func TestMistakesGetStableCodes(t *testing.T) {
	u, _ := newTraders(t)
	for line, code := range map[string]string{
		"order buy 0.01 BTC --price 64000.05":            "off_tick",
		"order buy 0.01 BTC --price 0":                   "bad_price",
		"order buy 0.000001 BTC":                         "bad_size",
		"order buy 1 FOO":                                "unknown_market",
		"order buy 1 SOL --price 100 --lifetime 9999h":   "expiry_too_far",
		"order hold 1 SOL":                               "bad_flag",
		"order buy 1 SOL --post-only":                    "bad_flag",
		"order buy 1 SOL --ioc --fok":                    "bad_flag",
		"order buy 1 SOL --slippage 0.5":                 "bad_flag",
		"order buy 1 SOL --client-id seventeen-letters":  "bad_flag",
		"order buy 1 SOL --via 1":                        "bad_flag",
		"order buy 1 SOL --key nobody":                   "bad_key",
		"cancel":                                         "bad_flag",
		"cancel 5 --all":                                 "bad_flag",
		"leverage SOL 21":                                "bad_leverage",
		"transfer 0 bob":                                 "bad_amount",
		"faucet 1":                                       "faucet_failed",
		"keys new alice":                                 "bad_key",
		"keys new ../escape":                             "bad_key",
		"status --network " + filepath.Join(u.home, "x"): "no_network",
	} {
		u.fails(line, code)
	}
	u.isProvedRefused("order buy 0.00001 BTC", "below_minimum")
	u.isProvedRefused("order buy 100 BTC", "insufficient_margin")
	u.isTurnedAway("order buy 1 SOL --account alice/2", "unknown_account")
	u.says("account", `WITHDRAWABLE\n10000.00 [^\n]*\n\nNo positions`)

	u.run("keys use bob")
	key := filepath.Join(u.home, "keys", "bob.key")
	if info, err := os.Stat(key); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("the key file: %v, %v", info, err)
	}
	if err := os.Chmod(key, 0o644); err != nil {
		t.Fatal(err)
	}
	u.fails("cancel --all", "bad_key")
}

func TestFollowingFillsAgreesWithListingThem(t *testing.T) {
	u := newUser(t, 1)
	u.devnet("--validators 1")
	follow := u.command("fills --all --follow --json --from 1")
	out, err := follow.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := follow.Start(); err != nil {
		t.Fatal(err)
	}
	defer follow.Process.Kill()
	listed := u.fills("--all --from 1", 0, 3)
	for decoder, i := json.NewDecoder(out), 0; i < 3; i++ {
		var followed fill
		if err := decoder.Decode(&followed); err != nil || followed != listed[i] {
			t.Fatalf("followed %+v (%v), but listed %+v", followed, err, listed[i])
		}
	}
	if follow.Process.Signal(syscall.SIGINT); follow.Wait() != nil {
		t.Error("Ctrl-C is not a failure of --follow")
	}
}
