package engine

import (
	"log/slog"

	cmtlog "github.com/cometbft/cometbft/libs/log"
)

// logger passes CometBFT's log to slog one level down. Its debug lines are
// dropped, and so is the context that it attaches at every step.
type logger struct {
	out     *slog.Logger
	onError func(msg string, keyvals []any)
}

func (e *Engine) logger() cmtlog.Logger { return logger{e.cfg.Logger, e.noteFailure} }

func (logger) Debug(string, ...any)              {}
func (l logger) Info(msg string, keyvals ...any) { l.out.Debug(msg, keyvals...) }
func (l logger) Warn(msg string, keyvals ...any) { l.out.Info(msg, keyvals...) }
func (l logger) With(...any) cmtlog.Logger       { return l }

func (l logger) Error(msg string, keyvals ...any) {
	l.out.Warn(msg, keyvals...)
	l.onError(msg, keyvals)
}

// quietLogger is for the transport, to which every closed connection is an error.
type quietLogger struct{ cmtlog.Logger }

func (l quietLogger) Error(msg string, keyvals ...any) { l.Info(msg, keyvals...) }
func (l quietLogger) With(...any) cmtlog.Logger        { return l }
