package comet

import "fmt"

// Catch turns a panic into an error. It is how CometBFT reports a damaged
// store, or an app whose root differs from the chain's.
func Catch(f func() error) (err error) {
	defer func() {
		if r := recover(); r != nil {
			err = AsError(r)
		}
	}()
	return f()
}

// AsError returns a value that was panicked with as an error.
func AsError(panicked any) error {
	if err, ok := panicked.(error); ok {
		return err
	}
	return fmt.Errorf("%v", panicked)
}
