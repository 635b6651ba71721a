package evm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	receiptPoll = 100 * time.Millisecond
	// resendEvery is how often a transaction that is not mined is sent again, in case the node has lost it.
	resendEvery = 3 * time.Second
	// maxBids bounds the offers that one urgent call makes against a transaction whose fees it cannot see.
	maxBids = 10
	// distinctFees bounds the wei that a queued call adds by lot to the most that it offers for gas. Otherwise two commands that
	// make the same call at once would sign the same bytes, and each would take the one transaction for its own.
	distinctFees = 1 << 24
)

var (
	// ErrReverted means that a transaction was mined, and did nothing.
	ErrReverted = errors.New("reverted")
	// ErrLowOnEther means that a call was not sent, since the key could not afford its SpareGas afterwards.
	ErrLowOnEther = errors.New("the key is down to the ether that it keeps in reserve; send it more")
	// ErrKeyBusy means that a call was not sent, since it would have taken the place of something that may matter more.
	ErrKeyBusy = errors.New("the key has a transaction waiting that may be a lock; nothing else is sent until that is mined, dropped or replaced")
	// ErrInDoubt marks each failure after which a transaction may have been mined, or may yet be.
	ErrInDoubt = errors.New("may have been mined, or may yet be")
	// ErrReplaced means that a final block has used a transaction's nonce, and the node has no receipt of it.
	ErrReplaced = errors.New("another transaction of its key seems to have taken its place")
)

// A Sender signs one key's transactions.
type Sender struct {
	Node    Node
	ChainID uint64
	Key     *signature.WalletKey
	// IsRoutine, if set, tells by their data the calls that the sender's owner makes again and again. Each call then takes the
	// place of a routine one that is still waiting, and fails with ErrKeyBusy if anything else is. Otherwise calls queue.
	IsRoutine func(Data) bool
	// Memo, if set, is a file for the hashes of the last transactions, so that the next run can ask what they are.
	// Without it, only a node that opens its pool lets that run replace one.
	Memo string

	turn    sync.Mutex
	mostWei float64 // turn guards it
	hashes  memo
}

// A Sent is a signed transaction that a node may have.
type Sent struct {
	Hash Data

	node  Node
	from  unit.Address
	nonce uint64
	raw   Data
}

// Doubt makes an ErrInDoubt of a failure to learn what became of s.
func (s *Sent) Doubt(err error) error {
	if err == nil || errors.Is(err, ErrInDoubt) || errors.Is(err, ErrReverted) {
		return err
	}
	return fmt.Errorf("transaction %v %w: %w", s.Hash, ErrInDoubt, err)
}

// Submit sends a call, if it would succeed now. It returns a Sent with any failure that comes after signing.
func (s *Sender) Submit(ctx context.Context, call Call) (*Sent, error) {
	call.From = new(s.Key.Address())
	estimate, err := s.Node.estimate(ctx, call)
	if err != nil {
		return nil, err
	}
	if !call.Urgent { // which must not wait behind a call on a dead connection, and outbids any that it races with
		s.turn.Lock()
		defer s.turn.Unlock()
	}
	m, err := s.Node.market(ctx, *call.From)
	if err != nil {
		return nil, err
	}
	tx := transaction{chainID: s.ChainID, gas: m.gasLimit(estimate), call: call}
	if call.Divisible {
		tx.gas = withMargin(estimate)
	}
	if !call.Urgent {
		s.mostWei = max(s.mostWei, m.wei)
		m.mostWei = s.mostWei
	}
	var rival *fees
	if tx.nonce, rival, err = s.place(ctx, call); err != nil {
		return nil, err
	}
	for bids := 1; ; bids++ {
		if tx.fees, err = m.offer(&tx, rival); err != nil {
			return nil, err
		}
		if !call.Urgent && s.IsRoutine == nil {
			tx.maxFee += rand.Uint64N(distinctFees)
		}
		raw := tx.signed(s.Key)
		hash := signature.Keccak(raw)
		sent := &Sent{Hash: hash[:], node: s.Node, from: *call.From, nonce: tx.nonce, raw: raw}
		s.hashes.note(s.Memo, tried, sent.Hash)
		if err = sent.send(ctx); err == nil {
			s.hashes.note(s.Memo, taken, sent.Hash)
		}
		if err == nil || isInvalid(err) && !refusesRepeat(err) { // The first attempt may be what spent the funds.
			return sent, err
		}
		if !call.Urgent || !isOutbid(err) || bids == maxBids {
			return sent, sent.Doubt(err)
		}
		rival = &fees{tip: max(2*tx.tip, m.going.maxFee/maxMarkup), maxFee: tx.maxFee}
	}
}

// isInvalid reports whether a node has refused a transaction for what it is, and so has not kept it.
func isInvalid(err error) bool {
	return says(err, "insufficient funds", "exceeds the configured cap", "exceeds block gas limit", "gas limit too high")
}

// isOutbid reports whether a node wants a higher fee. Erigon's words are "could not replace existing tx".
func isOutbid(err error) bool { return says(err, "underpriced", "replace") }

