# Bug 1239: a streamed price source that sends only old times is never dialled again

**Status: fixed.** Found by reading, in the test of clients.

Its quotes did not count, but the validator stayed on that connection, though another might have reached a working server.

**Cause.** Any quote put off the timer for silence.

**Fix.** A quote does so only while the source has one that is fresh.

**Cost.** A validator whose clock is over 10 s wrong dials each stream every 10 to 15 s.

**Test.** `TestAStreamThatSendsOnlyOldTimesIsDialledAgain`.
