//go:build !purego

package prefetch

func fetchLine(address uintptr)

func fetchSpan(s span)
