# Bug 1991: the command left out fills from before the first outcome that it was shown

**Status: fixed.** `TestNoClientMisreportsAnActionThroughASeededLiar` found it, in one run of CI in four.

**How it showed.** Through a liar, `halyard order --wait` gave the true total of 28 lots, with an empty list of fills and no warning.

**Cause, by reading.** It looked for fills from the height of the order's first outcome. A liar can hide the outcome that placed the order, and the first is then its end.

**Fix.** While the list falls short of the proved total, the command reads earlier whole blocks, 16 at a time. If that fails or takes over 10 s, it warns that the list may be short.

**Test.** That test meets the case only by chance. So it was also run with the command altered to begin every search at the order's last outcome. It then failed without the fix, and passed with it.
