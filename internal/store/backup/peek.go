package backup

import (
	"archive/tar"
	"io"
	"path"
)

// FirstMember names the first file or folder of a backup or a plain tar, and reads no further.
func FirstMember(r io.Reader) (string, error) {
	in, err := uncompressed(r)
	if err != nil {
		return "", err
	}
	for members := tar.NewReader(in); ; {
		header, err := members.Next()
		if err != nil {
			return "", err
		}
		if name := path.Clean(header.Name); name != firstName && name != "." {
			return name, nil
		}
	}
}
