# Bug 215: the record that `enrol` makes was believed for any key

**Status: fixed.**

## How it showed

A tester of the operator's tools had one of four validators down, and three lose their disks. Their operators had kept only the two key files, as `enrol` told them to,
and not the guide's backup. Each enrolled again, put the old keys in the place of the new ones, and joined.
The three began again at block 1 with no go-ahead, and the same $900 was withdrawn twice, under two receipts of number 1. This broke P97, P44 and P62.

## Cause

A new record says that its key has signed nothing. It was bound to its file, but to no key, so it vouched for whichever key lay beside it.

## Fix

A new record names the key that it was made for (`signrecord.CreateFor`). A validator or a remote signer that has another key takes the record for lost (`UseWith`),
and learns from its peers what it may sign, as after any other restore.

## Cost

The first version of a record has one more field, which goes at its next write. An older binary takes such a record for damaged, which is safe.
An unused record that an older binary made names no key, and is believed as before.

## Tests

`TestANewRecordVouchesOnlyForTheKeyThatItWasMadeFor` in `internal/consensus/engine` and `TestTheRecordOfANewKeyNamesThatKey` in `internal/node/config` each fail without their half of the fix.
The tester's script was run again: the three waited, and nothing was withdrawn twice.

## Attempts to break the fix

A tester who did not write the fix found no hole. On four real validators, with one down and three restored from their keys alone:

- The first script passed again. So did a run with 15 kills and restarts of the three, and one with remote signers whose folders were also enrolled anew.
  The three waited each time, and all went on from the true chain once the fourth was back.
- A new network still began with three of four, and no go-ahead.
- Where the new keys had first signed on another network of the same name, `join` refused the folder. By reading, such a used record names no key,
  and would be believed in a folder that is put together by hand. That was not run.

Both tests fail with the fix undone. But no test of the fix covered the remote signer's part, and a build without that part paid the $900 twice.
`TestTheSignerTakesANewRecordOfAnotherKeyForLost` in `internal/consensus/remotesigner` was added, and fails without it.
