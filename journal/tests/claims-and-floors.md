# Tests that changed with claims and floors

| Test | What changed | Why it is as strict |
|---|---|---|
| The older tests of `internal/orders/gossip` | Their networks are founded with protocol 3, and most as a validator's first run | They test that protocol's rules, or the spreading of batches, with the same assertions. `claims_test.go` has protocol 4 |
| `TestAHolderObjectsForAsLongAsItsCancelIsLeftOut`, `TestACancelIsCarriedHoweverOftenItsOriginHasRestarted` | These expected failures of bug 1673 are deleted | They asked for more of a rule that protocol 4 does not have. `TestAReceivedCancelWinsHoweverOftenItsOriginRestarts` asks whole validators for the promise |
| `TestALaneDrainsAtOnceHoweverOftenItRestarted` (937), `TestALiarsLaneCannotHaveLaggardsRefuseAnHonestCut` (933), `TestALaggardThatIsCatchingUpAcceptsACutThatWaitsForIt` (1251) | Deleted | Each has a test of whole validators in `internal/node/floors_*`, which fails if its network is founded with protocol 3. That of 937 bounds the wait for a fill, and not the number of blocks |
| `TestADetourIsAskedForALaneWithoutWhichMarketsGoStale` (1672) | Replaced by `TestMarketsStayOpenThoughOneValidatorsOrdersReachNobody` | It asked for one fix. The new one asks for a fill, and fails without the fix that was made |
| `TestTheWaitForWitnessesAfterARestartIsNotHeldAgainstProposers` | Its network is founded with protocol 3 | Only that protocol has the wait. The assertions are the same |
| The lab's `no_stale_fill`, and its test | 1 s for 1.25. Slow links, lag and crashes no longer excuse a taker | Stricter. Four cases that were excused are now blamed, and two of lost disks are new |
| The storm's P51 | 1 s for 1.25. Only lies and lost disks of over f excuse a taker | Stricter, but for one case: a healthy validator's receipt no longer binds if over f others have lied or lost their disks, since the promise never covered that |
