package hlapi

// This test fills the port with readers of the largest block, account and book, through every way of reading that both APIs have.

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// nativeQuestions has the costliest requests of each native call. WHALE is the largest account, HEIGHT the largest block,
// and BEFORE the block before that, which is still given whole.
var nativeQuestions = map[string][]string{
	"Submit": {`{}`}, "SubmitStream": nil, // They read nothing, and the stream needs HTTP/2.
	"GetGenesis": {`{}`}, "GetStatus": {`{}`}, "GetNetwork": {`{}`}, "GetMarkets": {`{}`}, "GetPay": {`{}`}, "GetDay": {`{}`},
	"GetCharters": {`{}`}, "ListHandovers": {`{}`}, "ListLies": {`{}`}, "GetEvidence": {`{}`}, "GetAncestry": {`{"height":1}`},
	"ListVaults": {`{"limit":1000}`}, "GetVault": {`{"vault":WHALE,"withReturns":true}`}, "GetWithdrawal": {`{"number":1}`},
	"GetAccount": {`{"account":WHALE}`}, "GetApproval": {`{"account":WHALE}`}, "GetRewards": {`{"account":WHALE}`},
	"ListRefunds": {`{}`}, "GetRate": {`{"account":WHALE}`}, "StreamAccount": {`{"account":WHALE}`},
	"GetDepth":         {`{"market":"M2","levels":10000}`},
	"GetOpenOrders":    {`{"account":WHALE,"limit":10000}`},
	"StreamBookOrders": {`{"market":"M2"}`},
	"StreamDepth":      {`{"from":{"height":2}}`},
	"GetBlock":         {ofTheWhole("HEIGHT"), ofTheWhole("BEFORE"), `{"height":HEIGHT,"format":"FORMAT_BOTH","limit":5000,"withTxs":true}`},
	"GetFill":          {`{"height":HEIGHT,"sequence":9}`},
	"GetIndex":         {`{"height":2}`}, "StreamIndex": {`{"fromHeight":1}`}, "StreamBlocks": {`{"fromHeight":1,"format":"FORMAT_BOTH"}`},
	"StreamFills": {ofTheBlock, ofTheWhale}, "ListFills": {ofTheBlock, ofTheWhale},
	"StreamOutcomes": {ofTheBlock, ofTheWhale}, "ListOutcomes": {ofTheBlock, ofTheWhale},
	"ListAccountFills": {longestPage}, "ListOrders": {longestPage}, "ListTransfers": {longestPage}, "ListFunding": {longestPage},
	"ListTrades":  {`{"market":"M0","range":{"limit":5000}}`},
	"ListCandles": {`{"market":"M0","intervalSeconds":60,"range":{"limit":5000}}`},
	"GetOrder":    {`{"account":WHALE,"id":1}`},
}

const (
	ofTheBlock  = `{"from":{"height":HEIGHT},"format":"FORMAT_BOTH"}`
	ofTheWhale  = `{"from":{"height":HEIGHT},"accounts":[WHALE],"format":"FORMAT_PROVED"}`
	longestPage = `{"account":WHALE,"range":{"limit":5000}}`
	// everyArgument has the arguments of every query and subscription of Hyperliquid's API.
	everyArgument = `{"type":%q,"user":WHALE,"vaultAddress":WHALE,"builder":WHALE,"coin":"M2","c":"M2","interval":"1m","oid":1,"id":20,"startTime":1,` +
		`"req":{"coin":"M0","interval":"1m","startTime":1}}`
)

func ofTheWhole(height string) string { return `{"height":` + height + `,"format":"FORMAT_BOTH"}` }

// A wayOfReading is one request: posted to a path, or else said on a socket that is opened there.
type wayOfReading struct {
	path, contentType, body string
}

// followsNews reports whether it can be begun before the largest block, and is then sent that.
func (w wayOfReading) followsNews() bool {
	return w.contentType == "application/connect+json" || w.contentType == "" && !strings.Contains(w.body, `"post"`)
}

