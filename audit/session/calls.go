package session

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/audit/record"
)

const (
	callTimeout = 10 * time.Second // /exchange takes up to 8 s
	pageTimeout = 2 * time.Second
	maxAnswer   = 64 << 20
)

type fields map[string]any

// newCall takes the name of a native call, or a path of Hyperliquid's API.
func newCall(validator int, method string, request any) *record.Call {
	body, _ := json.Marshal(request) // plain values
	return &record.Call{At: now(), Validator: validator, Method: method, Request: body}
}

func (s *session) open(ctx context.Context, c *record.Call, contentType string, prefix []byte) (*http.Response, error) {
	path := c.Method
	if !strings.HasPrefix(path, "/") {
		path = "/halyard.v1.Exchange/" + path
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.Endpoints[c.Validator]+path, bytes.NewReader(append(prefix, c.Request...)))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", contentType)
	return s.client.Do(request)
}

func finish(c *record.Call, status int, answer []byte, err error) {
	switch c.Done = now(); {
	case err != nil:
		c.Error = err.Error()
	case json.Valid(answer):
		c.Status, c.Response = status, answer
	default:
		c.Status, c.Error = status, string(answer)
	}
}

// post makes a call, and does not record it.
func (s *session) post(ctx context.Context, validator int, method string, request any) *record.Call {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	c := newCall(validator, method, request)
	response, err := s.open(ctx, c, "application/json", nil)
	if err != nil {
		finish(c, 0, nil, err)
		return c
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	finish(c, response.StatusCode, answer, err)
	return c
}

// ask makes a call and records it.
func (s *session) ask(ctx context.Context, validator int, method string, request any) *record.Call {
	c := s.post(ctx, validator, method, request)
	s.Record.Add(record.Entry{Call: c})
	return c
}

func decode(c *record.Call, into any) bool {
	return c.Status == http.StatusOK && json.Unmarshal(c.Response, into) == nil
}

// stream records up to limit pages from a height, for as long as they come and accept takes
// them. It returns the height that is due next, and the last message.
func (s *session) stream(ctx context.Context, c record.Call, limit int, accept func(*record.Call) bool) (int64, *record.Call) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(pageTimeout, cancel)
	defer silence.Stop()
	response, err := s.open(ctx, &c, "application/connect+json", binary.BigEndian.AppendUint32([]byte{0}, uint32(len(c.Request))))
	if err == nil {
		defer response.Body.Close()
	}
	for range limit {
		page, message := c, []byte(nil)
		if err == nil {
			message, err = readMessage(response.Body)
		}
		finish(&page, http.StatusOK, message, err)
		s.Record.Add(record.Entry{Call: &page})
		if err != nil || !accept(&page) {
			return c.Height, &page
		}
		c.Height++
		silence.Reset(pageTimeout)
	}
	return c.Height, &c
}

// readMessage gives the message that ends a stream as an error.
func readMessage(r io.Reader) ([]byte, error) {
	var prefix [5]byte
	if _, err := io.ReadFull(r, prefix[:]); err != nil {
		return nil, err
	}
	message := make([]byte, min(binary.BigEndian.Uint32(prefix[1:]), maxAnswer))
	if _, err := io.ReadFull(r, message); err != nil {
		return nil, err
	}
	if prefix[0] != 0 {
		return nil, errors.New(string(message))
	}
	return message, nil
}
