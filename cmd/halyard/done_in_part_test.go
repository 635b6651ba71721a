package main

import (
	"bufio"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// A script takes status 1 to mean that nothing was done, and runs the command again.
func TestACommandThatHasChangedSomethingDoesNotExitWithOne(t *testing.T) {
	u, _ := newTraders(t)
	u.awaitFreshPrices()
	rest := func(dollars int) string {
		return u.says(fmt.Sprintf("order buy 0.01 BTC --price %d --json", dollars), `"id": "(\d+)"`)
	}
	u.run("order sell 0.01 BTC --price 65100 --key bob")
	replaced, cancelled := rest(64_000), rest(64_001)
	for _, c := range []struct {
		line, says string
		status     int
	}{
		{"withdraw 20 bank --out " + filepath.Join(u.home, "no", "such", "folder"), "WAS withdrawn", 4},
		{"order buy 0.01 BTC --price 65100 --post-only --replace " + replaced, "may have cancelled order " + replaced, 4},
		{"cancel " + cancelled + " " + replaced, "is cancelled", 4},
		{"order buy 0.01 BTC --price 65100 --post-only", "would_cross", 1},
	} {
		cmd := u.command(c.line)
		out, _ := cmd.CombinedOutput()
		if status := cmd.ProcessState.ExitCode(); status != c.status || !strings.Contains(string(out), c.says) {
			t.Errorf("halyard %s exited with %d, want %d and the words %q: %s", c.line, status, c.status, c.says, out)
		}
	}
}

func TestACommandDoesNotSucceedOnAnOrderOfAnotherAccount(t *testing.T) {
	u, _ := newTraders(t)
	u.awaitFreshPrices()
	for _, line := range []string{"cancel %s", "shrink %s 0.005 BTC", "order buy 0.01 BTC --price 64001 --replace %s"} {
		line = fmt.Sprintf(line, u.says("order buy 0.01 BTC --price 64000 --json", `"id": "(\d+)"`))
		out, err := u.command(line + " --key bob").CombinedOutput()
		// The second reason is that of an ID which has left the nonce window, as on a very slow machine.
		if err == nil || !regexp.MustCompile("order_unseen|order_closed").Match(out) {
			t.Errorf("halyard %s, with another key, gave %v: %s", line, err, out)
		}
		u.run("%s", line)
	}
}

// An order that meets only its own account's quote fills nothing, but the quote is dropped.
func TestAnOrderThatRemovedTheTradersOwnQuoteDoesNotExitWithOne(t *testing.T) {
	u, _ := newTraders(t)
	u.awaitFreshPrices()
	quote := u.says("order buy 0.01 BTC --price 64900 --json", `"id": "(\d+)"`)
	for _, c := range []struct {
		line, says string
		status     int
	}{
		{"order sell 0.01 BTC --price 64901 --ioc", "no_liquidity", 1},
		{"order sell 0.01 BTC --price 64900 --ioc", "your order " + quote + " was removed", 4},
	} {
		cmd := u.command(c.line)
		out, _ := cmd.CombinedOutput()
		if status := cmd.ProcessState.ExitCode(); status != c.status || !strings.Contains(string(out), c.says) {
			t.Errorf("halyard %s exited with %d, want %d and the words %q: %s", c.line, status, c.status, c.says, out)
		}
	}
}

// The index is 65,000, so a stop that sells at 66,000 fires in the block that arms it. With no bid it is held for 5 s, and is
// armed meanwhile. With no long position to reduce, that block ends it.
func TestAStopIsNotCalledArmedIfItsBlockHasEndedIt(t *testing.T) {
	u, _ := newTraders(t)
	u.awaitFreshPrices()
	exits := func(status int, line, says string) {
		t.Helper()
		cmd := u.command(line)
		out, _ := cmd.CombinedOutput()
		if got := cmd.ProcessState.ExitCode(); got != status || !regexp.MustCompile(says).Match(out) {
			t.Errorf("halyard %s exited with %d, want %d and the words %q: %s", line, got, status, says, out)
		}
	}
	u.run("order sell 1 BTC --price 65100 --key bob")
	exits(1, "order sell 0.01 BTC --stop 66000 --wait", `(?s)is armed.*no_liquidity.*was dropped`)
	exits(1, "order sell all BTC --stop 66000", "was dropped")
	u.run("order buy 0.02 BTC --price 65000 --key bob")
	u.run("order sell 0.02 BTC --price 65000")
	exits(4, "order buy 0.02 BTC --price 65100 --with-stop 66000", `the stop-loss, order \d+, was dropped`) // It only closes the short.
	exits(0, "order buy 0.02 BTC --price 65100 --with-stop 60000", `is its stop-loss, at 60000`)

	u.run("order buy 0.02 BTC --price 65000 --key bob")
	exits(0, "order sell all BTC --stop 66000 --take-profit 70000", `Sold 0.02 BTC at 65000.*\nOrder \d+ is filled.*\nOrder \d+ is dropped`)
	u.run("order buy 0.02 BTC --price 65100")
	u.run("order buy 0.01 BTC --price 65000 --key bob")
	exits(0, "order sell all BTC --stop 66000", `(?s)Sold 0.01 BTC at 65000.*Order \d+ is armed`)
}

// The stop fires in the block that arms it, meets only the trader's own bid, and is dropped once its hold is over.
func TestAStopThatRemovedTheTradersOwnQuoteDoesNotExitWithOne(t *testing.T) {
	u, _ := newTraders(t)
	u.awaitFreshPrices()
	u.run("order sell 0.01 BTC --price 65100 --key bob")
	u.run("order buy 0.01 BTC --price 65100")
	quote := u.says("order buy 0.01 BTC --price 65000 --json", `"id": "(\d+)"`)
	cmd := u.command("order sell 0.01 BTC --stop 66000 --slippage 10% --reduce-only --wait")
	out, _ := cmd.CombinedOutput()
	if status := cmd.ProcessState.ExitCode(); status != 4 || !strings.Contains(string(out), "your order "+quote+" was removed") {
		t.Errorf("the command exited with %d, want 4 and the ID of the bid: %s", status, out)
	}
}

// The bid comes after the TWAP's first slice, and the next slice removes it, some blocks before the last.
func TestATWAPThatRemovedTheTradersOwnQuoteDoesNotExitWithOne(t *testing.T) {
	u, _ := newTraders(t)
	u.awaitFreshPrices()
	twap := u.command("twap sell 0.1 BTC --over 9s --every 1s --price 64900 --wait")
	stderr, err := twap.StderrPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := twap.Start(); err != nil {
		t.Fatal(err)
	}
	said := bufio.NewReader(stderr)
	if line, _ := said.ReadString('\n'); !strings.Contains(line, "is armed") {
		t.Fatalf("the TWAP began with %q", line)
	}
	bid, _ := u.command("order buy 0.01 BTC --price 64950").CombinedOutput() // It fails if the block that takes it also has a slice.
	placed := regexp.MustCompile(`Order (\d+) is resting|self_trade: order (\d+) was dropped`).FindStringSubmatch(string(bid))
	if placed == nil {
		t.Fatalf("the bid neither rested nor was removed: %s", bid)
	}
	quote := placed[1] + placed[2]
	out, _ := io.ReadAll(said)
	_ = twap.Wait()

	cameTooLate := strings.Contains(u.run("orders"), quote) // which a very busy machine can cause
	want := 4
	if cameTooLate {
		want = 1
	}
	if status := twap.ProcessState.ExitCode(); status != want {
		t.Errorf("the command exited with %d, want %d: %s", status, want, out)
	}
}

// The index is 65,000. Each entry rests first, and ends while the command waits for it.
func TestAStopIsReportedAsTheEndOfItsEntryLeftIt(t *testing.T) {
	u, _ := newTraders(t)
	u.awaitFreshPrices()
	exits := func(status int, stop, says string, endEntry func(id string)) {
		t.Helper()
		cmd := u.command("order buy 0.02 BTC --price 64990 --wait --with-stop " + stop)
		var printed strings.Builder
		cmd.Stdout = &printed
		stderr, err := cmd.StderrPipe()
		if err != nil {
			t.Fatal(err)
		}
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		said := bufio.NewReader(stderr)
		line, _ := said.ReadString('\n')
		resting := regexp.MustCompile(`Order (\d+) is resting`).FindStringSubmatch(line)
		if resting == nil {
			t.Fatalf("the entry began with %q", line)
		}
		endEntry(resting[1])
		warnings, _ := io.ReadAll(said)
		_ = cmd.Wait()
		out := printed.String() + string(warnings)
		if got := cmd.ProcessState.ExitCode(); got != status || !regexp.MustCompile(says).MatchString(out) {
			t.Errorf("with a stop at %s, the command exited with %d, want %d and the words %q: %s", stop, got, status, says, out)
		}
	}
	cancel := func(id string) { u.run("cancel %s", id) }
	fill := func(string) { u.run("order sell 0.02 BTC --price 64990 --key bob") }
	fillHalfAndCancel := func(id string) {
		u.run("order sell 0.01 BTC --price 64990 --key bob")
		cancel(id)
	}
	cancelStopAndFill := func(id string) {
		entry, _ := strconv.ParseUint(id, 10, 64)
		cancel(fmt.Sprint(entry + 1))
		fill(id)
	}
	exits(0, "60000", `Order \d+ is dropped .*entry_unfilled`, cancel)
	exits(4, "60000", `the stop-loss, order \d+, was dropped`, fillHalfAndCancel)
	exits(0, "60000", `is its stop-loss, at 60000`, fill)
	exits(4, "60000", `error: the stop-loss, order \d+, was cancelled at height \d+\n`, cancelStopAndFill)
	exits(0, "66000", `is its stop-loss, at 66000`, fill) // It fires at once, finds no bid, and is held.
}
