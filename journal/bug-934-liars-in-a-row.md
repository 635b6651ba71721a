# Bug 934: liars with turns in a row stop fills for 5 to 15 s

**Status: open.** The reading of the project's own record found it, where it stood as a limit.

**How it shows, and why.** A liar that votes cannot be known to stall until its turn's time is up, so each in a row costs a whole turn.

**A fix to try.** None has been tried. Rest a liar at once when a block convicts it. That helps only against liars that also vote twice.

**The expected failure.** `TestAFewLiarsInARowCauseNoHalt` gets 5.5 s from eight liars in the rota's model. On real processes, four have been enough.
