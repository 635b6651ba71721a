//go:build !amd64 || purego

package sha256x16

func hasVectors() bool { return false }

func hasSHA() bool { return false }

func sumPair(*[2][32]byte, *[2][mostBlocks * blockBytes]byte, int) {
	panic("sha256x16: this processor has no instructions for SHA-256")
}

func sumAll(*[width][32]byte, *[width][mostBlocks * blockBytes]byte, int) {
	panic("sha256x16: this processor has no vectors")
}
