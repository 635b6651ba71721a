package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/devnet/ports"
)

const (
	// mainVariable turns the test binary into halyard, so that every process
	// of a test is built as the test is, with or without the race detector.
	mainVariable = "HALYARD_TEST_MAIN"
	// patience bounds every wait. It is far above what a loaded laptop needs.
	patience = 2 * time.Minute
)

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		main()
	}
	os.Exit(m.Run())
}

// A user has a home folder and some free ports, and types commands.
type user struct {
	t       *testing.T
	home    string
	apiPort int
}

func newUser(t *testing.T, validators int) *user {
	t.Parallel()
	u := &user{t: t, home: t.TempDir()}
	var pool ports.Pool
	t.Cleanup(pool.Release)
	for consecutive := 0; consecutive < validators; consecutive++ {
		address, err := pool.Take()
		if err != nil {
			t.Fatal(err)
		}
		if port := int(address.Port()); port != u.apiPort+consecutive {
			u.apiPort, consecutive = port, 0
		}
	}
	t.Cleanup(u.checkLogs)
	return u
}

func (u *user) checkLogs() {
	paths, _ := filepath.Glob(filepath.Join(u.home, "devnet", "*", "node.log"))
	for _, path := range paths {
		if text, _ := os.ReadFile(path); u.t.Failed() || bytes.Contains(text, []byte("DATA RACE")) {
			u.t.Errorf("%s:\n%s", path, text)
		}
	}
}

func (u *user) command(line string) *exec.Cmd {
	cmd := exec.Command(os.Args[0], strings.Fields(line)...)
	cmd.Env = []string{mainVariable + "=1", "HALYARD_HOME=" + u.home, "GORACE=atexit_sleep_ms=0"}
	return cmd
}

// run returns what a command that must succeed prints.
func (u *user) run(format string, args ...any) string {
	u.t.Helper()
	line := fmt.Sprintf(format, args...)
	out, err := u.command(line).CombinedOutput()
	if err != nil {
		u.t.Fatalf("halyard %s: %v\n%s", line, err, out)
	}
	return strings.TrimSpace(string(out))
}

func (u *user) fails(line, code string) {
	u.t.Helper()
	if out, err := u.command(line).CombinedOutput(); err == nil || !bytes.Contains(out, []byte("error: "+code)) {
		u.t.Errorf("halyard %s printed %q, want the error %s", line, out, code)
	}
}

// isTurnedAway runs a command whose action validators refuse at their gates. That proves nothing, so the
// command must give their word, and say that the outcome is unknown. It is not left to wait for the proof.
func (u *user) isTurnedAway(line, code string) {
	u.t.Helper()
	cmd := u.command(line + " --timeout 5s")
	out, _ := cmd.CombinedOutput()
	said := regexp.MustCompile(`error: unknown_outcome: action \d+ .*a validator said ` + code + ":")
	if cmd.ProcessState.ExitCode() != 3 || !said.Match(out) {
		u.t.Errorf("halyard %s printed %q, want an unknown outcome and the word %s", line, out, code)
	}
}

// isProvedRefused runs an order that validators refuse at their gates. The command must give their word, with a block's proof.
func (u *user) isProvedRefused(line, code string) {
	u.t.Helper()
	cmd := u.command(line)
	out, _ := cmd.CombinedOutput()
	said := regexp.MustCompile(`not_taken: as of height \d+, order \d+ has not traded, and never can; a validator said ` + code + ":")
	if cmd.ProcessState.ExitCode() != 1 || !said.Match(out) {
		u.t.Errorf("halyard %s printed %q, want a proved refusal and the word %s", line, out, code)
	}
}

func (u *user) await(what string, done func() bool) {
	u.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			u.t.Fatalf("timed out waiting for %s", what)
		}
	}
}

