package evm

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	receiptPoll = 100 * time.Millisecond
	// maxMarkup bounds what repeated replacements can offer, as a multiple of the going fees.
	maxMarkup = 8
)

var (
	// ErrReverted means that a transaction was mined, and did nothing.
	ErrReverted = errors.New("reverted")
	// ErrLowOnEther means that a call was not sent, since the key could not afford its SpareGas afterwards.
	ErrLowOnEther = errors.New("the key is down to the ether that it keeps in reserve; send it more")
)

// A Sender signs one key's transactions.
type Sender struct {
	Node    Node
	ChainID uint64
	Key     *signature.WalletKey
	// Replace makes each transaction take the place of one that is still waiting, at a higher fee. So nothing
	// can stand in front of an urgent one, and a restart needs no record. It is for a key that does nothing else.
	Replace bool

	mu   sync.Mutex
	last transaction
}

// Submit sends a call, if it would succeed now, and returns its transaction's hash.
// After a failure with a hash, the transaction may still be mined.
func (s *Sender) Submit(ctx context.Context, call Call) (Data, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	call.From = new(s.Key.Address())
	gas, err := s.Node.Number(ctx, "eth_estimateGas", call)
	if err != nil {
		return nil, err
	}
	tx := transaction{chainID: s.ChainID, gas: gas + gas/5, call: call}
	after := Tag("pending")
	if s.Replace {
		after = Latest
	}
	if tx.nonce, err = s.Node.Number(ctx, "eth_getTransactionCount", call.From, after); err != nil {
		return nil, err
	}
	if err := s.price(ctx, &tx); err != nil {
		return nil, err
	}
	if call.SpareGas > 0 {
		wei, err := s.Node.Wei(ctx, *call.From)
		if err != nil {
			return nil, err
		}
		if wei < float64(tx.gas+call.SpareGas)*float64(tx.maxFee) {
			return nil, ErrLowOnEther
		}
	}
	s.last = tx
	raw := tx.signed(s.Key)
	hash := signature.Keccak(raw)
	return hash[:], s.Node.Do(ctx, nil, "eth_sendRawTransaction", Data(raw))
}

func (s *Sender) price(ctx context.Context, tx *transaction) error {
	head, err := s.Node.Block(ctx, Latest)
	if err != nil {
		return err
	}
	if tx.tip, err = s.Node.Number(ctx, "eth_maxPriorityFeePerGas"); err != nil {
		return err
	}
	tx.maxFee = 2*head.BaseFee.Uint64() + tx.tip
	if s.Replace && s.last.gas != 0 && s.last.nonce == tx.nonce {
		// Nodes want a tenth more of both fees.
		most := maxMarkup * tx.maxFee
		tx.tip = min(most, max(tx.tip, s.last.tip+s.last.tip/4+1))
		tx.maxFee = min(most, max(tx.maxFee, s.last.maxFee+s.last.maxFee/4+1))
	}
	return nil
}

// A Receipt says that a transaction is in a block, which may not be final yet.
type Receipt struct {
	Status   Quantity     `json:"status"`
	Block    Quantity     `json:"blockNumber"`
	Contract unit.Address `json:"contractAddress"`
	Logs     []Log        `json:"logs"`
}

// A Log is an event of a contract.
type Log struct {
	Address unit.Address `json:"address"`
	Topics  []Data       `json:"topics"`
}

// Await waits for a transaction to be mined, through any failures of the node.
func (n Node) Await(ctx context.Context, hash Data) (*Receipt, error) {
	for pause := receiptPoll; ; pause = min(pause+pause/4, 2*time.Second) {
		var r *Receipt
		if err := n.Do(ctx, &r, "eth_getTransactionReceipt", hash); err == nil && r != nil {
			if r.Status.Uint64() != 1 {
				return nil, fmt.Errorf("%w: transaction %v", ErrReverted, hash)
			}
			return r, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("transaction %v is not mined yet: %w", hash, context.Cause(ctx))
		case <-time.After(pause):
		}
	}
}

// Send is Submit and then Await.
func (s *Sender) Send(ctx context.Context, call Call) (*Receipt, error) {
	hash, err := s.Submit(ctx, call)
	if err != nil {
		return nil, err
	}
	return s.Node.Await(ctx, hash)
}

// A transaction is of EIP-1559's type, and moves no ether.
type transaction struct {
	chainID, nonce, tip, maxFee, gas uint64
	call                             Call
}

func (tx *transaction) signed(key *signature.WalletKey) []byte {
	const feeMarketType = 2
	var to []byte
	if tx.call.To != nil {
		to = tx.call.To[:]
	}
	ether, accessList := rlpUint(0), rlpList(nil)
	fields := slices.Concat(rlpUint(tx.chainID), rlpUint(tx.nonce), rlpUint(tx.tip), rlpUint(tx.maxFee), rlpUint(tx.gas),
		rlpBytes(to), ether, rlpBytes(tx.call.Data), accessList)
	sig := key.Sign(signature.Keccak(append([]byte{feeMarketType}, rlpList(fields)...)))
	fields = slices.Concat(fields, rlpNumber(sig[64:]), rlpNumber(sig[:32]), rlpNumber(sig[32:64]))
	return append([]byte{feeMarketType}, rlpList(fields)...)
}

func rlpUint(n uint64) []byte { return rlpNumber(Uint(n).encoded) }

func rlpNumber(bigEndian []byte) []byte { return rlpBytes(new(big.Int).SetBytes(bigEndian).Bytes()) }

func rlpBytes(b []byte) []byte {
	if len(b) == 1 && b[0] < 0x80 {
		return b
	}
	return rlpPrefixed(0x80, b)
}

func rlpList(items []byte) []byte { return rlpPrefixed(0xc0, items) }

func rlpPrefixed(base byte, content []byte) []byte {
	const longestShort = 55
	if len(content) <= longestShort {
		return append([]byte{base + byte(len(content))}, content...)
	}
	length := big.NewInt(int64(len(content))).Bytes()
	return slices.Concat([]byte{base + longestShort + byte(len(length))}, length, content)
}
