//go:build !amd64 || purego

package sha256x16

func supported() bool { return false }

func sumAll(*[width][32]byte, *[width][mostBlocks * blockBytes]byte, int) {
	panic("sha256x16: this processor has no vectors")
}
