//go:build !linux

package collector

import "errors"

func newReserve(uint64) reserve { return reserve{} }

func populate(_, _ uintptr) error { return errors.ErrUnsupported }
