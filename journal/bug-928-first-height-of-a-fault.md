# Bug 928: the first height of a large fault can take seconds

**Status: open.** The reading of the project's own record found it, where it stood as a limit.

**How it shows, and why.** When 19 of 60 crash as 20 begin to lag, no report yet shows who they are. So the rounds of that height go by lots, and each lost one costs its timeout. On 10 cores, `make faults` has gone 11.5 s without a fill.

**A fix to try.** None has been tried. [Liars and laggards on slow hosts](liars-on-slow-hosts.md#what-is-left) lists the options.

**The expected failure.** `TestTheFirstHeightOfAFaultCausesNoHalt` tries 60 onsets in the rota's model. The worst takes 5.5 s, which counts as a halt.
