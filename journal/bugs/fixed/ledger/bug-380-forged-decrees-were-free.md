# Bug 380: forged decrees cost their sender nothing

**Status: fixed.**

The gate checked a decree's signatures among the ledger's cheap checks, before the connection had staked any credit. Anyone, with no account, could have a validator check
one for every seat again and again, and was never shut out. Deposits already waited until credit was staked, and now everything that anyone may send does.
It was found by reading. `TestForgedDecreesUseUpTheirConnectionsCredit` failed before the fix.
