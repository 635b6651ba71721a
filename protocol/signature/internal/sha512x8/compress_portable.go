//go:build !amd64 || purego

package sha512x8

// Supported reports whether this processor has the instructions that make the
// package fast. Here it gives right answers, but the standard library is quicker.
func Supported() bool { return false }

func compress(s *state, b *block) { compressPortable(s, b) }
