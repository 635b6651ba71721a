# Tests that changed around the match

These go with [that work](../decisions/matching/around-the-match.md). No root changed.

| Test | Change | Why |
|---|---|---|
| `TestRates`, of the census | Expects 60 fills in 15.5 s, and not 116 in 29.5 | A view covers 32 blocks |
| The planted bug `maker-not-told` | The same bug, in the new index | The checker still catches it on real validators |
| The matcher's comparison with its model | Also compares the encoded statements and their tree. In a third of its seeds the steady matcher first follows each block as a committed one | Readers are now given those. The other seeds keep a matcher that is never undone |
| `TestLedgerAgreesWithModelWithABackstop` | Its saver gets no more than the genesis has room for | The world of seed 1799583531011 had over a trillion dollars, and was refused. A world that had room is as it was |
