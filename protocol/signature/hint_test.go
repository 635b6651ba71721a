package signature

import (
	"math/bits"
	"slices"
	"testing"

	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

// If this fails, one of the two curve libraries has changed how it holds a
// point. Verdicts are still right, but checking is slower.
func TestARightHintGivesThePointThatTheLibraryDecodes(t *testing.T) {
	if bits.UintSize < 64 {
		t.Skip("the libraries' limbs differ")
	}
	if !hintsWork {
		t.Fatal("hints are ignored")
	}
	for n := range 256 {
		sig := honest(n).sig
		encoded := curve.CompressedEdwardsY(sig[:32])
		var got, want curve.EdwardsPoint
		if _, err := want.SetCompressedY(&encoded); err != nil || !HintFor(sig).decode(&got, &encoded) {
			t.Fatalf("signature %d: its hint was not used: %v", n, err)
		}
		if got.Add(&got, &want).Equal(want.Add(&want, &want)) != 1 { // a sum, since Equal ignores T
			t.Errorf("signature %d: the points differ", n)
		}
	}
}

// checkHinted requires c's usual verdict, both alone and in a sum.
func checkHinted(t *testing.T, c claim, hint *Hint) {
	t.Helper()
	var batch Batch
	for _, company := range [][]claim{nil, {honest(2)}} {
		batch.AddHinted(c.key, c.message, c.sig, hint)
		for _, other := range company {
			batch.Add(other.key, other.message, other.sig)
		}
		if all, each := batch.Verify(); all != c.valid || each[0] != c.valid {
			t.Errorf("%s with hint %x: %v", c.name, hint, each)
		}
	}
}

func TestNoHintChangesAVerdict(t *testing.T) {
	otherSign := honest(1)
	otherSign.sig[31] ^= 0x80
	otherSign.name, otherSign.valid = "R negated", false
	for _, c := range slices.Concat(zip215Claims(), invalidClaims(), []claim{honest(1), otherSign}) {
		hints := []*Hint{{}, {1}, HintFor(honest(1).sig), HintFor(honest(3).sig)}
		if right := HintFor(c.sig); right != nil {
			x, _ := new(field.Element).SetBytes(right[:])
			negated, highBit := Hint(x.Negate(x).Bytes()), *right
			highBit[31] ^= 0x80
			hints = append(hints, right, &negated, &highBit)
		}
		for _, hint := range hints {
			checkHinted(t, c, hint)
		}
	}
}

func FuzzNoHintChangesAVerdict(f *testing.F) {
	for _, c := range slices.Concat(invalidClaims(), zip215Claims()[56:70], []claim{honest(3)}) {
		var hint Hint
		if right := HintFor(c.sig); right != nil {
			hint = *right
		}
		f.Add(c.key[:], c.message, c.sig[:], hint[:])
	}
	f.Fuzz(func(t *testing.T, key, message, sig, hinted []byte) {
		c, hint := claim{name: "fuzzed", message: message}, new(Hint)
		copy(c.key[:], key)
		copy(c.sig[:], sig)
		copy(hint[:], hinted)
		c.valid = libraryAccepts(c)
		checkHinted(t, c, hint)
	})
}
