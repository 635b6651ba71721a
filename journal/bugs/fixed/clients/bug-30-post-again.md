# Bug 30: an envelope that is posted twice is reported as refused

**Status: fixed.**

## How it showed

It was found by our review of the clients.

A second `Post` of a transfer that was done gave a ticket that ended as `refused`, `nonce_too_old`.

## Cause

The second ticket displaced the first, and inferred a refusal from silence although the outcome was in a block that had gone by.

## Fix

`Post` gives an envelope's open tickets again. A new ticket is doubtful if any block that has gone by could have taken its envelope, and silence then ends it with `no_outcome`.
An envelope that claims the ID of another's open ticket is turned down before anything is sent. The TypeScript client has no such call.

## Cost

An envelope that is posted within 5 s of connecting, or after one with a higher ID has had its outcome, ends with `no_outcome` if no block takes it. `Send` is not affected.

## Tests

`client/send_test.go`.

## Attempts to break the fix

A cancel that succeeds has no outcome under its own ID. So its second ticket was not doubtful, and ended as `refused` once it had been signed again.
Its ID now counts as used, and that ticket ends with `no_outcome` (`TestACancelThatIsPostedAgainIsNotRefusedOnceDone`).
