// Package evm is the little of Ethereum's protocols that the bridge needs: JSON-RPC, the contract ABI,
// and EIP-1559 transactions. journal/decisions/bridge/bridge.md says why no library does this.
package evm

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/outside"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	callTimeout    = 20 * time.Second
	maxAnswerBytes = 16 << 20
	// A request that finds the node busy is made so many times in all, after a pause that doubles.
	attempts, firstPause = 3, 100 * time.Millisecond
)

// A Node is the URL of an EVM node's JSON-RPC.
type Node string

// Data is bytes, which JSON-RPC writes in hex.
type Data []byte

func (d Data) String() string { return "0x" + hex.EncodeToString(d) }

// MarshalText writes d.
func (d Data) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads d.
func (d *Data) UnmarshalText(text []byte) (err error) {
	*d, err = hex.DecodeString(strings.TrimPrefix(string(text), "0x"))
	return err
}

// A Quantity is a number, which JSON-RPC writes in hex.
type Quantity struct{ n big.Int }

// UnmarshalText reads q.
func (q *Quantity) UnmarshalText(text []byte) error { return q.n.UnmarshalText(text) }

// Uint64 is q, if it fits.
func (q *Quantity) Uint64() uint64 { return q.n.Uint64() }

// Float is q, roughly.
func (q *Quantity) Float() float64 {
	f, _ := q.n.Float64()
	return f
}

// An Error is a node's refusal of a request, as when the call reverts.
type Error struct {
	Code    int             `json:"code"`
	Message string          `json:"message"`
	Data    json.RawMessage `json:"data"`

	isOfRepeat bool // An earlier attempt at the request may have been carried out.
}

func (e *Error) Error() string { return fmt.Sprintf("the EVM node says: %.200s", e.Message) }

// says reports whether err is a node's refusal with one of the phrases in it. Nodes agree on few codes.
func says(err error, phrases ...string) bool {
	refused, ok := errors.AsType[*Error](err)
	return ok && slices.ContainsFunc(phrases, func(phrase string) bool { return strings.Contains(strings.ToLower(refused.Message), phrase) })
}

// refusesRepeat reports whether err is a node's refusal of a request that had been made before.
func refusesRepeat(err error) bool {
	refused, ok := errors.AsType[*Error](err)
	return ok && refused.isOfRepeat
}

// IsRevert reports whether err means that a call ran and failed. Any other error says nothing about the call.
func IsRevert(err error) bool {
	return says(err, "revert", "out of gas", "invalid opcode", "invalid jump", "evm error", "vm execution error")
}

// limitExceeded is EIP-1474's code for a rate limit.
const limitExceeded = -32005

// Do makes a request, and decodes its result unless result is nil. It may make it more than once.
func (n Node) Do(ctx context.Context, result any, method string, params ...any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	body, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	if err != nil {
		return err
	}
	for attempt := 1; ; attempt++ {
		answer, isBusy, err := n.post(ctx, method, body)
		if isBusy && attempt < attempts && watch.Sleep(ctx, firstPause<<(attempt-1)) == nil {
			continue
		}
		if refused, ok := errors.AsType[*Error](err); ok {
			refused.isOfRepeat = attempt > 1
		}
		if err != nil || result == nil {
			return err
		}
		return json.Unmarshal(answer, result)
	}
}

// post succeeds only on a good status and a result. isBusy marks a failure that may well pass in a moment.
func (n Node) post(ctx context.Context, method string, body []byte) (result json.RawMessage, isBusy bool, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, string(n), bytes.NewReader(body))
	if err != nil {
		return nil, false, errors.New("the EVM node's address is not a URL")
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := outside.Client.Do(request)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		err = failed.Err // its URL may hold a secret
	}
	if err != nil {
		return nil, false, fmt.Errorf("the EVM node does not answer %s: %w", method, err)
	}
	defer response.Body.Close()
	var answer struct {
		Result json.RawMessage `json:"result"`
		Error  *Error          `json:"error"`
	}
	switch err := json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(&answer); {
	case err != nil:
		return nil, true, fmt.Errorf("the EVM node answers %s with %s: %w", method, response.Status, err)
	case answer.Error != nil:
		return nil, answer.Error.Code == limitExceeded || response.StatusCode == http.StatusTooManyRequests, answer.Error
	case response.StatusCode/100 != 2:
		return nil, true, fmt.Errorf("the EVM node answers %s with %s", method, response.Status)
	case answer.Result == nil:
		return nil, true, fmt.Errorf("the EVM node answers %s with no result", method)
	}
	return answer.Result, false, nil
}

