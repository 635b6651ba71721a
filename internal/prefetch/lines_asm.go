//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches each 64-byte cache line that holds any of so many bytes from start.
//
//go:noescape
func lines(start unsafe.Pointer, bytes uintptr)
