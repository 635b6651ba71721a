# Bug 804: two signers ran on one folder, and the key signed twice

**Status: fixed.**

The test of restores found it. One `halyard signer` served a validator, and a second on the same folder served its spare. After the second fail-over in a halt, `ListLies` named the validator for a double vote.

## Cause

Nothing locked the folder, and a signer reads its record once. The idle one showed its old record as true, and then wrote over the newer file.

## Fix

A signer or a validator first locks the record's folder, and a second stops with `home_in_use` (`signrecord/claim.go`). A lock file was not used, because restores remove files.
A folder that two machines share may not carry the lock. So a writer also stops if the file is not the one that it last read or wrote.

A fail-over now takes a restart of the signer. Letting one signer dial several validators would be a feature, and was left out.

## Tests

`TestASecondSignerOnAFolderIsRefused` and `TestAWriterStopsIfAnotherHasReplacedItsRecord`.
