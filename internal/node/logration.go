package node

import (
	"context"
	"log/slog"
	"sync"

	"golang.org/x/time/rate"
)

const (
	// Each kind of line may be logged logBurst times at once, and then once a second.
	logBurst = 200
	// maxLogKinds bounds the kinds that are counted apart. Any more share one ration.
	maxLogKinds = 256
	// maxLogValue is the length at which a value is cut short. A stack trace fits.
	maxLogValue = 8 << 10
)

// rationed bounds what a logger writes above the debug level. It is for the engine:
// CometBFT logs a line for every odd message that a peer sends, often with the
// message in it, so one liar could otherwise fill the disk.
//
// Lines are of one kind if they have the same text. A flood of one hides no other.
func rationed(logger *slog.Logger) *slog.Logger {
	return slog.New(rationedHandler{logger.Handler(), &logRations{byText: map[string]*rate.Limiter{}}})
}

type rationedHandler struct {
	slog.Handler
	rations *logRations
}

func (h rationedHandler) Handle(ctx context.Context, line slog.Record) error {
	if line.Level <= slog.LevelDebug {
		return h.Handler.Handle(ctx, line)
	}
	if !h.rations.of(line.Message).Allow() {
		return nil
	}
	short := slog.NewRecord(line.Time, line.Level, line.Message, line.PC)
	line.Attrs(func(attr slog.Attr) bool {
		if text := attr.Value.Resolve().String(); len(text) > maxLogValue {
			attr.Value = slog.StringValue(text[:maxLogValue] + "...")
		}
		short.AddAttrs(attr)
		return true
	})
	return h.Handler.Handle(ctx, short)
}

func (h rationedHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return rationedHandler{h.Handler.WithAttrs(attrs), h.rations}
}

func (h rationedHandler) WithGroup(name string) slog.Handler {
	return rationedHandler{h.Handler.WithGroup(name), h.rations}
}

type logRations struct {
	mu     sync.Mutex
	byText map[string]*rate.Limiter
}

func (r *logRations) of(text string) *rate.Limiter {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byText[text] == nil && len(r.byText) >= maxLogKinds {
		text = ""
	}
	if r.byText[text] == nil {
		r.byText[text] = rate.NewLimiter(1, logBurst)
	}
	return r.byText[text]
}
