# Bug 1632: one bad file hid the later blocks of a store's sound files

**Status: fixed.** Found by the fourth test of the fixes to signing.

The store's last file was cut short. The refusal named no height, and `--give-up-store` alone then reverted the blocks of four sound files.

**Cause.** The search returned either a block or an error. It also read only the highest file, and gave up on all if one trailer could not be fetched.

**Fix.** It returns all that it could read together with the first thing that it could not. It goes down from the highest file until one is sound.

**Cost.** It may read eight files with trailers in place of one. If all eight are damaged it shows no block, and the height in their trailers still needs `--give-up`.

**Test.** `TestABadLastFileHidesNoBlockOfTheSoundOnes`.
