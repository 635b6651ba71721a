# Bug 880: after a power cut, a sound database is taken for damaged

**Status: fixed.** It broke P45, by which no fault makes an honest node exit. The fault was ours, and not Pebble's or the simulated disk's.

**Who found it.** `.ci/run` on a fresh clone. `TestNoPowerCutIsTakenForDamage` failed in 9 of 192 runs, with `open db/MANIFEST-N: file does not exist`.

**Cause.** After each sync of a manifest, a note beside it says how many bytes are durable. A start took a note whose file was absent for damage. Two sound states look like that:

1. Pebble has synced a new manifest, but not yet its folder. The cut keeps the note, and takes the manifest's name. The marker still names the old manifest, which is whole. This is what the test met.
2. The note is never synced. So a cut can bring back an old one, about a manifest that has since been deleted.

**Can a real disk do it?** POSIX allows both. Neither was tried on a real disk. The second needs two changes of manifest before the kernel writes the note back.

**A wrong guess** would be that the marker outran its manifest. That gives the same message, but `disk.Create` already syncs the folder before a marker.

**Fix.** A note no longer judges an absent manifest. Pebble itself fails if the one that its marker names is gone, and that still counts as damage.
Syncing the folder before the first note was the other option. It costs a sync, and mends only the first state.
Logs do not have the mistake: Pebble syncs their folder before it writes to one, and an absent log already passed if there was a later one.

**Cost.** None.

**Tests.** `TestAPowerCutBeforeAnySyncIsNotTakenForDamage` cuts the power twelve ways before every sync, and `TestAnOldNoteOfADeletedManifestIsNotTakenForDamage` makes the second state. Each failed 3 runs of 3 without the fix.
`TestEveryFlippedBitInALogOrAManifestIsDamage` still requires that a removed manifest is damage. The test that first showed the bug is unchanged.
