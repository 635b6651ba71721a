package charter

// This file is a Decree as operators pass it around: JSON that a person can read before signing it.

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/textfile"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// MaxFileBytes bounds a decree's file.
	MaxFileBytes = 1 << 20
	fileVersion  = 1
)

type decreeFile struct {
	Version    int             `json:"decree"`
	Genesis    string          `json:"genesis"`
	Amends     Number          `json:"amends_charter"`
	Expires    time.Time       `json:"expires"`
	Changes    Amendment       `json:"changes"`
	Signatures []fileSignature `json:"signatures"`
	Roll       []Signer        `json:"seats_that_sign,omitempty"`
}

type fileSignature struct {
	Seat      unit.Validator `json:"seat"`
	Signature string         `json:"signature"`
}

// Marshal writes the file of a decree.
func (d *Decree) Marshal() ([]byte, error) {
	f := decreeFile{Version: fileVersion, Genesis: d.Genesis.String(), Amends: d.Amends, Expires: d.Expires.Clock(), Signatures: []fileSignature{}}
	a, err := d.Changes.whole()
	if err != nil {
		return nil, err
	}
	f.Changes, f.Roll = *a, d.Roll
	for _, s := range d.Signatures {
		f.Signatures = append(f.Signatures, fileSignature{s.Seat, hex.EncodeToString(s.Signature[:])})
	}
	text, err := json.MarshalIndent(f, "", "  ")
	return append(text, '\n'), err
}

// ParseDecree reads the file of a decree. It refuses a field that it does not know, so that
// nobody signs a change that their release cannot show them. It checks no signature.
func ParseDecree(text []byte) (*Decree, error) {
	d, err := parseDecree(text)
	if err != nil {
		return nil, refusal.Errorf(refusal.Malformed, "this is no decree that this release can read: %v", err)
	}
	return d, nil
}

func parseDecree(text []byte) (*Decree, error) {
	if len(text) > MaxFileBytes {
		return nil, fmt.Errorf("it has over %d bytes", MaxFileBytes)
	}
	var f decreeFile
	if err := textfile.UnmarshalJSON(text, &f, textfile.Complete); err != nil {
		return nil, err
	}
	if f.Version != fileVersion {
		return nil, fmt.Errorf("its version is %d, not %d", f.Version, fileVersion)
	}
	d := &Decree{Amends: f.Amends, Expires: unit.TimeOf(f.Expires), Changes: f.Changes.Changes()}
	if len(d.Changes) == 0 {
		return nil, errors.New("it changes nothing")
	}
	if _, err := d.Changes.whole(); err != nil {
		return nil, err
	}
	if err := unhex(d.Genesis[:], f.Genesis, "the genesis"); err != nil {
		return nil, err
	}
	d.Signatures = make([]Signature, len(f.Signatures))
	for i, s := range f.Signatures {
		d.Signatures[i].Seat = s.Seat
		if err := unhex(d.Signatures[i].Signature[:], s.Signature, "a signature"); err != nil {
			return nil, err
		}
	}
	d, err := wire.Decode[Decree](d.Append(nil)) // which holds it to the bounds of one that is sent
	if err == nil {
		d.Roll = f.Roll
	}
	return d, err
}

func unhex(dst []byte, digits, what string) error {
	decoded, err := hex.DecodeString(digits)
	if err != nil || len(decoded) != len(dst) {
		return fmt.Errorf("%s is not %d hex digits", what, 2*len(dst))
	}
	copy(dst, decoded)
	return nil
}
