package signature

import (
	"slices"
	"testing"
)

func TestAMemoryChangesNoVerdict(t *testing.T) {
	batch := Batch{Memory: new(Memory)}
	claims := slices.Concat([]claim{honest(1), honest(2)}, zip215Claims(), invalidClaims())
	for range 3 { // a bad one must not be remembered for the company that it kept
		checkBatch(t, &batch, claims)
	}
	good := honest(1)
	for bit := range 8 * (len(good.key) + len(good.sig) + len(good.message)) {
		all := slices.Concat(good.key[:], good.sig[:], good.message)
		all[bit/8] ^= 1 << (bit % 8)
		c := claim{name: "one bit from a remembered signature"}
		c.message = all[copy(c.key[:], all)+copy(c.sig[:], all[len(c.key):]):]
		checkBatch(t, &batch, []claim{good, c})
	}
}

func TestARememberedSignatureIsNotCheckedAgain(t *testing.T) {
	batch, c := Batch{Memory: new(Memory)}, honest(1)
	for _, want := range []bool{true, false} {
		batch.Add(c.key, c.message, c.sig)
		sum := batch.sum
		if ok, _ := batch.Verify(); !ok {
			t.Error("a good signature failed")
		}
		if checked := len(sum.open) == 1; checked != want {
			t.Errorf("it was checked: %v, want %v", checked, want)
		}
	}
}

// A signature that was added before the batch had a Memory has no fingerprint. Nor has an empty slot.
func TestAnEmptySlotVouchesForNothing(t *testing.T) {
	var batch Batch
	forged := honest(1)
	batch.Add(forged.key, []byte("another message"), forged.sig)
	batch.AddWallet(walletKey.Address(), Keccak(nil), Recoverable{})
	batch.Memory = new(Memory)
	if _, each := batch.Verify(); each[0] || each[1] {
		t.Errorf("the verdicts on two forgeries are %v", each)
	}
}
