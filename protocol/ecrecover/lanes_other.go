//go:build !amd64 || purego

package ecrecover

const hasLanes = false

func recoverInLanes(int, func(int) *Signed) []point { panic("this processor has no lanes") }
