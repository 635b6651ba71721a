package config

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARolesCredentialsAreReadAgainWhenTheirFileChanges(t *testing.T) {
	tokens := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tokens <- r.Header.Get("X-Amz-Security-Token")
		w.WriteHeader(http.StatusNotFound)
	}))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "store.toml")
	write := func(text string) { require.NoError(t, os.WriteFile(path, []byte(text), 0o600)) }
	write("access_key = 'mock'\nsecret_key = 'mock'\nsession_token = 'first'\n")
	bucket, err := Store{Location: server.URL + "/bucket", Credentials: path}.Backend()
	require.NoError(t, err)
	sent := func() string {
		_, _ = bucket.Get(t.Context(), "file", 0, 1)
		return <-tokens
	}
	require.Equal(t, "first", sent())
	write(`{"Version": 1, "AccessKeyId": "mo`)
	require.Equal(t, "first", sent())
	write(`{"Version": 1, "AccessKeyId": "mock", "SecretAccessKey": "mock", "SessionToken": "second", "Expiration": "2027-01-01T00:00:00+00:00"}`)
	require.Equal(t, "second", sent())
}
