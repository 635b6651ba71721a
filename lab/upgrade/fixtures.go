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

	"github.com/klauspost/compress/zstd"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/lab/upgrade/answers"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// makeFixtures packs two small devnets of a release into the output folder, one stopped and one killed. Each has a sample
// of every kind of file that the release stores. The tests of cmd/halyard open them.
func makeFixtures(trial *network) {
	for _, name := range []string{"stopped", "killed"} {
		dir := filepath.Join(trial.dir, name)
		check(os.Mkdir(dir, 0o700))
		run(func(n *network) { n.runDevnet(name == "killed") }, dir)
		files := must(exec.Command("tar", "--exclude=node.log", "--exclude=devnet.log", "--owner=0", "--group=0", "-C", dir, "-cf", "-", ".").Output())
		const window = 64 << 20 // The nodes hold the same blocks, so one that spans them all keeps each once.
		packer := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(window)))
		archive := filepath.Join(*outDir, name+".tar.zst")
		check(os.WriteFile(archive, packer.EncodeAll(files, nil), 0o644))
		log.Print("wrote ", archive)
	}
}

func (n *network) startDevnet(flags ...string) *node {
	devnet := &node{home: n.folder()}
	check(os.RemoveAll(devnet.logFile()))
	args := append([]string{"devnet", "--api-port", "0", "--no-bots", "--observers", "1"}, flags...)
	devnet.Cmd = n.background(devnet.logFile(), n.command(n.oldBinary(), args...))
	await("the devnet", func() error { return devnet.hasLogged("Ctrl-C stops") })
	return devnet
}

func (n *network) runDevnet(killed bool) {
	const validators = leastValidators + 1
	founding := []string{"--validators", fmt.Sprint(validators), "--funding-interval", "2s", "--decree-notice", "16"}
	stopCleanly(n.startDevnet(append(founding, n.makeTraders()...)...))
	withStore := config.HomeOf(n.folder(), 0)
	check(os.Mkdir(filepath.Join(withStore, "cold"), 0o700))
	set(withStore, "location", "'cold'")
	set(withStore, "local_blocks", "64")

	devnet := n.startDevnet()
	observer := &node{api: n.directory().Endpoints[0]}
	isProtocol4 := observer.status().Protocol >= genesis.Protocol4
	n.leaveBelongings()
	leaver := must(config.ReadGenesis(n.genesisFile())).Validators[validators-1].Name
	n.trade("decree draft decree.json --retire " + leaver)
	for i := range validators {
		n.trade("decree sign decree.json --key " + config.OperatorKeyOf(n.folder(), i))
	}
	n.trade("decree send decree.json")
	var recorded []answers.Answer
	if isProtocol4 {
		recorded = n.leaveVaultAndRewards(observer.api)
	}
	observer.awaitHeight(300) // by which there is a snapshot, and history has been sealed
	await("the cold store", func() error {
		_, err := os.Stat(filepath.Join(withStore, "cold", "blocks"))
		return err
	})
	if isProtocol4 {
		n.trade("backup backup.tar --home " + config.HomeOf(n.folder(), 1))
	}
	n.trade("order sell 1 ETH --price 3210 --key cy")
	n.trade("order buy 1 ETH --price 3100 --key sam")
	n.trade("cancel --all --key sam")
	recorded = append(recorded, n.recordAnswers(observer.api)...)
	recorded = append(recorded, record(observer.api, "GetCharters", "charters", "{}"))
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
	if isProtocol4 {
		n.trade("backup --keys keys.tar --home " + config.HomeOf(n.folder(), 1))
	}
	n.leaveFoundingPapers(isProtocol4)
}

// leaveVaultAndRewards returns what a node says of them. The vault has no position and no lock, so time changes none of that.
func (n *network) leaveVaultAndRewards(endpoint string) []answers.Answer {
	for _, line := range []string{
		"vault open fund 1000 --lock 0s --key maker",
		"rewards register code --key maker",
		"rewards referrer code --key taker",
		"rewards approve " + n.address("tom") + " 0.1% --for-key taker --key taker",
		"order sell 0.1 BTC --price 65000 --key sam",
		"order buy 0.1 BTC --price 65000 --key taker",
	} {
		n.trade(line)
	}
	var listed struct{ Vaults []struct{ Address string } }
	check(answers.Call(endpoint, "ListVaults", "{}", &listed))
	vault := listed.Vaults[0].Address
	n.trade("vault deposit " + vault + " 500 --key tom")
	return []answers.Answer{
		record(endpoint, "GetVault", "holders", `{"vault":%q}`, vault),
		record(endpoint, "ListTransfers", "transfers", `{"account":%q}`, n.address("tom")),
		record(endpoint, "ListAccountFills", "fills", `{"account":%q}`, n.address("taker")),
		record(endpoint, "GetRewards", "builders", `{"account":%q}`, n.address("taker")),
		record(endpoint, "GetRewards", "asBuilder", `{"account":%q}`, n.address("tom")),
		record(endpoint, "GetRewards", "asReferrer", `{"account":%q}`, n.address("maker")),
	}
}

// leaveFoundingPapers has one operator found a network that has yet to start.
func (n *network) leaveFoundingPapers(withFee bool) {
	n.trade("enrol --home founder --chain-id papers --name ana --host ana.example")
	assemble := "genesis --chain-id papers founder/card.json"
	if withFee {
		assemble += " --withdrawal-fee 1"
	}
	n.trade(assemble)
	g := must(config.ReadGenesis(filepath.Join(n.dir, "halyard-net", config.GenesisFile)))
	n.trade("join --home founder --hash " + g.Hash().String())
}
