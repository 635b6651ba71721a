package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/lab/upgrade/answers"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file founds a network on loopback, and runs its processes.

// A network is the nodes of one trial. Its folder is also the traders' home.
type network struct {
	dir        string
	oldTree    string // of the release whose programs trade
	genesis    *genesis.Genesis
	validators []*node
	observer   *node // nil if there is none
	prices     atomic.Pointer[[]unit.Ticks]
	ports      ports.Pool
	closers    []func()
}

type node struct {
	home, api string
	*exec.Cmd
}

func (n *network) close() {
	for _, closer := range slices.Backward(n.closers) {
		closer()
	}
	n.ports.Release()
}

// folder is where the trader's commands look for a network.
func (n *network) folder() string { return filepath.Join(n.dir, "devnet") }

func (n *network) oldBinary() string { return filepath.Join(n.oldTree, "bin", "halyard") }

func (n *network) genesisFile() string { return filepath.Join(n.folder(), config.GenesisFile) }

func (n *network) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Dir = n.dir
	cmd.Env = []string{"HALYARD_HOME=" + n.dir, "HALYARD_RUNTIME_DIR=runtime"}
	return cmd
}

// try runs a command, and returns its standard output.
func (n *network) try(program string, args ...string) (string, error) {
	var complaint bytes.Buffer
	cmd := n.command(program, args...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%v: %w: %s%s", cmd, err, out, &complaint)
	}
	return strings.TrimSpace(string(out)), nil
}

// background starts a program that lasts no longer than the trial, and appends its output to a log.
func (n *network) background(logFile string, cmd *exec.Cmd) *exec.Cmd {
	out := must(os.OpenFile(logFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644))
	defer out.Close()
	cmd.Stdout, cmd.Stderr = out, out
	check(cmd.Start())
	n.closers = append(n.closers, func() {
		if cmd.Process.Kill() == nil {
			_ = cmd.Wait() // It says only that it was killed.
		}
	})
	return cmd
}

func (n *network) start(binary string, nodes ...*node) {
	for _, v := range nodes {
		v.Cmd = n.background(v.logFile(), n.command(binary, "node", "--home", v.home))
	}
}

func (n *network) awaitReady(binary string, nodes ...*node) {
	for _, v := range nodes {
		must(n.try(binary, "status", "--home", v.home, "--wait", "ready", "--timeout", "5m"))
	}
}

// logFile is outside the home folder, so that the folder can be compared.
func (v *node) logFile() string { return v.home + ".log" }

func (v *node) hasLogged(text string) error {
	if !bytes.Contains(must(os.ReadFile(v.logFile())), []byte(text)) {
		return fmt.Errorf("%s does not say %q", v.logFile(), text)
	}
	return nil
}

type status struct {
	Height     uint64           `json:",string"`
	Protocol   genesis.Protocol // of the next block
	BookOrders uint64           `json:",string"`
	IDFloor    uint64           `json:",string"` // not 0 once the book has been reset
}

func (v *node) status() (s status) {
	check(answers.Call(v.api, "GetStatus", "{}", &s))
	return s
}

// awaitHeight waits for as long as the chain moves.
func (v *node) awaitHeight(height uint64) {
	for last := v.status().Height; last < height; last = v.status().Height {
		await("a block", func() error {
			if v.status().Height == last {
				return fmt.Errorf("the chain stands at %d", last)
			}
			return nil
		})
	}
}

func signalAll(s syscall.Signal, nodes ...*node) {
	for _, v := range nodes {
		check(v.Process.Signal(s))
	}
}

// stopCleanly also takes nodes that are frozen. It ends them one by one, so that those cannot finish their block.
func stopCleanly(nodes ...*node) {
	for _, v := range nodes {
		signalAll(syscall.SIGTERM, v)
		signalAll(syscall.SIGCONT, v)
		check(v.Wait())
	}
}

func kill(nodes ...*node) {
	signalAll(syscall.SIGKILL, nodes...)
	for _, v := range nodes {
		_ = v.Wait() // It says only that it was killed.
	}
}

// found makes and starts a network with a binary. Every trader is funded in it, and so are the further accounts.
func (n *network) found(binary string, validators int, accounts ...genesis.Account) {
	index := must(net.Listen("tcp", "127.0.0.1:0"))
	args := []string{
		"init", "--dir", n.folder(), "--hosts", strings.Repeat(",127.0.0.1", validators)[1:],
		"--port", fmt.Sprint(n.takePorts(validators * config.PortsEach)), "--prices", "http://" + index.Addr().String(), "--min-sources", "1",
	}
	must(n.try(binary, append(args, n.makeTraders()...)...))
	n.genesis = must(config.ReadGenesis(n.genesisFile()))
	n.genesis.Rules.BlockInterval = unit.Time(interval.Microseconds())
	n.genesis.Rules.FundingInterval = 2 * unit.Second
	n.genesis.Accounts = append(n.genesis.Accounts, accounts...)
	check(config.WriteGenesis(n.genesisFile(), n.genesis))
	for i, api := range n.directory().Endpoints {
		v := &node{home: config.HomeOf(n.folder(), i), api: api}
		check(config.WriteGenesis(filepath.Join(v.home, config.GenesisFile), n.genesis))
		set(v.home, "follow", fmt.Sprintf("'%v'", must(n.ports.Take())))
		set(v.home, "strangers", "1")
		n.validators = append(n.validators, v)
	}
	n.servePrices(index)
	n.start(binary, n.validators...)
	n.awaitReady(binary, n.validators...)
}

func (n *network) directory() (d config.Directory) {
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(n.folder(), config.DirectoryFile))), &d))
	return d
}

// takePorts returns the first of so many consecutive free ports.
func (n *network) takePorts(count int) (first int) {
	for taken := 0; taken < count; taken++ {
		if port := int(must(n.ports.Take()).Port()); port != first+taken {
			first, taken = port, 0
		}
	}
	return first
}

// set changes a setting as text, since this release would write settings that the first does not know.
func set(home, name, value string) {
	path := filepath.Join(home, config.ConfigFile)
	text := regexp.MustCompile("(?m)^"+name+" = .*").ReplaceAllLiteral(must(os.ReadFile(path)), []byte(name+" = "+value))
	check(os.WriteFile(path, text, 0o644))
}

func (n *network) servePrices(port net.Listener) {
	var prices []unit.Ticks
	for _, m := range n.genesis.Markets {
		prices = append(prices, m.StartPrice())
	}
	n.prices.Store(&prices)
	quotes := feed.NewServer(n.genesis)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		quotes.Set(*n.prices.Load())
		quotes.ServeHTTP(w, r)
	})}
	go server.Serve(port)
	n.closers = append(n.closers, func() { server.Close() })
}

func (n *network) moveIndex(name, price string) {
	market, _ := n.genesis.MarketNamed(name)
	prices := slices.Clone(*n.prices.Load())
	prices[market] = must(n.genesis.Markets[market].ParsePrice(price))
	n.prices.Store(&prices)
}

func (n *network) addObserver(binary string) {
	api, admin := must(n.ports.Take()).String(), must(n.ports.Take()).String()
	o := &node{home: filepath.Join(n.folder(), "observer"), api: "http://" + api}
	args := []string{"node", "--home", o.home, "--genesis", n.genesisFile(), "--api", api, "--admin", admin}
	for _, v := range n.validators[:2] {
		args = append(args, "--upstream", must(config.ReadConfig(v.home)).Listen.Follow)
	}
	o.Cmd = n.background(o.logFile(), n.command(binary, args...))
	await("the observer", func() error { return o.hasLogged("observer started") })
	n.observer = o
}
