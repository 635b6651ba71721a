# Bug 4322: in an overload, liars' rests ended by accident

**Status: fixed.** A run of `crash-with-liars.toml` on 16 separate machines found it.

**How it showed.** Two liars had second turns 18 and 23 s after their first, where they should have rested for four minutes. One of those turns began [the halt of that run](bug-4320-the-next-request-hides-a-cuts-age.md).

**The likely cause.** A first rest ended whenever its validator had been unready and was ready again, which was meant for one that had crashed in its turn. After the heaviest blocks of a crash many books trail by a second, and so say that they are unready.
One honest turn had failed too, which [explains the first of the two turns](bug-4321-an-honest-strike-brings-liars-back.md) but not the second. The run's reports were not kept, so this is an inference. The rota's model shows the rule itself.

**Fix.** From protocol 5 only an absence within 5 s of the strike counts, or one that the first cut after it shows.

**Cost.** A validator that crashed in its turn opens no height for 30 s, where it did as soon as it was back.

**Tests.** `TestOnlyAPromptExcuseShortensARestAndOnlyOnce` and `TestACrashIsAnExcuseEvenIfAStallHidesIt`.
