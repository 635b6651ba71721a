package durable

import (
	"strings"
	"syscall"
)

// IsFull reports whether an error says that a disk, or a user's share of it, is full.
// It goes by the text, which is all that CometBFT keeps of some errors.
func IsFull(err error) bool {
	says := func(cause syscall.Errno) bool { return strings.Contains(err.Error(), cause.Error()) }
	return err != nil && (says(syscall.ENOSPC) || says(syscall.EDQUOT))
}
