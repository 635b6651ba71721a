package volume

// This file lets the owner make up for a volume that the store has lost, by appending its values again.
//
// The store may give the old file again, and may then have lost the new one. So the old references stay good, and the
// volume only ceases to count as lost. An empty file ID.replaced says so.

import (
	"strings"
)

const replacedSuffix = ".replaced"

// Lost lists the volumes that Usage counts as lost, oldest first.
func (s *Set) Lost() (all []Sealed) {
	for _, v := range s.sorted((*volume).isLost) {
		all = append(all, Sealed{v.span, v.id})
	}
	return all
}

func (v *volume) isLost() bool { return v.isStored && !v.isReplaced && v.loss != (loss{}) }

// Holds reports whether some bytes are a reference to a value in the volume.
func (v Sealed) Holds(reference []byte) bool {
	r, ok := decodeRef(reference)
	return ok && r.volume == v.id
}

// NoteReplaced is for a volume each of whose values the owner durably has elsewhere.
func (s *Set) NoteReplaced(old Sealed) error {
	if err := s.createEmpty(old.id.String() + replacedSuffix); err != nil {
		return err
	}
	s.change(old.id, func(v *volume) { v.isReplaced = true })
	return nil
}

func (s *Set) recallReplaced(names []string) {
	for _, name := range names {
		if v, ok := parseID(strings.TrimSuffix(name, replacedSuffix)); ok && strings.HasSuffix(name, replacedSuffix) {
			s.change(v, func(v *volume) { v.isReplaced = true })
		}
	}
}
