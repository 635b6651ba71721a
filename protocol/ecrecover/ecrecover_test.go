package ecrecover

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	decred "github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// reference recovers a signer with decred's library, which shares no arithmetic with this package.
func reference(signed *Signed) (unit.Address, bool) {
	sig := signed.Signature
	var s decred.ModNScalar
	if overflow := s.SetByteSlice(sig[32:64]); overflow || s.IsOverHalfOrder() || sig[64] > 1 {
		return unit.Address{}, false
	}
	key, _, err := ecdsa.RecoverCompact(append([]byte{27 + sig[64]}, sig[:64]...), signed.Digest[:])
	if err != nil {
		return unit.Address{}, false
	}
	return AddressOf([64]byte(key.SerializeUncompressed()[1:])), true
}

func number(hex string) *big.Int {
	n, _ := new(big.Int).SetString(hex, 16)
	return n
}

func bytesOf(n *big.Int) [32]byte { return [32]byte(n.FillBytes(make([]byte, 32))) }

func signedOf(digest, r, s [32]byte, parity byte) Signed {
	return Signed{digest, [65]byte(slices.Concat(r[:], s[:], []byte{parity}))}
}

// edges are numbers at which libraries have been known to differ.
var edges = []*big.Int{
	number("0"), number("1"), number("2"), number("5"),
	number("79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798"), // the generator's x
	number("7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0"), // the highest low s
	number("7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a1"),
	number("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd036413f"), // the highest x below the order
	number("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364140"),
	number("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141"), // the group's order
	number("fffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f"), // the field's prime
	number("ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff"),
}

// atTheEdges crosses the edges for the digest, r and s, with good and bad parities.
func atTheEdges() (all []Signed) {
	for _, digest := range edges {
		for _, r := range edges {
			for _, s := range edges {
				for _, parity := range []byte{0, 1, 2} {
					all = append(all, signedOf(bytesOf(digest), bytesOf(r), bytesOf(s), parity))
				}
			}
		}
	}
	return all
}

// craft makes the signature whose R is nonce·G and whose key is ofG·G + ofR·R.
func craft(nonce, ofG, ofR *scalar) Signed {
	var r secp256k1.G1Affine
	r.ScalarMultiplicationBase(nonce.BigInt(new(big.Int)))
	x := r.X.Bytes()
	parity := byte(r.Y.Bits()[0] & 1)
	var z, s scalar
	z.SetBytes(x[:]).Mul(&z, ofG).Neg(&z)
	s.SetBytes(x[:]).Mul(&s, ofR)
	if s.LexicographicallyLargest() {
		s.Neg(&s)
		parity ^= 1
	}
	return signedOf(z.Bytes(), x, s.Bytes(), parity)
}

// withSpecialSums are signatures whose recovery adds a point to itself, to its opposite or to
// infinity, or whose factors have digits at the ends of their ranges.
func withSpecialSums() (all []Signed) {
	var special []scalar
	for _, hex := range []string{
		"1", "2", "8", "9", "10", "100",
		"77777777777777777777777777777777", "88888888888888888888888888888888", "ffffffffffffffffffffffffffffffff",
		"5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72", // the cube root of 1 that splits scalars
		"5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd73",
		"7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0",
	} {
		n := *new(scalar).SetBigInt(number(hex))
		special = append(special, n, *new(scalar).Neg(&n))
	}
	for _, nonce := range special[:8] {
		for _, ofR := range special {
			product := *new(scalar).Mul(&nonce, &ofR)
			for _, ofG := range []scalar{{}, product, *new(scalar).Neg(&product), ofR, special[0], special[1]} {
				all = append(all, craft(&nonce, &ofG, &ofR))
			}
		}
	}
	return all
}

func randomBytes(random *rand.Rand) (b [32]byte) {
	for i := range b {
		b[i] = byte(random.Uint32())
	}
	return b
}

