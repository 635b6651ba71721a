//go:build !linux

package signrecord

import "golang.org/x/sys/unix"

// bootID changes whenever the machine starts. It is empty if the system does not tell.
func bootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
