# Bug 213: a modification that a noop had voided cancelled its old order later

**Status: fixed.**

## How it showed

A tester of the validator's rules found it, on four real validators. A bot sent a `modify` to one that had just been cut off, and voided it with a `noop` at another.
A copy ended `dropped`, `replayed`. When the cut healed 33 s later, the first validator's lane committed, and the old order was cancelled with nothing in its place. This broke P21.

## Cause

The book forgot a `noop` when its nonce left the window. That is enough for an order, which is then too old. But the cancel in a modification is never too old to act.

## Fix

The book remembers each account's last `noop` for twice the longest life of an order. A modification that is older than the window,
and whose nonce is no higher than that one's, counts as voided (`voided` in `match/request.go`). That holds too when its cancel is carried alone.

It would have been simpler to let no such late modification cancel anything. But then every quote whose modification had waited out a halt would have stayed.

## Cost

The rules of the book changed, so all validators must change together. An account that has used `noop` has one more mark in the book, for 60 days by default.
If a modification comes over 30 s late, and a `noop` with a later nonce has come first, the old order stays although that `noop` was not meant for it. To tell them apart, the book would have to keep every `noop`.

## Tests

`TestAModificationThatANoopVoidedCancelsNothingHoweverLateItComes` in `internal/core/match` fails without the fix, and the model has the rule. With the fix, the tester's script leaves the old order open.

## Attempts to break the fix

A tester who did not write it broke it on four real validators: the cost above is a breach of P8. That is [bug 228](bug-228-another-noop-voids-a-late-modification.md), whose fix replaces the single mark with up to 65.
The first script still leaves the old order open. A modification that a full block had dropped could also cancel later, which is [bug 229](bug-229-dropped-replacement-cancels-later.md). The test fails with the fix undone.

Four validators were also stopped on the build before the fix, with a `noop` in the blocks since their checkpoints, and started on the new one. They could not replay that block, logged so, and **the book was reset**.
The one fill was kept. With no `noop` the book survived. The data's format has the same number in both builds, so nothing refuses such a start. A folder of format 2 was refused with `other_format`.