// atRandom are made of random bytes. About half have an R, and so are somebody's.
func atRandom(random *rand.Rand, count int) []Signed {
	all := make([]Signed, count)
	for i := range all {
		s := randomBytes(random)
		s[0] &= 0x7f
		all[i] = signedOf(randomBytes(random), randomBytes(random), s, byte(random.IntN(2)))
	}
	return all
}

func newRandom(t testing.TB) *rand.Rand {
	seed := rand.Uint64()
	t.Log("seed", seed)
	return rand.New(rand.NewPCG(seed, 0))
}

// agree requires Recover and Check to give the reference's answers.
func agree(t *testing.T, all []Signed) {
	t.Helper()
	var claims []Claim
	var verdicts []bool
	var lastSigner unit.Address
	for i := range all {
		want, wantExists := reference(&all[i])
		if got, exists := Recover(&all[i]); got != want || exists != wantExists {
			t.Fatalf("%x recovers %v, %v; want %v, %v", all[i], got, exists, want, wantExists)
		}
		signer := want
		if !wantExists {
			// It is claimed for the last key that was found, and for what the point at infinity would hash to.
			signer = lastSigner
			claims = append(claims, Claim{all[i], AddressOf([64]byte{})})
			verdicts = append(verdicts, false)
		}
		claims = append(claims, Claim{all[i], signer})
		verdicts = append(verdicts, wantExists)
		lastSigner = signer
	}
	// A few claims are repeated, so that they make a sum.
	times := 1 + smallestSum/len(claims)
	expectVerdicts(t, slices.Repeat(claims, times), slices.Repeat(verdicts, times))
}

// expectVerdicts checks twice, since the first time may be spent on learning keys.
func expectVerdicts(t *testing.T, claims []Claim, want []bool) {
	t.Helper()
	for range 2 {
		for i, got := range Check(claims) {
			if got != want[i] {
				t.Fatalf("claim %d of %d is %v: %x", i, len(claims), got, claims[i])
			}
		}
	}
}

func secretOf(trader uint64) unit.Hash { return unit.Sum(fmt.Append(nil, "trader ", trader)) }

func sign(trader uint64, digest [32]byte) Claim {
	secret := secretOf(trader)
	key := decred.PrivKeyFromBytes(secret[:])
	compact := ecdsa.SignCompact(key, digest[:], false)
	signed := Signed{digest, [65]byte(append(compact[1:], compact[0]-27))}
	return Claim{signed, AddressOf([64]byte(key.PubKey().SerializeUncompressed()[1:]))}
}

// traffic is true claims by so many traders, who are as unequally busy as in workloads/peak.toml.
func traffic(random *rand.Rand, traders uint64, count int) []Claim {
	trader := rand.NewZipf(random, 1.1, 21, traders-1)
	claims := make([]Claim, count)
	for i := range claims {
		claims[i] = sign(trader.Uint64(), randomBytes(random))
	}
	return claims
}

func TestFalseClaimsAreFoundAmongTrueOnes(t *testing.T) {
	random := newRandom(t)
	honest := traffic(random, 10, 100)
	stranger := sign(10, randomBytes(random))
	spoilers := []func(*Claim){
		func(c *Claim) { c.Digest[random.IntN(32)] ^= 1 },
		func(c *Claim) { c.Signature[random.IntN(64)] ^= 1 },
		func(c *Claim) { c.Signature[64] ^= 1 },
		func(c *Claim) { c.Signer[random.IntN(20)] ^= 1 },
		func(c *Claim) { c.Signed = stranger.Signed },
	}
	for _, size := range []int{0, 1, 2, 3, 4, 32, 33, 100} {
		for _, spoil := range spoilers {
			claims := slices.Clone(honest[:size])
			want := slices.Repeat([]bool{true}, size)
			for _, i := range random.Perm(size)[:min(size, random.IntN(4))] {
				spoil(&claims[i])
				want[i] = false
			}
			expectVerdicts(t, claims, want)
		}
	}
}

