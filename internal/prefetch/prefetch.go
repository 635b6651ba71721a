// Package prefetch asks the processor to bring memory into its cache, and does not wait for it.
//
// A plain load would do the same, but the processor can run only a few hundred instructions past a load
// that has not finished. A prefetch reads nothing, so it cannot fault or race, and any address is safe.
// It changes nothing but speed. On processors other than amd64 and arm64 it does nothing.
package prefetch

import "unsafe"

// Value fetches what p points to. It may be nil.
func Value[T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Slice fetches the elements of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}
