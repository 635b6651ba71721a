package api

// This file lets the callers that wait for an answer have it before a server is closed.

import (
	"context"
	"net/http"
	"time"
)

const (
	// closingTime bounds the wait for those answers. Their handlers are told to stop at the same time.
	closingTime = 2 * time.Second
	// closingPoll is also how long an answer has to leave once its handler has returned.
	closingPoll = 50 * time.Millisecond
)

// OweAnswer keeps Close from closing the server of a call until answered is called.
func OweAnswer(ctx context.Context) (answered func()) {
	if open, isCounted := ctx.Value(connectionCountKey{}).(*connectionCount); isCounted {
		open.hasOwed.Store(true)
		return keepCounting(&open.owed)
	}
	return func() {}
}

// Close ends a server of NewServer's, once it owes no answer. Shutdown would wait for streams, which never finish.
func Close(server *http.Server) {
	open := connectionsOf(server.BaseContext(nil))
	if open.hasOwed.Load() {
		for deadline := time.Now().Add(closingTime); open.owed.Load() > 0 && time.Now().Before(deadline); {
			time.Sleep(closingPoll)
		}
		time.Sleep(closingPoll)
	}
	_ = server.Close() // It fails only to close a listener, which the caller also does.
}
