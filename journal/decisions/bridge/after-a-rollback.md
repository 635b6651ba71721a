# After a rollback, compare the two chains

Status: current.

The ledger can go back, and the contract cannot. Bugs 2723, 3006, 3013 and 3904 all came from one rule: a program accepted a new timeline, or stopped until a person had looked. Three constraints shaped its replacement. A deployed contract cannot change. A program may have lost its folder. And the chain takes withdrawals from the moment that it restarts.

The options below were weighed by reasoning. Only the chosen ones were built.

## Finding what was given up

| Option | Verdict |
|---|---|
| Each program saves what it has paid | A lost folder, a new custodian and the commands would know nothing |
| Prove every withdrawal since the first restart | The cost grows for ever |
| **For each listed restart, prove the payments from its last kept block until an hour after it** | Chosen. It needs no record: the contract keeps every payment, and validators every receipt. A batch that comes later still is left to the guard |

## A new withdrawal whose number is closed

| Option | Verdict |
|---|---|
| The custodians use up those numbers first | Traders can withdraw before they do |
| Shift the numbers between ledger and contract | Programs of the last release would take each batch for a forgery, and lock |
| **Give it back to its account** | Chosen. It is a deposit, so the ledger credits it once, and it is undone with its withdrawal in a later rollback. Its number is a hash of the withdrawal, so that an old attestation cannot use up another's |

If the new withdrawal has the very account, payee and amount of the closed one, it counts as paid, and the loss is gone.
The last release told custodians to pay such withdrawals by hand. So nothing is given back on a timeline that its `timeline.json` or the setting `timeline` names. Since bug 4284, the file covers only withdrawals from before the upgrade.

## The return of a given-up withdrawal

Its record does not name the withdrawal, and programs read no logs. But returns of one amount to one account are alike, so it is enough to count them.

| Option | Verdict |
|---|---|
| Never attest it | The contract settles deposits in order, so no later refund would be paid |
| Credit the refund account, and settle it with no refund | Programs of the last release lock over that. And if the trader made the same withdrawal again, it would match the closed number, and be lost |
| **Credit the refund account, and leave its refund queued** | Chosen. A stranger's claim only makes another such return. If the same withdrawal is made again, the programs claim it, and the trader has it back |

A program of the last release counts that queued return as owed, and so finds the contract short. After such a rollback it must be upgraded, or be given the amount as `unbacked`.

## What went wrong on the way

- The first count of the shortfall included given-up withdrawals that were still queued. It said $120.000001 for a loss of $100.000001, and would have refused the very order that voids them.
- The search of blocks for bug 3011 first began from the newest block that a voting validator serves. After a power cut none votes.
- The first version could take a credit that history had yet to list for a loss. It could also drop a receipt that was proved while a slow validator was asked for its height. Both were found by reading.

## Result

With the usual seed, three rollbacks among deposits, refunds, returns and withdrawals lost $460.001722 in one run. The programs and `bridge owed` listed that sum, each trader's money added up to the micro, and nothing locked once the contract had been made good.
The scripts of the refunded deposit and of the late program also passed on validators of the last release, with one of its programs beside three new ones.
