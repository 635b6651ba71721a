# Bug 861: the chain stayed halted if only a newcomer had the blocks

**Status: fixed.**

The tests of consensus and of seats found it. One of four was replaced, and the three founders then lost `data/`. They stayed at height 0 beside the newcomer, whose key and address they had lost with it.

The cause and the fix are those of [bug 860](bug-860-no-founder-left-to-ask.md). At the end of `TestAFounderThatLosesItsDiskBeginsNoSecondChain`, only the newcomer has the blocks.
