# Bug 244: the guide's copy of a linked `data/` held only the link

**Status: fixed.**

## How it showed

A tester of the operator's tools suspected it from reading the guide, and running the steps showed it. If `data` was a symbolic link to another disk, "Copying `data/`" succeeded,
and replaced the last good copy with one that had no block. The same was true of a linked `data/archive`, and the backup of a linked `validator.key` had no key.

## Cause

`tar` stores a link, and not what it points to. `chown -R` does not follow one either, so the steps that restore a copy gave the validator nothing behind a linked `data`.

## Fix

Both steps call `tar` with `-h`. A link that points nowhere now fails the step, which keeps the last file. The two steps that restore a copy name `data/` to `chown`.

## Cost

A restored backup has plain files where the folder had links.

## Tests

`TestTheGuideCopiesWhatLinksPointTo` and `TestTheGuideGivesTheValidatorWhatItRestoresBehindALink` in `cmd/halyard` fail without the fix. They run the guide's steps with no validator, and the second with `find` in the place of `chown`.

## Attempts to break the fix

A tester who wrote none of it saw both tests fail with the guide's earlier commands. With no validator, the steps then copied and restored a folder whose name had a space, and whose `data/archive` was a link.

An absolute link worked. A relative one did not: a restore moves it into `data/replaced-*`, where it points nowhere, so every later copy failed with an error and kept the last good one.
The guide now says that a link inside `data/` must be absolute. Mount points inside `data/`, and a real change of owner, were not tried.
