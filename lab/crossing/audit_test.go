package crossing

import (
	"encoding/binary"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The audit compares the chain's logs, which no program reads, with every block of the ledger.

type event struct {
	Address     unit.Address
	Topics      []evm.Data
	Data        evm.Data
	Transaction string `json:"transactionHash"`
}

func (e *event) is(name string) bool { return [32]byte(e.Topics[0]) == signature.Keccak([]byte(name)) }

func (e *event) number(i int) uint64        { return binary.BigEndian.Uint64(e.Topics[i][24:]) }
func (e *event) address(i int) unit.Address { return unit.Address(e.Topics[i][12:]) }
func (e *event) amount() unit.Micros        { return unit.Micros(binary.BigEndian.Uint64(e.Data[24:])) }

// readLedger returns every credit and every withdrawal.
func (s *storm) readLedger() (map[uint64]payment, map[uint64]client.Withdrawal) {
	head, err := s.ledger.Head(s.Context())
	must(s.T, err)
	credits, withdrawals := map[uint64]payment{}, map[uint64]client.Withdrawal{}
	for height := unit.Height(1); height <= head.Height; height++ {
		actions, err := s.ledger.AccountActions(s.Context(), height)
		must(s.T, err)
		for _, x := range actions {
			a := x.Action.Account
			if x.Action.Kind == envelope.Withdraw {
				// Withdrawals are numbered in the order of their blocks' actions.
				w := client.Withdrawal{}
				w.Account, w.Amount, w.Destination = x.Account, a.Amount, a.Destination
				withdrawals[uint64(len(withdrawals)+1)] = w
			} else if _, twice := credits[a.Number]; twice {
				s.Errorf("deposit %d was credited twice", a.Number)
			} else {
				credits[a.Number] = payment{a.Address, a.Amount}
			}
		}
	}
	return credits, withdrawals
}

// audit requires that each deposit and withdrawal, of which there are at least so many, ended just once and in the
// right place, and that after every transaction the contract held exactly what it owed.
func (s *storm) audit(least int) {
	v := s.view()
	credits, withdrawals := s.readLedger()
	var events []event
	must(s.T, s.chain.Node.Do(s.Context(), &events, "eth_getLogs", map[string]any{"fromBlock": "0x0", "toBlock": "latest"}))

	type owed struct {
		to, account unit.Address
		amount      unit.Micros
	}
	debts := map[uint64]owed{}
	for number, w := range withdrawals {
		to, _ := unit.ParseAddress(w.Destination)
		debts[number] = owed{to, w.Account, w.Amount}
	}
	var held, due unit.Micros
	var paidIn, refunds, returns int
	var lastOut, lastReturn payment
	for i, e := range events {
		switch {
		case e.is("Transfer(address,address,uint256)") && e.address(2) == s.contract.Address:
			held += e.amount()
		case e.is("Transfer(address,address,uint256)") && e.address(1) == s.contract.Address:
			held -= e.amount()
			lastOut = payment{e.address(2), e.amount()}
		case e.is("Deposited(uint64,address,address,uint64)"):
			number, deposit := e.number(1), payment{e.address(2), e.amount()}
			if e.address(3) == (unit.Address{}) {
				lastReturn = deposit
			} else {
				due += deposit.amount
				paidIn++
			}
			if credit := credits[number]; credit == (payment{bridge.RefundAccount, deposit.amount}) && deposit.amount < s.genesis.Rules.MinDeposit {
				debts[number] = owed{e.address(3), deposit.account, deposit.amount}
				refunds++
			} else if credit != deposit {
				s.Errorf("deposit %d is %v, and was credited as %v", number, deposit, credit)
			}
			delete(credits, number)
		case e.is("Paid(uint64,address,uint64)"):
			debt, isOwed := debts[e.number(1)]
			if !isOwed || lastOut != (payment{debt.to, debt.amount}) {
				s.Errorf("payment %d moved %v, and what was owed is %v", e.number(1), lastOut, debt)
			}
			due -= debt.amount
			delete(debts, e.number(1))
		case e.is("Returned(uint64,uint64)"):
			debt, isOwed := debts[e.number(1)]
			if unpayable := debt.to == (unit.Address{}) || debt.to == s.blocked; !isOwed || !unpayable || lastReturn != (payment{debt.account, debt.amount}) {
				s.Errorf("payment %d was returned as %v, and what was owed is %v", e.number(1), lastReturn, debt)
			}
			returns++
			delete(debts, e.number(1))
		}
		if isLast := i+1 == len(events) || events[i+1].Transaction != e.Transaction; isLast && held != due {
			s.Fatalf("after transaction %s the contract holds %v and owes %v", e.Transaction, held, due)
		}
	}
	delete(credits, v.DepositBase) // it opened the refund account
	if len(debts) > 0 || len(credits) > 0 {
		s.Errorf("%d payments were never made, and %d credits have no deposit", len(debts), len(credits))
	}
	var accounts unit.Micros
	for _, c := range s.clients {
		accounts += s.equity(c.Account())
	}
	if v.Balance != accounts || v.Balance != held || v.Locked {
		s.Errorf("the contract holds %v, and the accounts have %v; locked: %t", v.Balance, accounts, v.Locked)
	}
	s.Logf("%d deposits, of which %d were refunded; %d withdrawals, of which %d were returned", paidIn, refunds, len(withdrawals), returns)
	if paidIn < least || len(withdrawals) < least || refunds == 0 || returns == 0 {
		s.Error("that is too few")
	}
}
