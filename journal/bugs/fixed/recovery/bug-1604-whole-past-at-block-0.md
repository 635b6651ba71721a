# Bug 1604: a wiped validator said `Whole past: yes` at block 0

**Status: fixed.** The second test of the operator's tools saw it with every disk wiped and `seats` present. The guides let an operator remove an old disk or a copy on that word. The status also hid that an observer had the blocks.

**Cause.** The line counted only holes below the node's newest block. And `it is catching up` came before any word of a commit that had been shown.

**Fix.** A validator that does not vote says `no` if it knows of later blocks, from a proof, a shown commit or its own record. So does one that waits because it may have gone back. One that is catching up also gives the height that it has been shown. It costs nothing.

**Test.** `TestAWipedValidatorDoesNotSayThatItHasTheWholePast`.
