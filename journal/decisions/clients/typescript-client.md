# Checking commits in a browser

Status: current.

**The problem.** A page must check a commit four times a second. With 60 validators that is 41 ed25519 signatures each time, by
ZIP-215, which WebCrypto does not follow. And a page served over plain http has no WebCrypto at all.

All times are for the 41-vote commit in `docs/protocol-verdicts.json`, checked 21 times at four a second in headless Chromium 148
on a shared, busy 32-core server (load 7 to 10). One run each. The pause is the longest gap between the ticks of a 4 ms timer.
No phone was measured.

| Option | First commit | Median of the rest | Longest pause |
|---|---|---|---|
| WebCrypto first, and noble for whatever it does not accept | 6 ms | 3.9 ms | 8 ms |
| No WebCrypto: noble's `verify`, in slices of 8 ms | 70 ms | 33 ms | 24 ms |
| No WebCrypto: our own equation, with a 4-bit table for each key (7472330) | 163 ms | 16 ms | 26 ms |
| The same, with 6-bit tables | 291 ms | 18 ms | 32 ms |

**Chosen:** the first, falling back to the second. WebCrypto's rule is stricter than ZIP-215, so its yes is safe, and its no is only
a reason to ask again. Three published verdicts have votes that only ZIP-215 accepts.

The tables halve the cost and passed the same verdicts, but put a hand-written verification equation where money rests on it.
They would save 7% of a thread, and only where 60 validators are reached without TLS. So they were removed. A worker was not built:
the pauses are already near one frame, and every user's bundler would have to know about it.

A fill's path of 12 hashes took 28 to 41 µs in those runs. So a page that took all of a 2,400-fill block would spend more on
fills than on the commit; those are sliced too, and a page should subscribe by market or account.

## The same refusals as Go

The Go client leans on CometBFT's own code, and this one reads the commit by hand. To hold them together, one file of true and
forged streams, each with a verdict stated by hand, is run through both.

A wrong guess: that votes beyond the quorum need not be read. A test that meant to spoil a signature hit an absent vote's flag
by mistake, and the block passed, where CometBFT refuses it. The block was true, but a withdrawal receipt spoiled that way would
have convinced its owner and no custodian. Spare votes are now checked for form, and five verdicts pin that.
