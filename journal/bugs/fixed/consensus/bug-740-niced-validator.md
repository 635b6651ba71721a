# Bug 740: a niced validator on a shared host never saw its cores as full

**Status: fixed.** It cost time, and gave no wrong answer. A validator at the usual priority was not affected.

**How it showed.** We ran the case of [bug 127](../../open/bug-127-starved-hosts.md) with every process at a niceness of 5. No block came for 33.5 s, where the last run had had none over 5.2 s.
Each validator had a tenth of a core, yet all 231 lines that it and its peers had logged about room said `cores_full=false`. So [the window](../../../decisions/ordering/window-by-what-commits.md) stayed at 232,000, and the lanes took far more than blocks could carry.

**The cause.** `cputime` counted the time of niced programs as spare, since they give way. Linux counts that time for all niced programs together, so a niced validator took its own time and its equals' for spare.

**The fix.** Niced time is spare only to a process that is not niced. In the same case the longest wait for a block was then 7.1, 12.0 and 7.8 s, against 33.5 and 47.1 s without the fix.

**The cost.** A niced validator beside a program that is niced further now counts its cores as full, though it could have more. Its window then goes by what blocks have carried.

**For tests.** Runs of real validators under `nice` shed less than the same runs at the usual priority, if they shared busy cores. They now behave alike.

**Test.** `TestNicedProgramsLeaveSpareTimeOnlyToOneThatIsNotNiced`.
