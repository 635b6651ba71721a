# Bug 1074: a client whose clock is slow gives up a cancel in a short cut-off

**Status: fixed.**

The test of clients and connectors found it. With a clock 20 s behind and a cut-off of 12 s, all 12 cancels ended with `no_outcome`, and 8 of their orders stayed open.

**Cause.** A cancel was signed again when 15 s old by the client's clock, but ended when 30 s old by the blocks' time.

**Fix.** In both clients, the outbox sees each block before the tickets do. It signs again any cancel that the block would end as too old, unless validators have refused it,
or a fresh ID would be too old as well. That also covers a process that has slept for longer than the window.

**Other options.** Judging the 15 s by the blocks' time would find every fresh ID old already, and sign without end.

**Cost.** None that matters: one more signature.

**Tests.** `TestACancelOutlivesABlockThatIsAheadOfASlowClock`, and its namesake in `outbox.test.ts`.
