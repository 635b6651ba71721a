package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/halyard-exchange/halyard/protocol/signature/internal/edwards8"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type claim struct {
	name    string
	key     unit.Key
	message []byte
	sig     Signature
	valid   bool
}

func unhex(s string) []byte {
	b, _ := hex.DecodeString(s)
	return b
}

func honest(n int) claim {
	key, message := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(n)}, 32)), fmt.Append(make([]byte, n%2*80), "message ", n) // of both ways of hashing
	return claim{"honest", KeyOf(key), message, Sign(key, message), true}
}

// smallOrder is every encoding of the eight points of small order: first the
// canonical ones, then the six with y >= p or with a sign on x = 0.
var smallOrder = []string{
	"0100000000000000000000000000000000000000000000000000000000000000",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0000000000000000000000000000000000000000000000000000000000000080",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
	"0100000000000000000000000000000000000000000000000000000000000080",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
}

// zip215Claims are the 196 signatures on which ed25519 libraries disagree, and
// which ZIP-215 makes valid: a key and an R of small order, and S = 0.
func zip215Claims() (claims []claim) {
	for _, key := range smallOrder {
		for _, r := range smallOrder {
			c := claim{name: "key " + key + ", R " + r, key: unit.Key(unhex(key)), message: []byte("Zcash"), valid: true}
			copy(c.sig[:], unhex(r))
			claims = append(claims, c)
		}
	}
	return claims
}

func invalidClaims() (claims []claim) {
	spoil := func(name string, change func(c *claim)) {
		c := honest(1)
		c.name, c.valid = name, false
		change(&c)
		claims = append(claims, c)
	}
	offCurve := [32]byte{2}
	spoil("another message", func(c *claim) { c.message = []byte("other") })
	spoil("another key", func(c *claim) { c.key = honest(2).key })
	spoil("a key off the curve", func(c *claim) { c.key = offCurve })
	spoil("an R off the curve", func(c *claim) { copy(c.sig[:], offCurve[:]) })
	spoil("all zeros", func(c *claim) { c.sig = Signature{} })
	spoil("S plus the group's order", func(c *claim) {
		order, _ := new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
		s := c.sig[32:]
		slices.Reverse(s)
		order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
		slices.Reverse(s)
	})
	return claims
}

// onEachProcessor runs a check with the vector instructions, if there are any, and without.
func onEachProcessor(check func()) {
	check()
	if useVectors {
		hashes := useVectorHashes
		useVectors, useVectorHashes = false, false
		defer func() { useVectors, useVectorHashes = true, hashes }()
		check()
	}
}

func checkBatch(t *testing.T, batch *Batch, claims []claim) {
	t.Helper()
	onEachProcessor(func() { checkBatchOnce(t, batch, claims) })
}

// amongHonest puts claims in a batch that is large enough for the vector instructions.
func amongHonest(claims ...claim) []claim {
	return append(slices.Repeat([]claim{honest(1)}, edwards8.FewestWorthwhile()), claims...)
}

func checkBatchOnce(t *testing.T, batch *Batch, claims []claim) {
	t.Helper()
	for _, c := range claims {
		batch.Add(c.key, c.message, c.sig)
	}
	all, each := batch.Verify()
	if want := !slices.ContainsFunc(claims, func(c claim) bool { return !c.valid }); all != want || len(each) != len(claims) {
		t.Fatalf("batch of %d: %v with %d verdicts, want %v", len(claims), all, len(each), want)
	}
	for i, c := range claims {
		if each[i] != c.valid {
			t.Errorf("%s: %v in a batch of %d", c.name, each[i], len(claims))
		}
	}
}

func TestABatchAndASingleCheckAgree(t *testing.T) {
	var batch Batch // reused throughout, so that a verdict left over would show
	edges := slices.Concat(zip215Claims(), invalidClaims())
	for _, c := range edges {
		if Verify(c.key, c.message, c.sig) != c.valid || libraryAccepts(c) != c.valid {
			t.Errorf("%s: %v alone", c.name, !c.valid)
		}
		checkBatch(t, &batch, []claim{c})
		checkBatch(t, &batch, []claim{honest(1), c, honest(2)})
		checkBatch(t, &batch, amongHonest(c))
	}
	// Large batches are summed by another algorithm.
	checkBatch(t, &batch, zip215Claims())
	checkBatch(t, &batch, edges)
	checkBatch(t, &batch, nil)
}

// libraryAccepts is the curve library's own verdict, to which a Batch is held.
func libraryAccepts(c claim) bool {
	return voi.VerifyWithOptions(c.key[:], c.message, c.sig[:], &voi.Options{Verify: voi.VerifyOptionsZIP_215})
}

