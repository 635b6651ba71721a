package signature

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A weight is weightBytes long, less its top bit, which leaves room for a carry when it is written in
	// signed digits. So the chance that a batch with a bad signature passes is 2^-127.
	weightBytes = 16

	// groupSize is how many signatures are summed at a time in the search for a bad one.
	groupSize = 64
)

// Batch checks many signatures at a fraction of the cost of checking each. The
// zero Batch is empty. It belongs to one goroutine.
//
// A signature (R, s) by key A is good if 8(R + kA - sB) is zero, where k hashes
// R, A and the message. A batch tests one sum of these, each with a random
// weight. The curve library has such a batch too, but gives every signature its
// own term in A, the dearer of the two. Here a key has one term however often
// it signs, and busy traders sign most of what there is.
type Batch struct {
	Memory *Memory // optional
	*sum           // nil while the batch is empty
}

// A scheme says how a signature is checked.
type scheme uint8

const (
	judgedByCaller scheme = iota
	ed25519Scheme
	walletScheme
)

// An equation is one signature's place in a batch.
type equation struct {
	scheme      scheme
	vouched     bool        // it was found good
	fingerprint fingerprint // if the batch has a Memory

	// The rest is for ed25519 alone. The scalars s and k are set by parse.
	key       unit.Key
	signature Signature
	challenge [sha512.Size]byte
	s, k      edwards25519.Scalar
}

func (c *equation) r() [32]byte { return [32]byte(c.signature[:32]) }

// A sum is a batch's equations and the memory for adding them up.
type sum struct {
	equations []equation
	open      []*equation // those that have yet to be checked
	wallets   walletClaims

	terms terms
	index map[unit.Key]int // of terms.inKeys
	bytes []byte
}

var spareSums = sync.Pool{New: func() any { return &sum{index: map[unit.Key]int{}} }}

// Add queues a signature. It does not keep message.
func (b *Batch) Add(key unit.Key, message []byte, sig Signature) {
	c := b.next(ed25519Scheme)
	c.key = key
	c.signature = sig
	b.bytes = append(append(append(b.bytes[:0], sig[:32]...), key[:]...), message...)
	c.challenge = sha512.Sum512(b.bytes)
	if b.Memory != nil {
		c.fingerprint = fingerprintOf(&c.challenge, &sig)
	}
}

// AddVerdict gives a place in the batch to a signature that the caller has judged already.
func (b *Batch) AddVerdict(good bool) { b.next(judgedByCaller).vouched = good }

func (b *Batch) next(scheme scheme) *equation {
	if b.sum == nil {
		b.sum = spareSums.Get().(*sum)
	}
	b.equations = append(b.equations, equation{scheme: scheme})
	return &b.equations[len(b.equations)-1]
}

// Len is the number of signatures queued.
func (b *Batch) Len() int {
	if b.sum == nil {
		return 0
	}
	return len(b.equations)
}

// Verify reports whether all are good, and which are, in the order added.
// It leaves the batch empty.
func (b *Batch) Verify() (all bool, each []bool) {
	if b.sum == nil {
		return true, nil
	}
	if b.Memory != nil {
		b.Memory.recall(b.equations)
	}
	b.checkWallets()
	b.vouchForTheGood(b.parseOpen())
	if b.Memory != nil {
		b.Memory.keep(b.equations)
	}
	each = make([]bool, len(b.equations))
	for i := range b.equations {
		each[i] = b.equations[i].vouched
	}
	b.equations = b.equations[:0]
	spareSums.Put(b.sum)
	b.sum = nil
	return !slices.Contains(each, false), each
}

// parseOpen returns the ed25519 signatures that are well formed and have yet to be checked.
func (s *sum) parseOpen() []*equation {
	s.open = s.open[:0]
	for i := range s.equations {
		c := &s.equations[i]
		if c.scheme != ed25519Scheme || c.vouched {
			continue
		}
		isWellFormed := c.parse()
		if isWellFormed {
			s.open = append(s.open, c)
		}
	}
	return s.open
}

// parse follows ZIP-215, under which s must be reduced. The two points are decoded later.
func (c *equation) parse() bool {
	if _, err := c.s.SetCanonicalBytes(c.signature[32:]); err != nil {
		return false
	}
	_, err := c.k.SetUniformBytes(c.challenge[:])
	return err == nil
}

// vouchForTheGood marks the equations that hold.
//
// A sum that fails says nothing about which signature is bad. So it is split into
// small groups, and a group that fails is checked one by one. Only that last
// check, which is the curve library's, ever refuses a signature.
func (s *sum) vouchForTheGood(equations []*equation) {
	switch {
	case len(equations) > 1 && s.isZero(equations):
		for _, c := range equations {
			c.vouched = true
		}
	case len(equations) > groupSize:
		for group := range slices.Chunk(equations, groupSize) {
			s.vouchForTheGood(group)
		}
	default:
		for _, c := range equations {
			c.vouched = c.holds()
		}
	}
}

// isZero reports whether all the equations hold.
func (s *sum) isZero(equations []*equation) bool {
	s.terms.inR = s.terms.inR[:0]
	s.terms.inKeys = s.terms.inKeys[:0]
	clear(s.index)

	// The weights are drawn only now. Whoever knew them in advance could make errors cancel.
	size := weightBytes * len(equations)
	s.bytes = slices.Grow(s.bytes[:0], size)[:size]
	rand.Read(s.bytes) // never fails

	base := term{point: *curve.ED25519_BASEPOINT_COMPRESSED}
	for i, c := range equations {
		weight := weightFrom(s.bytes[i*weightBytes:])
		s.terms.inR = append(s.terms.inR, term{point: c.r(), weight: weight})
		key := s.termOf(c.key)
		key.weight.MultiplyAdd(&weight, &c.k, &key.weight)
		base.weight.MultiplyAdd(&weight, &c.s, &base.weight)
	}
	base.weight.Negate(&base.weight)
	s.terms.inKeys = append(s.terms.inKeys, base)
	return s.terms.haveSmallOrder()
}

func weightFrom(random []byte) (weight edwards25519.Scalar) {
	var bits [32]byte
	copy(bits[:weightBytes], random)
	bits[weightBytes-1] &= 0x7f
	if _, err := weight.SetCanonicalBytes(bits[:]); err != nil {
		panic(err) // the number is far below the order of the group
	}
	return weight
}

// termOf finds or starts a key's one term.
func (s *sum) termOf(key unit.Key) *term {
	i, known := s.index[key]
	if !known {
		i = len(s.terms.inKeys)
		s.index[key] = i
		s.terms.inKeys = append(s.terms.inKeys, term{point: key})
	}
	return &s.terms.inKeys[i]
}

// holds checks one equation alone.
func (c *equation) holds() bool {
	key := pointOf(c.key)
	r := decodePoint(c.r())
	if key == nil || r == nil {
		return false
	}
	var negated, difference curve.EdwardsPoint
	k, s := forLibrary(&c.k), forLibrary(&c.s)
	return difference.TripleScalarMulBasepointVartime(k, negated.Neg(key), s, r).IsSmallOrder()
}
