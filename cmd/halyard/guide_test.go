package main

import (
	"bytes"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

const guideDir = "../../docs/operating/"

// operatingPages is the text of the operator's pages, but for that on decrees, whose steps have tests of their own.
func operatingPages(t *testing.T) (texts []string) {
	pages, err := filepath.Glob(guideDir + "*.md")
	must(t, err)
	for _, page := range pages {
		if filepath.Base(page) != "decrees.md" {
			texts = append(texts, read(t, page))
		}
	}
	return texts
}

// decreesPage is the text of the page on decrees, in its two halves.
func decreesPage(t *testing.T) (onMarkets, onValidators string) {
	onMarkets, onValidators, _ = strings.Cut(read(t, guideDir+"decrees.md"), "\n## Validators\n")
	return onMarkets, onValidators
}

// A guide is the steps of docs/operating that are marked to be run.
type guide struct {
	*user
	steps    map[string]string
	ran      sync.Map
	lifeline *os.File // every validator's standard input, which ends with the test
}

func newGuide(t *testing.T, validators int, pages ...string) *guide {
	g := &guide{user: newUser(t, validators*portsEach), steps: map[string]string{}}
	if pages == nil {
		pages = operatingPages(t)
	}
	text := strings.Join(pages, "")
	for _, m := range regexp.MustCompile("(?s)<!-- step: ([a-z ]+) -->\n```sh\n(.*?)```").FindAllStringSubmatch(text, -1) {
		g.steps[m[1]] = m[2]
	}
	r, w, err := os.Pipe()
	must(t, err)
	g.lifeline = r
	t.Cleanup(func() { w.Close(); r.Close() })
	return g
}

// A machine is one operator's folder, with its own binary and its own systemctl.
type machine struct {
	*guide
	root string
	env  []string
}

func (g *guide) machine(name string, env ...string) *machine {
	m := &machine{guide: g, root: filepath.Join(g.home, name)}
	units, err := filepath.Abs(deployDir)
	must(g.t, err)
	m.env = append(env, "ROOT="+m.root, "PATH="+m.path("bin")+":"+os.Getenv("PATH"), "UNITS="+units, "HEIGHT_FILE="+filepath.Join(g.home, "height"),
		"CHAIN=guide-1", "NAME="+name, "REGION=here", "HOST=127.0.0.1",
		"DIR="+m.path("home"), "BIN="+m.path("bin/halyard"), "NEW="+m.path("new"), "BACKUP="+m.path("backup.tgz"),
		"DATA_BACKUP="+m.path("data.tar"))
	release := func(name string) string {
		return fmt.Sprintf("#!/bin/sh\n[ \"$1\" != node ] || echo release %s\n%s=1 GORACE=atexit_sleep_ms=0 exec '%s' \"$@\"\n", name, mainVariable, self(g.t))
	}
	must(g.t, os.MkdirAll(m.path("bin"), 0o700))
	for path, script := range map[string]string{
		"bin/halyard": release("one"), "new": release("two"), "bin/chown": "#!/bin/sh\n", "bin/systemctl": read(g.t, "testdata/systemctl"),
		"bin/runuser": read(g.t, "testdata/runuser"),
	} {
		install(g.t, m.path(path), script)
	}
	g.t.Cleanup(func() {
		_, _ = m.shell("systemctl kill halyard") // fails if it never started
		if log, _ := os.ReadFile(m.path("log")); g.t.Failed() || bytes.Contains(log, []byte("DATA RACE")) {
			g.t.Errorf("the log of %s:\n%s", name, log)
		}
	})
	return m
}

func (m *machine) path(name string) string { return filepath.Join(m.root, name) }

func (m *machine) shell(script string) (string, error) {
	cmd := exec.Command("bash", "-euc", script)
	cmd.Dir, cmd.Env, cmd.ExtraFiles = m.root, m.env, []*os.File{m.lifeline}
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (m *machine) do(script string) string {
	m.t.Helper()
	out, err := m.shell(script)
	if err != nil {
		m.t.Errorf("in %s:\n%s\n%s%v", m.root, script, out, err)
	}
	return out
}

// follow runs a step as it is written, but for how long it is willing to wait.
func (m *machine) follow(step string) string {
	m.t.Helper()
	if m.steps[step] == "" {
		m.t.Errorf("%s has no step %q", guideDir, step)
	}
	m.ran.Store(step, true)
	return m.do(strings.ReplaceAll(m.steps[step], "--timeout 1h", fmt.Sprint("--timeout ", patience)))
}

// enrol takes the machine's working folder, which is outside its home, for the offline machine.
func (m *machine) enrol() {
	m.t.Helper()
	m.env = append(m.env, "OPERATOR="+strings.TrimSpace(m.follow("make an operator key")))
	m.follow("enrol")
}

// Four operators found a network, and three start it. While it trades the fourth
// joins, another loses its disk, and then each upgrades in turn.
func TestTheOperatingGuide(t *testing.T) {
	g := newGuide(t, 4)
	prices := steadyPrices(t)
	bank := g.machine("bank")
	bank.env = append(bank.env, "HALYARD_HOME="+bank.root)
	bank.follow("make a key")
	custodian, err := config.ReadKey(bank.path("keys/custodian.key"))
	must(t, err)
	organiser := g.machine("organiser", "CUSTODIANS="+signature.KeyOf(custodian).String())
	var operators []*machine
	for i, name := range []string{"ana", "ben", "cy", "di"} {
		m := g.machine(name, fmt.Sprint("PORT=", g.apiPort+i*portsEach), "PRICES="+prices)
		m.enrol()
		organiser.do(fmt.Sprintf("mkdir -p cards; cp '%s' cards/%s.json", m.path("home/card.json"), name))
		operators = append(operators, m)
	}
	hash := regexp.MustCompile("[0-9a-f]{64}").FindString(organiser.follow("assemble"))
	join := func(m *machine) {
		m.env = append(m.env, "HASH="+hash)
		m.do(fmt.Sprintf("cp -r '%s' .", organiser.path("halyard-net")))
		m.follow("join")
		m.follow("back up")
	}
	var founders sync.WaitGroup
	for _, m := range operators[:3] {
		founders.Go(func() { join(m) })
	}
	if founders.Wait(); t.Failed() {
		t.FailNow()
	}
	if out, err := operators[0].shell(`halyard status --home "$DIR" --wait spare --timeout 2s`); err == nil || !strings.Contains(out, "May stop:   no") {
		t.Fatalf("with three of four up, one is told: %s", out)
	}

	load := startTrading(g.user, organiser.path("halyard-net"), custodian)
	load.through("the late join", func() { join(operators[3]) })
	load.through("the restore", func() {
		operators[1].do(`halyard status --home "$DIR" --wait spare; systemctl kill halyard; rm -r "$DIR"`)
		operators[1].follow("restore")
	})
	for _, m := range operators {
		load.through("the upgrade of "+filepath.Base(m.root), func() { m.follow("upgrade") })
		if log := read(t, m.path("log")); !strings.Contains(log, "msg=stopped\nrelease two\n") {
			t.Errorf("%s did not stop cleanly and go on with the new release", m.root)
		}
	}
	load.through("going back", func() { operators[0].goBack() })
	load.through("the copy of the data", func() { operators[2].follow("copy the data") })
	load.through("the restore of that copy", func() { operators[2].restoreTheWholeCopy() })
	load.through("the restore of its archive", func() { operators[2].restoreTheArchive() })
	load.finish()
	operators[2].follow("give a copy of the past")
	operators[2].do(`test -d "$DIR"/data/copy-*/archive/ledger && test -d "$DIR"/data/copy-*/engine`)
	operators[0].failsToBackUpAndKeepsTheLastBackup()
	bank.do(fmt.Sprintf("cp -r '%s' .", organiser.path("halyard-net")))
	followTheCustodyGuide(bank)
	g.checkEveryStepRan()
}

func (g *guide) checkEveryStepRan() {
	for step := range g.steps {
		if _, ran := g.ran.Load(step); !ran && !slices.Contains(slices.Concat(disasterSteps, unitSteps), step) {
			g.t.Errorf("the step %q was not run", step)
		}
	}
}

// restoreTheWholeCopy goes back to its last copy, while the others go on.
func (m *machine) restoreTheWholeCopy() {
	m.do(`halyard status --home "$DIR" --wait spare`)
	m.follow("restore a whole copy")
	m.do(fmt.Sprint(`halyard status --home "$DIR" --wait ready --timeout `, patience))
}

// restoreTheArchive puts the archive of its last copy in the place of its blocks, while the others go on.
func (m *machine) restoreTheArchive() {
	// Without its engine's stores it is behind the copy, as the step requires.
	m.do(`halyard status --home "$DIR" --wait spare; systemctl kill halyard; rm -r "$DIR/data/engine"`)
	m.follow("restore an archive")
	m.do(fmt.Sprint(`halyard status --home "$DIR" --wait ready --timeout `, patience))
	if log := read(m.t, m.path("log")); !strings.Contains(log, "going on from the ledger") {
		m.t.Errorf("%s did not use the archive", m.root)
	}
}

// goBack undoes an upgrade as the guide says.
func (m *machine) goBack() {
	m.env = append(m.env, "NEW="+m.path("bin/halyard.old"))
	m.follow("upgrade")
	if log := read(m.t, m.path("log")); !strings.Contains(log, "msg=stopped\nrelease one\n") {
		m.t.Errorf("%s did not go back to the old release", m.root)
	}
}

func (m *machine) failsToBackUpAndKeepsTheLastBackup() {
	last := read(m.t, m.path("backup.tgz"))
	for _, wrongFolder := range []string{"DIR=missing", "DIR="} {
		if out, err := m.shell(wrongFolder + "\n" + m.steps["back up"]); err == nil {
			m.t.Errorf("with %s the backup succeeds: %s", wrongFolder, out)
		}
		if read(m.t, m.path("backup.tgz")) != last {
			m.t.Errorf("with %s the last backup is lost", wrongFolder)
		}
	}
}

// followTheCustodyGuide brings a new trader's money in, and takes some of it out again.
func followTheCustodyGuide(bank *machine) {
	address := regexp.MustCompile("0x[0-9a-f]{40}").FindString(bank.do("mkdir attestations; halyard keys new trader"))
	bank.env = append(bank.env, "NUMBER=1000", "ADDRESS="+address, "USD=100")
	bank.follow("attest")
	bank.do(`printf '\357\273\277%s\r\n' "$(cat "attestations/$NAME")" > edited; mv edited "attestations/$NAME"`) // Bug 2726: saved on Windows
	bank.follow("credit")
	bank.follow("withdraw")
	if out := bank.follow("verify"); !strings.Contains(out, "25 USD from "+address) {
		bank.t.Errorf("the custodian is told: %s", out)
	}
}

// steadyPrices serves the default markets' starting prices from three sources, and returns them for --prices.
func steadyPrices(t *testing.T) string {
	var urls []string
	for range 3 {
		server := httptest.NewServer(feed.StartingPrices(&genesis.Genesis{Markets: config.DefaultMarkets()}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return strings.Join(urls, ",")
}

func self(t *testing.T) string {
	path, err := os.Executable()
	must(t, err)
	return path
}

// install writes a script from another process. Were this one to hold it open, a
// parallel test's fork could inherit it, and running it would fail as "text file busy".
func install(t *testing.T, path, script string) {
	cmd := exec.Command("sh", "-c", `cat >"$0" && chmod +x "$0"`, path)
	cmd.Stdin = strings.NewReader(script)
	must(t, cmd.Run())
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}
