// Package evm is the little of Ethereum's protocols that the bridge needs: JSON-RPC, the contract ABI,
// and EIP-1559 transactions. journal/bridge.md says why no library does this.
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
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	callTimeout    = 20 * time.Second
	maxAnswerBytes = 16 << 20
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
	Message string          `json:"message"`
	Data    json.RawMessage `json:"data"`
}

func (e *Error) Error() string { return fmt.Sprintf("the EVM node says: %.200s", e.Message) }

// Do makes one request, and decodes its result unless result is nil.
func (n Node) Do(ctx context.Context, result any, method string, params ...any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	body, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, string(n), bytes.NewReader(body))
	if err != nil {
		return errors.New("the EVM node's address is not a URL")
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("the EVM node does not answer %s: %w", method, failed.Err) // its URL may hold a secret
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer struct {
		Result json.RawMessage `json:"result"`
		Error  *Error          `json:"error"`
	}
	switch err := json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(&answer); {
	case err != nil:
		return fmt.Errorf("the EVM node answers %s with %s: %w", method, response.Status, err)
	case answer.Error != nil:
		return answer.Error
	case result == nil:
		return nil
	}
	return json.Unmarshal(answer.Result, result)
}

// Number makes a request whose result is one number.
func (n Node) Number(ctx context.Context, method string, params ...any) (uint64, error) {
	var q Quantity
	err := n.Do(ctx, &q, method, params...)
	return q.Uint64(), err
}

// Wei is the ether that an address holds, roughly, in its smallest unit.
func (n Node) Wei(ctx context.Context, holder unit.Address) (float64, error) {
	var q Quantity
	err := n.Do(ctx, &q, "eth_getBalance", holder, Latest)
	return q.Float(), err
}

// A Tag names a block by its standing.
type Tag string

// The tags that the bridge uses.
const (
	Latest    Tag = "latest"
	Finalized Tag = "finalized"
)

// A Block is the part of a block's header that the bridge reads.
type Block struct {
	Hash    Data     `json:"hash"`
	Number  Quantity `json:"number"`
	Time    Quantity `json:"timestamp"`
	BaseFee Quantity `json:"baseFeePerGas"`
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
	// SpareGas is how much more gas the sender must still be able to afford, at the same fee.
	SpareGas uint64 `json:"-"`
}

// Read runs a call on the state after a block, and changes nothing. The block is named by its hash, so
// neither a reorganisation nor a balancer in front of several nodes can mix two states.
func (n Node) Read(ctx context.Context, at *Block, call Call) *Reader {
	var data Data
	err := n.Do(ctx, &data, "eth_call", call, map[string]Data{"blockHash": at.Hash})
	return &Reader{data: data, err: err}
}
