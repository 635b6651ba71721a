package crossing

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/devnet/anvil"
)

// A machine is a process that can be killed, and cut off from all that it talks to.
type machine struct {
	t    *testing.T
	args []string
	dir  string
	cmd  *exec.Cmd

	mu    sync.Mutex
	isCut bool
	conns []net.Conn
}

func (m *machine) start() {
	log, err := os.OpenFile(m.dir+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	must(m.t, err)
	defer log.Close()
	m.cmd = exec.Command(os.Getenv("HALYARD"), append(m.args, "--until-stdin-closes")...)
	m.cmd.Stdout, m.cmd.Stderr, m.cmd.Env = log, log, append(os.Environ(), "GOMAXPROCS=2", "HALYARD_RUNTIME_DIR=runtime")
	_, err = m.cmd.StdinPipe()
	must(m.t, err)
	must(m.t, m.cmd.Start())
}

// kill also fails the test if the process had ended by itself.
func (m *machine) kill() {
	if m.cmd == nil {
		return
	}
	_ = m.cmd.Process.Kill() // Wait tells
	if _ = m.cmd.Wait(); m.cmd.ProcessState.Exited() {
		m.t.Errorf("%s ended by itself: %v", m.dir, m.cmd.ProcessState)
	}
	m.cmd = nil
}

func (m *machine) cut(isCut bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isCut = isCut; isCut {
		for _, conn := range m.conns {
			conn.Close()
		}
		m.conns = nil
	}
}

func (m *machine) admits(conn net.Conn) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.conns = append(m.conns, conn)
	return !m.isCut
}

// link returns an address that leads to target while neither machine is cut off.
func link(from, to *machine, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(from.t, err)
	from.t.Cleanup(func() { listener.Close() })
	carry := func(near net.Conn) {
		defer near.Close()
		if !from.admits(near) || !to.admits(near) {
			return
		}
		far, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			defer far.Close()
			io.Copy(far, near)
		}()
		io.Copy(near, far)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go carry(near)
		}
	}()
	return listener.Addr().String()
}

// A provider is one custodian's view of the EVM node, which can fail or lag. It always limits the range of logs.
type provider struct {
	node    evm.Node
	fails   atomic.Bool
	stalled atomic.Bool  // it no longer serves the finalized block
	lag     atomic.Int64 // in blocks
	meddler atomic.Pointer[meddler]
}

// An rpcRequest is one of JSON-RPC.
type rpcRequest struct {
	Version string `json:"jsonrpc"`
	ID      int    `json:"id"`
	Method  string `json:"method"`
	Params  []any  `json:"params"`
}

// A meddler may edit a request. It reports whether it has answered it in the node's place.
type meddler func(http.ResponseWriter, *rpcRequest) bool

func (p *provider) meddle(m meddler) { p.meddler.Store(&m) }

func (p *provider) serve(t *testing.T) string {
	server := httptest.NewServer(p)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func (p *provider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	var request rpcRequest
	isStalled := p.stalled.Load() && bytes.Contains(body, []byte("finalized"))
	if json.Unmarshal(body, &request) != nil || isStalled || p.fails.Load() && request.Method != "eth_sendRawTransaction" {
		http.Error(w, "upstream error", http.StatusBadGateway)
		return
	}
	if meddle := p.meddler.Load(); meddle != nil {
		if (*meddle)(w, &request) {
			return
		}
		body, _ = json.Marshal(request)
	}
	if request.Method == "eth_getLogs" {
		io.WriteString(w, `{"jsonrpc":"2.0","id":1,"error":{"code":-32005,"message":"the range of blocks is too large"}}`)
		return
	}
	if lag := p.lag.Load(); lag > 0 && request.Method == "eth_getBlockByNumber" {
		head, _ := p.node.Number(r.Context(), "eth_blockNumber")
		if request.Params[0] == "finalized" {
			lag += anvil.FinalityDepth
		}
		body = bytes.Replace(body, fmt.Appendf(nil, "%q", request.Params[0]), fmt.Appendf(nil, `"0x%x"`, max(0, int64(head)-lag)), 1)
	}
	response, err := http.Post(string(p.node), "application/json", bytes.NewReader(body))
	if err == nil {
		defer response.Body.Close()
	}
	if err != nil || p.fails.Load() { // so a transaction is taken, and its sender is told that it was not
		http.Error(w, "upstream error", http.StatusBadGateway)
		return
	}
	io.Copy(w, response.Body)
}
