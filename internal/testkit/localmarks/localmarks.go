// Package localmarks keeps tests and rigs from leaving the marks of their records in the machine's memory.
//
// Import it for its effect. The process and its children then keep each mark in a folder beside its record, which
// goes when the test's files do. See package signrecord.
package localmarks

import "os"

// Folder holds the mark, within the record's folder. To remove it stands for a reboot.
const Folder = "runtime"

// OtherUsersFolder holds the marks of a child that stands for another user. Its parent names it in HALYARD_RUNTIME_DIR.
const OtherUsersFolder = "runtime-of-another-user"

func init() {
	if os.Getenv("HALYARD_RUNTIME_DIR") == OtherUsersFolder {
		return
	}
	if err := os.Setenv("HALYARD_RUNTIME_DIR", Folder); err != nil {
		panic(err)
	}
}
