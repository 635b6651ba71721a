package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestHistoryOutlivesARestartAndALostIndex(t *testing.T) {
	u, signal := newTraders(t)
	ask := u.says("order sell 0.03 BTC --price 65200 --key bob --client-id ask", `Order (\d+) is resting`)
	u.says("order buy 0.02 BTC --price 65200 --ioc", `is filled`)
	u.says("history order --client-id ask --account bob", ask+` +BTC +sell +0.03 +65200 +0.02 +resting +ask`)
	u.run("cancel %s --key bob", ask)
	u.run("order buy 0.01 BTC --price 65100 --key bob")
	u.says("order sell 0.01 BTC --price 65100 --ioc", `is filled`)
	u.awaitFreshPrices()
	u.run("transfer 25 bob")
	u.says("history order 5", `^No block so far has had that order\.$`)

	lookBack := func() {
		u.says("history fills", `BTC +sell +0.01 +65100 +taker +\S+ +-1 .*\n.* BTC +buy +0.02 +65200 +taker +\S+ +0 +\d+$`)
		u.says("history orders bob --oldest --limit 1", ask+` +BTC +sell +0.03 +65200 +0.02 +cancelled +ask\n`)
		u.says("history order "+ask+" --account bob", `0.02 +cancelled`)
		u.says("history transfers", `transfer +-25 +`+u.run("keys show bob")+`$`)
		u.says("history candles BTC --interval 1440h", `65200 +65200 +65100 +65100 +0.03 +2$`)
		cursor := u.says("history trades btc --limit 1", `sell +0.01 +65100 +trade\nThere is more: add --after (\S+)$`)
		u.says("history trades btc --limit 1 --after "+cursor, `buy +0.02 +65200 +trade$`)
	}
	lookBack()
	u.says("history trades btc --to 1h", `^Nothing found\.$`)
	u.fails("history candles btc --interval 90s", "bad_request")
	for _, list := range []string{"funding", "rates btc", "fills"} {
		if out := u.run("history %s --json", list); !json.Valid([]byte(out)) {
			t.Errorf("halyard history %s --json printed %s", list, out)
		}
	}

	home := filepath.Join(u.home, "devnet", "validator-0")
	for _, between := range []func(){
		func() { u.says("reindex --home "+home, `indexed up to height \d+`) },
		func() {
			if err := os.RemoveAll(filepath.Join(home, "data", "history")); err != nil {
				t.Fatal(err)
			}
		},
	} {
		if err := signal(syscall.SIGINT); err != nil {
			t.Fatal(err)
		}
		between()
		signal = u.devnet("--no-bots")
		u.await("the index", func() bool {
			return !strings.Contains(u.run("history fills")+u.run("history orders")+u.run("history transfers"), "is behind")
		})
		lookBack()
	}
}
