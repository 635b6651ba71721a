package main

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
)

// unitSteps are run by TestEveryUnitStartsAndFeedsItsWatchdog.
var unitSteps = []string{"start the signer", "join as an observer", "start an observer", "start the bridge"}

func TestTheUnitsShareTheirRestartsAndTheirSandbox(t *testing.T) {
	units, err := filepath.Glob(deployDir + "*.service")
	must(t, err)
	require.Len(t, units, 4)
	const from = "# From here on, all of Halyard's units are the same."
	_, want, _ := strings.Cut(read(t, deployDir+"halyard.service"), from)
	require.Contains(t, want, "\nType=notify\n")
	require.Contains(t, want, "\nRestart=always\n")
	for _, unit := range units {
		own, shared, _ := strings.Cut(read(t, unit), from)
		require.Equal(t, want, shared, unit)
		require.Contains(t, own, "\nStartLimitIntervalSec=0\n", unit)
		require.Contains(t, own, "\nWatchdogSec=", unit)
		user := regexp.MustCompile(`\nUser=(.*)`).FindStringSubmatch(own)[1]
		require.Regexp(t, `for user in.* `+user+`[ ;]`, read(t, deployDir+"debian/postinst"))
	}
}

// A supervised machine has the socket on which systemd hears from its service.
type supervised struct {
	*machine
	mu    sync.Mutex
	heard []string
}

func (g *guide) supervised(name string, env ...string) *supervised {
	folder, err := os.MkdirTemp("", "n") // a socket's path must be short
	must(g.t, err)
	path := filepath.Join(folder, "notify")
	socket, err := net.ListenPacket("unixgram", path)
	must(g.t, err)
	g.t.Cleanup(func() { socket.Close(); os.RemoveAll(folder) })
	s := &supervised{machine: g.machine(name, append(env, "NOTIFY_SOCKET="+path, "WATCHDOG_USEC=400000")...)}
	go func() {
		for buffer := make([]byte, 4096); ; {
			n, _, err := socket.ReadFrom(buffer)
			if err != nil {
				return
			}
			s.mu.Lock()
			s.heard = append(s.heard, string(buffer[:n]))
			s.mu.Unlock()
		}
	}()
	return s
}

func (s *supervised) messages() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.heard)
}

// says waits until it feeds the watchdog with such a status.
func (s *supervised) says(status string) {
	s.t.Helper()
	s.await(filepath.Base(s.root)+" to say "+status, func() bool {
		require.False(s.t, s.t.Failed())
		return slices.ContainsFunc(s.messages(), regexp.MustCompile("^STATUS="+status+".*\nWATCHDOG=1$").MatchString)
	})
	require.Equal(s.t, "READY=1", s.messages()[0])
}

// A lone validator, its signer, an observer and a bridge start by the manual's steps and their units' own commands.
func TestEveryUnitStartsAndFeedsItsWatchdog(t *testing.T) {
	g := newGuide(t, 2)
	port := func(i int) string { return fmt.Sprint("127.0.0.1:", g.apiPort+portsEach+i) }
	follow, signing := port(0), port(1)
	signer, validator := g.supervised("signer"), g.supervised("validator")
	signer.do(fmt.Sprintf(`halyard enrol --home "$DIR" --chain-id "$CHAIN" --name ana --host 127.0.0.1 --port %d --prices %s --signer tcp://%s`, g.apiPort, steadyPrices(t), signing))
	clerk := g.machine("clerk", "CUSTODIANS=validators")
	clerk.do("mkdir cards; cp ../signer/home/card.json cards")
	hash := "HASH=" + regexp.MustCompile("[0-9a-f]{64}").FindString(clerk.follow("assemble"))
	validator.env = append(validator.env, hash)
	validator.do(`cp -r ../signer/home ../clerk/halyard-net .; rm home/validator.key; halyard join --home "$DIR" --hash "$HASH"`)

	observer := g.supervised("observer", hash, "UPSTREAMS="+follow)
	observer.do("cp -r ../clerk/halyard-net .")
	key := regexp.MustCompile("with the key ([0-9a-f]{64})").FindStringSubmatch(observer.follow("join as an observer"))
	require.NotNil(t, key)
	observer.editConfig(func(c *config.Config) { c.Listen.API, c.Listen.Admin = port(2), port(3) })
	validator.editConfig(func(c *config.Config) { c.Listen.Follow = follow })
	validator.do(`sed -i "s/^admit = .*/admit = ['` + key[1] + `']/" "$DIR/config.toml"`)

	taken, err := net.Listen("tcp", follow)
	must(t, err)
	out, _ := validator.shell(`halyard node --home "$DIR"`)
	require.Contains(t, out, "port_in_use")
	taken.Close()

	validator.do("systemctl enable --now halyard")
	validator.says("not ready: its remote signer is not connected")
	signer.do("cp -r ../clerk/halyard-net .")
	signer.follow("start the signer")
	signer.says("signing for tcp://" + signing)
	validator.says("ready, at block")
	observer.follow("start an observer")
	observer.says("ready, at block")

	evm := httptest.NewServer(http.NotFoundHandler())
	defer evm.Close()
	bridge := g.supervised("bridge")
	must(t, os.WriteFile(bridge.path("bridge.toml"), fmt.Appendf(nil, `genesis = "genesis.json"
validators = ["http://127.0.0.1:%d"]
key = "custodian.key"
hot_key = "hot.key"
listen = "127.0.0.1:0"
admin = "%s"
[evm]
rpc = "%s"
chain_id = 1
contract = "0x%040d"
`, g.apiPort, port(4), evm.URL, 1), 0o600))
	bridge.do("cp -r ../clerk/halyard-net .; cp ../validator/home/node.key custodian.key; halyard bridge key hot.key")
	bridge.follow("start the bridge")
	bridge.says("waiting for the EVM node")

	for _, s := range []*supervised{bridge, observer, signer, validator} {
		s.do(`systemctl stop halyard; test "$(cat status)" = 0`)
		starts := slices.DeleteFunc(s.messages(), func(m string) bool { return m != "READY=1" })
		require.Len(t, starts, 1, "a start that fails must not say that it is ready")
	}
	for _, step := range unitSteps {
		_, ran := g.ran.Load(step)
		require.True(t, ran, step)
	}
}

func (m *machine) editConfig(edit func(*config.Config)) {
	c, err := config.ReadConfig(m.path("home"))
	must(m.t, err)
	edit(&c)
	must(m.t, config.WriteConfig(m.path("home"), c))
}
