package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/lab/upgrade/answers"
)

// makeFixtures packs two small devnets of the first release into the output folder, one stopped and one killed.
// The tests of cmd/halyard upgrade them.
func makeFixtures(trial *network) {
	for _, name := range []string{"stopped", "killed"} {
		dir := filepath.Join(trial.dir, name)
		check(os.Mkdir(dir, 0o700))
		run(func(n *network) { n.runDevnet(name == "killed") }, dir)
		archive := filepath.Join(*outDir, name+".tar.gz")
		must(exec.Command("tar", "--exclude=node.log", "--exclude=devnet.log", "--owner=0", "--group=0", "-C", dir, "-czf", archive, ".").Output())
		log.Print("wrote ", archive)
	}
}

func (n *network) runDevnet(killed bool) {
	args := append([]string{"devnet", "--api-port", "0", "--no-bots", "--observers", "1", "--funding-interval", "2s"}, n.makeTraders()...)
	time.Sleep(time.Until(time.Now().Add(15 * time.Second).Truncate(time.Minute).Add(45 * time.Second))) // History is sealed as a minute ends.
	devnet := &node{home: n.folder()}
	devnet.Cmd = n.background(devnet.logFile(), n.command(n.oldBinary(), args...))
	await("the devnet", func() error { return devnet.hasLogged("Ctrl-C stops") })
	n.leaveBelongings()
	(&node{api: n.directory().Endpoints[0]}).awaitHeight(85) // by which each validator has saved a checkpoint
	n.trade("order sell 1 ETH --price 3210 --key cy")
	recorded := n.recordAnswers(n.directory().Endpoints[0])
	hasKeys := func(a answers.Answer) bool { return a.Field == "keys" } // They expire, and the fixtures must not.
	check(os.WriteFile(filepath.Join(n.dir, "answers.json"), must(json.Marshal(slices.DeleteFunc(recorded, hasKeys))), 0o644))
	if killed {
		children := must(exec.Command("pgrep", "-P", fmt.Sprint(devnet.Process.Pid)).Output())
		for pid := range strings.FieldsSeq(string(children)) {
			check(syscall.Kill(must(strconv.Atoi(pid)), syscall.SIGKILL))
		}
		_ = devnet.Wait() // It says that all of its nodes have stopped.
	} else {
		stopCleanly(devnet)
	}
	for _, path := range must(filepath.Glob(filepath.Join(n.folder(), "*", config.ConfigFile))) {
		set(filepath.Dir(path), "keep", "'87600h'") // the history, for ten years
	}
}
