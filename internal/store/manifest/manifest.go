// Package manifest says what a node's data is, and decides what a start does with it. It does no I/O.
//
// Each store has a Label, which says whose chain it holds. The data folder has a Manifest, which says all that the
// stores cannot: which cold store is theirs, which copies lie beside them and why, and what an operator has ordered.
// A backup ends with the same Manifest, which then also lists its files.
//
// These hold between any two writes:
//
//   - A store that has a block is never deleted. It only becomes a Copy.
//   - Stores are moved only while the manifest names that Move, so a crash leaves nothing to be guessed.
//   - An archive is opened only if its own node wrote it, or it came together with the rest of the data.
//     Any other is a Copy, of which the node takes what the validators' signatures prove.
//   - The archive and the engine lie on one chain of blocks. They take a copy's ledger only if that lies on it too.
package manifest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// Version rises with any change after which an older release would misread a manifest. Fields may be added without that.
	Version = 1
	// Format is that of all that a data folder holds. It rises with any change after which an older release would misread that.
	Format = 5
	// FirstFormat is that of the first release, which only halyard migrate opens.
	FirstFormat = 4
)

// The stores, by the names of their folders. Each may be a link or a mount.
const (
	Archive = "archive"
	Engine  = "engine"
	Book    = "book"
	History = "history"
)

// A Label says whose chain a store holds. A field that its writer did not know is zero.
type Label struct {
	Format        int         `json:"format,omitempty"`
	Genesis       string      `json:"genesis,omitempty"` // its hash
	Upgrade       string      `json:"upgrade,omitempty"` // the hash of the terms of upgrade.json
	UpgradeHeight unit.Height `json:"upgrade_height,omitempty"`
	NodeKey       string      `json:"node_key,omitempty"` // of the node that writes to it
}

// LabelOf is that of the stores of a node. Its key may be empty.
func LabelOf(g *genesis.Genesis, nodeKey string) Label {
	return Label{Format, g.Hash().String(), g.Upgrade.Hash().String(), g.Upgrade.Height, nodeKey}
}

// A Manifest describes a data folder, or a backup of one.
type Manifest struct {
	Version int `json:"version"`
	Label

	// ColdStore is the ID of the store to which volumes move. MarkedStore is the location of one that a55afadd used, which gave it no ID.
	ColdStore   string `json:"cold_store,omitempty"`
	MarkedStore string `json:"marked_store,omitempty"`
	// Imported has the hashes of the blocks that the operator has vouched for.
	Imported map[unit.Height]string `json:"imported,omitempty"`

	Copies []Copy `json:"copies,omitempty"` // oldest first
	Move   *Move  `json:"move,omitempty"`
	// Graft is the folder of a copy whose ledger the archive is yet to take. RestoredTo is the height of the last that it took.
	Graft      string      `json:"graft,omitempty"`
	RestoredTo unit.Height `json:"restored_to,omitempty"`
	// IsArchiveForeign says that an earlier release's steps have just put another node's archive in this one's place.
	IsArchiveForeign bool `json:"is_archive_foreign,omitempty"`

	// Only a backup has these.
	Release string          `json:"release,omitempty"` // of the binary that wrote it
	Taken   time.Time       `json:"taken,omitzero"`
	Heads   map[string]Head `json:"stores,omitempty"`
	Files   []File          `json:"files,omitempty"`
}

// A Copy is a folder within the data folder, with stores on which the node does not run. It lends the node what that lacks.
type Copy struct {
	Folder string `json:"folder"`
	Why    Why    `json:"why"`
}

// Why says how a Copy came to be there.
type Why string

// The reasons.
const (
	Damaged  Why = "damaged"  // The node found wrong bytes in it.
	GivenUp  Why = "given-up" // The network has gone on without its newest blocks.
	Replaced Why = "earlier"  // A restore has taken its place.
	Lent     Why = "copy"     // The operator gave it for its old blocks.
	Restored Why = "restored" // The operator gave it for its ledger, and so vouches for what no block proves.
)

// A Move takes some stores out of their places, to the folder To, and then puts some from the folder From in theirs.
// Doing it again does no harm.
type Move struct {
	Out  []string `json:"out,omitempty"`
	To   string   `json:"to,omitempty"`
	In   []string `json:"in,omitempty"`
	From string   `json:"from,omitempty"`
}

// A Head is a block that a store is known to reach. It may hold a few more.
type Head struct {
	Height   unit.Height `json:"height"`
	Hash     string      `json:"hash,omitempty"` // of its header
	Timeline timeline.ID `json:"timeline,omitzero"`
	Ledger   string      `json:"ledger,omitempty"` // the root after that block
	From     unit.Height `json:"from,omitempty"`   // An archive has every block from this one on.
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

// List names a folder as the newest copy.
func (m *Manifest) List(folder string, why Why) {
	m.Copies = append(slices.DeleteFunc(m.Copies, func(c Copy) bool { return c.Folder == folder }), Copy{folder, why})
}

// HasLostChain reports whether the node has set blocks aside by itself. It must then never help to begin a chain.
func (m *Manifest) HasLostChain() bool {
	return slices.ContainsFunc(m.Copies, func(c Copy) bool { return c.Why == Damaged || c.Why == GivenUp })
}

// Supersede makes every copy one that is neither put back nor believed. The node is to go on from other blocks.
func (m *Manifest) Supersede() {
	for i := range m.Copies {
		m.Copies[i].Why = Replaced
	}
}

// Damaged lists the copies that the node has set aside, oldest first.
func (m *Manifest) Damaged() []Copy {
	return slices.DeleteFunc(slices.Clone(m.Copies), func(c Copy) bool { return c.Why != Damaged })
}

// Encode gives a Label or a Manifest as JSON, and then a line with the checksum of that.
func Encode[T Label | Manifest](value *T) []byte {
	text, _ := json.MarshalIndent(value, "", "  ") // Neither has anything that can fail.
	return append(text, checksumLine(text)...)
}

func checksumLine(text []byte) string { return fmt.Sprintf("\n%08x\n", crc32.ChecksumIEEE(text)) }

// Decode undoes Encode.
func Decode[T Label | Manifest](encoded []byte) (value T, err error) {
	text := encoded[:max(len(encoded)-len(checksumLine(nil)), 0)]
	if !bytes.HasSuffix(encoded, []byte(checksumLine(text))) {
		return value, errors.New("it fails its checksum")
	}
	err = json.Unmarshal(text, &value)
	return value, err
}
