// Package contract reads and calls contracts/src/Bridge.sol, whose names it uses.
package contract

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// page is how many records one call reads, well within the gas that nodes allow a call.
const page = 1000

// transferGas is the least that a claim leaves the token for one transfer.
const transferGas = 400_000

// A Contract is a deployed bridge, and a node of its chain.
type Contract struct {
	Node    evm.Node     `json:"rpc,omitempty" toml:"rpc"`
	ChainID uint64       `json:"chain_id" toml:"chain_id"`
	Address unit.Address `json:"contract" toml:"contract"`
}

// Terms are what a contract is deployed with. Cap and LastWithdrawal then change.
type Terms struct {
	Token          unit.Address
	Network        unit.Hash
	MinDeposit     unit.Micros
	DisputePeriod  time.Duration
	Cap            unit.Micros
	LastWithdrawal uint64
	DepositBase    uint64
}

// A View is the contract as of one block.
type View struct {
	Terms
	Era                      uint64
	Locked                   bool
	LastDeposit, LastSettled uint64
	PostedAt                 time.Time
	QueueLength              uint64
	Room, Balance            unit.Micros

	Block    *evm.Block
	contract Contract
	isFinal  bool // readers keep what it says, so it asks everything twice
}

// View reads the contract's status.
func (c Contract) View(ctx context.Context, tag evm.Tag) (*View, error) {
	block, err := c.Node.Block(ctx, tag)
	if err != nil {
		return nil, err
	}
	v := &View{Block: block, contract: c, isFinal: tag == evm.Finalized}
	r := v.read(ctx, c.call("status()"))
	v.Terms = Terms{r.Address(), r.Word(), r.Money(), time.Duration(r.Uint()) * time.Second, r.Money(), r.Uint(), r.Uint()}
	v.Era, v.Locked, v.LastDeposit, v.LastSettled = r.Uint(), r.Bool(), r.Uint(), r.Uint()
	v.PostedAt, v.QueueLength, v.Room, v.Balance = readTime(r), r.Uint(), r.Money(), r.Money()
	if r.Err() != nil {
		return nil, fmt.Errorf("reading the contract at the %s block: %w", tag, r.Err())
	}
	return v, nil
}

// Check returns the latest view, if the node is of the contract's chain and the contract is of that network.
func (c Contract) Check(ctx context.Context, network unit.Hash) (*View, error) {
	chainID, err := c.Node.Number(ctx, "eth_chainId")
	if err != nil {
		return nil, err
	}
	if chainID != c.ChainID {
		return nil, fmt.Errorf("%w: the EVM node is of chain %d, and the contract is on chain %d", ErrWrongContract, chainID, c.ChainID)
	}
	v, err := c.View(ctx, evm.Latest)
	if err == nil && v.Network != network {
		return nil, fmt.Errorf("%w: %v serves the genesis %v, and this network's is %v", ErrWrongContract, c.Address, v.Network, network)
	}
	return v, err
}

// Time is that of the view's block.
func (v *View) Time() time.Time { return time.Unix(int64(v.Block.Time.Uint64()), 0) }

// IsBefore reports whether v is of an earlier block than other, which may be nil.
func (v *View) IsBefore(other *View) bool {
	return other != nil && cmp.Or(v.Time().Compare(other.Time()), cmp.Compare(v.Block.Number.Uint64(), other.Block.Number.Uint64())) < 0
}

// IsRefund reports whether a payment's number is that of a deposit.
func (t *Terms) IsRefund(number uint64) bool { return number > t.DepositBase }

// QueuedAt is when a payment's batch was posted.
func (t *Terms) QueuedAt(p Payment) time.Time { return p.Due.Add(-t.DisputePeriod) }

// A Deposit is tokens that the contract took for an Account. With no Sender, it is a payment that was returned.
type Deposit struct {
	Number  uint64
	Account unit.Address
	Amount  unit.Micros
	Sender  unit.Address
}

// IsReturn reports whether d is a payment that could not be made.
func (d Deposit) IsReturn() bool { return d.Sender == unit.Address{} }

// Deposits reads those after one number, up to another, which must not be above LastDeposit.
func (v *View) Deposits(ctx context.Context, after, last uint64) ([]Deposit, error) {
	list, err := readRange(ctx, v, "deposits(uint64,uint64)", after+1, last+1, func(r *evm.Reader) Deposit {
		return Deposit{Account: r.Address(), Amount: r.Money(), Sender: r.Address()}
	})
	for i := range list {
		if list[i].Amount == 0 {
			return nil, evm.ErrTwoStates
		}
		list[i].Number = after + 1 + uint64(i)
	}
	return list, err
}

// A State is how far a payment has come.
type State uint64

// The states of a payment.
const (
	None State = iota
	Queued
	Paid
	Returned
)

// A Payment is a withdrawal or a refund that a batch has queued.
type Payment struct {
	Number  uint64
	To      unit.Address
	Amount  unit.Micros
	State   State
	Account unit.Address
	Due     time.Time
}

