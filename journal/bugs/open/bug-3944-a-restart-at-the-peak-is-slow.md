# Bug 3944: a restart at the peak can take longer than is promised

**Status: open.** The audit's runs on 60 machines found it.

**How it shows.** A restarted validator took 17.7, 18.2 and 21.9 s to be back, against a limit of 16. One that was away for 80 s needed 32 to 43 s for its book, and counted as faulty meanwhile.

**The cause.** A restart replays the blocks since its checkpoint, and a book gains only a few blocks a second on the chain.

**What was tried.** [Bug 3034](../fixed/storage/bug-3034-a-busy-validator-cannot-save-its-book.md) made checkpoints old on busy hosts, and is a likely part of this. It is fixed, and [checkpoints now come every 16 s](../../decisions/recovery/a-quick-start.md). In one run on 13 machines, four plain restarts at the peak then took 4 to 12.5 s. Hosts that lose cores to other guests still take far longer. No schedule helps a validator that was long away.
[Replaying or fetching](../../decisions/recovery/replaying-or-fetching.md) made its replay about a tenth faster, and shows that neither way can take under about 19 s on four cores. That needs a proven book of a peer's that is only seconds old.

**Tests.** `TestABookThatWasAwayAtThePeakIsBackInSixteenSeconds` is an expected failure. It has the real book follow the blocks of 80 s, in simulated time. Each block is given a cost of 80 ms, which was worked back from the times above. So a faster matcher would not change the test, and that figure must then be measured again.

`TestAValidatorThatWasAwayAtThePeakSoonHasItsBook` shows it on whole validators, and is expected to fail too. It runs the adversary's `-extra=absence`, in which each match takes four fifths of a block's interval and one of four validators is away for 80 s. In three seeds of three it had no current book 16 s after its start.
