package book

import (
	"bytes"
	"slices"
	"testing"
)

func TestShortStringsTakeTheRoomOfLongOnesThatWent(t *testing.T) {
	const count, long = 3 * glut, 336
	var a arena
	rooms := make([]ref, count)
	for i := range rooms {
		rooms[i] = a.alloc(long)
	}
	class, _ := sizeClass(long)
	a.freed[class] = slices.Clone(rooms)
	end, rooms := a.next, rooms[:count-glut] // so many are kept for their own class

	text := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 90+i%4*32) }
	for i := range rooms {
		length := uint16(len(text(i)))
		rooms[i] = a.alloc(length)
		copy(a.bytes(rooms[i], length), text(i))
	}
	if a.next != end {
		t.Errorf("the arena grew by %d grains", a.next-end)
	}
	for i, r := range rooms {
		if !bytes.Equal(a.bytes(r, uint16(len(text(i)))), text(i)) {
			t.Fatalf("string %d was overwritten", i)
		}
	}
}
