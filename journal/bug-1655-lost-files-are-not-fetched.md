# Bug 1655: a node does not fetch again what its cold store has lost

**Status: open.** Found by the fourth test of the operator's tools.

**How it shows.** A validator whose store has lost files warns of it and says `Whole past: no`. But `--wait ready` exits with 0 though a peer has those blocks, and it never asks for them. Its operator must move `data/` away.

**Cause.** The backfill fetches what has no key in the archive, and a lost value keeps its reference.

**To try.** Make a gap of a lost volume's span. The references must stay until the new values are on disk, since the file may be put back and may be the last copy. There was no time for an attempt.

**Test.** `TestANodeFetchesAgainWhatItsStoreHasLost` in internal/catchup/backfill.
