# Bug 934: liars with turns in a row stop fills for 5 to 15 s

**Status: open.** The reading of the project's own record found it, where it stood as a limit.

**How it shows, and why.** A liar that votes cannot be known to stall until its turn's time is up, so each in a row costs a whole turn.

**What has changed.** [Nobody waits for a caught liar](bug-742-liars-that-stop-voting.md#the-fix) once a halt is near. A liar that only wastes its turn leaves no evidence.

**An attempt that failed.** We halved the timeout after the first failed turn. In the rota's model a halt then takes 11 liars and not eight (5.7 s). An honest proposer would have 175 ms, which is less than a round trip between far regions. It was not kept.

**Why no timeout or order can do it.** Until its turn a liar acts as an honest validator does, so whatever the order, the next f proposers can all be liars. Each wasted turn takes three crossings of the network besides the timeout.
With crossings of 100 ms, 19 liars take 5.7 s even with no timeout at all. A cure needs a consensus with no single proposer in a round.

**The expected failure.** `TestAFewLiarsInARowCauseNoHalt` gets 5.5 s from eight liars in the rota's model. On real processes, four have been enough.

## The bound with the quick skip

[The quick skip](../../decisions/consensus/voting-by-floors.md#the-quick-skip) saves a crossing for each silent liar. Nine in a row stop fills for 5.57 s on links of 100 ms, where it was 6.44, so each costs 0.62 s.
Liars that commit an empty block at the last moment, or split the votes, cost as much as before, so the expected failure stands. From protocol 4 a gap of over 5 s is followed by a pause of a quarter of it.

## With timeouts that measure

[Those](../../decisions/consensus/timeouts-that-measure.md) do not cure it, and liars did not manage to lengthen them. Nine silent liars in a row stop fills for 5.56 s, as before.
Nineteen of 60 that commit empty blocks at the last moment stop them for 12.25 s. A liar that names a heavy cut now wastes that match's time twice.

`TestLiarsInARowCauseNoHalt` is now an expected failure on whole validators. Its nine liars make a halt of 6.0 s.