// With equal weights these two errors would cancel: one digest is too high by as much as the other is too low.
func TestErrorsThatCancelAreFound(t *testing.T) {
	claims := slices.Repeat([]Claim{sign(0, [32]byte{31: 2})}, smallestSum)
	claims[0].Digest[31]++
	claims[1].Digest[31]--
	expectVerdicts(t, claims, append([]bool{false, false}, slices.Repeat([]bool{true}, smallestSum-2)...))
}

// A key's owner can make the right side of its equation zero. That must not pass for an R that does not exist.
func TestASignatureWithNoRIsFalseWhateverItsEquationSays(t *testing.T) {
	honest := sign(0, [32]byte{})
	secret := secretOf(0)
	r := bytesOf(number("5"))
	var z scalar
	z.SetBytes(r[:]).Mul(&z, new(scalar).SetBytes(secret[:])).Neg(&z)
	crafted := Claim{signedOf(z.Bytes(), r, r, 0), honest.Signer}
	expectVerdicts(t, []Claim{honest, honest, honest, crafted}, []bool{true, true, true, false})
}

func TestAKeyDoesNotSignForItsNeighboursInTheCache(t *testing.T) {
	honest := sign(0, [32]byte{})
	forged := honest
	for n := uint64(0); forged == honest || setOf(forged.Signer) != setOf(honest.Signer); n++ {
		binary.BigEndian.PutUint64(forged.Signer[:], n)
	}
	expectVerdicts(t, []Claim{honest, honest, honest, forged}, []bool{true, true, true, false})
}

func TestRecoverAndCheckAgreeWithTheReference(t *testing.T) {
	for name, all := range map[string][]Signed{
		"at the edges":      atTheEdges(),
		"with special sums": withSpecialSums(),
		"at random":         atRandom(newRandom(t), 500),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			agree(t, all)
		})
	}
}

// The fuzzer's numbers serve twice: as a signature's own, and as the factors of its key.
func FuzzRecoverAndCheckAgreeWithTheReference(f *testing.F) {
	for _, edge := range edges {
		f.Add(edge.Bytes(), edges[4].Bytes(), edge.Bytes(), byte(0))
	}
	f.Fuzz(func(t *testing.T, first, second, third []byte, parity byte) {
		var words [3][32]byte
		var scalars [3]scalar
		for i, b := range [][]byte{first, second, third} {
			copy(words[i][max(0, 32-len(b)):], b)
			scalars[i].SetBytes(words[i][:])
		}
		agree(t, []Signed{
			signedOf(words[0], words[1], words[2], parity%3),
			craft(&scalars[0], &scalars[1], &scalars[2]),
		})
	})
}

func BenchmarkRecover(b *testing.B) {
	all := slices.DeleteFunc(atRandom(newRandom(b), 512), func(s Signed) bool {
		_, exists := Recover(&s)
		return !exists
	})
	ways := map[string]func(*Signed) (unit.Address, bool){"ours": Recover, "reference": reference}
	for name, recoverOne := range ways {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				recoverOne(&all[i%len(all)])
			}
		})
	}
}

// BenchmarkCheck has the traders of workloads/peak.toml. One operation is one claim.
func BenchmarkCheck(b *testing.B) {
	honest := traffic(newRandom(b), 20_000, 1<<13)
	Check(honest) // so that the keys are known
	spoiled := func(every int) []Claim {
		claims := slices.Clone(honest)
		for i := 0; i < len(claims); i += every {
			claims[i].Digest[0]++
		}
		return claims
	}
	run := func(what string, claims []Claim, size int) {
		b.Run(fmt.Sprintf("%s/%d", what, size), func(b *testing.B) {
			for done := 0; done < b.N; done += size {
				Check(claims[done%len(claims):][:size])
			}
		})
	}
	for _, size := range []int{1, 4, 16, 128, 1024} {
		run("true", honest, size)
	}
	run("one false", spoiled(1024), 1024)
	run("all false", spoiled(1), 1024)
}