func waysOfReading(t *testing.T, whale unit.Address, height unit.Height) (ways []wayOfReading) {
	fill := strings.NewReplacer("WHALE", `"`+whale.String()+`"`, "HEIGHT", fmt.Sprint(height), "BEFORE", fmt.Sprint(height-1)).Replace
	methods := pb.File_halyard_v1_exchange_proto.Services().ByName("Exchange").Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		questions, isListed := nativeQuestions[string(method.Name())]
		require.True(t, isListed, "add %s to nativeQuestions", method.Name())
		for _, question := range questions {
			way := wayOfReading{"/halyard.v1.Exchange/" + string(method.Name()), "application/json", fill(question)}
			if method.IsStreamingServer() {
				way.contentType, way.body = "application/connect+json", string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(way.body))))+way.body
			}
			ways = append(ways, way)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(replies)) {
		query := fill(fmt.Sprintf(everyArgument, kind))
		ways = append(ways, wayOfReading{"/info", "application/json", query}, wayOfReading{path: "/ws", body: fmt.Sprintf(postFormat, 1, "info", query)})
	}
	ways = append(ways,
		wayOfReading{path: "/ws", body: `{"method":"subscribe","subscription":{"type":"trades","coin":"M0"}}`},
		wayOfReading{path: "/ws", body: fill(`{"method":"subscribe","subscription":{"type":"userFills","user":WHALE,"aggregateByTime":true}}`)})
	for _, kind := range slices.Sorted(maps.Keys(channels)) {
		ways = append(ways, wayOfReading{path: "/ws", body: `{"method":"subscribe","subscription":` + fill(fmt.Sprintf(everyArgument, kind)) + `}`})
	}
	session := func(account unit.Address, from unit.Height) wayOfReading {
		return wayOfReading{path: fmt.Sprintf("/session?account=%v&from=%d", account, from)}
	}
	return append(ways, session(whale, height), session(whale, height-1), session(testkit.Address("quitter"), height))
}

// pipes is a listener whose connections have no buffers, so that a reader that is stuck holds only the node's memory.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}
func (pipes) Close() error   { return nil }
func (pipes) Addr() net.Addr { return new(net.TCPAddr) }

type pipeFrom struct {
	net.Conn
	host byte
}

func (p pipeFrom) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(192, 0, 2, p.host), Port: 1}
}

// dial opens a connection that ends with ctx.
func (p pipes) dial(ctx context.Context, host byte) net.Conn {
	near, far := net.Pipe()
	context.AfterFunc(ctx, func() { _ = near.Close() })
	p <- pipeFrom{far, host}
	return near
}

// open makes the request, and returns the reader of its answer, or of a socket's messages. It is nil if the node has hung up.
func (w wayOfReading) open(ctx context.Context, conn net.Conn) io.Reader {
	if w.contentType != "" {
		request := must(http.NewRequest(http.MethodPost, "http://node"+w.path, strings.NewReader(w.body)))
		request.Header.Set("Content-Type", w.contentType)
		request.Close = true
		_ = request.Write(conn) // The read fails too.
		return conn
	}
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
	socket, _, err := websocket.Dial(ctx, "ws://node"+w.path, &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}})
	if err != nil {
		return nil
	}
	kind := websocket.MessageBinary
	if w.body != "" {
		kind = websocket.MessageText
		_ = socket.Write(ctx, kind, []byte(w.body))
	}
	return websocket.NetConn(ctx, socket, kind)
}

// wholeNode has the methods that only the native API calls.
type wholeNode struct {
	*chain
	evidence *conduct.Evidence
}

func (n wholeNode) Status() api.Status           { return api.Status{} }
func (n wholeNode) Network() census.View         { return census.View{} }
func (n wholeNode) Evidence() *conduct.Evidence  { return n.evidence }
func (n wholeNode) Handovers() *handover.History { return handover.Founding(n.Genesis) }

// largestChain has a whale with all the open orders that an account may have. In the block that crash commits, it takes the other
// side of as many bankruptcies as a block may have, and as many orders of another account expire. The block before has a fifth of those fills.
func largestChain(t *testing.T) (c *chain, whale unit.Address, crash func()) {
	whale = testkit.Address("whale")
	crowds := []int{block.MaxBankruptcyFills, block.MaxBankruptcyFills / 5} // by market
	c = newChain(t, func(g *genesis.Genesis) {
		var shorts []genesis.Position
		for market, size := range crowds {
			const lots = 60
			shorts = append(shorts, genesis.Position{Market: unit.Market(market), Size: unit.Lots(-lots * size)})
			for i := range size {
				long := []genesis.Position{{Market: unit.Market(market), Size: lots}}
				hash := unit.Sum(fmt.Append(nil, market, i))
				g.Accounts = append(g.Accounts, genesis.Account{Address: unit.Address(hash[:]), Collateral: 40 * unit.USD, Positions: long})
			}
		}
		g.Accounts = append(g.Accounts,
			genesis.Account{Address: whale, Collateral: 1e9 * unit.USD, Positions: shorts},
			genesis.Account{Address: testkit.Address("quitter"), Collateral: 1e9 * unit.USD})
	})
	const each, envelopesInABlock = 125, 400
	id := unit.ID(unit.TimeOf(time.Now()))
	const lastBeforeTheLargest = 1 + 2*genesis.MaxOpenOrders/(each*envelopesInABlock) + 1
	for maker, expiry := range map[string]unit.Height{"whale": 1000, "quitter": lastBeforeTheLargest} {
		for placed := 0; placed < genesis.MaxOpenOrders; {
			var envelopes []*envelope.Envelope
			for range envelopesInABlock {
				actions := make([]envelope.Action, each)
				for i := range actions {
					actions[i] = testkit.Place(envelope.Order{Market: 2, Side: unit.Buy, Size: 2, Price: unit.Ticks(80_000 + placed%20_000), Expiry: expiry})
					placed++
				}
				envelopes, id = append(envelopes, testkit.Sign(testkit.Key(maker), id, actions...)), id+each
			}
			c.commit(envelopes...)
		}
	}
	require.EqualValues(t, 2*genesis.MaxOpenOrders, c.Book().Orders)

	c.SetPrices(100_000, 90_000)
	require.Equal(t, crowds[1], len(c.Commit().Fills))
	return c, whale, func() {
		c.SetPrices(90_000, 90_000)
		largest := c.Commit()
		require.Equal(t, crowds[0], len(largest.Fills))
		require.Greater(t, len(largest.Terms), 1<<16) // The rest get their outcomes in later blocks.
		c.commit()
	}
}

