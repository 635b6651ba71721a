# An engine that can be read a piece at a time

Status: current.

## The problem

A review of the code found that `engine` could only be read whole. Eight of its structs pointed back at `*Engine`. The decision to skip a
proposer was spread over four packages, and the simulator had a version of its own. The package comment said that all reliance on
CometBFT's internals was in one file, but seven more had some. Most of those reliances were tested only through whole networks, so an
upgrade that broke one would have shown as a timeout somewhere else.

## What was done

| Change | What else was considered |
|---|---|
| The flooding mode was deleted | Keeping it for 1,000 validators. Nobody had run it there, and it weakened the sign guard ([consensus-gossip.md](consensus-gossip.md)) |
| `signguard` holds the rules against double signing, with no I/O | Giving it vote types of its own. The engine would then have verified the votes that peers hand back, and that check is one of the rules |
| `skip.Decide` is one function from facts to a reason | Leaving "is it a majority?" in `conduct`, and passing in a boolean. Half of the decision would have stayed out of sight, so `conduct` now only counts |
| The status poll, the fetcher and the signer get a struct of functions (`wiring.go`) | An interface for each. Each would have had one implementation, and `Engine` a dozen more forwarding methods |
| `engine/comet` holds the reliances, with tests that run CometBFT alone | A fork with proper hooks. We would then have to carry CometBFT's security fixes ourselves |

The snapshot for `skip.Decide` is gathered whole, where the old code stopped at the first reason. That is one more pass over the validators
for each decision. The bare engine was timed before and after the first four changes, alternately, eight runs each, on a busy machine
(load average over 50 on 32 cores):

    GOMAXPROCS=2 go test ./internal/consensus/engine -run '^$' -bench 'Block$' -benchtime 48x -validators 16 -down 5 -pace 100ms

| | Core-seconds a block | Median gap between blocks, ms |
|---|---|---|
| Before (961dcce) | 0.143 (0.134 to 0.154) | 135 (128 to 141) |
| After (23c9131) | 0.142 (0.127 to 0.148) | 140 (121 to 148) |

The ranges overlap, so this rules out a large cost, and not one of a few percent.

## Do the tests of `comet` notice anything?

CometBFT itself was not altered to find out. Instead, 13 single lines of the package were broken in turn, and its tests failed for 10.
Of the other three, one showed a missing check of the state store after a jump, which was added. Two do no harm in this version: a
running event bus does not block either, and a loaded validator set has its total power cached already. Four tests also check that a
workaround is still needed, and fail when it can go.

## What is left

- `direct`, `repair`, the ABCI adapter, the logger and the reactor's wrapper still hold `*Engine`.
- The simulator shares the decision, but not the facts that come from connections and votes, nor the leaving of a round.
  The [six stalls](passing-over-proposers.md) were in those, and only the tests that run real engines cover them.
- Two hooks would remove the reflection, and are worth proposing to CometBFT: an exported type for a timeout, and closing the log when a
  replay fails.