// place chooses a call's nonce. If it has to outbid a transaction that the node shows there, it returns that one's fees.
func (s *Sender) place(ctx context.Context, call Call) (nonce uint64, rival *fees, _ error) {
	next, err := s.Node.nonce(ctx, *call.From, Pending)
	if err != nil || !call.Urgent && s.IsRoutine == nil {
		return next, nil, err
	}
	if nonce, err = s.Node.nonce(ctx, *call.From, Latest); err != nil || nonce >= next {
		return nonce, nil, err
	}
	waiting := s.waitingAt(ctx, nonce)
	if !call.Urgent && (waiting == nil || !s.IsRoutine(waiting.Input)) {
		return 0, nil, ErrKeyBusy
	}
	if waiting != nil {
		rival = &fees{tip: waiting.Tip.Uint64(), maxFee: waiting.MaxFee.Uint64()}
	}
	return nonce, rival, nil
}

func (n Node) nonce(ctx context.Context, key unit.Address, at Tag) (uint64, error) {
	return n.Number(ctx, "eth_getTransactionCount", key, at)
}

// A held transaction is one that a node shows.
type held struct {
	From   unit.Address `json:"from"`
	Nonce  Quantity     `json:"nonce"`
	Input  Data         `json:"input"`
	Tip    Quantity     `json:"maxPriorityFeePerGas"`
	MaxFee Quantity     `json:"maxFeePerGas"`
}

// waitingAt is the key's transaction with a nonce, or nil if the node does not show it. Not every node opens its pool.
func (s *Sender) waitingAt(ctx context.Context, nonce uint64) *held {
	for _, hash := range s.hashes.recall(s.Memo) {
		if tx, err := s.Node.find(ctx, hash); err == nil && tx.From == s.Key.Address() && tx.Nonce.Uint64() == nonce {
			s.hashes.note(s.Memo, taken, hash)
			return &tx
		}
	}
	var pool struct{ Pending map[uint64]*held }
	if s.Node.Do(ctx, &pool, "txpool_contentFrom", s.Key.Address()) != nil {
		return nil
	}
	return pool.Pending[nonce]
}

func (n Node) find(ctx context.Context, hash Data) (held, error) {
	return fetch[held](ctx, n, "eth_getTransactionByHash", hash)
}

// send succeeds only if the node has the transaction afterwards.
func (s *Sent) send(ctx context.Context) error {
	hash, err := fetch[Data](ctx, s.node, "eth_sendRawTransaction", s.raw)
	if err == nil && bytes.Equal(hash, s.Hash) {
		return nil
	} else if err == nil {
		err = fmt.Errorf("the EVM node answers transaction %v with the hash %.66v", s.Hash, hash)
	}
	if _, missing := s.node.find(ctx, s.Hash); missing == nil { // an earlier attempt arrived, or only the answer was lost
		return nil
	}
	return err
}

// A Receipt says that a transaction is in a block, which may not be final yet.
type Receipt struct {
	Status    Quantity     `json:"status"`
	Block     Quantity     `json:"blockNumber"`
	BlockHash Data         `json:"blockHash"`
	Contract  unit.Address `json:"contractAddress"`
	Logs      []Log        `json:"logs"`
}

// A Log is an event of a contract.
type Log struct {
	Address unit.Address `json:"address"`
	Topics  []Data       `json:"topics"`
}

// Await waits for the transaction to be mined, through any failures of the node, and sends it again if the node loses it.
// It returns the receipt with ErrReverted too.
func (s *Sent) Await(ctx context.Context) (*Receipt, error) {
	var isNonceUsed bool
	sentAt := time.Now()
	for pause := receiptPoll; ; pause = min(pause+pause/4, 2*time.Second) {
		var r *Receipt
		switch err := s.node.Do(ctx, &r, "eth_getTransactionReceipt", s.Hash); {
		case err != nil:
		case r != nil && r.Status.Uint64() != 1:
			return r, fmt.Errorf("%w: transaction %v", ErrReverted, s.Hash)
		case r != nil:
			return r, nil
		case isNonceUsed:
			return nil, s.Doubt(ErrReplaced)
		case time.Since(sentAt) >= resendEvery:
			sentAt, isNonceUsed = time.Now(), s.resend(ctx)
		}
		if watch.Sleep(ctx, pause) != nil {
			return nil, s.Doubt(context.Cause(ctx))
		}
	}
}

// resend sends the same bytes if nothing has their nonce, and reports whether a final block has used it.
func (s *Sent) resend(ctx context.Context) (isNonceUsed bool) {
	if next, err := s.node.nonce(ctx, s.from, Pending); err == nil && next <= s.nonce {
		_ = s.send(ctx) // Await comes here again
		return false
	}
	used, err := s.node.nonce(ctx, s.from, Finalized)
	return err == nil && used > s.nonce
}

// Send is Submit and then Await.
func (s *Sender) Send(ctx context.Context, call Call) (*Receipt, error) {
	sent, err := s.Submit(ctx, call)
	if err != nil {
		return nil, err
	}
	return sent.Await(ctx)
}
