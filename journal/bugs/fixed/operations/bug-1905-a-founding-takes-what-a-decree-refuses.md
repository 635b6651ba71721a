# Bug 1905: a founding takes what a decree refuses

**Status: fixed.** Found by running a venue of seven. With `--threshold 1` of three, one key credited $1 million.

**The kind.** A decree also refused two markets whose names differ only in case, and a validator's name with control characters or one that is taken. A genesis took all of those.

**Fix.** `charter.CheckFounding` runs the decrees' own clauses on the genesis. `init`, `genesis`, `join`, `check` and a first start call it.
A start on an empty disk cannot tell a new network from an old one by its files. So the rule binds only a network whose `upgrade.json` founds it with protocol 4, which no earlier release can write.

**The hourly limit** was also not what the guides said: the default floor of $5 million let 99% of a young venue leave in two blocks. `init` and `genesis` now set it to $10, and take `--withdrawal-floor`.
`DefaultRules` keeps $5 million, for devnets and for tests. A running network keeps what it has until a decree.

**Tests.** `TestAFoundingRefusesWhatADecreeWould`, `TestATenthOfAYoungVenueMayLeaveInAnHour`.
