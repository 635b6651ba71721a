// Package contain keeps a bug in code that serves clients from ending the validator.
//
// All validators run the same code on the same blocks and the same requests, so one such panic
// would stop them all at once. Code on which a vote depends must not use this: a broken invariant there has to stop it.
package contain

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// ErrPanicked is wrapped by the error that stands for a panic.
var ErrPanicked = errors.New("panic")

// Panics runs work, and returns a panic of its goroutine as an error that has the stack.
func Panics(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v\n%s", ErrPanicked, cause, debug.Stack())
		}
	}()
	return work()
}
