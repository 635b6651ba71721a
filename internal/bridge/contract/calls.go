package contract

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// MinDepositBase is the least that a contract takes. It leaves room for every withdrawal, and for deposits that custodians number by hand.
const MinDepositBase = 1_000_000_000_000

// NewDepositBase is the base for a contract that is deployed after a block: it grows by a million each second. The ledger credits
// each number once, whichever contract gave it, and an earlier contract would need that many deposits to reach this one's.
func NewDepositBase(after *evm.Block) uint64 { return MinDepositBase + after.Time.Uint64()*1_000_000 }

// ErrWrongContract means that a contract is not the one that was meant.
var ErrWrongContract = errors.New("wrong_contract")

func (c Contract) call(function string, arguments ...evm.Value) evm.Call {
	return evm.Call{To: &c.Address, Data: evm.Calldata(function, arguments...)}
}

// Approve lets the contract take an amount of the caller's tokens.
func (v *View) Approve(amount unit.Micros) evm.Call {
	return evm.Call{To: &v.Token, Data: evm.Calldata("approve(address,uint256)", evm.Address(v.contract.Address), evm.Uint(amount))}
}

// Deposit pays in for a Halyard account.
func (c Contract) Deposit(account unit.Address, amount unit.Micros) evm.Call {
	return c.call("deposit(address,uint64)", evm.Address(account), evm.Uint(amount))
}

// DepositNumber is the number that a transaction's deposit has in its block, or 0. A reorganisation can change it.
func (c Contract) DepositNumber(r *evm.Receipt) uint64 {
	event := hashOf("Deposited(uint64,address,address,uint64)")
	for _, log := range r.Logs {
		if log.Address == c.Address && len(log.Topics) > 1 && bytes.Equal(log.Topics[0], evm.Encode(event)) && len(log.Topics[1]) == 32 {
			return binary.BigEndian.Uint64(log.Topics[1][24:])
		}
	}
	return 0
}

// Claim pays or returns those of the payments that are due.
func (c Contract) Claim(numbers []uint64) evm.Call {
	return c.call(claimFunction, evm.List(numbers, evm.Uint))
}

// Lock stops the contract. A hot key must send it.
func (c Contract) Lock() evm.Call {
	call := c.call("lock()")
	call.Urgent = true
	return call
}

const (
	claimFunction = "claim(uint64[])"
	postFunction  = "post(((address,address,uint64)[],bool[]),(uint8,uint8,bytes32,bytes32)[])"
)

// IsRoutine reports whether a call's data is that of a batch or a claim, which programs make again if it is lost.
func IsRoutine(data evm.Data) bool {
	return bytes.HasPrefix(data, evm.Calldata(postFunction)) || bytes.HasPrefix(data, evm.Calldata(claimFunction))
}

// A Withdrawal is what a batch says of one. To is zero if its destination is no address.
type Withdrawal struct {
	Account, To unit.Address
	Amount      unit.Micros
}

// A Batch continues the withdrawals after LastWithdrawal, and the deposits after LastSettled.
type Batch struct {
	Era, LastWithdrawal, LastSettled uint64
	Withdrawals                      []Withdrawal
	Refunds                          []bool
}

func (b *Batch) value() evm.Value {
	withdrawal := func(w Withdrawal) evm.Value {
		return evm.Tuple(evm.Address(w.Account), evm.Address(w.To), evm.Uint(w.Amount))
	}
	return evm.Tuple(evm.List(b.Withdrawals, withdrawal), evm.List(b.Refunds, evm.Bool))
}

// BatchDigest is what the hot keys sign.
func (c Contract) BatchDigest(b *Batch) [32]byte {
	return c.digest(hashOf("Batch(uint64 era,uint64 lastWithdrawal,uint64 lastSettled,bytes32 contents)"),
		evm.Uint(b.Era), evm.Uint(b.LastWithdrawal), evm.Uint(b.LastSettled), hashOf(evm.Encode(b.value())))
}

// Post queues a batch's payments.
func (c Contract) Post(b *Batch, q Quorum) evm.Call {
	return c.call(postFunction, b.value(), q.value())
}

// An Order is what the cold keys decide. It is good only in its Era, and until its Deadline.
type Order struct {
	Era             uint64      `json:"era,string"`
	KeepWithdrawals uint64      `json:"keep_withdrawals,string"`
	KeepSettled     uint64      `json:"keep_settled,string"`
	Cap             unit.Micros `json:"cap"`
	Locked          bool        `json:"locked"`
	Deadline        time.Time   `json:"deadline"`
	Committee       Committee   `json:"committee"`
}

// KeepAll, in an Order, voids nothing.
const KeepAll = 1<<64 - 1

// IsInForce reports whether a view of a later era has o's lock and cap, and none of the batches that o voids.
func (o *Order) IsInForce(v *View) bool {
	hasNothingToVoid := v.LastWithdrawal <= o.KeepWithdrawals && v.LastSettled <= o.KeepSettled
	isEraOfOrder := v.Era == o.Era+1 && !v.Locked // so later batches may have been posted
	return v.Cap == o.Cap && v.Locked == o.Locked && (hasNothingToVoid || isEraOfOrder)
}

