# Bug 1906: notes stand in for safe defaults

**Status: fixed.** Found by running a venue of seven.

| Default | Now | Test |
|---|---|---|
| `enrol` left `operator.key` in the home, and the guide's backup packed it | The guide makes it offline. Failing that it goes beside the home. `check` and `status` warn of one in the home, by its name alone | `TestNoOperatorKeyIsLeftInAHomeUnremarked` |
| A newcomer was given a sitting validator's whole config | `halyard addresses` prints the two tables that it needs | `TestANewcomerIsGivenOnlyTheAddressesOfAConfig` |
| `--upstream HOST:PORT` checked no key | It must be a known seat's | `TestAnUpstreamWithNoKeyMustBeAValidator` |
| The screen came over plain HTTP | It is refused to a public address without TLS, unless that is a listed proxy | `TestTheScreenDoesNotCrossTheInternetInTheClear` |
| The insurance fund started at 0 unremarked | `--insurance` sets it, and a founding says when it is empty. It cannot have another default, since money at genesis needs tokens behind it | `TestATenthOfAYoungVenueMayLeaveInAnHour` |

**Why an observer's key must now be written.** The genesis has keys and no addresses. If a bare address could be an observer, whoever sat on the path would only have to claim to be one.
To trust the first key seen was the other option. It would break no config, but would check nothing at the first start, and would need a file.

**What is left.** A seed's key is checked only if it is given, since seeds lead to strangers in any case. Someone on the path can still answer a browser that asks for `http://`, so publish only `https` addresses.
