//go:build !amd64 || purego

package edwards8

var useIFMA = false

// Supported reports whether this processor has the instructions that make the
// package fast. Here it gives right answers, but the curve library is quicker.
func Supported() bool { return false }

func add(out, a, b *element) { addPortable(out, a, b) }

func subtract(out, a, b *element) { subtractPortable(out, a, b) }

func multiply(out, a, b *element) { multiplyPortable(out, a, b) }
