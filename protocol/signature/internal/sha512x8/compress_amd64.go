//go:build amd64 && !purego

package sha512x8

import "golang.org/x/sys/cpu"

// Supported reports whether this processor has the instructions that the package needs. If it has not, no Group may be summed.
func Supported() bool { return cpu.X86.HasAVX512F }

//go:noescape
func compress(s *state, b *block)
