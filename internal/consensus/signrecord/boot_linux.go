package signrecord

import "os"

// bootID changes whenever the machine starts. It is empty if the system does not tell.
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}
