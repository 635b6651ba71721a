//go:build !(amd64 || arm64) || purego

package prefetch

// Go has no way to give a hint, so these do nothing.

func fetchLine(uintptr) {}

func fetchSpan(span) {}
