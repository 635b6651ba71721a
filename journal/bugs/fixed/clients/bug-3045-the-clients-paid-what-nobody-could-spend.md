# Bug 3045: the clients paid addresses that nobody could spend from

**Status: fixed.** The tests of the screen and of the clients found it. This entry is for the clients; [the ledger has its own](../ledger/bug-3045-the-ledger-paid-what-nobody-could-spend.md).

## How it showed

The screen withdrew $42 to the short form of an address, which it shows itself, and transferred to `0x0…dEaD` and to the bridge's contract. `halyard transfer 5000 savings` paid a key that stays in an SSH agent, where it can sign no payment.

## Cause

Go, TypeScript and the screen each had a reading of their own. Whatever did not look just like an address passed as text for the custodians, and only withdrawals refused burn addresses. The command trusted any key's name.

## Fix

The Go client calls `protocol/payee`. TypeScript has a twin of it, which the screen calls. The checks of one's own keys and subaccounts, and the screen's box to tick, now also cover an address that stands among words.
The command and the screen refuse to transfer to the bridge's contract or to a vault. The command refuses a key of the user's that is in an agent, by its name, file or address.

The screen still takes spaces off both ends of a paste, and shows and signs the rest. So the table's rows with such a space do not apply to it.

## What it cost

A custodian's reference that has `0x` at the start of a word, or about 36 hex digits in a row, is refused.

## Tests

`TestPayeesAndAmountsAreReadAsInEveryClient`, `payee.test.ts`, `TestTheCommandReadsPayeesAsEveryClientDoes` and `payee.spec.ts` all read the one table. `TestTheCommandPaysNoKeyThatCannotSpend` has the agent and the contract.
