// Package backup is the format of a backup: a tar file that ends with a manifest.
//
// The first member is an empty file, whose name says that a manifest must follow. So a backup that was cut short is
// never taken for a plain tar of the folders, which has no manifest and can be read too.
// The package knows nothing of what the files hold. Package node chooses them, and checks what they mean.
package backup

import "errors"

const (
	firstName    = "halyard-backup"
	manifestName = "halyard-manifest.json"
)

// ErrBad is wrapped by every complaint about a backup's contents.
var ErrBad = errors.New("bad_backup")
