package evm

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/signature"
)

func serve(t *testing.T, handler http.HandlerFunc) Node {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return Node(server.URL)
}

func TestAnAnswerNeedsAGoodStatusAndAResult(t *testing.T) {
	for body, status := range map[string]int{`{"message":"Too Many Requests"}`: 429, `{"result":"0x1"}`: 503, `{"id":1}`: 200} {
		node := serve(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, status) })
		require.Error(t, node.Do(t.Context(), nil, "eth_sendRawTransaction"), body)
	}
	node := serve(t, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, `{"result":null}`) })
	_, err := node.Number(t.Context(), "eth_getTransactionCount")
	require.Error(t, err, "null is not zero")
}

func TestARefusedSendChangesNoFee(t *testing.T) {
	var isWell atomic.Bool
	node := serve(t, func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			Method string
			Params []json.RawMessage
		}
		var raw Data
		switch _ = json.NewDecoder(r.Body).Decode(&request); {
		case request.Method == "eth_getBlockByNumber":
			io.WriteString(w, `{"result":{"baseFeePerGas":"0x100"}}`)
		case request.Method == "eth_getBalance":
			fmt.Fprintf(w, `{"result":"%#x"}`, 3*1_000_000*0x300)
		case request.Method != "eth_sendRawTransaction":
			io.WriteString(w, `{"result":"0x100"}`)
		case isWell.Load() && json.Unmarshal(request.Params[0], &raw) == nil:
			fmt.Fprintf(w, `{"result":"%#x"}`, signature.Keccak(raw))
		default:
			io.WriteString(w, `{"error":{"code":-32000,"message":"txpool is full"}}`)
		}
	})
	s := &Sender{Node: node, Key: &signature.WalletKey{1}, IsRoutine: func(Data) bool { return true }}
	offers := map[string]bool{}
	for attempt := range 10 {
		isWell.Store(attempt == 9)
		sent, err := s.Submit(t.Context(), Call{SpareGas: 1_000_000})
		require.NotErrorIs(t, err, ErrLowOnEther)
		require.Equal(t, isWell.Load(), err == nil, err)
		offers[sent.Hash.String()] = true
	}
	require.Len(t, offers, 1)
}

func TestAWantOfFundsProvesNothingAfterAnEarlierAttempt(t *testing.T) {
	for _, losesAnAnswer := range []bool{false, true} {
		var sends atomic.Int64
		node := serve(t, func(w http.ResponseWriter, r *http.Request) {
			var request struct{ Method string }
			switch _ = json.NewDecoder(r.Body).Decode(&request); {
			case request.Method == "eth_getBlockByNumber":
				io.WriteString(w, `{"result":{"baseFeePerGas":"0x100"}}`)
			case request.Method == "eth_getBalance":
				io.WriteString(w, `{"result":"0xffffffffffff"}`)
			case request.Method == "eth_getTransactionByHash":
				io.WriteString(w, `{"result":null}`)
			case request.Method != "eth_sendRawTransaction":
				io.WriteString(w, `{"result":"0x100"}`)
			case sends.Add(1) == 1 && losesAnAnswer:
				http.Error(w, "the answer is lost", http.StatusBadGateway)
			default:
				io.WriteString(w, `{"error":{"code":-32000,"message":"insufficient funds for gas * price + value"}}`)
			}
		})
		_, err := (&Sender{Node: node, Key: &signature.WalletKey{1}}).Submit(t.Context(), Call{})
		require.ErrorContains(t, err, "insufficient funds")
		require.Equal(t, losesAnAnswer, errors.Is(err, ErrInDoubt), err)
	}
}

func TestAnUrgentCallOffersAllThatItsKeyCanPayAndNoMore(t *testing.T) {
	const gwei, gas = 1e9, 200_000
	lock := &transaction{gas: gas, call: Call{Urgent: true}}
	m := market{going: fees{gwei, 2*100*gwei + gwei}, wei: 120 * gwei * gas}
	offer, err := m.offer(lock, nil)
	require.NoError(t, err)
	require.InDelta(t, 110*gwei, offer.maxFee, 10*gwei, "the base fee is 100, and the key can pay 120")

	m.wei = 1000e18
	offer, _ = m.offer(lock, nil)
	batch, _ := m.offer(&transaction{gas: gas}, &offer)
	require.Less(t, batch.maxFee, offer.maxFee, "a batch must not be able to outbid a lock")
}

func TestARateLimitIsNoRevert(t *testing.T) {
	require.False(t, IsRevert(&Error{Code: limitExceeded, Message: "limit exceeded"}))
	require.True(t, IsRevert(&Error{Code: 3, Message: "execution reverted"}))
}

