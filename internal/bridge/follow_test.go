package bridge

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/testkit"
)

const longQueue = 20_500

// answerOfOldContract is that of one which has paid all of a long queue but its first and last withdrawals.
func answerOfOldContract(call evm.Data) evm.Data {
	var words []uint64
	for word := range slices.Chunk(call[4:], 32) {
		words = append(words, binary.BigEndian.Uint64(word[24:]))
	}
	record := func(fields ...uint64) evm.Value {
		var values []evm.Value
		for _, field := range fields {
			values = append(values, evm.Uint(field))
		}
		return evm.Tuple(values...)
	}
	switch {
	case bytes.HasPrefix(call, evm.Calldata("status()")):
		const base = contract.MinDepositBase
		return evm.Encode(record(1, 1, 1, 3600, 1, longQueue, base, 0, 0, base, base, 0, longQueue, 0, 0))
	case bytes.HasPrefix(call, evm.Calldata("queue(uint256,uint256)")):
		var numbers []uint64
		for i := range words[1] {
			numbers = append(numbers, words[0]+i+1)
		}
		return evm.Encode(evm.List(numbers, evm.Uint))
	case bytes.HasPrefix(call, evm.Calldata("payments(uint64[])")):
		return evm.Encode(evm.List(words[2:], func(number uint64) evm.Value {
			if number == 1 || number == longQueue {
				return record(1, 1, uint64(contract.Queued), 1, 1)
			}
			return record(1, 1, uint64(contract.Paid), 1, 1)
		}))
	}
	return evm.Encode(evm.Uint(uint64(1)), evm.List([]uint64{}, evm.Uint)) // the committee
}

func TestALongQueueIsReadThoughCallsKeepFailing(t *testing.T) {
	var requests atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			Method string
			Params []json.RawMessage
		}
		var call evm.Call
		switch _ = json.NewDecoder(r.Body).Decode(&request); {
		case requests.Add(1)%20 == 0:
			io.WriteString(w, `{"error":{"code":-32000,"message":"header not found"}}`)
		case request.Method == "eth_call" && json.Unmarshal(request.Params[0], &call) == nil:
			fmt.Fprintf(w, `{"result":"%v"}`, answerOfOldContract(call.Data))
		default:
			io.WriteString(w, `{"result":{"hash":"0x01","number":"0x1","timestamp":"0x1"}}`)
		}
	}))
	defer node.Close()
	for _, hasFinality := range []bool{true, false} {
		p := &program{metrics: newMetrics()}
		p.EVM.Node, p.HotKey = evm.Node(node.URL), testkit.Wallet("hot")
		var err error
		for step := 0; step < 30 && hasFinality && p.final.Load() == nil; step++ {
			err = p.followFinal(t.Context())
		}
		require.NoError(t, err)
		for step := 0; step < 30 && p.chain.Load() == nil; step++ {
			err = p.followLatest(t.Context())
		}
		require.NotNil(t, p.chain.Load(), "the guard has nothing to go by: %v", err)
		unpaid := p.chain.Load().unpaid
		require.Len(t, unpaid, 2)
		require.Equal(t, []uint64{1, longQueue}, []uint64{unpaid[0].Number, unpaid[1].Number})
	}
}
