package seating

// This file gives the proof to a newcomer, whom no validator's other ports know yet.

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
)

const publicPath = "/" + FileName

// Handler serves the whole proof on the public port, and leaves other paths to next.
func (r *Record) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path != publicPath {
			next.ServeHTTP(w, request)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(r.Whole()) // fails only if the caller has gone
	})
}

// Fetch asks the node at an API's address for its proof. The answer is for Learn.
func Fetch(ctx context.Context, api string) (answer []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(api, "/")+publicPath, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, MaxBytes))
}
