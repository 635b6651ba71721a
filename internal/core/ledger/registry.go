package ledger

// The registry is the table of what few accounts have: vaults and their shares, approvals of builders, rewards and pay.
// It is empty before protocol 4, and an empty one is no part of the root.
//
// It holds its records encoded. So a reader gets a copy that it may change, and a load need not understand them.

import (
	"bytes"
	"fmt"
	"iter"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A section is the first byte of a key in the registry. Each comment gives the rest of the key.
type section byte

const (
	vaultSection      section = iota // vault
	profileSection                   // vault
	sharesSection                    // vault, holder
	holderSection                    // holder, vault
	queueSection                     // time, vault, holder
	affiliateSection                 // account
	codeSection                      // referral code
	payrollSection                   // nothing
	heldSection                      // nothing
	tabSection                       // nothing
	endedSection                     // vault
	endedPlaceSection                // a number below endedVaultsKept
	endedCountSection                // nothing
	payingSection                    // vault, while its payout has begun
	refundSection                    // its place among the refunds
)

// registryKeyLength is that of the longest key. The others are padded with zeros.
const registryKeyLength = 1 + 8 + 2*len(unit.Address{})

func (s section) key(parts ...[]byte) []byte {
	key := append(make([]byte, 0, registryKeyLength), byte(s))
	for _, part := range parts {
		key = append(key, part...)
	}
	return key[:registryKeyLength]
}

// An entry is an encoded record of the registry. It is never empty.
type entry []byte

func (e entry) AppendTo(b []byte) []byte { return append(b, e...) }

// A registry is that of a State or of a Draft.
type registry interface {
	Get(key []byte) (entry, bool)
	Range(from []byte) iter.Seq2[[]byte, entry]
}

type readable[T any] interface {
	*T
	Read(*wire.Reader)
}

// lookUp returns nil if there is no such record.
func lookUp[T any, P readable[T]](r registry, key []byte) *T {
	e, found := r.Get(key)
	if !found {
		return nil
	}
	return decodeEntry[T, P](e)
}

// decodeEntry trusts its input, since a state is used only once its root has been checked.
func decodeEntry[T any, P readable[T]](e entry) *T {
	record, r := new(T), wire.NewReader(e)
	P(record).Read(r)
	if err := r.Close(); err != nil {
		panic(fmt.Sprintf("ledger: a %T in the registry is %v", record, err))
	}
	return record
}

// entries yields the records whose keys begin with the section and prefix, and go on with from or more.
// It gives each key without that beginning.
func (s section) entries(r registry, prefix, from []byte) iter.Seq2[[]byte, entry] {
	return func(yield func([]byte, entry) bool) {
		first := s.key(prefix, from)
		start := first[:1+len(prefix)]
		for key, e := range r.Range(first) {
			if !bytes.HasPrefix(key, start) || !yield(key[len(start):], e) {
				return
			}
		}
	}
}

// withRegistry adds the registry's root to those of the other tables.
func withRegistry(roots [][32]byte, root [32]byte) [][32]byte {
	if root == [32]byte{} {
		return roots
	}
	return append(roots, root)
}