func TestCommandsThatMakeTheSameCallSignDifferentTransactions(t *testing.T) {
	node := serve(t, func(w http.ResponseWriter, r *http.Request) {
		var request struct{ Method string }
		if _ = json.NewDecoder(r.Body).Decode(&request); request.Method == "eth_getBlockByNumber" {
			io.WriteString(w, `{"result":{"baseFeePerGas":"0x100"}}`)
		} else {
			io.WriteString(w, `{"result":"0x10"}`)
		}
	})
	hashes := map[string]bool{}
	for range 5 {
		sent, _ := (&Sender{Node: node, Key: &signature.WalletKey{1}}).Submit(t.Context(), Call{})
		hashes[sent.Hash.String()] = true
	}
	require.GreaterOrEqual(t, len(hashes), 4, "two may draw the same lot")
}

func TestCheapGasDoesNotShrinkTheReserveToNothing(t *testing.T) {
	var wei atomic.Uint64
	node := serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); {
		case bytes.Contains(body, []byte("eth_getBlockByNumber")):
			io.WriteString(w, `{"result":{"baseFeePerGas":"0x2faf080"}}`) // 0.05 gwei
		case bytes.Contains(body, []byte("eth_getBalance")):
			fmt.Fprintf(w, `{"result":"%#x"}`, wei.Load())
		default:
			io.WriteString(w, `{"result":"0x10000"}`)
		}
	})
	for _, c := range []struct {
		had, has uint64
		isLow    bool
	}{{1e18, 0.06e18, false}, {1e18, 0.05e18, true}, {0.02e18, 0.011e18, false}, {0.02e18, 0.01e18, true}} {
		s := &Sender{Node: node, Key: &signature.WalletKey{1}}
		var err error
		for _, balance := range []uint64{c.had, c.has} {
			wei.Store(balance)
			_, err = s.Submit(t.Context(), Call{SpareGas: 10_000_000})
		}
		require.Equal(t, c.isLow, errors.Is(err, ErrLowOnEther), "%+v: %v", c, err)
	}
}

func TestNoCallOffersMoreThanNodesTakeIfItCanHelpIt(t *testing.T) {
	const gwei, gas = 1e9, 40_000_000
	m := market{going: fees{gwei, 2*15*gwei + gwei}, baseFee: 15 * gwei, blockGas: 60_000_000, wei: 100e18}
	offer, err := m.offer(&transaction{gas: gas}, nil)
	require.NoError(t, err)
	require.Less(t, float64(offer.maxFee)*gas, 1e18, "a deployment offers less")
	require.Greater(t, offer.maxFee, m.baseFee+offer.tip)

	for _, c := range []struct {
		m    market
		most float64
	}{
		{m, maxGas},
		{market{going: fees{gwei, 200 * gwei}, blockGas: m.blockGas, wei: m.wei}, 5_000_000},
		{market{going: m.going, blockGas: 8_000_000, wei: m.wei}, 4_000_000},
		{market{going: fees{gwei, 10 * gwei}, blockGas: m.blockGas, wei: 0.03e18}, 2_000_000},
	} {
		_, err = c.m.offer(&transaction{gas: gas, call: Call{Divisible: true, SpareGas: 1_000_000}}, nil)
		require.InEpsilon(t, 0.9*c.most, ShareToTry(err)*gas, 0.02, err)
	}
	require.EqualValues(t, 60_000_000, m.gasLimit(55_000_000))
	require.EqualValues(t, maxGas, m.gasLimit(16_000_000))
}

func TestALockOutbidsInEachNodesWordsAndARefusedFeeIsNotInDoubt(t *testing.T) {
	for words, wantSends := range map[string]int64{
		"replacement transaction underpriced": maxBids, "could not replace existing tx": maxBids,
		"tx fee (1.08 ether) exceeds the configured cap (1.00 ether)": 1,
	} {
		var sends atomic.Int64
		node := serve(t, func(w http.ResponseWriter, r *http.Request) {
			switch body, _ := io.ReadAll(r.Body); {
			case bytes.Contains(body, []byte("eth_getBlockByNumber")):
				io.WriteString(w, `{"result":{"baseFeePerGas":"0x100"}}`)
			case bytes.Contains(body, []byte("eth_sendRawTransaction")):
				sends.Add(1)
				fmt.Fprintf(w, `{"error":{"code":-32000,"message":%q}}`, words)
			default:
				io.WriteString(w, `{"result":"0x10000"}`)
			}
		})
		_, err := (&Sender{Node: node, Key: &signature.WalletKey{1}}).Submit(t.Context(), Call{Urgent: true})
		require.Equal(t, wantSends, sends.Load(), words)
		require.Equal(t, wantSends > 1, errors.Is(err, ErrInDoubt), err)
	}
}