// devnet starts one and waits until it is ready. The function returned signals it
// as a terminal would, and waits until it and all its descendants are gone.
func (u *user) devnet(flags string) (signal func(syscall.Signal) error) {
	u.t.Helper()
	out, err := os.CreateTemp(u.home, "out")
	if err != nil {
		u.t.Fatal(err)
	}
	defer out.Close()
	// Every descendant inherits held, so the pipe ends when the last has exited.
	alive, held, err := os.Pipe()
	if err != nil {
		u.t.Fatal(err)
	}
	defer held.Close()
	cmd := u.command(fmt.Sprintf("devnet --api-port %d %s", u.apiPort, flags))
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = out, out, []*os.File{held}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		u.t.Fatal(err)
	}
	signal = func(s syscall.Signal) error {
		if cmd.ProcessState != nil {
			return nil
		}
		defer alive.Close()
		syscall.Kill(-cmd.Process.Pid, s)
		alive.SetReadDeadline(time.Now().Add(patience))
		if _, err := io.ReadAll(alive); err != nil {
			u.t.Errorf("processes are left after %v: %v", s, err)
			cmd.Process.Kill()
		}
		return cmd.Wait()
	}
	u.t.Cleanup(func() { signal(syscall.SIGTERM) })
	u.await("the devnet to be ready", func() bool {
		text, _ := os.ReadFile(out.Name())
		if bytes.Contains(text, []byte("error:")) {
			u.t.Fatalf("%s", text)
		}
		return bytes.Contains(text, []byte("Ctrl-C stops"))
	})
	return signal
}

type fill struct {
	Height, Market, TakerSide, Price, Size string
	Sequence                               int
	Maker, Taker                           struct{ Account, OrderID, Fee string }
}

// fills waits until a validator reports at least n fills.
func (u *user) fills(whose string, validator, n int) []fill {
	u.t.Helper()
	var page struct{ Fills []fill }
	u.await(fmt.Sprintf("%d fills at validator %d", n, validator), func() bool {
		if err := json.Unmarshal([]byte(u.run("fills %s --via %d --json", whose, validator)), &page); err != nil {
			u.t.Fatal(err)
		}
		return len(page.Fills) >= n
	})
	return page.Fills
}

// agreedFills returns alice's n fills, having checked that all four validators
// report just those for her and for bob.
func (u *user) agreedFills(n int) []fill {
	u.t.Helper()
	want := u.fills("alice", 0, n)
	for validator := range 4 {
		for _, whose := range []string{"alice", "bob"} {
			if got := u.fills(whose, validator, n); len(got) != n || !slices.Equal(got, want) {
				u.t.Fatalf("validator %d has %+v for %s, but validator 0 has %+v for alice", validator, got, whose, want)
			}
		}
	}
	return want
}

// settle waits until a validator knows of an account, as it may trail the one
// that answered the faucet.
func (u *user) settle(account string, validator int) {
	u.await(account+"'s deposit", func() bool { return u.command(fmt.Sprintf("account %s --via %d", account, validator)).Run() == nil })
}

func TestTwoAccountsTradeAndTheDevnetResumes(t *testing.T) {
	u := newUser(t, 4)
	u.run("keys new alice")
	u.run("keys new bob")
	alice, bob := u.run("keys show alice"), u.run("keys show bob")
	flags := "--no-bots --fund " + alice + "=10000"
	signal := u.devnet(flags)
	u.fails("devnet", "folder_in_use")

	u.run("faucet 10000 bob")
	u.settle("bob", 2)
	u.run("order sell 0.03 BTC --price 65000 --key alice --via 1")
	u.run("order buy 0.01 BTC --price 65100 --key bob --via 2")
	first := u.agreedFills(1)[0]
	if first.Market != "BTC" || first.Price != "65000" || first.Size != "0.01" || first.Maker.Account != alice || first.Taker.Account != bob {
		t.Errorf("the fill is %+v", first)
	}
	if err := signal(syscall.SIGINT); err != nil {
		t.Errorf("after Ctrl-C: %v", err)
	}

	u.fails("devnet --validators 5", "bad_flag")
	u.fails("devnet --fund "+bob+"=1000", "bad_flag")
	signal = u.devnet(flags)
	u.run("faucet 10 bob")
	u.run("order buy 0.02 BTC --price 64900 --key alice --via 3")
	u.run("order sell 0.02 BTC --price 64900 --key bob --via 0")
	if both := u.agreedFills(2); both[0] != first || both[1].Price != "64900" {
		t.Errorf("after resuming, the fills are %+v", both)
	}
	signal(syscall.SIGKILL)
}

func TestBotsTradeOnADevnetOfOne(t *testing.T) {
	u := newUser(t, 1)
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	u.fails(fmt.Sprint("devnet --validators 1 --api-port ", taken.Addr().(*net.TCPAddr).Port), "port_in_use")
	u.fails("devnet --validators 151", "bad_flag")

	u.devnet("--validators 1")
	u.fills("--all", 0, 1)
	u.run("keys new alice")
	u.fails("faucet 1", "faucet_failed")
}
