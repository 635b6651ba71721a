# Bug 209: `halyard faucet` exited with 1, and the money arrived

**Status: fixed.**

## How it showed

A tester of the clients paused two of a devnet's validators for 4 s during `halyard faucet 100 --timeout 4s`. The command exited with 1,
and the deposit was credited when they resumed, in three tries of three. This broke P99, with play money.

## Cause

The command took every failure of its request for a refusal, and so did the screen. A failure to read the account after the deposit gave 1 too.

## Fix

The command exits with 1 only if it could not connect to the faucet, or the faucet refused with a status from 400 to 499.
Any other failure of the request gives 3, and any failure after the faucet's yes gives 4. The screen says that the faucet failed only after such a refusal.

## Cost

A faucet that is overloaded, or reaches no validator, answers 503. The command then gives 3, although nothing was done.

## Tests

`TestTheFaucetCommandExitsWithOneOnlyIfNothingWasDeposited` in `internal/cli`, and `web/test/faucet.spec.ts`, fail without the fix.
The tester's script was run again, and gave 3 three times.

## Attempts to break the fix

Another tester ran the first script again on a real devnet, and got status 3 each time that the money came late. By reading, the faucet cannot answer 400 for an unknown outcome, since the client's error then hides any refusal.
The command's test fails with the fix undone. The screen's change was only read.
