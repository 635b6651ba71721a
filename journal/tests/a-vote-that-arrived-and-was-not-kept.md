# A vote that had arrived, and was not kept

`TestAWipedValidatorDoesNotContradictAVoteThatOnlyADownPeerSaw` failed once in CI on a very busy machine: the wiped validator signed two prevotes at height 5, round 0.

## Cause

The test's set-up had a race. It needs a peer that holds the first prevote and is down. It stopped that peer as soon as its tap had seen the vote arrive,
which is before consensus takes the vote from its queue and logs it. A stop drops that queue. The peer then came back with nothing to hand back.
The wiped validator waited for it and heard every peer, as it must, and then signed the step again.

The second signature is real. It is the limit that [bug 4](../bugs/fixed/consensus/bug-04-wiped-validator-signs-twice.md) records: a validator that has lost its record
cannot learn of a vote that no honest peer has kept. To drain the queue at a stop would not remove that limit, since the vote may as well be on the wire, or the peer be killed.
The list of limits in `docs/internals/recovery.md` named only votes that liars have kept, and now covers this case too.

## The change

The test also waits until the proposer has counted the prevote. A vote is logged before it is counted, and a stop syncs the log. The assertion, the timeouts and the workload are as before.

Each row ran with the race detector on eight cores, 60 processes at once (20 in the last). The first two also printed whether the stopped proposer's log held the vote's signature.

| Engine | Test | Runs | Failed |
|---|---|---|---|
| 76b2f28f | As it was | 60 | 16 |
| Today's | As it was | 60 | 15 |
| Today's | Changed | 120 | 0 |
| Today's, with a guard that is content with a quorum's answers where it needs every peer's | Changed | 20 | 20 |

In all 31 failures of the first two rows, the vote was neither counted nor in the log. In all 89 passes it was both. So the changes to the engine since 76b2f28f are not the cause,
and the changed test still finds bug 4.
