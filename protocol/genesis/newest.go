package genesis

import (
	"errors"
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Newest is the latest protocol that this binary can execute. It has all the earlier ones too.
const Newest = Protocol5

// ErrUpgradeNeeded is wrapped by every error that says that the chain needs a later release.
// Nothing is wrong with the node's data, which that release will open.
var ErrUpgradeNeeded = errors.New("upgrade_needed")

// A MissingProtocolError says that the chain has reached a protocol after Newest.
type MissingProtocolError struct {
	Protocol Protocol
	Begins   unit.Height // 0 if the ledger is of that protocol already, and so cannot be read
}

func (e *MissingProtocolError) Unwrap() error { return ErrUpgradeNeeded }

func (e *MissingProtocolError) Error() string {
	fact := fmt.Sprintf("protocol %d begins at height %d", e.Protocol, e.Begins)
	if e.Begins == 0 {
		fact = fmt.Sprint("the ledger is of protocol ", e.Protocol)
	}
	return fmt.Sprintf("%v: %s, and this binary has protocols up to %d: install a release that has it, and start the node again",
		ErrUpgradeNeeded, fact, Newest)
}
