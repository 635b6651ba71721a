package coldstore

// This file finds a store's files without a node's references to them. A running node does that only before a go-ahead.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"github.com/minio/minio-go/v7"
)

// ErrMayNotList says that a bucket is up, and denies its key a list of the files.
var ErrMayNotList = errors.New("the bucket's key lacks s3:ListBucket")

// A Lister is a Backend that can say which files it has.
type Lister interface {
	Backend
	// List gives the size of each file in a folder, by its name there.
	List(ctx context.Context, folder string) (sizes map[string]int64, err error)
}

// List is that of Lister.
func (f Folder) List(ctx context.Context, folder string) (map[string]int64, error) {
	entries, err := os.ReadDir(f.path(folder))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(string(f))
	}
	sizes := map[string]int64{}
	for _, entry := range entries {
		noteProgress(ctx)
		if info, err := entry.Info(); err == nil { // or else it was another node's draft
			sizes[entry.Name()] = info.Size()
		}
	}
	return sizes, err
}

// List is that of Lister. The key needs s3:ListBucket.
func (b *Bucket) List(ctx context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: path.Join(b.prefix, folder) + "/"}) {
		if minio.ToErrorResponse(object.Err).Code == minio.AccessDenied {
			return nil, fmt.Errorf("%w: %w", ErrMayNotList, object.Err)
		}
		if object.Err != nil {
			return nil, object.Err
		}
		sizes[path.Base(object.Key)] = object.Size
		noteProgress(ctx)
	}
	return sizes, ctx.Err()
}
