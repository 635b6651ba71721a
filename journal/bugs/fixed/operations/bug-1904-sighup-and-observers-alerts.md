# Bug 1904: SIGHUP stops a service for good, and observers page for the wrong thing

**Status: fixed.** Found by running a venue of seven.

**SIGHUP** ended a node with status 0, which the unit does not restart. `node`, `signer` and `bridge run` now ignore it. A node already reads its certificate and its reloadable settings by itself.
Other commands still stop, so that a devnet ends with its terminal. `TestADeployedValidator` sends it.

**An observer** with no upstream fired `HalyardChainHalted` while the chain ran, and one with a last upstream fired nothing. The first is now for validators only, and observers have two alerts of their own.
The dashboard has rows for prices, observers and the bridge. `alerts_test.yml` has each case.

**`status`** also called any pending charter a new protocol, for which nobody was ready. `TestAPendingCharterIsNotCalledANewProtocol` shows the fix.
