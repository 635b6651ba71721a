package bridge

import (
	"context"
	"crypto"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A token makes ten signatures a second.
type token struct {
	crypto.Signer
	made int
}

func (t *token) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	time.Sleep(100 * time.Millisecond)
	t.made++
	return t.Signer.Sign(random, message, options)
}

// Bug 3012.
func TestASlowKeySignsEachAttestationOnceAndEveryAnswerIsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := &token{Signer: testkit.CustodianKey(0)}
		p := &program{Custodian: Custodian{Key: key}, notary: newNotary(key)}
		p.chain.Store(new(chainState))
		p.inForce.Store(&regime{terms: testkit.Genesis(1, 1)})
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go p.notary.work(ctx, func(err error) { t.Error(err) })
		var numbers []uint64
		for number := uint64(1); number <= depositsPerRound; number++ {
			numbers = append(numbers, number)
			p.deposits.add([]contract.Deposit{{Number: number, Amount: unit.USD}}, true)
			p.deposits.edit(number, func(d *deposit) { d.clearance = cleared })
		}

		for signed := 0; signed < len(numbers); time.Sleep(peerTimeout) {
			before, began := signed, time.Now()
			answer, err := p.attest(numbers)
			require.NoError(t, err)
			require.Less(t, time.Since(began), peerTimeout)
			for signed < len(numbers) && answer.Attestations[signed].Credit != nil {
				signed++
			}
			require.Greater(t, signed, before)
		}
		synctest.Wait()
		require.Equal(t, len(numbers), key.made)
	})
}
