package cli

import (
	"net"
	"os"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// operate runs a command, and returns all that it printed and whether it succeeded.
func operate(t *testing.T, args ...string) (string, bool) {
	var out strings.Builder
	status := Run(t.Context(), args, &out, &out)
	return out.String(), status == 0
}

func TestInitWritesAHomeForEachHost(t *testing.T) {
	dir := t.TempDir()
	out, ok := operate(t, "init", "--dir", dir, "--hosts", "a.example,::1,a.example", "--port", "9000",
		"--custodians", strings.Repeat("11", 32)+","+strings.Repeat("22", 32), "--fund", strings.Repeat("ab", 20)+"=12.5")
	if !ok {
		t.Fatal(out)
	}
	home, err := config.Load(config.HomeOf(dir, 2))
	if err != nil {
		t.Fatal(err)
	}
	c, g := home.Config, home.Genesis
	if c.Listen.API != ":9005" || c.Listen.Admin != "127.0.0.1:9006" || c.Peers[1].Consensus != "[::1]:9002" || c.Peers[2].Orders != "a.example:9009" {
		t.Errorf("listens on %+v with peers %+v", c.Listen, c.Peers)
	}
	if g.Draw == "" {
		t.Error("the order of turns was not drawn")
	}
	if len(g.Markets) != 40 || g.Custodians.Threshold != 2 || g.Accounts[0].Collateral != 25*unit.USD/2 {
		t.Errorf("%d markets, custodians %+v, accounts %+v", len(g.Markets), g.Custodians, g.Accounts)
	}
}

func TestBadInitChangesNothing(t *testing.T) {
	for args, want := range map[string]string{
		"":                                  "bad_flag: --hosts",
		"--hosts a:80":                      "bad_flag: --hosts",
		"--hosts a --port 65534":            "bad_flag: --port",
		"--hosts a --prot 1":                "bad_flag: unknown flag",
		"--hosts a --fund 0x12=5":           "bad_flag: --fund",
		"--hosts a --custodians zz":         "bad_flag: --custodians",
		"--hosts a --threshold 2":           "bad_genesis",
		"--hosts a --chain-id no/slashes":   "bad_genesis",
		"--hosts a --prices kraken":         "bad_config",
		"--hosts a --prices binance,nasdaq": "bad_config",
	} {
		dir := t.TempDir()
		out, ok := operate(t, append([]string{"init", "--dir", dir}, strings.Fields(args)...)...)
		if written, _ := os.ReadDir(dir); ok || !strings.HasPrefix(out, "error: "+want) || len(written) > 0 {
			t.Errorf("init %s printed %q and wrote %v; want %q", args, out, written, want)
		}
	}
}

func TestAPortInUseOrAStrayWordHasACodeAndChangesNothing(t *testing.T) {
	dir := t.TempDir()
	if out, ok := operate(t, "init", "--dir", dir, "--hosts", "127.0.0.1"); !ok {
		t.Fatal(out)
	}
	home, err := config.Load(config.HomeOf(dir, 0))
	if err != nil {
		t.Fatal(err)
	}
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	refused := func(code string, args ...string) {
		t.Helper()
		out, ok := operate(t, args...)
		if _, err := os.Stat(home.DataDir()); ok || !strings.HasPrefix(out, "error: "+code+": ") || err == nil {
			t.Errorf("%v: want %s and no data folder; got %q and %v", args, code, out, err)
		}
	}
	at := &home.Config.Listen
	for _, port := range []*string{&at.API, &at.Admin, &at.Consensus, &at.Control, &at.Orders} {
		const free = "127.0.0.1:0"
		*at = config.Listen{API: free, Admin: free, Consensus: free, Control: free, Orders: free}
		*port = taken.Addr().String()
		if err := config.WriteConfig(home.Dir, home.Config); err != nil {
			t.Fatal(err)
		}
		refused("port_in_use", "node", "--home", home.Dir)
	}
	refused("bad_flag", "node", home.Dir)
	refused("bad_flag", "nod")
}
