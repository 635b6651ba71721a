package signrecord

// This file lays out the record's file, which has two pages. A signature is saved by writing over the older one.
//
// That takes one sync, which has no metadata to commit and so does not wait for the file system's journal. A power cut
// can tear only the page that is being written, whose signature has not left. The file as a whole is still JSON.

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
)

// pageBytes is a whole number of sectors on any disk, so that writing one page cannot harm the other.
const pageBytes = 4096

// pageFrames has what stands before and after the record in each page.
var pageFrames = [2]struct{ before, after string }{
	{fmt.Sprintf("{\"version\": %d, \"even\": ", fileVersion), "\n"},
	{", \"odd\": ", "}\n"},
}

// page returns the bytes of one of the two pages.
func page(index int, encoded []byte) ([]byte, error) {
	frame := pageFrames[index]
	padding := pageBytes - len(frame.before) - len(encoded) - len(frame.after)
	if padding < 0 {
		return nil, fmt.Errorf("a record of %d bytes does not fit in a page", len(encoded))
	}
	return fmt.Appendf(nil, "%s%s%*s%s", frame.before, encoded, padding, "", frame.after), nil
}

// newestIn returns the newest undamaged record in a file, still encoded. If there is none it returns the whole file,
// which is then of another version or is damaged.
func newestIn(file []byte) []byte {
	if len(file) != len(pageFrames)*pageBytes {
		return file
	}
	newest, newestWrite := file, int64(-1)
	for i, frame := range pageFrames {
		encoded := bytes.TrimSpace(file[i*pageBytes+len(frame.before) : (i+1)*pageBytes-len(frame.after)])
		if _, from, err := decode(encoded); err == nil && from.Write > newestWrite {
			newest, newestWrite = encoded, from.Write
		}
	}
	return newest
}

// errNoPage is what decode says of a whole file of this version, which it is given only if both pages are damaged.
var errNoPage = errors.New("neither of its pages can be read")

// checkVersion looks at the version that a text states, whatever else is wrong with it.
func checkVersion(text []byte) error {
	var stated struct {
		Version int `json:"version"`
	}
	_ = json.Unmarshal(text, &stated) // A text that is not JSON states none.
	switch {
	case stated.Version > fileVersion:
		return fmt.Errorf("%w: the record of signatures has version %d, and this release reads up to %d", ErrOtherVersion, stated.Version, fileVersion)
	case stated.Version == fileVersion:
		return errNoPage
	}
	return nil
}
