# Bug 1451: a node said `Whole past: yes` though a file of its cold store was cut short

**Status: fixed.** The third test of the operator's tools found it, with an interrupted copy to a new store. The node could not give 25 blocks. It said `no` once a client had asked for one, and `yes` again after a restart.

**The cause.** The survey of [bug 1217](bug-1217-whole-past-with-a-lost-file.md) read only each file's first bytes, and a failed read was kept only in memory.

**The fix.** The survey reads the last bytes too. They must be a trailer, since a copy may be given its full length first. Of a volume that a crash left unsealed, they need only exist.
A value that the store fails to give is noted in an empty file `*.bad`, whose name is the reference. Each survey reads that value again, and so also notices a repair. Release 0.2.0 ignores such a file.

A wrong byte amid a file still shows only when it is first read.

**The cost.** Two small reads for each stored file in a survey, in place of one.

**The tests.** `TestASurveyFindsAFileThatIsCutShort`, `TestAWrongByteIsRememberedUntilTheFileIsPutBack`.
