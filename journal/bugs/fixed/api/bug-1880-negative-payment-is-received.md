# Bug 1880: a payment of a negative amount was called received

**Status: fixed.** A test of bad inputs found it.

A node answered "received" to a transfer of -1. No money moved, since a block refused it with `bad_amount`. But the gate is meant to refuse what no block could take.

**Fix.** `Action.CheckAmount` refuses a negative deposit, withdrawal, transfer or opening of a subaccount. The gate calls it, so both APIs refuse at once. The Go and TypeScript clients refuse before they sign, since they take no single node's word on a payment.
A move of margin may be negative, by its meaning.

**Test.** `TestAPaymentOfLessThanNothingIsRefusedBeforeAnyBlock` failed before.
