// Package backup is the format of a backup: a tar file that ends with a manifest.
//
// The first member is an empty file, whose name says that a manifest must follow. So a backup that was cut short is
// never taken for a plain tar of the folders, which has no manifest and can be read too.
// The package knows nothing of what the files hold. Package node chooses them, and checks what they mean.
package backup

import (
	"errors"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// Version rises with any change after which an older release would misread a manifest. Fields may be added without that.
	Version = 1

	firstName    = "halyard-backup"
	manifestName = "halyard-manifest.json"
)

// ErrBad is wrapped by every complaint about a backup's contents.
var ErrBad = errors.New("bad_backup")

// A Manifest says whose chain some stores hold, and how far. Without Files it describes a data folder as well as a backup.
type Manifest struct {
	Version int       `json:"version"`
	Release string    `json:"release"` // of the binary that wrote it
	Taken   time.Time `json:"taken"`

	ChainID string `json:"chain_id"`
	Genesis string `json:"genesis"` // its hash
	NodeKey string `json:"node_key"`
	// ColdStore is the ID of the store that has the volumes which have left the node's disk, if any have.
	ColdStore string `json:"cold_store,omitempty"`

	Stores map[string]Head `json:"stores,omitempty"` // by folder
	Files  []File          `json:"files,omitempty"`
}

// A Head is a block that a store is known to reach. It may hold a few more.
type Head struct {
	Height unit.Height `json:"height"`
	Ledger string      `json:"ledger,omitempty"` // the root after that block
}

// A File is one member of a backup.
type File struct {
	Name   string `json:"name"` // from the home folder
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

// Bytes is the size of all the files.
func (m *Manifest) Bytes() (total int64) {
	for _, f := range m.Files {
		total += f.Bytes
	}
	return total
}
