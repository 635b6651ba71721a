package match

import "testing"

// This is TestDeferredWorkIsDoneAndDeadOrdersNeverFill with room to sweep only eight orders of an account in a block.
func TestAnAccountCanBeSweptInParts(t *testing.T) { playDeferredWork(t, 8, 8*randomAccounts) }
