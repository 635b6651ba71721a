package engine

import (
	"errors"
	"fmt"
	"slices"

	cmtlog "github.com/cometbft/cometbft/libs/log"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// logger passes CometBFT's log to slog one level down. Its debug lines are
// dropped, and so is the context that it attaches at every step.
type logger struct{ engine *Engine }

func (e *Engine) logger() cmtlog.Logger { return logger{e} }

func (logger) Debug(string, ...any)              {}
func (l logger) Info(msg string, keyvals ...any) { l.engine.cfg.Logger.Debug(msg, keyvals...) }
func (l logger) Warn(msg string, keyvals ...any) { l.engine.cfg.Logger.Info(msg, keyvals...) }
func (l logger) With(...any) cmtlog.Logger       { return l }

func (l logger) Error(msg string, keyvals ...any) {
	if panicked, failed := comet.Failure(msg, keyvals); failed {
		select {
		case <-l.engine.dead: // CometBFT panics at any error of the app's. The engine has reported that already.
			l.Info(msg, keyvals...)
			return
		default:
			l.engine.fail(comet.AsError(panicked))
		}
		if durable.IsFull(comet.AsError(panicked)) {
			return // The node says so plainly, and CometBFT's stack would add nothing.
		}
	}
	if err := comet.WALFailure(msg, keyvals); err != nil {
		// The error is not wrapped, so that a missing file is not taken for damage to the stores.
		l.engine.fail(fmt.Errorf("writing the write-ahead log: %v", err))
	}
	// An orderly stop is full of "already stopped", and sitting out of refusals.
	if l.engine.ctx.Err() != nil || slices.ContainsFunc(keyvals, isSittingOut) {
		l.Info(msg, keyvals...)
		return
	}
	l.engine.cfg.Logger.Warn(msg, keyvals...)
}

func isSittingOut(value any) bool {
	err, _ := value.(error)
	return errors.Is(err, errSittingOut)
}

// quietLogger is for the transport, to which every closed connection is an error.
type quietLogger struct{ cmtlog.Logger }

func (l quietLogger) Error(msg string, keyvals ...any) { l.Info(msg, keyvals...) }
func (l quietLogger) With(...any) cmtlog.Logger        { return l }
