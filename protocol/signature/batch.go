package signature

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/halyard-exchange/halyard/protocol/sha256x16"
	"github.com/halyard-exchange/halyard/protocol/signature/internal/sha512x8"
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

	// The rest is for ed25519 alone.
	key       unit.Key
	signature Signature
	challenge [sha512.Size]byte
	hint      *Hint // may be nil
}

func (c *equation) r() [32]byte { return [32]byte(c.signature[:32]) }

func (c *equation) s() *[32]byte { return (*[32]byte)(c.signature[32:]) }

// A sum is a batch's equations and the memory for adding them up.
type sum struct {
	unhashed       sha512x8.Group      // first, so that its vectors are aligned
	unhashedPlaces [sha512x8.Width]int // in equations
	fingerprints   sha256x16.Group

	equations []equation
	open      []*equation // those that have yet to be checked
	wallets   walletClaims

	terms      terms
	index      map[unit.Key]int // of terms.inKeys
	keyWeights []productSum     // likewise
	bytes      []byte
}

var spareSums = sync.Pool{New: func() any { return &sum{index: map[unit.Key]int{}} }}

// Add queues a signature. It does not keep message.
func (b *Batch) Add(key unit.Key, message []byte, sig Signature) {
	c := b.next(ed25519Scheme)
	c.key = key
	c.signature = sig
	b.bytes = append(append(append(b.bytes[:0], sig[:32]...), key[:]...), message...)
	if !useVectorHashes || !sha512x8.Takes(len(b.bytes)) {
		c.challenge = sha512.Sum512(b.bytes)
		return
	}
	b.unhashedPlaces[b.unhashed.Len()] = len(b.equations) - 1
	if b.unhashed.Add(b.bytes); b.unhashed.Len() == sha512x8.Width {
		b.hashChallenges()
	}
}

// useVectorHashes changes no verdict. Tests clear it, to run what other processors run.
var useVectorHashes = sha512x8.Supported()

// hashChallenges sets the challenge of each equation that is waiting for it.
func (s *sum) hashChallenges() {
	if s.unhashed.Len() > 0 {
		s.unhashed.Sum(func(i int) *[sha512.Size]byte { return &s.equations[s.unhashedPlaces[i]].challenge })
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
		b.hashChallenges()
		b.takeFingerprints()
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
	s.hashChallenges()
	s.open = s.open[:0]
	for i := range s.equations {
		c := &s.equations[i]
		if c.scheme != ed25519Scheme || c.vouched {
			continue
		}
		if isReduced(c.s()) { // as ZIP-215 requires; the two points are decoded later
			s.open = append(s.open, c)
		}
	}
	return s.open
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
	s.keyWeights = s.keyWeights[:0]
	clear(s.index)

	// The weights are drawn only now. Whoever knew them in advance could make errors cancel.
	size := weightBytes * len(equations)
	s.bytes = slices.Grow(s.bytes[:0], size)[:size]
	rand.Read(s.bytes) // never fails

	var baseWeight productSum
	for i, c := range equations {
		weight := weightFrom(s.bytes[i*weightBytes:])
		inR := term{point: c.r(), hint: c.hint}
		copy(inR.weight[:], weight[:])
		s.terms.inR = append(s.terms.inR, inR)
		s.weightOf(c.key).add(&weight, c.challenge[:])
		baseWeight.add(&weight, c.s()[:])
	}
	for i := range s.keyWeights {
		s.terms.inKeys[i].weight = s.keyWeights[i].reduced()
	}
	s.terms.inKeys = append(s.terms.inKeys, term{point: minusBase, weight: baseWeight.reduced()})
	return s.terms.haveSmallOrder()
}

// minusBase encodes -B. An encoding's top bit is the sign of x.
var minusBase = func() [32]byte {
	encoding := *curve.ED25519_BASEPOINT_COMPRESSED
	encoding[31] ^= 0x80
	return encoding
}()

func weightFrom(random []byte) [weightBytes]byte {
	weight := [weightBytes]byte(random)
	weight[weightBytes-1] &= 0x7f
	return weight
}

// weightOf finds or starts a key's one term, and returns its weight so far.
func (s *sum) weightOf(key unit.Key) *productSum {
	i, known := s.index[key]
	if !known {
		i = len(s.terms.inKeys)
		s.index[key] = i
		s.terms.inKeys = append(s.terms.inKeys, term{point: key})
		s.keyWeights = append(s.keyWeights, productSum{})
	}
	return &s.keyWeights[i]
}

// holds checks one equation alone.
func (c *equation) holds() bool {
	key := pointOf(c.key)
	r := decodePoint(c.r())
	k, err := new(edwards25519.Scalar).SetUniformBytes(c.challenge[:])
	if key == nil || r == nil || err != nil {
		return false
	}
	var negated, difference curve.EdwardsPoint
	return difference.TripleScalarMulBasepointVartime(forLibrary((*[32]byte)(k.Bytes())), negated.Neg(key), forLibrary(c.s()), r).IsSmallOrder()
}
