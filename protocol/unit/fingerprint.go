package unit

import "encoding/hex"

// A Fingerprint is the first eight bytes of the SHA-256 of an envelope. All of an
// account's keys share its IDs, so an outcome needs both an ID and a fingerprint
// to say which action it is of. The zero Fingerprint names no envelope.
//
// Eight bytes are enough because the hash covers the signature. A thief cannot
// start to search for a match until it has seen the envelope, and the search is
// useless once a block has taken that envelope.
type Fingerprint [8]byte

// FingerprintOf hashes an envelope's encoding.
func FingerprintOf(envelope []byte) Fingerprint {
	hash := Sum(envelope)
	return Fingerprint(hash[:])
}

// IsZero reports whether f names no envelope.
func (f Fingerprint) IsZero() bool { return f == Fingerprint{} }

// String is f in hex, or empty if f is zero.
func (f Fingerprint) String() string {
	if f.IsZero() {
		return ""
	}
	return hex.EncodeToString(f[:])
}
