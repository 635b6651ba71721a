# Bug 4332: the lab's clients sent cancels again sooner than the SDKs do

**Status: fixed.** It was in the lab. A run of `five-times-the-peak.toml` on separate machines found it. [The change for bug 3024](../../../tests/the-labs-clients-keep-their-cancels.md) caused it.

## How it showed

On the same hosts, 76b2f28f and its lab accepted 99.2%, with fills at 1,016 / 3,264 ms. 5b20359d and its lab accepted 78%, at 4,030 / never, with 13% stale, and the lab was 6.6 s late at p99.
Both had a burst early in the overload, in which fills took 1.5 s or more. The older was out of it in 15 s. In the newer, validators received 83 MB/s against 48.

## Cause

The lab sent a cancel's whole envelope to another validator 2 s after its send, unless it had an outcome. The SDKs count those 2 s from the answer, which in an overload comes 0.7 to 2.8 s later.
So once an outcome took 2 s, most envelopes went twice, and that kept outcomes slow. A lab that was late read its outcomes late too, and sent still more.

The node and the lab both differed between those runs, so how much of the collapse was the lab's has not been measured.

## Fix

The time runs from the answer. A lab that is over 500 ms late sends no copies, as it already made no moves.

## Tests

`TestACancelsTimeRunsFromItsAnswerAsInTheShippedClients` and `TestALatePlayerSendsNoCopies` in `lab/run/play`.
