// Package mailbox passes requests to a running process through files in a folder, so that only those who may write there can ask.
//
// Each request has files of its own, so that nobody reads another's answer. Whoever removes a request owns it. So an asker
// that has removed its own knows that it will never be acted on.
package mailbox

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/base/watch"
)

const (
	// Prefix begins the name of each file.
	Prefix = "mail-"

	requestSuffix = ".request"
	answerSuffix  = ".answer"

	lookEvery = 250 * time.Millisecond
	// grace is how long an asker that has been told to stop still waits for a process that has its request.
	grace = time.Second
)

// ErrNoAnswer says that the process may have acted on a request, but has not said so.
var ErrNoAnswer = errors.New("the node may have read the request, and has not answered")

type reply struct {
	Answer  any
	Refusal string
}

// Ask sends a request as JSON, and decodes the answer, if one is wanted. It returns the refusal of a request as an error.
// After any error but [ErrNoAnswer], the request has not been acted on and never will be.
func Ask(ctx context.Context, dir string, request, answer any) error {
	stem := filepath.Join(dir, Prefix+rand.Text())
	text, err := json.Marshal(request)
	if err != nil {
		return err
	}
	// Nothing may fail once the request has its name, as a sync of the folder could.
	if err := durable.WriteFile(stem, text, 0o644); err != nil {
		return err
	}
	if err := os.Rename(stem, stem+requestSuffix); err != nil {
		return err
	}
	if err := await(ctx, stem+answerSuffix, answer); !errors.Is(err, ErrNoAnswer) {
		return err
	}
	if os.Remove(stem+requestSuffix) == nil {
		return errors.New("no node has read the request: it must be running")
	}
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), grace)
	defer cancel()
	return await(last, stem+answerSuffix, answer)
}

func await(ctx context.Context, path string, answer any) error {
	for watch.Sleep(ctx, lookEvery) == nil {
		got := reply{Answer: answer}
		if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &got) != nil {
			continue
		}
		os.Remove(path)
		if got.Refusal != "" {
			return errors.New(got.Refusal)
		}
		return nil
	}
	return ErrNoAnswer
}

// Empty drops the requests from before a start, which may have come from a backup.
func Empty(dir string) error {
	for _, path := range requestsIn(dir) {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Serve answers requests, one at a time, until ctx ends or the disk fails.
func Serve[Request any](ctx context.Context, dir string, answer func(Request) (any, error)) error {
	for watch.Sleep(ctx, lookEvery) == nil {
		for _, path := range requestsIn(dir) {
			text, err := os.ReadFile(path)
			if err != nil || os.Remove(path) != nil {
				continue // Its asker has withdrawn it, or will report that it was not read.
			}
			var request Request
			var given reply
			if err = json.Unmarshal(text, &request); err == nil {
				given.Answer, err = answer(request)
			}
			if err != nil {
				given = reply{Refusal: err.Error()}
			}
			if text, err = json.Marshal(given); err == nil {
				err = durable.WriteFile(strings.TrimSuffix(path, requestSuffix)+answerSuffix, text, 0o644)
			}
			if err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func requestsIn(dir string) []string {
	names, _ := fs.Glob(os.DirFS(dir), Prefix+"*"+requestSuffix) // fails only for a bad pattern
	for i, name := range names {
		names[i] = filepath.Join(dir, name)
	}
	return names
}
