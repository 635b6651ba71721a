//go:build !amd64 || purego

package ecrecover

func multiply(out, a, b *element) { multiplyInGo(out, a, b) }

func square(out, a *element) { multiplyInGo(out, a, a) }

func squareEach(all []element, times int) { squareEachInGo(all, times) }
