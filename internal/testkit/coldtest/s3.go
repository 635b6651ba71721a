package coldtest

import (
	"bytes"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/program"
)

// An S3 is rclone's S3 server, which checks signatures, behind a proxy that makes the faults.
type S3 struct {
	Switch
	coldstore.BucketConfig
	Dir string // holds the bucket's files
}

// StartS3 needs rclone. The server ends with the test.
func StartS3(t *testing.T) *S3 {
	program.Need(t, "rclone", "1.65 or later, for its S3 server")
	root := t.TempDir()
	s := &S3{Dir: filepath.Join(root, "bucket")}
	s.AccessKey, s.SecretKey = "halyard", "only-for-tests"
	var pool ports.Pool
	t.Cleanup(pool.Release)
	address, err := pool.Take()
	if err == nil {
		err = os.Mkdir(s.Dir, 0o700)
	}
	server := exec.CommandContext(t.Context(), "rclone", "serve", "s3", root, "--addr", address.String(),
		"--auth-key", s.AccessKey+","+s.SecretKey, "--config", "", "--cache-dir", t.TempDir(), "--log-level", "ERROR")
	server.Stderr = t.Output()
	if err == nil {
		err = server.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // It has been killed.
	awaitPort(t, address.String())
	proxy := httptest.NewServer(s.proxyTo(address.String()))
	t.Cleanup(proxy.Close)
	s.URL = proxy.URL + "/bucket/node"
	return s
}

func awaitPort(t *testing.T, address string) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			conn.Close()
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the S3 server has not started: %v", err)
		}
	}
}

func (s *S3) proxyTo(address string) http.HandlerFunc {
	proxy := &httputil.ReverseProxy{
		Rewrite:  func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", address },
		ErrorLog: log.New(io.Discard, "", 0),
		ModifyResponse: func(r *http.Response) error {
			if s.get() != Wrong || r.Request.Method != http.MethodGet || r.StatusCode >= http.StatusMultipleChoices {
				return nil
			}
			defer r.Body.Close()
			body, err := io.ReadAll(r.Body)
			if err == nil {
				body[len(body)/2] ^= 1
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
			return err
		},
	}
	return func(w http.ResponseWriter, r *http.Request) {
		switch fault := s.get(); {
		case fault == Down:
			panic(http.ErrAbortHandler)
		case fault == Hung:
			for s.get() == Hung && r.Context().Err() == nil {
				time.Sleep(20 * time.Millisecond)
			}
			panic(http.ErrAbortHandler)
		case fault == Forgetful && r.Method == http.MethodPut:
			_, _ = io.Copy(io.Discard, r.Body)
		case fault == Forgetful:
			w.WriteHeader(http.StatusNotFound)
		default:
			proxy.ServeHTTP(w, r)
		}
	}
}
