# Bug 1250: a laggard that relays a lane has timely witnesses refuse honest cuts

**Status: fixed.** It cost time, and gave no wrong answer. The work on [bug 742](../../open/bug-742-liars-that-stop-voting.md) found it, in seed 16 of `deserted`.

**How it showed.** Timely witnesses refused two honest cuts that waited for laggards, and nothing could fill for 15 s. We logged each cut's freshest batch. It had come by a pull, 1.3 to 2.5 s after the other lanes' batches of its time.

**The cause.** That seed sends all lanes through relays, and a relay that lags passes its lag on. A complaint replaces one relay, perhaps with the next laggard.
A fresh cut hides that, since a batch counts as known from when a cut names it. A cut that stops seconds back does not.

**The fix.** An origin chooses no relay whose adverts trail its lane by 1.5 s (`canRelay`). To date a batch from the first advert of its hash was set aside, since liars could so age a taker that they had shown to nobody.

**The cost.** The origin goes through its uncommitted batches once for each that it relays.

**Test.** `TestLaggardsAreNotKeptAsRelays`.
