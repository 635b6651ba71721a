# Bug 87: a replaced validator with a remote signer halted the chain

**Status: fixed.**

## How it showed

It was found by our review of power cuts.

A validator was cut off and prevoted nil, which only its signer heard. Its replacement asked for another prevote at that step, was refused for ever, and said that it voted. With f others down, the chain halted.

## Cause

The validator learnt of past signatures from its disk and its peers, and never from the signer. It took a refusal for an absence.

## Fix

`halyard signer` sends its record with its key. The validator takes that over at each connection and after each refusal, and casts any vote that was news to it. An intact record there also
ends the validator's doubt about its own. With any other signer, a refused vote is asked for again as nil, which that signer repeats if nil is what it signed.
While a signer refuses, the validator does not count as voting, and `status` says so.

## Cost

The protocol has no field for a record, so it travels in the place of an error. `halyard signer` therefore no longer serves a stock CometBFT node. A validator still works with stock signers,
but an unheard vote for a *block* that it no longer has stays with such a signer. If both records are lost while f others are down, it waits ([bug 4](bug-04-wiped-validator-signs-twice.md)).

## Tests

`TestASignatureThatNeverLeftTheSignerDoesNotHaltTheChain` failed, and passes. Its control with both records lost now needs a go-ahead. `TestAVoteThatTheSignerRefusesIsReplacedByTheOneThatItSigned` and
`TestAValidatorWhoseSignerRefusesDoesNotSayThatItVotes` cover the rest.

On real processes, with three of four running, 12 replacements of a machine and 72 kills, pauses, rollbacks and wipes were each followed by blocks, and nobody was caught signing twice.

## Attempts to break the fix

The fix could break a lock. A signer that refused twice for a passing reason was asked for nil, and signed that afresh, in place of a prevote for the locked block.
Such a prevote is no longer replaced. `TestARefusalDoesNotTurnAPrevoteForTheLockIntoNil` failed, and passes.

A second attempt found another way. A validator with a lost record chose its vote while its signer was away, and had it signed when the signer came, although the
signer's record then showed a lock on another block. No vote of a height in doubt is now chosen before the signer has shown its record.
`TestNoVoteIsChosenBeforeTheRemoteSignerHasShownItsLock` failed, and passes.
