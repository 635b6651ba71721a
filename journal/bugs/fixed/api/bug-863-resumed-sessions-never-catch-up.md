# Bug 863: sessions that resume after a short gap never catch up

**Status: fixed.** The test of stress found it. 3,000 sessions dropped for 2 to 5 s at 40,000 messages a second. A minute later 2,224 were over 10 s behind, some had heard nothing for 62 s, and none had been ended.

**Cause.** A session that is 8 blocks behind takes one of two turns, with no limit on the wait. In its turn it decoded 32 blocks' outcomes for itself, since the archive kept only four decoded.
Once a round of the queue took longer than the 8 s that a turn covered, nobody gained. Streams shared the queue, and got one block for each turn.

**Fix** (`internal/serve/api/replays.go`).
- The past is divided into aligned stretches of 16 blocks. Whoever gets a turn also reads for all who wait for the same stretch, and the archive keeps two stretches decoded.
  So a round costs one decoding for each stretch that is wanted, however many want it. A filter of over 64 accounts is costly even then, and still needs a turn of its own.
- A stream makes all the small pages of a stretch in one turn.
- Whoever has waited 4 s, which is the time that a stretch spans, is ended with `catching_up`. So a reader gains, or is told.

**Options.** A larger cache alone only moves the cliff to a longer gap. To serve the nearest first lets one session run ahead alone, so that nothing is shared. To serve the oldest first lets one reader of last week starve the rest. These were reasoned about, and not built.

**Cost.** The archive keeps 32 reread records of each kind in place of 4. By the sizes of the structures, that is about 100 MB more at the design peak, once old blocks have been read. A reader that used to wait over 4 s must now resume.

**Shown by** `TestSessionsThatResumeTogetherDecodeEachBlockOnce`, `TestOneTurnServesAllWhoWaitForItsStretch` and `TestAReplayThatGetsNoTurnIsEnded`. In the first case, no session now trails by over 4 blocks at the first look after the gap.