func (o *Order) value() evm.Value {
	return evm.Tuple(evm.Uint(o.KeepWithdrawals), evm.Uint(o.KeepSettled), evm.Uint(o.Cap), evm.Bool(o.Locked),
		evm.Uint(o.Deadline.Unix()), evm.Uint(o.Committee.Threshold), o.Committee.signers())
}

// OrderDigest is what the cold keys sign.
func (c Contract) OrderDigest(o *Order) [32]byte {
	return c.digest(hashOf("Order(uint64 era,bytes32 contents)"), evm.Uint(o.Era), hashOf(evm.Encode(o.value())))
}

// Govern carries out an order.
func (c Contract) Govern(o *Order, q Quorum) evm.Call {
	const function = "govern((uint64,uint64,uint64,bool,uint64,uint8,(address,bool,address)[]),(uint8,uint8,bytes32,bytes32)[])"
	return c.call(function, o.value(), q.value())
}

// digest is EIP-712's, of a struct's type and members.
func (c Contract) digest(members ...evm.Value) [32]byte {
	domain := evm.Encode(hashOf("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)"),
		hashOf("HalyardBridge"), hashOf("1"), evm.Uint(c.ChainID), evm.Address(c.Address))
	return signature.Keccak(append([]byte{0x19, 0x01}, evm.Encode(hashOf(domain), hashOf(evm.Encode(members...)))...))
}

func hashOf[T string | []byte](content T) evm.Value {
	hash := signature.Keccak([]byte(content))
	return evm.Word(hash[:])
}

// Deployment creates a bridge from the file of its compiled code.
func Deployment(codeFile string, t Terms, committee Committee) (evm.Call, error) {
	return creation(codeFile, constructorArguments(t, committee))
}

func constructorArguments(t Terms, committee Committee) []evm.Value {
	terms := evm.Tuple(evm.Address(t.Token), evm.Word(t.Network[:]), evm.Uint(t.MinDeposit), evm.Uint(t.DisputePeriod/time.Second),
		evm.Uint(t.Cap), evm.Uint(t.LastWithdrawal), evm.Uint(t.DepositBase))
	return []evm.Value{terms, evm.Uint(committee.Threshold), committee.signers()}
}

func creation(codeFile string, arguments []evm.Value) (evm.Call, error) {
	text, err := os.ReadFile(codeFile)
	if err != nil {
		return evm.Call{}, fmt.Errorf("%w (make contracts compiles it)", err)
	}
	var code evm.Data
	if err := code.UnmarshalText(bytes.TrimSpace(text)); err != nil || len(code) == 0 {
		return evm.Call{}, fmt.Errorf("%s is not compiled code in hex", codeFile)
	}
	return evm.Call{Data: slices.Concat(code, evm.Encode(arguments...))}, nil
}

// Deploy is Create for a bridge.
func Deploy(ctx context.Context, s *evm.Sender, codeFile string, t Terms, committee Committee) (Contract, error) {
	address, err := Create(ctx, s, codeFile, constructorArguments(t, committee)...)
	return Contract{Node: s.Node, ChainID: s.ChainID, Address: address}, err
}

// Create deploys any compiled code on a local chain. It does not wait for finality.
func Create(ctx context.Context, s *evm.Sender, codeFile string, arguments ...evm.Value) (unit.Address, error) {
	call, err := creation(codeFile, arguments)
	if err != nil {
		return unit.Address{}, err
	}
	receipt, err := s.Send(ctx, call)
	if err != nil {
		return unit.Address{}, Explain(err)
	}
	return receipt.Contract, nil
}

// reasons puts the contract's errors into words.
var reasons = map[string]string{
	"BadTerms()":         "a term is out of range: the cap must be at least the least deposit, the dispute period from 1 s to 30 days, and the withdrawals paid a real count",
	"IsLocked()":         "the bridge is locked until its cold keys unlock it",
	"BadAccount()":       "the account is the zero address",
	"BadAmount()":        "the amount is below the least deposit or above the cap",
	"Expired()":          "the order's deadline has passed",
	"OddToken()":         "the token must have six decimals, and move exactly the amount asked",
	"BadSigners()":       "the threshold must be a majority of at most 128 signers, and no key may appear twice",
	"TooFewSignatures()": "too few have signed",
	"BadSignature()":     "a signature is of another era, contents or signer",
	"NotALocker()":       "the key is not a hot key that may lock",
}

// Explain adds the contract's reason to the error of a call that reverted.
func Explain(err error) error {
	if refused, ok := errors.AsType[*evm.Error](err); ok {
		for name, reason := range reasons {
			if bytes.Contains(refused.Data, []byte(evm.Data(evm.Calldata(name)).String())) {
				return fmt.Errorf("the contract refuses: %s", reason)
			}
		}
	}
	return err
}
