# Bug 2721: a backup claimed blocks that it lacked

**Status: fixed.** [A test as an operator](../../../runs/reviews/an-operators-day.md) found it. No release had it.

**How it showed.** `halyard backup` said "with every block up to N", and `halyard restore --check` that those survive, whatever the node held. One that prunes, or is still fetching its past after a lost disk, holds only the newest. An operator who believed either would delete the backup that had the rest.
A node with no block at all gave a "verified" backup, which `restore` then refused.

**Fix.** Both commands name the height below which blocks are missing. A node with no block gives no backup.

**Test.** `TestABackupDoesNotClaimBlocksThatItsNodeLacks`, which failed before the fix.
