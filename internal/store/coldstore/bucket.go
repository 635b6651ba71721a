package coldstore

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/base/outside"
)

// BucketConfig is all that is used to reach a bucket. No credentials or proxy are taken from the environment, from a
// user's files or from a cloud's metadata service.
type BucketConfig struct {
	// URL is http(s)://HOST[:PORT]/BUCKET[/PREFIX].
	URL string
	// Region, if empty, is the one in the name of Amazon's host, or else us-east-1, which most other servers take too.
	Region                             string
	AccessKey, SecretKey, SessionToken string
	// Reload, if set, gives the keys as they are now.
	Reload func() (Keys, error)
}

// A Bucket is a Backend on an S3-compatible server.
type Bucket struct {
	client       minio.Core
	name, prefix string
}

// ParseBucketURL splits a BucketConfig's URL.
func ParseBucketURL(text string) (server *url.URL, bucket, prefix string, err error) {
	server, err = url.Parse(text)
	if err == nil && server.User != nil {
		return nil, "", "", errors.New("it must not hold credentials, which go in a file of their own")
	}
	if err == nil && (server.Scheme == "https" || server.Scheme == "http") && server.Host != "" && server.RawQuery == "" {
		if bucket, prefix, _ = strings.Cut(strings.Trim(server.Path, "/"), "/"); bucket != "" {
			return server, bucket, prefix, nil
		}
	}
	return nil, "", "", errors.New("it must be https://HOST/BUCKET or https://HOST/BUCKET/PREFIX, or the same with http")
}

// NewBucket dials nothing yet.
func NewBucket(c BucketConfig) (*Bucket, error) {
	transport, err := minio.DefaultTransport(strings.HasPrefix(strings.ToLower(c.URL), "https:"))
	if err != nil {
		return nil, err
	}
	transport.Proxy = nil
	return newBucket(c, outside.Watch(transport))
}

func newBucket(c BucketConfig, transport http.RoundTripper) (*Bucket, error) {
	server, name, prefix, err := ParseBucketURL(c.URL)
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(server.Host, &minio.Options{
		Creds:     credentials.New(&keyring{reload: c.Reload, last: Keys{c.AccessKey, c.SecretKey, c.SessionToken}}),
		Secure:    server.Scheme == "https",
		Transport: transport,
		// With no region the library would ask the server. It builds Amazon's host from the region, whatever the URL says.
		Region:       cmp.Or(c.Region, s3utils.GetRegionFromURL(*server), "us-east-1"),
		BucketLookup: minio.BucketLookupPath,
		MaxRetries:   2,
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(false) // or else the library would dial another of Amazon's hosts than the one named
	return &Bucket{client: *client, name: name, prefix: prefix}, nil
}

// Put makes one request, so that a failure leaves no parts behind. Its body is not signed, since it will be read back.
// A bucket with Object Lock takes no file without its MD5.
func (b *Bucket) Put(ctx context.Context, name string, content *io.SectionReader) error {
	sum := md5.New()
	if _, err := io.Copy(background.Writer(sum), io.NewSectionReader(content, 0, content.Size())); err != nil {
		return err
	}
	body := io.NewSectionReader(content, 0, content.Size())
	options := minio.PutObjectOptions{ContentType: "application/octet-stream", DisableContentSha256: true}
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), body, content.Size(), base64.StdEncoding.EncodeToString(sum.Sum(nil)), "", options)
	return err
}

// Get makes one request for the range.
func (b *Bucket) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	body, _, _, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, name), options)
	switch answer := minio.ToErrorResponse(err); {
	case err == nil:
		return download{body}, nil
	case answer.Code == minio.NoSuchKey:
		return nil, fmt.Errorf("%w: %w", fs.ErrNotExist, err)
	case answer.Code == "InvalidObjectState":
		return nil, fmt.Errorf("it has moved to an archival storage class, which cannot be read: restore it, and end the bucket's rule that moves files there: %w", err)
	case answer.StatusCode/100 == 4 && answer.StatusCode != http.StatusRequestTimeout && answer.StatusCode != http.StatusTooManyRequests:
		return nil, err
	default:
		return nil, busy{err}
	}
}

// A download tells a connection that breaks from a file that ends.
type download struct{ io.ReadCloser }

func (d download) Read(p []byte) (int, error) {
	n, err := d.ReadCloser.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = busy{err}
	}
	return n, err
}
