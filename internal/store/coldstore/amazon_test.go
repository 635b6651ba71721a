package coldstore

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// archived stands in for the whole network, and answers as Amazon does for a file in Glacier.
type archived struct{ last *http.Request }

func (a *archived) RoundTrip(r *http.Request) (*http.Response, error) {
	a.last = r
	const body = `<Error><Code>InvalidObjectState</Code><Message>The operation is not valid for the object's storage class</Message></Error>`
	return &http.Response{StatusCode: http.StatusForbidden, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(body)), Request: r}, nil
}

func readFrom(t *testing.T, c BucketConfig) func() (*http.Request, error) {
	network := new(archived)
	bucket, err := newBucket(c, network)
	require.NoError(t, err)
	return func() (*http.Request, error) {
		_, err := bucket.Get(t.Context(), "file", 0, 1)
		return network.last, err
	}
}

func TestARequestGoesToTheRegionInTheLocation(t *testing.T) {
	for host, region := range map[string]string{"s3.eu-west-1.amazonaws.com": "eu-west-1", "store.invalid": "us-east-1"} {
		request, _ := readFrom(t, BucketConfig{URL: "https://" + host + "/bucket", AccessKey: "mock", SecretKey: "mock"})()
		require.Equal(t, host, request.URL.Host)
		require.Contains(t, request.Header.Get("Authorization"), "/"+region+"/s3/")
	}
}

func TestARolesKeysAreTakenUpAsTheyChange(t *testing.T) {
	keys, unreadable := Keys{"first", "mock", "token-1"}, error(nil)
	read := readFrom(t, BucketConfig{URL: "https://store.invalid/bucket", Reload: func() (Keys, error) { return keys, unreadable }})
	signsWith := func(access, token string) {
		t.Helper()
		request, _ := read()
		require.Contains(t, request.Header.Get("Authorization"), "Credential="+access+"/")
		require.Equal(t, token, request.Header.Get("X-Amz-Security-Token"))
	}
	signsWith("first", "token-1")
	keys, unreadable = Keys{}, errors.New("half written")
	signsWith("first", "token-1")
	keys, unreadable = Keys{"second", "mock", "token-2"}, nil
	signsWith("second", "token-2")
}

func TestAFileInAnArchivalClassIsCalledThat(t *testing.T) {
	_, err := readFrom(t, BucketConfig{URL: "https://store.invalid/bucket", AccessKey: "mock", SecretKey: "mock"})()
	require.ErrorContains(t, err, "archival storage class")
	require.NotErrorIs(t, err, fs.ErrNotExist)
}
