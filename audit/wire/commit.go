package wire

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// Proof ties a block's header to the validators' signatures.
type Proof struct{ SignedHeader, Header, CertificateHash []byte }

// Block is what a good Proof shows. An empty one has only the first three fields.
type Block struct {
	Height         int64
	Hash, Previous string // CometBFT's, of this block and the one before

	Empty, Reset, CancelOnly       bool
	Time                           int64
	Parent, Ledger                 string
	body                           []byte // its hash
	Fills, Withdrawals, Statements List
	BookOrders, BookDigest         int64
}

// A Verifier checks proofs against a genesis. It is safe for concurrent use.
type Verifier struct {
	chain   string
	members map[string]member   // by address
	keys    []ed25519.PublicKey // in the order of the genesis
	power   int64
	good    sync.Map // the hashes of the votes that it has verified
}

type member struct {
	key   ed25519.PublicKey
	power int64
}

// NewVerifier trusts the validators of g.
func NewVerifier(g *Genesis) (*Verifier, error) {
	v := &Verifier{chain: g.ChainID, members: map[string]member{}}
	for _, validator := range g.Validators {
		key, err := hex.DecodeString(validator.Key)
		if err != nil || len(key) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("%q is no key", validator.Key)
		}
		v.members[string(hash(key)[:20])] = member{key, validator.Power}
		v.keys, v.power = append(v.keys, key), v.power+validator.Power
	}
	return v, nil
}

// Verify follows steps 1 and 2 of docs/protocol.md#proofs.
func (v *Verifier) Verify(p Proof) (*Block, error) {
	signed := parseMessage(p.SignedHeader)
	header, commit := parseMessage(signed.bytes(1)), parseMessage(signed.bytes(2))
	id := parseMessage(commit.bytes(3)).bytes(1)
	ofThisHeader := header.number(3) == commit.number(1) && bytes.Equal(id, headerHash(header))
	if string(header.bytes(2)) != v.chain || !ofThisHeader {
		return nil, errors.New("the commit is not of this header on this chain")
	}
	if power := v.votes(commit); 3*power <= 2*v.power {
		return nil, fmt.Errorf("only %d of %d signed", power, v.power)
	}
	return readBlock(p)
}

// readBlock follows step 2 alone. What it gives is true if a block with that Hash was committed.
func readBlock(p Proof) (*Block, error) {
	header := parseMessage(parseMessage(p.SignedHeader).bytes(1))
	b := &Block{
		Height: header.number(3), Empty: len(p.Header) == 0,
		Hash:     hex.EncodeToString(headerHash(header)),
		Previous: hex.EncodeToString(parseMessage(header.bytes(5)).bytes(1)),
	}
	dataHash := hash()
	if !b.Empty {
		if err := b.decode(p.Header); err != nil {
			return nil, err
		}
		dataHash = merkleRoot(hash(p.Header), b.body, p.CertificateHash)
	}
	if !bytes.Equal(dataHash, header.bytes(7)) {
		return nil, errors.New("the header is not the one that was signed")
	}
	return b, nil
}

// Has reports whether those are the block's transactions, as far as its body.
func (b *Block) Has(txs [][]byte) bool {
	return b.Empty && len(txs) == 0 || len(txs) == 3 && bytes.Equal(hash(txs[1]), b.body)
}

func (b *Block) decode(header []byte) error {
	r := reader{rest: header}
	if r.uint() != b.Height {
		return errors.New("the header is of another height")
	}
	b.Time = r.int()
	switch kind := r.uint(); kind {
	case 0:
	case 1:
		b.Reset = true
	case 2:
		b.CancelOnly = true
	default:
		return fmt.Errorf("the header is of the unknown kind %d", kind)
	}
	b.Parent, b.body, b.Ledger = hex.EncodeToString(r.take(32)), r.take(32), hex.EncodeToString(r.take(32))
	for _, list := range []*List{&b.Fills, &b.Withdrawals, &b.Statements} {
		list.root, list.Count = r.take(32), r.uint()
	}
	b.BookOrders, b.BookDigest = r.uint(), r.uint()
	return r.end()
}

func headerHash(header message) []byte {
	items := make([][]byte, 14)
	for i := range items {
		switch n := int64(i + 1); {
		case n == 1 || n == 4 || n == 5:
			items[i] = header.bytes(n)
		case n == 3:
			items[i] = putUint([]byte{1 << 3}, header.number(n))
		case len(header.bytes(n)) > 0:
			items[i] = field(1, header.bytes(n))
		}
	}
	return merkleRoot(items...)
}

// votes adds up the power of the different validators whose votes for the block are good.
func (v *Verifier) votes(commit message) (power int64) {
	const precommit = 2
	start := append(step(precommit, commit.number(1), commit.number(2)), field(4, commit.bytes(3))...)
	counted := map[string]bool{}
	for _, raw := range commit[4] {
		vote := parseMessage(raw)
		address := string(vote.bytes(2))
		m, known := v.members[address]
		if vote.number(1) != 2 || !known || counted[address] {
			continue
		}
		content := slices.Concat(start, field(5, vote.bytes(3)), field(6, []byte(v.chain)))
		if v.signedBy(m.key, putBytes(nil, content), vote.bytes(4)) {
			counted[address], power = true, power+m.power
		}
	}
	return power
}

func (v *Verifier) signedBy(key, content, signature []byte) bool {
	name := string(hash(key, content, signature))
	_, good := v.good.Load(name)
	if !good && ed25519.Verify(key, content, signature) {
		v.good.Store(name, nil)
		return true
	}
	return good
}

// A message is protobuf's fields by number. What cannot be read is left out, and so fails a hash or a signature.
type message map[int64][][]byte

func parseMessage(b []byte) message {
	m := message{}
	for r := (reader{rest: b}); len(r.rest) > 0; {
		switch tag := r.uint(); tag & 7 {
		case 0:
			m[tag>>3] = append(m[tag>>3], putUint(nil, r.uint()))
		case 2:
			m[tag>>3] = append(m[tag>>3], r.take(r.uint()))
		default:
			return m
		}
	}
	return m
}

func (m message) bytes(field int64) []byte {
	if values := m[field]; len(values) > 0 {
		return values[len(values)-1]
	}
	return nil
}

func (m message) number(field int64) int64 {
	return (&reader{rest: m.bytes(field)}).uint()
}
