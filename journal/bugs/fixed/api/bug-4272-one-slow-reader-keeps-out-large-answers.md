# Bug 4272: One slow reader kept out every other large answer

**Status: fixed.**

## How it showed

The second test of the API found it. While one address read a block of 50,000 fills at 8 Mbit/s, another got `overloaded` for `userFillsByTime` and `GetBlock`, and its session was ended.
The same happened to an address that was itself reading three streams slowly. The fixes of bugs 3070 and 3072 caused it.

## Cause

An answer of 57 MB was counted at 128 MiB for as long as it was being written, and large answers have 192 MiB in all. A large answer also needed an address that held nothing, and one with streams always holds something.

## Fix

Once a query's answer is encoded, it is counted at the size of that buffer. An address that holds less than its eighth may pass that with one piece, where before it had to hold nothing.
In the same script all six questions were then answered in under half a second.

The tester had proposed that a waiter hold its address's line. That was not tried, since it would stop the address's streams until they had all drained.

## Cost

The budget holds more answers, so it is nearer to its figure. The two cases of bugs 3070 and 3072 still pass, and added 320 and 91 MiB. An address can hold just under an eighth more than it could, of each bound.
The largest answers still need 128 MiB while they are built, so two slow readers of such answers make a third wait. That is the bound on memory at work.

## Tests

`TestAnAnswerThatIsBeingWrittenHoldsOnlyItsEncoding` and `TestAnAddressMayTakeOneLargePieceBesideItsSmallOnes` in `internal/serve/api`. Both fail without the fix.
