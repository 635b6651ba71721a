//go:build !cgo

package signature

func recoverKey(digest [32]byte, sig Recoverable) []byte { return recoverInGo(digest, sig) }
