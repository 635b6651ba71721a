package network

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/record"
)

const profileTime = 15 * time.Second

// profile saves a CPU and a heap profile of every validator beside its log, from some time
// of the workload. One that cannot be had, as from a validator that is down, fails nothing.
func (n *Network) profile(ctx context.Context, zero time.Time, from time.Duration) error {
	at := zero.Add(from)
	if from >= n.Workload.Duration() || time.Now().After(at) {
		return nil
	}
	if watch.Sleep(ctx, time.Until(at)) != nil {
		return context.Cause(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*profileTime)
	defer cancel()
	if err := n.each(func(v *validator) error {
		return errors.Join(
			n.saveProfile(ctx, v, fmt.Sprint(from.Seconds(), "s.cpu"), fmt.Sprint("profile?seconds=", profileTime.Seconds())),
			n.saveProfile(ctx, v, fmt.Sprint(from.Seconds(), "s.heap"), "heap"))
	}); err != nil {
		n.Say("some profiles are missing: %v", err)
	}
	return nil
}

func (n *Network) saveProfile(ctx context.Context, v *validator, kind, query string) error {
	url := fmt.Sprintf("http://%v/debug/pprof/%s", n.wiring.local(v.index, adminPort), query)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	answer, err := n.client.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, answer.Status)
	}
	profile, err := io.ReadAll(answer.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(n.Dir, record.LogsDir, n.nameOf(v.index)+"."+kind+".pprof"), profile, 0o644)
}