// Payments reads those with the given numbers.
func (v *View) Payments(ctx context.Context, numbers []uint64) (list []Payment, err error) {
	for chunk := range slices.Chunk(numbers, page) {
		items, err := readList(ctx, v, v.contract.call("payments(uint64[])", evm.List(chunk, evm.Uint)), len(chunk), func(r *evm.Reader) Payment {
			return Payment{To: r.Address(), Amount: r.Money(), State: State(r.Uint()), Account: r.Address(), Due: readTime(r)}
		})
		if err != nil {
			return nil, err
		}
		list = append(list, items...)
	}
	for i := range list {
		list[i].Number = numbers[i]
	}
	return list, nil
}

// Withdrawal is what p's batch said of it.
func (p Payment) Withdrawal() Withdrawal { return Withdrawal{p.Account, p.To, p.Amount} }

// IsClosed reports whether p is Paid or Returned, which no order can undo.
func (p Payment) IsClosed() bool { return p.State > Queued }

// IsUnpayable reports whether a claim would return p without asking the token, and so needs no room under the cap.
func (v *View) IsUnpayable(p Payment) bool {
	return p.To == unit.Address{} || p.To == v.contract.Address || p.To == v.Token || p.Amount > v.Cap
}

// TokenRefusesPayee reports whether the token refuses the transfer that would pay p, and does not refuse everyone, as in a pause.
func (v *View) TokenRefusesPayee(ctx context.Context, p Payment) (bool, error) {
	if isRefused, err := v.tokenRefuses(ctx, p.To, p.Amount); !isRefused {
		return false, err
	}
	isPaused, err := v.tokenRefuses(ctx, v.contract.Address, 1)
	return !isPaused, err
}

func (v *View) tokenRefuses(ctx context.Context, to unit.Address, amount unit.Micros) (bool, error) {
	r := v.read(ctx, evm.Call{
		From: &v.contract.Address, To: &v.Token, Gas: fmt.Sprintf("%#x", transferGas),
		Data: evm.Calldata("transfer(address,uint256)", evm.Address(to), evm.Uint(amount)),
	})
	if evm.IsRevert(r.Err()) {
		return true, nil
	} else if r.Err() != nil {
		return false, r.Err()
	}
	saysFalse := !r.Bool() && r.Err() == nil // some tokens, such as USDT, return nothing
	return saysFalse, nil
}

// Claimable lists those of the payments that a claim would pay or return now.
func (v *View) Claimable(ctx context.Context, numbers []uint64) (claimable []uint64, err error) {
	trial := v.contract.Claim(numbers)
	trial.Gas = fmt.Sprintf("%#x", evm.MaxEstimate)
	closed, err := readList(ctx, v, trial, len(numbers), (*evm.Reader).Bool)
	for i := range closed {
		if closed[i] {
			claimable = append(claimable, numbers[i])
		}
	}
	return claimable, err
}

// Committee reads the signers.
func (v *View) Committee(ctx context.Context) (Committee, error) {
	r := v.read(ctx, v.contract.call("committee()"))
	threshold := uint8(r.Uint())
	signers := evm.ReadList(r, func(r *evm.Reader) Signer { return Signer{r.Address(), r.Bool(), r.Address()} })
	return Committee{threshold, signers}, r.Err()
}

// Tokens reads what an address holds of the token, and how much of that the contract may take.
func (v *View) Tokens(ctx context.Context, holder unit.Address) (balance, allowance unit.Micros, err error) {
	r := v.read(ctx, evm.Call{To: &v.Token, Data: evm.Calldata("balanceOf(address)", evm.Address(holder))})
	if balance = r.Money(); r.Err() != nil {
		return 0, 0, r.Err()
	}
	r = v.read(ctx, evm.Call{To: &v.Token, Data: evm.Calldata("allowance(address,address)", evm.Address(holder), evm.Address(v.contract.Address))})
	allowance = r.Money()
	return balance, allowance, r.Err()
}

func (v *View) read(ctx context.Context, call evm.Call) *evm.Reader {
	if v.isFinal {
		return v.contract.Node.ReadTwice(ctx, v.Block, call)
	}
	return v.contract.Node.Read(ctx, v.Block, call)
}

func readTime(r *evm.Reader) time.Time { return time.Unix(int64(r.Uint()), 0) }

func readList[T any](ctx context.Context, v *View, call evm.Call, count int, read func(*evm.Reader) T) ([]T, error) {
	r := v.read(ctx, call)
	items := evm.ReadList(r, read)
	if r.Err() != nil {
		return nil, r.Err()
	}
	if len(items) != count {
		return nil, fmt.Errorf("the EVM node gave %d records for %d", len(items), count)
	}
	return items, nil
}

// readRange pages through a function of a first place and a count, up to but not including end.
func readRange[T any](ctx context.Context, v *View, function string, first, end uint64, read func(*evm.Reader) T) (list []T, err error) {
	for ; first < end; first += page {
		count := min(page, end-first)
		items, err := readList(ctx, v, v.contract.call(function, evm.Uint(first), evm.Uint(count)), int(count), read)
		if err != nil {
			return nil, err
		}
		list = append(list, items...)
	}
	return list, nil
}