// liveBytes is the heap as the last collection left it, and the stacks.
func liveBytes() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}

func TestEveryWayOfReadingStaysWithinTheBudgetAndKeepsOutNoCancel(t *testing.T) {
	const (
		addresses, connections = 8, 512
		// allowed is the manual's figures: answers, and sockets' own and shared messages. Each connection has two ends here.
		allowed = (256+256+128)<<20 + addresses*connections*(128<<10)
	)
	var ofTheBlockItself int64 // with no reader; the disk is in memory too
	t.Run("control", func(t *testing.T) {
		_, _, crash := largestChain(t)
		runtime.GC()
		before := liveBytes()
		crash()
		runtime.GC()
		ofTheBlockItself = liveBytes() - before
	})
	c, whale, crash := largestChain(t)
	v := c.serveAs(wholeNode{c, must(conduct.OpenEvidence(t.TempDir(), 1, slog.New(slog.DiscardHandler)))})
	door := api.NewDoor(api.Limits{Connections: connections, Calls: 4096, RequestsPerSecond: 5000})
	port, server := make(pipes), api.NewServer(door.Handler(v.server.Port))
	go func() { _ = server.Serve(door.HTTPListener(port)) }()
	defer close(port)
	ways := waysOfReading(t, whale, c.Archive.Height()+1)

	// Garbage that is made during a collection counts as live. This holds that to about a tenth of the heap.
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	runtime.GC()
	before := liveBytes()
	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	startReaders := func(ofNews bool) {
		for i := range addresses * connections {
			way, isStuck := ways[i/addresses%len(ways)], i/addresses/len(ways)%2 == 0
			if way.followsNews() != ofNews {
				continue
			}
			conn := port.dial(ctx, byte(1+i%addresses))
			readers.Go(func() {
				if answer := way.open(ctx, conn); answer != nil && !isStuck {
					_, _ = io.Copy(io.Discard, answer)
				}
			})
		}
	}
	var peak int64
	defer func() { t.Logf("the readers held %d MiB at most", peak) }()
	watch := func(span time.Duration) {
		for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			peak = max(peak, (liveBytes()-before)>>20)
			require.Less(t, peak, int64(allowed>>20), "MiB that the readers hold")
			cancel := testkit.Sign(testkit.Key("whale"), unit.ID(unit.TimeOf(time.Now())), cancel(1))
			submission := wayOfReading{"/halyard.v1.Exchange/Submit", "application/json", fmt.Sprintf(`{"envelopes":[%s]}`, encode(cancel.Raw))}
			receipt := must(io.ReadAll(submission.open(t.Context(), port.dial(t.Context(), 99))))
			require.Regexp(t, `"received": *true`, string(receipt))
		}
	}
	startReaders(true)
	watch(3 * time.Second)
	crash()
	before += ofTheBlockItself
	startReaders(false)
	watch(9 * time.Second)
	stop()
	debug.SetGCPercent(100)

	for i, way := range ways { // Each was a question that the node understands.
		ctx, hangUp := context.WithTimeout(t.Context(), patience)
		start := make([]byte, 1024)
		n, err := way.open(ctx, port.dial(ctx, byte(100+i%100))).Read(start)
		require.NoError(t, err, way)
		for _, mistake := range []string{"bad_request", "malformed", "internal", "unimplemented"} {
			require.NotContains(t, string(start[:n]), mistake, way)
		}
		hangUp()
	}
}
