package prefetch

import (
	"bytes"
	"math"
	"slices"
	"testing"
)

func FuzzSpanHasTheLinesOfItsBytes(f *testing.F) {
	for _, seed := range [][2]uint16{{0, 0}, {63, 0}, {63, 1}, {63, 2}, {64, 64}, {65, 64}, {1, 4031}, {1, 4032}, {7, 60_000}} {
		f.Add(uint32(seed[0]), seed[1])
	}
	f.Fuzz(func(t *testing.T, address uint32, length uint16) {
		var got, want []uintptr
		for i := range uintptr(length) {
			want = append(want, (uintptr(address)+i)/lineBytes*lineBytes)
		}
		want = slices.Compact(want)
		want = want[:min(len(want), maxLines)]
		spanOf(uintptr(address), uintptr(length)).eachLine(func(line uintptr) { got = append(got, line) })
		if !slices.Equal(got, want) {
			t.Errorf("lines %v, want %v", got, want)
		}
	})
}

// The portable twins do nothing. So the assembly may neither fault on a wild address, nor change memory.
func FuzzHintsDoNoMoreThanTheirTwins(f *testing.F) {
	for _, wild := range []uint64{0, maxLines, 1<<47 - 1, 1<<63 + 5, math.MaxUint64} {
		f.Add(wild, bytes.Repeat([]byte("memory"), 1000))
	}
	f.Fuzz(func(t *testing.T, wild uint64, memory []byte) {
		want := slices.Clone(memory)
		fetchLine(uintptr(wild))
		fetchSpan(span(wild))
		Of[Plan](nil)
		Slice(memory)
		var plan Plan
		for i := range memory {
			Line(&memory[i])
			Add(&plan, &memory[i])
			AddSlice(&plan, memory[i:])
		}
		plan.Run()
		if !bytes.Equal(memory, want) {
			t.Error("a hint has changed memory")
		}
	})
}
