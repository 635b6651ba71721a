# Bug 1164: f+1 validators whose links for orders are cut call a cancel received, while the rest trade past it

**Status: open.**

The test of the fixes to cancels and clients found it. Three of seven validators lost their links for orders to the other four, while votes passed.
A taker that came 1.3 s after a cancel's receipt filled the quote in 4 rounds of 7. With two cut off, every answer was rightly `unknown_outcome`.

**Cause.** A receipt needs f+1 holders, and a block needs f+1 witnesses. Those sets need not meet, and the holders vote for the block.

**Options.** Only 2f+1 holders meet every set of witnesses, which would doubt every cancel while f are down and more lag.
A cheaper rule is to doubt a cancel while the peers that are heard from, and do not advertise its batch, could witness a block by themselves.

**The attempt.** The cheaper rule was built, with a peer counted as heard for 1.5 s after its advert. The test below passed, and so did the case on seven real validators, in its six rounds.
It was not taken in. Among 60, the brief's 20 laggards are f+1, so by arithmetic a lag of over 1.25 s would have cancels answered `unknown_outcome` unless they committed in that time. That must be run on 60 validators first.

**Test.** `TestNoCancelIsAssuredWhileThoseWhoLackItGoOnCommitting` is an expected failure. It shows the receipt, and not the fill.