// fetch makes a request to which null is no answer.
func fetch[T any](ctx context.Context, n Node, method string, params ...any) (none T, _ error) {
	var result *T
	if err := n.Do(ctx, &result, method, params...); err != nil {
		return none, err
	}
	if result == nil {
		return none, fmt.Errorf("the EVM node answers %s with null", method)
	}
	return *result, nil
}

// Number makes a request whose result is one number.
func (n Node) Number(ctx context.Context, method string, params ...any) (uint64, error) {
	q, err := fetch[Quantity](ctx, n, method, params...)
	return q.Uint64(), err
}

// Wei is the ether that an address holds, roughly, in its smallest unit.
func (n Node) Wei(ctx context.Context, holder unit.Address) (float64, error) {
	q, err := fetch[Quantity](ctx, n, "eth_getBalance", holder, Latest)
	return q.Float(), err
}

// A Tag names a block by its standing.
type Tag string

// The tags that the bridge uses.
const (
	Pending   Tag = "pending"
	Latest    Tag = "latest"
	Finalized Tag = "finalized"
)

// A Block is the part of a block's header that the bridge reads.
type Block struct {
	Hash     Data     `json:"hash"`
	Number   Quantity `json:"number"`
	Time     Quantity `json:"timestamp"`
	BaseFee  Quantity `json:"baseFeePerGas"`
	GasLimit Quantity `json:"gasLimit"`
}

// Block fetches a block's header.
func (n Node) Block(ctx context.Context, tag Tag) (b *Block, err error) {
	if err = n.Do(ctx, &b, "eth_getBlockByNumber", tag, false); err == nil && b == nil {
		err = fmt.Errorf("the EVM node has no %s block", tag)
	}
	return b, err
}

// A Call is a message to a contract. With no To, it deploys one.
type Call struct {
	From *unit.Address `json:"from,omitempty"`
	To   *unit.Address `json:"to,omitempty"`
	Data Data          `json:"data"`
	Gas  string        `json:"gas,omitempty"` // in hex; the most that a Read may use
	// SpareGas is how much more gas the sender must still be able to afford, at the going fee.
	SpareGas uint64 `json:"-"`
	// Divisible says that the caller can ask for less. The call then fails unsent if it is too large: see ShareToTry.
	Divisible bool `json:"-"`
	// Urgent makes the call take the place of whatever its key has waiting, and spend the key's last ether if it must.
	Urgent bool `json:"-"`
}

// Read runs a call on the state after a block, and changes nothing. The block is named by its hash, so
// neither a reorganisation nor a balancer in front of several nodes can mix two states.
func (n Node) Read(ctx context.Context, at *Block, call Call) *Reader {
	data, err := fetch[Data](ctx, n, "eth_call", call, map[string]Data{"blockHash": at.Hash})
	return &Reader{data: data, err: err}
}

// ErrTwoStates means that a node's answers about one block do not fit together.
var ErrTwoStates = errors.New("the EVM node has given two states for one block")

// ReadTwice is Read for what will not be read again. It fails unless both answers are the same.
func (n Node) ReadTwice(ctx context.Context, at *Block, call Call) *Reader {
	first := n.Read(ctx, at, call)
	if first.err != nil {
		return first
	}
	second := n.Read(ctx, at, call)
	if second.err == nil && !bytes.Equal(first.data, second.data) {
		second.err = ErrTwoStates
	}
	return second
}
