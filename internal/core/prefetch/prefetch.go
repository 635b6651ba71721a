// Package prefetch asks the processor for memory that will soon be needed, and does not wait for it.
//
// A load whose result is dropped would fetch it too. But the processor stops a few hundred instructions
// later until that load is done, so loads can overlap only with each other, and these hints with any work.
//
// A hint reads and writes nothing. So any address is safe, even one that another goroutine is writing or that has been freed.
package prefetch

import "unsafe"

const (
	lineBytes = 64
	maxLines  = lineBytes - 1
)

// A span is the address of a cache line. The bits that this leaves zero count the lines from there on.
type span uintptr

// spanOf covers so many bytes from an address, or the first maxLines of them.
func spanOf(address, bytes uintptr) span {
	if bytes == 0 {
		return 0
	}
	lines := (address%lineBytes + bytes + lineBytes - 1) / lineBytes
	return span(address&^maxLines | min(lines, maxLines))
}

// Line asks for the start of *p.
func Line[T any](p *T) { fetchLine(uintptr(unsafe.Pointer(p))) }

// Of asks for all of *p.
func Of[T any](p *T) { fetchSpan(spanOf(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p))) }

// Slice asks for the items of s, up to about 4 KB of them.
func Slice[T any](s []T) {
	fetchSpan(spanOf(uintptr(unsafe.Pointer(unsafe.SliceData(s))), uintptr(len(s))*unsafe.Sizeof(s[0])))
}

// A Plan lists scattered memory. One goroutine can follow the chains of references that lead there,
// and another can then ask for it all at once. The zero Plan is empty, and a full one takes no more.
type Plan struct {
	count int
	spans [23]span
}

// Add puts all of *p in a plan.
func Add[T any](plan *Plan, p *T) { plan.add(spanOf(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p))) }

// AddBetween puts in a plan the start of *p, as far as the start of a part of it.
func AddBetween[T, Part any](plan *Plan, p *T, last *Part) {
	first := uintptr(unsafe.Pointer(p))
	plan.add(spanOf(first, uintptr(unsafe.Pointer(last))-first+1))
}

// AddSlice puts in a plan what Slice would ask for.
func AddSlice[T any](plan *Plan, s []T) {
	plan.add(spanOf(uintptr(unsafe.Pointer(unsafe.SliceData(s))), uintptr(len(s))*unsafe.Sizeof(s[0])))
}

func (p *Plan) add(s span) {
	if p.count < len(p.spans) {
		p.spans[p.count] = s
		p.count++
	}
}

// Clear empties the plan.
func (p *Plan) Clear() { p.count = 0 }

// Run asks for all that is in the plan.
func (p *Plan) Run() {
	for _, s := range p.spans[:p.count] {
		fetchSpan(s)
	}
}

// eachLine is the twin in Go of the loop in fetchSpan.
func (s span) eachLine(visit func(address uintptr)) {
	for i := range uintptr(s) & maxLines {
		visit(uintptr(s)&^maxLines + i*lineBytes)
	}
}
