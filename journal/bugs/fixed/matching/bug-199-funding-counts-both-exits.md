# Bug 199: funding counted both exits of a bracket, though only one can fill

**Status: fixed.**

## How it showed

A developer found it by reading, while tracing [bug 200](bug-200-depth-shows-both-exits.md), and a test showed it. Two resting siblings of 600 lots gave an impact price for 1,000.
So a trader could set the funding premium with half as much at risk as the rules ask.

## Cause

The fix of [bug 143](bug-143-both-exits-fill.md) lets a taker fill only one of the two. The impact price still tried both.

## Fix

An exit does not count while its sibling rests too (`restsWithSibling` in `match/impact.go`). The model has the rule, but its random blocks seldom or never meet the case.
The first fix counted whichever exit it tried first, and had the hole that is described below.

## Cost

The rules of matching changed. Neither exit counts, although one could have filled, so a sample can be 0 where a taker would have found enough.

## Tests

`TestExitsThatRestTogetherDoNotCountForFunding` in `internal/core/match` fails without the fix.

## Attempts to break the fix

A tester who did not write the fix tried its first form, `4be31026`, and **found a hole, which is now closed.** An exit for less than 1/512 of the impact size is passed over before its bracket is noted.
So its sibling counts in full, although any taker fills the small exit first, and that ends the sibling. A trader can set the premium with one lot at risk.
By reading, an exit that has not yet rested for a block is not noted either. That was not tried.

Four real validators paid funding every 2 s. A long's exits fired and rested 0.3% under the index, the premium was read from all four, and a taker then asked for the impact size.

| Exits, in lots, best first | Impact size | Premium | The taker got | Verdict |
|---|---|---|---|---|
| Siblings of 600 and 600, with the fix undone | 1,000 | −0.30% | 600 | The bug |
| Siblings of 600 and 600 | 1,000 | 0 | 600 | Right |
| 600 and 600 in two brackets | 1,000 | −0.30% | 1,000 | Right |
| Siblings of 1,000 and 1,000 | 1,000 | −0.31% | 1,000 | Right |
| Siblings of 5 and 2,000 | 2,000 | 0 | 5 | Right |
| 1 and 2,000 in two brackets | 2,000 | −0.29% | 2,000 | Right |
| Siblings of 1 and 2,000 | 2,000 | −0.29% | 1 | **Wrong**, 3 times of 3 |

The fix's test fails with the fix undone. Two storms ran side by side, once each, with `--observers 2 --funding --seconds 90`. They do not check the amounts of funding, so they could not see the hole.

| Schedule | Seed | Blocks | Fills | Result |
|---|---|---|---|---|
| `frenzy,beyond` | 199071 | 321 | 1,829 | Passed |
| `observers` | 199072 | 471 | 2,855 | Passed |

With the second form, the tester's script gives a premium of 0 for siblings of 1 and 2,000. That case is in the test.

Another tester tried the second form on four real validators, in 11 cases, among them tiny siblings, equal prices and repeated replacements. None gave a premium that a taker could not have had.
Validators built with the race detector showed no race, and a storm passed (`frenzy,beyond`, seed 771903). That tester found the changed tests and the model as strict as before.
