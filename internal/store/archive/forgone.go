package archive

// This file lists the items of Statements, Terms and Endings that no peer gave when they were sought. SoughtTo has passed
// them, so without the list nobody would ask for them again. Blocks need none, since they stay in their gaps.

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func forgoneKey(part Part, height uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{forgoneSpace, byte(part)}, height)
}

// Forgo adds a part's items of some heights to the list.
func (a *Archive) Forgo(part Part, heights []uint64) error {
	if len(heights) == 0 {
		return nil
	}
	return a.bookStore.write(func(b *batch) {
		for _, height := range heights {
			b.put(forgoneKey(part, height), []byte{})
		}
	})
}

// LastForgone is the greatest height, up to top, whose item of a part is in the list. It is 0 if there is none.
func (a *Archive) LastForgone(part Part, top uint64) (height uint64, err error) {
	err = a.bookStore.scan(forgoneSpace, func(it *pebble.Iterator) {
		if it.SeekLT(append(forgoneKey(part, top), 0)) && Part(it.Key()[1]) == part {
			height = binary.BigEndian.Uint64(it.Key()[2:])
		}
	})
	return height, err
}

// HasForgoneBook reports whether a block's Statements or Terms are in the list.
func (a *Archive) HasForgoneBook(h unit.Height) bool {
	statements, _ := a.LastForgone(Statements, uint64(h)) // The store reports its own damage.
	terms, _ := a.LastForgone(Terms, uint64(h))
	return max(statements, terms) == uint64(h)
}

// ClearForgone takes a part's items off the list, from the height first to last.
func (a *Archive) ClearForgone(part Part, first, last uint64) error {
	if err := a.SyncBooks(); err != nil { // Some may be off it for having been fetched, and not be on the disk yet.
		return err
	}
	return a.bookStore.write(func(b *batch) { b.deleteRange(forgoneKey(part, first), append(forgoneKey(part, last), 0)) })
}
