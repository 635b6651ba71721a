package main

import (
	"strings"
	"testing"
)

func TestAVaultFromItsOpeningToItsEnd(t *testing.T) {
	u, _ := newTraders(t)
	u.fails("vault open ab 1000", "bad_request")
	vault := u.says("vault open fund 1000 --lock 0s --commission 20%", `vault (0x[0-9a-f]{40})`)
	u.says("vault deposit "+vault+" 3000 --key bob", `taken the deposit \(height \d+\)\. .halyard history`)
	u.says("vault list", vault+` +fund +4,?000.00 +1 +2 +0s +20%`)
	u.fails("transfer 100 "+vault, "not_for_vault")
	u.fails("transfer 100 alice --account "+vault, "not_for_vault")

	u.awaitFreshPrices()
	u.run("order sell 1 BTC --price 65000 --key bob")
	u.says("order buy 1 BTC --price 65000 --account "+vault, `is filled`)
	u.says("account "+vault, `a vault of `+u.run("keys show"))
	u.run("order buy 1 BTC --price 65000 --key bob")
	u.says("vault withdraw "+vault+" all --closing-cost 50% --key bob", `gets its price in about 15 s`)
	u.run("vault deposit %s 5", vault)
	u.says("account bob", vault+` .* withdrawing`)
	u.await("the withdrawal", func() bool { return strings.Contains(u.run("history transfers bob"), "vault_withdrawal") })
	u.await("the deposit", func() bool { return strings.Contains(u.run("history transfers alice"), "vault_shares_issued") })
	u.says("history fills "+vault, `sell +0.75 +65000 .*vault_withdrawal`)
	u.says("vault show "+vault, `(?s)"fund", led by .*100% +0s +20% +5% +25%`)

	u.fails("vault close "+vault, "insufficient_funds")
	u.says("order sell 0.25 BTC --price 65000 --account "+vault, `is filled`)
	price := u.says("vault show "+vault+" --json", `"share_?[pP]rice": ?"([0-9.]+)"`)
	u.says("vault show "+vault+" --json", `"growth": ?"`+price+`"[^{]*$`) // Bob's money and his closing cost are no part of the returns.
	u.run("vault close %s", vault)
	u.says("vault list", `No vaults`)
	for _, account := range []string{"alice", "bob", vault} {
		u.says("statement "+account, `vault_deposit|open_vault`) // which fails unless the history adds up to the balance
	}
}

func TestABuilderAndAReferrerArePaid(t *testing.T) {
	u, _ := newTraders(t)
	u.run("rewards register BOB --key bob")
	u.fails("rewards referrer NOBODY", "unknown_code")
	u.run("rewards referrer bob")
	u.fails("rewards approve bob 0.2%", "bad_request")
	u.run("rewards approve bob 0.1%%")
	u.awaitFreshPrices()
	u.run("order sell 0.1 BTC --price 65000 --key bob")
	u.says("order buy 0.1 BTC --price 65000", `fee 8.775`)
	u.says("rewards show bob", `6.50 +0.2\d +6.7\d +BOB +1`)
	u.run("rewards claim --key bob")
	u.fails("rewards claim --key bob", "insufficient_funds")
	u.says("statement bob", `rewards.*6.7275`)
	u.says("statement alice", `8.775`)
	u.says("rewards validators", `Validators get 0% .* referrers 10%`)
}

func TestSlipsAroundAVaultAreTold(t *testing.T) {
	u, _ := newTraders(t)
	u.fails("vault open fund 1000 --lock 31d", "bad_request")
	u.run("vault open locked 1000 --lock 7d")
	u.says("vault list", ` 168h0m0s `)
	vault := u.says("vault open fund 1000 --lock 0d", `vault (0x[0-9a-f]{40})`)
	u.run("vault deposit %s 3000 --key bob", vault)
	u.fails("withdraw 100 "+vault+" --key bob", "not_for_vault") // Bug 2701
	u.says("vault withdraw "+vault+" all", `You still hold 157.89 USD`)
}
