package signrecord

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrOtherVersion says that a record was written by a later release. It is not lost, and must not be replaced.
var ErrOtherVersion = errors.New("other_format")

// fileVersion is that of the layout in pages.go. A file of version 1 states none, and is a single record.
// A later release must state a higher one if this one would misread its records.
const fileVersion = 2

// stored is a Record as JSON. The last step is spelt out for whoever reads the file.
type stored struct {
	Height   int64 `json:"height,string"`
	Round    int32 `json:"round"`
	Step     int   `json:"step"`
	ForgotTo int64 `json:"forgot_to,string"`
	Rebooted bool  `json:"rebooted,omitempty"`
	origin

	// UndecidedFrom is a go-ahead of release 0.3.0. It names no block, and so is read only for the checksum.
	UndecidedFrom int64          `json:"undecided_from,string,omitempty"`
	GoAhead       *storedGoAhead `json:"go_ahead,omitempty"`

	Proposal []byte   `json:"proposal"`
	Votes    [][]byte `json:"votes"`

	LearntLock []byte `json:"learnt_lock,omitempty"`

	// Checksum covers all the rest but GoAhead. An earlier release leaves that field out when it checks the sum.
	Checksum string `json:"checksum"`
}

type storedGoAhead struct {
	Height    int64     `json:"height,string"`
	Hash      unit.Hash `json:"hash"`
	GivenUpTo int64     `json:"given_up_to,string"`
	Checksum  string    `json:"checksum"` // of these fields, and of the record's checksum
}

func (g storedGoAhead) checksum(ofRecord string) string {
	g.Checksum = ofRecord
	return checksumOf(g)
}

// origin says where a record was written.
type origin struct {
	ChainID string `json:"chain_id"` // empty until the key is first used
	File    string `json:"file"`     // as identify gives it
	// Key is the public key that the record was made for, in hex. Only the first version of a record has it.
	Key string `json:"key,omitempty"`
	// Marked says that the writer kept a mark in memory (mark.go). The first release did not.
	Marked bool `json:"marked,omitempty"`
	// Write counts the records that were written to the file before this one.
	Write int64 `json:"write,omitempty"`
	// Follows is the digest of the version before, if the writer kept a second mark (secondmark.go).
	Follows string `json:"follows,omitempty"`
}

func (s stored) checksum() string {
	s.Checksum, s.GoAhead = "", nil
	return checksumOf(s)
}

func checksumOf(fields any) string {
	text, _ := json.Marshal(fields) // Numbers, strings and bytes cannot fail.
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// Marshal encodes a record for a remote signer to send.
func (r Record) Marshal() ([]byte, error) { return encode(r, origin{}) }

// Unmarshal is the inverse of Marshal.
func Unmarshal(text []byte) (Record, error) {
	record, _, err := decode(text)
	return record, err
}

func encode(r Record, from origin) ([]byte, error) {
	last := r.Last()
	s := stored{Height: last.Height, Round: last.Round, Step: last.phase, ForgotTo: r.ForgotTo, Rebooted: r.Rebooted, origin: from}
	if r.Proposal != nil {
		encoded, err := r.Proposal.Marshal()
		if err != nil {
			return nil, err
		}
		s.Proposal = encoded
	}
	for _, vote := range r.Votes() {
		encoded, err := vote.Marshal()
		if err != nil {
			return nil, err
		}
		s.Votes = append(s.Votes, encoded)
	}
	if r.LearntLock != nil {
		encoded, err := r.LearntLock.Marshal()
		if err != nil {
			return nil, err
		}
		s.LearntLock = encoded
	}
	s.Checksum = s.checksum()
	if word := r.GoAhead; word.IsGiven {
		s.GoAhead = &storedGoAhead{Height: word.Height, Hash: word.Hash, GivenUpTo: word.GivenUpTo}
		s.GoAhead.Checksum = s.GoAhead.checksum(s.Checksum)
	}
	return json.MarshalIndent(s, "", "  ")
}

func decode(text []byte) (Record, origin, error) {
	if err := checkVersion(text); err != nil {
		return Record{}, origin{}, err
	}
	var s stored
	if err := json.Unmarshal(text, &s); err != nil {
		return Record{}, origin{}, err
	}
	if s.Checksum != s.checksum() || s.GoAhead != nil && s.GoAhead.Checksum != s.GoAhead.checksum(s.Checksum) {
		return Record{}, origin{}, errors.New("its checksum is wrong")
	}
	r := Record{ForgotTo: s.ForgotTo, Rebooted: s.Rebooted}
	if word := s.GoAhead; word != nil {
		r.GoAhead = GoAhead{IsGiven: true, Height: word.Height, Hash: word.Hash, GivenUpTo: word.GivenUpTo}
	}
	if s.Proposal != nil {
		r.Proposal = new(cmtproto.Proposal)
		if err := r.Proposal.Unmarshal(s.Proposal); err != nil {
			return Record{}, origin{}, err
		}
	}
	for _, encoded := range s.Votes {
		var vote cmtproto.Vote
		if err := vote.Unmarshal(encoded); err != nil {
			return Record{}, origin{}, err
		}
		r = r.withVote(vote)
	}
	if s.LearntLock != nil {
		r.LearntLock = new(cmtproto.Vote)
		if err := r.LearntLock.Unmarshal(s.LearntLock); err != nil {
			return Record{}, origin{}, err
		}
	}
	return r, s.origin, nil
}
