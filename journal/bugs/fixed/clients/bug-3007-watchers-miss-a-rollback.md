# Bug 3007: clients that watch or poll missed a rollback

**Status: fixed.** The test of the native clients found it on real processes.

**How it showed.** After a rollback, `halyard watch account` printed nothing until the new chain had passed the old height, and then went on with the position gone. A TypeScript client that polled got `catching_up` for as long, and then the new state.
And a long command that ended wrote its own old place over the one that a later command had saved, so the next command saw no rollback.

**Cause.** Only a proved block shows a timeline, and an answer about the present has none. An answer below the proved height was taken for lag. The saved place was written without being read again.

**Fix.** One rule serves queries, history and watchers in both clients: if no new block has been proved within the patience, the client proves the newest block of the validator that it asks, beside the question. A watcher also does so once in each patience.
The command saves its place under a lock, and compares it with the file's by `timeline.Compare`. A place that may have been given up stays until some run has told of the rollback.

**What else was weighed.** To look only after an answer that is behind misses a poller that sleeps until the height is passed. A header on each answer that names its timeline would cost no call, but would not work with a node of 0.3.0, and would be one more thing that is only a node's word.

**Cost.** A client with no session makes one more call, and checks one commit, at most every 2 s. A query waits for the slower of its two calls. A client with a session pays nothing.

**What stays.** What a client was shown in the last 2 s before a halt may be above its newest proved block. If only that is given up, it is not told.

**Tests.** `TestAClientThatOnlyAsksOrWatchesIsToldOfARollback`, `TestCommandsThatOverlapTellOfARollbackJustOnce`, and TypeScript's "a client that only asks is told of a rollback". Each failed before the fix. Both of the tester's cases pass, with their controls.
`TestOneAnswerOfALiarCannotTakeGigabytes` now switches the look off, since it measures one answer and its liar would send two. Its limit is unchanged.
