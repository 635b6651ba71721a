package coldstore_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

func TestABucketWithObjectLockTakesAFile(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if sum := md5.Sum(body); r.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(sum[:]) {
			w.WriteHeader(http.StatusBadRequest)
		}
	}))
	defer server.Close()
	bucket, err := coldstore.NewBucket(coldstore.BucketConfig{URL: server.URL + "/bucket", AccessKey: "key", SecretKey: "secret"})
	require.NoError(t, err)
	content := randomFile()
	require.NoError(t, bucket.Put(t.Context(), "file", io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))))
}
