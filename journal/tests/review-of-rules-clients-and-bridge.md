# A check of the tests of rules, clients and the bridge since a55afadd

This is the project's own review, by one who wrote none of these changes. It read every test that lost or changed a line in the core's ledger, matcher and book, admission, the gate, the feed,
the APIs, the clients, the screen, the commands and the bridge. It also compared what CI runs. Verdicts come from reading, unless a run is named.

## Weaker, and mended

| What was lost | Now |
|---|---|
| The models and scripts went on to protocol 4, and no chain of protocol 3 had been recorded. So little held protocol 3 to the released code | The code of a55afadd recorded six chains, and they replay. With protocol 4's rules let into protocol 3 in `match/frame.go` or `ledger/late.go`, they fail, and the older chains do not. They miss that fault in `funding.go` and `consent.go`, whose own tests play both protocols |
| The stories of protocol 3's corrections in `match/decrees`, and the tests of pauses, allowances and salts, named protocol 3 while it was the newest. They did not play protocol 4 | They do, and pass. Two assertions are rightly protocol 3's alone: the book's hash in blocks, and how far a reset reaches just after protocol 2 |
| The twin that restarts at every height, and the reset that begins a protocol, crossed only from 2 to 3 | They also cross from 3 to 4, and pass |

Once, a55afadd's own tests of `match`, `match/decrees`, `ledger`, `ledger/model` and `book` were compiled against today's code, with protocol 3 as the newest. All passed, the models at full length too.

## Weaker, and left

| Test | Why |
|---|---|
| `TestAStreamOfNothingButRefusalsIsSlowed`, and the deleted `…HasHadItsShareOfTheLaneIsNotExcused` | A stream has 65,536 free refusals of any kind, where most kinds had 64. That is the fix of bug 1940, and the documents state it |
| The expected failures of bugs 116, 135, 924 and 1464 | They are gone, and those bugs are stated limits and not fixed. A test of each bound remains |
| An EIP-712 IOC may fill for 330 s, where it was 10 s | The rule changed, and the changelog has the step. The model holds the 10 s for a wallet that goes on |
| `TestAFloodOfWithdrawalsCostsItsSender` | It founds a network with a fee. With none, only `bridge deploy` objects |
| `TestAfterAHaltTradingWaitsForABacklogThatIsAlreadySealed` plays only protocol 3 | Protocol 4 waits for no backlog, so a cancel that has no receipt can be passed once the pause is over. The limitations say so |
| `TestASliceWaitsForTheCancelsOfAStall` plays only protocol 3, and bug 1710's test is deleted | The matcher has no such rule in protocol 4. One seed of the adversary's siege guards that instead |
| The harness of `api` lets a stream lag for an hour | Only `pipeline_test.go` and the gate's tests see the true 0.3 s |
| `TestADeployedValidator` | It holds observers' metrics against a made-up report, and not a process. Those names are new |

## As strict

- The recorded chains of protocols 1 and 2, the digests of protocol 1 and the contract's tests are untouched.
- One script changed: `twap` has a further block after its stall, which protocol 4 makes cancel-only. It needs the same outcome.
- The matcher's model has only more seeds. The rewritten tests of order need more than before. Those of standbys need the same, of copies that are now flagged.
- The deleted tests of the guide's shell programs, of the 504 and of the lost outcome have the successors that their lists name.
- The rest are new signatures, numbers of protocols and refusal codes that the changelog gives.

## CI

`lab/pool` runs all that a55afadd's CI did, with the same seeds and flags: the lint, every package under the race detector, the slow tests, the matcher at full length, the audit, both simulators, the Node packages, the bridge and the storm.
The fault test follows it. These differ:

- Temporary files are in memory if there is room, so only the fault test then syncs to a disk.
- [48 slow tests](moved-to-simulated-time.md) run only in simulated time. The tests of the engine, of gossip and of the guides no longer have the machine to themselves.
- The Node packages are listed by hand, so a new one needs a line in `others.go`.
- A slow test that skips itself is no longer printed.