// twisted signs with a point of small order added to the key and another to R.
// Only a check that clears the cofactor accepts that.
func twisted(n int, onKey, onR *curve.EdwardsPoint) claim {
	commit := func(secret *scalar.Scalar, twist *curve.EdwardsPoint) []byte {
		point := new(curve.EdwardsPoint).Mul(curve.ED25519_BASEPOINT_POINT, secret)
		return new(curve.CompressedEdwardsY).SetEdwardsPoint(point.Add(point, twist))[:]
	}
	secret, nonce := scalar.NewFromUint64(7), scalar.NewFromUint64(uint64(n))
	c := claim{name: "twisted", key: unit.Key(commit(secret, onKey)), message: []byte{byte(n)}, valid: true}
	copy(c.sig[:], commit(nonce, onR))
	hash := sha512.Sum512(slices.Concat(c.sig[:32], c.key[:], c.message))
	s, _ := scalar.NewFromBytesModOrderWide(hash[:])
	_ = s.Add(s.Mul(s, secret), nonce).ToBytes(c.sig[32:])
	return c
}

// Verify would hide a sum that wrongly fails, by checking each signature alone.
func TestGoodSignaturesSumToZeroWhenKeysRepeat(t *testing.T) {
	claims := zip215Claims()
	for n := range 64 {
		claims = append(claims, honest(n%5), twisted(n, curve.EIGHT_TORSION[n/8], curve.EIGHT_TORSION[n%8]))
	}
	for _, count := range []int{2, 40, len(claims)} {
		var batch Batch
		for _, c := range claims[len(claims)-count:] {
			if batch.Add(c.key, c.message, c.sig); !libraryAccepts(c) {
				t.Fatalf("the library refuses %s", c.name)
			}
		}
		equations := batch.parseOpen()
		if len(equations) != count {
			t.Fatalf("%d of %d good signatures are well formed", len(equations), count)
		}
		onEachProcessor(func() {
			if !batch.isZero(equations) {
				t.Errorf("%d good signatures fail as a batch; with vectors: %v", count, useVectors)
			}
		})
	}
}

func TestEveryFlippedBitIsCaughtAmongTheSameKeysSignatures(t *testing.T) {
	good := honest(1)
	for bit := range 8 * (len(good.sig) + len(good.key)) {
		c := good
		if at := bit / 8; at < len(c.sig) {
			c.sig[at] ^= 1 << (bit % 8)
		} else {
			c.key[at-len(c.sig)] ^= 1 << (bit % 8)
		}
		c.name, c.valid = fmt.Sprint("bit ", bit), false
		checkBatch(t, new(Batch), []claim{good, c, good})
		checkBatch(t, new(Batch), amongHonest(c))
	}
}

func TestAKeyNeverGetsThePointOfAnotherInItsSlot(t *testing.T) {
	owner, intruder := honest(1), honest(2)
	checkBatch(t, new(Batch), amongHonest(intruder))
	libraryKeys.slotOf(owner.key).Store(libraryKeys.slotOf(intruder.key).Load())
	vectorKeys.slotOf(owner.key).Store(vectorKeys.slotOf(intruder.key).Load())
	if libraryKeys.find(owner.key) != nil || vectorKeys.find(owner.key) != nil {
		t.Error("the owner was given the intruder's point")
	}
	checkBatch(t, new(Batch), []claim{owner, intruder})
}

func TestErrorsThatCancelOutAreCaught(t *testing.T) {
	a, b := honest(1), honest(1)
	a.sig[40]++
	b.sig[40]--
	a.valid, b.valid = false, false
	checkBatch(t, new(Batch), []claim{a, b})
	checkBatch(t, new(Batch), amongHonest(a, b))
}

func TestSigningIsThatOfRFC8032(t *testing.T) {
	key := ed25519.NewKeyFromSeed(unhex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"))
	const want = "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155" +
		"5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b"
	if got := Sign(key, nil); hex.EncodeToString(got[:]) != want {
		t.Errorf("got %x", got)
	}
}

func TestPurposeChainAndContentCannotBleedTogether(t *testing.T) {
	m := Message("ab", "cd", []byte("ef"))
	if bytes.Equal(m, Message("a", "bcd", []byte("ef"))) || bytes.Equal(m, Message("ab", "c", []byte("def"))) {
		t.Error("two different messages have the same bytes")
	}
}

func FuzzABatchAndASingleCheckAgree(f *testing.F) {
	for _, c := range slices.Concat(invalidClaims(), zip215Claims()[60:70], []claim{honest(3)}) {
		f.Add(c.key[:], c.message, c.sig[:])
	}
	f.Fuzz(func(t *testing.T, key, message, sig []byte) {
		c := claim{name: "fuzzed", message: message}
		copy(c.key[:], key)
		copy(c.sig[:], sig)
		c.valid = libraryAccepts(c)
		checkBatch(t, new(Batch), []claim{c})
		checkBatch(t, new(Batch), []claim{honest(1), c})
		checkBatch(t, new(Batch), amongHonest(c))
	})
}
