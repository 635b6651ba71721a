// Package anvil runs a local EVM chain, on the node of that name which contracts/ fetches.
package anvil

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// ChainID is the one that wallets know as a local chain's.
	ChainID = 31337
	// FinalityDepth is how far the finalized block is behind the latest.
	FinalityDepth = 4

	startPatience = time.Minute
	// tether runs its arguments until its standard input closes, which the kernel sees to however this process dies.
	tether = `exec 3<&0; "$@" & node=$!; (cat <&3; kill $node) & wait $node`
)

// A Chain is a running node.
type Chain struct {
	Node      evm.Node
	contracts string
	front     *http.Server
	pool      ports.Pool
	lifeline  io.Closer
	done      chan struct{}
}

// Start runs a node at an address, from the built contracts folder, and returns once it answers.
// It mines only when asked.
func Start(ctx context.Context, contracts string, at netip.AddrPort, logPath string, flags ...string) (_ *Chain, err error) {
	binary := filepath.Join(contracts, "node_modules", "@foundry-rs", "anvil-"+runtime.GOOS+"-"+runtime.GOARCH, "bin", "anvil")
	if _, err := os.Stat(binary); err != nil {
		return nil, fmt.Errorf("there is no EVM node: %w: run make contracts in the source", err)
	}
	log, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	listener, err := net.Listen("tcp", at.String())
	if err != nil {
		return nil, err
	}
	c := &Chain{Node: evm.Node("http://" + at.String()), contracts: contracts, done: make(chan struct{})}
	defer func() {
		if err != nil {
			listener.Close()
			c.pool.Release()
		}
	}()
	inner, err := c.pool.Take()
	if err != nil {
		return nil, err
	}
	c.front = &http.Server{Handler: newGate(inner)}
	go c.front.Serve(listener)
	cmd := exec.Command("sh", append([]string{
		"-c", tether, "sh", binary, "--quiet", "--no-mining", "--host", inner.Addr().String(), "--port", fmt.Sprint(inner.Port()),
		"--chain-id", fmt.Sprint(ChainID), "--slots-in-an-epoch", fmt.Sprint(FinalityDepth / 2), "--prune-history", "64",
	}, flags...)...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
	if c.lifeline, err = cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	go func() {
		_ = cmd.Wait() // its log says why
		close(c.done)
	}()
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	for c.Node.Do(ctx, nil, "eth_chainId") != nil {
		select {
		case <-time.After(50 * time.Millisecond):
			continue
		case <-c.done:
		case <-ctx.Done():
		}
		c.Stop()
		return nil, fmt.Errorf("the EVM node did not start: see %s", logPath)
	}
	return c, nil
}

// Stop returns when the node has ended.
func (c *Chain) Stop() {
	c.lifeline.Close()
	<-c.done
	c.front.Close()
	c.pool.Release()
}

// MineEvery mines a block in each period, and returns when the node has ended.
func (c *Chain) MineEvery(period time.Duration) {
	for ticks := time.Tick(period); ; {
		select {
		case <-c.done:
			return
		case <-ticks:
			_ = c.Node.Do(context.Background(), nil, "evm_mine") // whatever waits for the block will say
		}
	}
}

// Fund gives a key ether for gas, and returns its sender.
func (c *Chain) Fund(ctx context.Context, key *signature.WalletKey) (*evm.Sender, error) {
	const millionEther = "0xd3c21bcecceda1000000"
	return &evm.Sender{Node: c.Node, ChainID: ChainID, Key: key}, c.Node.Do(ctx, nil, "anvil_setBalance", key.Address(), millionEther)
}

// Deploy creates a test token, which it puts in the terms, and a bridge that holds it.
func (c *Chain) Deploy(ctx context.Context, s *evm.Sender, terms *contract.Terms, committee contract.Committee) (b contract.Contract, err error) {
	if terms.Token, err = contract.Create(ctx, s, filepath.Join(c.contracts, "out", "TestToken.bin")); err != nil {
		return b, err
	}
	return contract.Deploy(ctx, s, filepath.Join(c.contracts, "out", "Bridge.bin"), *terms, committee)
}

// Mint makes test tokens.
func Mint(token, to unit.Address, amount unit.Micros) evm.Call {
	return evm.Call{To: &token, Data: evm.Calldata("mint(address,uint256)", evm.Address(to), evm.Uint(amount))}
}
