package engine

import cmtlog "github.com/cometbft/cometbft/libs/log"

// logger passes CometBFT's log to slog one level down. Its debug lines are
// dropped, and so is the context that it attaches at every step.
type logger struct{ engine *Engine }

func (e *Engine) logger() cmtlog.Logger { return logger{e} }

func (logger) Debug(string, ...any)              {}
func (l logger) Info(msg string, keyvals ...any) { l.engine.cfg.Logger.Debug(msg, keyvals...) }
func (l logger) Warn(msg string, keyvals ...any) { l.engine.cfg.Logger.Info(msg, keyvals...) }
func (l logger) With(...any) cmtlog.Logger       { return l }

func (l logger) Error(msg string, keyvals ...any) {
	l.engine.noteFailure(msg, keyvals)
	if l.engine.ctx.Err() != nil { // an orderly stop is full of "already stopped"
		l.Info(msg, keyvals...)
		return
	}
	l.engine.cfg.Logger.Warn(msg, keyvals...)
}

// quietLogger is for the transport, to which every closed connection is an error.
type quietLogger struct{ cmtlog.Logger }

func (l quietLogger) Error(msg string, keyvals ...any) { l.Info(msg, keyvals...) }
func (l quietLogger) With(...any) cmtlog.Logger        { return l }
