package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"connectrpc.com/connect"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
)

// spawn starts a process that ends with the test, and whose output is shown if that fails.
func (u *user) spawn(cmd *exec.Cmd) (stop func(syscall.Signal) (output string, err error)) {
	u.t.Helper()
	var out bytes.Buffer
	cmd.Stdout, cmd.Stderr = &out, &out
	must(u.t, cmd.Start())
	stop = func(s syscall.Signal) (_ string, err error) {
		if cmd.ProcessState == nil {
			cmd.Process.Signal(s)
			err = cmd.Wait()
		}
		return out.String(), err
	}
	u.t.Cleanup(func() {
		if text, _ := stop(syscall.SIGKILL); u.t.Failed() || strings.Contains(text, "DATA RACE") {
			u.t.Errorf("%v:\n%s", cmd.Args[1:], text)
		}
	})
	return stop
}

// awaitStatus waits until the validator of a home folder reports something.
func (u *user) awaitStatus(home, what string, holds func(*health.Report) bool) (r health.Report) {
	u.t.Helper()
	u.await(what, func() bool {
		out, _ := u.command("status --json --home " + home).Output()
		r = health.Report{}
		return json.Unmarshal(out, &r) == nil && holds(&r)
	})
	return r
}

// Neither of two validators has its consensus key, and every block needs both.
// One's signer is Halyard's, and the other's is CometBFT's own.
func TestRemoteSigners(t *testing.T) {
	u := newUser(t, 2*portsEach+1)
	sockets, err := os.MkdirTemp("", "s") // a socket's path must be short
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(sockets) })
	at := func(name ...string) string { return filepath.Join(u.home, filepath.Join(name...)) }
	ana, ben, vault := at("ana"), at("ben"), at("vault")
	overTCP, overUnix := fmt.Sprint("tcp://127.0.0.1:", u.apiPort+2*portsEach), "unix://"+filepath.Join(sockets, "signer")
	for i, address := range []string{overTCP, overUnix} {
		name := []string{"ana", "ben"}[i]
		u.run("enrol --home %s --chain-id remote --name %s --host 127.0.0.1 --port %d --prices http://127.0.0.1:1 --min-sources 1 --signer %s", at(name), name, u.apiPort+i*portsEach, address)
	}
	u.run("genesis --chain-id remote --dir %s %s %s", at("net"), at("ana", config.CardFile), at("ben", config.CardFile))

	must(t, os.CopyFS(vault, os.DirFS(at("net"))))
	must(t, os.Rename(at("ana", config.KeyFile), at("vault", config.KeyFile)))
	key, err := config.ReadKey(at("ben", config.KeyFile))
	must(t, err)
	privval.NewFilePV(cmted25519.PrivKey(key), at("key.json"), at("state.json")).Save()
	must(t, os.Remove(at("ben", config.KeyFile)))
	if out, err := exec.Command("go", "build", "-o", at("priv_val_server"), "github.com/cometbft/cometbft/cmd/priv_val_server").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, home := range []string{ana, ben} {
		u.run("join --home %s --network %s --hash %s", home, at("net"), u.run("check --genesis %s", at("net", config.GenesisFile)))
	}

	stopAna := u.spawn(u.command("node --home " + ana))
	u.spawn(u.command("node --home " + ben))
	away := func(r *health.Report) bool { return r.Ledger.SignerAway }
	u.awaitStatus(ana, "ana to miss her signer", away)
	u.awaitStatus(ben, "ben to miss his signer", away)
	if out, err := u.command("status --home " + ana).CombinedOutput(); err == nil || !bytes.Contains(out, []byte("no: its remote signer is not connected")) {
		t.Errorf("without a signer, status says %s", out)
	}
	startSigner := func() func(syscall.Signal) (string, error) {
		return u.spawn(u.command(fmt.Sprintf("signer --home %s --validator %s", vault, overTCP)))
	}
	exchange := halyardv1connect.NewExchangeClient(http.DefaultClient, fmt.Sprint("http://127.0.0.1:", u.apiPort))
	goesOn := func(after string) {
		t.Helper()
		from := u.awaitStatus(ben, "ben", func(r *health.Report) bool { return r.Started }).Ledger.Height
		u.await("a witnessed block after "+after, func() bool {
			block, err := exchange.GetBlock(t.Context(), connect.NewRequest(&halyardv1.GetBlockRequest{HeaderOnly: true}))
			return err == nil && block.Msg.Block.Height > uint64(from) && !block.Msg.Block.Empty
		})
		for _, home := range []string{ana, ben} {
			r := u.awaitStatus(home, "blocks after "+after, func(r *health.Report) bool { return r.Witnessing() && r.Ledger.Height > from+3 })
			if r.Network.Liars > 0 {
				t.Errorf("after %s, a validator has been caught lying", after)
			}
		}
	}
	u.spawn(exec.Command(at("priv_val_server"), "-addr", overUnix, "-chain-id", "remote", "-priv-key", at("key.json"), "-priv-state", at("state.json")))
	stopSigner := startSigner()
	goesOn("the signers connected")

	// The chain stops at a vote that CometBFT will not ask for again.
	stopSigner(syscall.SIGKILL)
	u.awaitStatus(ana, "the chain to stop", func(r *health.Report) bool { return away(r) && r.Ledger.Age.Seconds() > 4 })
	stopSigner = startSigner()
	goesOn("a signer was killed")

	stopAna(syscall.SIGKILL)
	stopAna = u.spawn(u.command("node --home " + ana))
	goesOn("a validator was killed")

	// Only the sign guard is left to keep it from signing twice.
	stopAna(syscall.SIGKILL)
	if _, err := stopSigner(syscall.SIGTERM); err != nil {
		t.Errorf("the signer stopped with %v", err)
	}
	must(t, os.RemoveAll(at("ana", "data")))
	must(t, os.Remove(at("vault", "last-signature.json")))
	stopAna = u.spawn(u.command("node --home " + ana))
	startSigner()
	goesOn("a validator and its signer lost their records")
	if _, err := stopAna(syscall.SIGTERM); err != nil {
		t.Errorf("the validator stopped with %v", err)
	}
}
