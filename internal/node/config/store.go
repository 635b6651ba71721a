package config

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// Store says where old blocks and history go.
type Store struct {
	// Location bounds the node's own disk, which otherwise grows by about 100 GB a day at the peak. It is empty because
	// only the operator can provide a store. Set it on any node that is to run for months. See journal/decisions/storage/volumes.md.
	Location    string `toml:"location" comment:"A folder that exists, or https://HOST/BUCKET/PREFIX on an S3-compatible server. Empty keeps everything on this disk."`
	Region      string `toml:"region" comment:"The bucket's region, if it is not us-east-1 and is not in the name of Amazon's host."`
	Credentials string `toml:"credentials" comment:"For a bucket, a file with the two lines access_key = '...' and secret_key = '...'. It is read for each request, and no others are looked for.\nA relative path, here or above, is in the home folder."`
	LocalBlocks uint64 `toml:"local_blocks" comment:"How many of the newest blocks stay on this disk, with their history."`
}

// minLocalBlocks covers the blocks since a book's snapshot, so that no recovery of the book depends on a store.
const minLocalBlocks = 4096

// IsBucket reports whether the location is a URL, and not a folder.
func (s Store) IsBucket() bool { return strings.Contains(s.Location, "://") }

func (c *Config) validateStore(g *genesis.Genesis) error {
	s := c.Store
	if s.Location == "" {
		return nil
	}
	least := uint64(g.Rules.Blocks(minLocalBlocks))
	if g.IsDevnet() {
		least = minKeepBlocks
	}
	problems := []error{within("store.local_blocks", s.LocalBlocks, least, math.MaxInt32)}
	if c.KeepBlocks != 0 {
		problems = append(problems, errors.New("keep_blocks must be 0 if there is a store.location, which keeps every block"))
	}
	if s.IsBucket() != (s.Credentials != "") {
		problems = append(problems, errors.New("store.credentials is needed if store.location is a URL, and only then"))
	}
	if _, _, _, err := coldstore.ParseBucketURL(s.Location); s.IsBucket() && err != nil {
		problems = append(problems, fmt.Errorf("store.location: %w", err))
	}
	return errors.Join(problems...)
}

// Backend reads the credentials, and makes no call to the store. It returns nil if there is no location.
func (s Store) Backend() (coldstore.Backend, error) {
	if s.Location == "" {
		return nil, nil
	}
	if !s.IsBucket() {
		return coldstore.Folder(s.Location), nil
	}
	keys, err := readStoreKeys(s.Credentials)
	if err != nil {
		return nil, err
	}
	bucket, err := coldstore.NewBucket(coldstore.BucketConfig{
		URL: s.Location, Region: s.Region, AccessKey: keys.Access, SecretKey: keys.Secret, SessionToken: keys.Token,
		Reload: func() (coldstore.Keys, error) { return readStoreKeys(s.Credentials) },
	})
	if err != nil {
		return nil, fmt.Errorf("%w: store.location: %w", ErrInvalid, err)
	}
	return bucket, nil
}
