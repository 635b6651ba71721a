# An attestation is good for one epoch

Status: current.

## The problem

An attestation never expired. That is right for "this money has arrived", since the contract never goes back. But the programs also attest "this withdrawal was displaced", "this return is owed" and "this deposit has no refund", and a rollback can undo each while the signatures survive in a given-up block (bugs 4282 and 4370).

## Options

They were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Name the timeline | The ledger does not know it: only the engine's headers list timelines, and an opening block is empty. It would have to become an input of every match, witness and replay of the book |
| A give-back names its withdrawal | The ledger keeps no receipts. And it cures one case of three |
| Name a recent root, which the ledger must still have | A refund is later than the attestation of its credit, so a rollback to between them keeps the root |
| A deadline | Custodians would have to agree on it, and a slow key would sign the same deposit again and again |
| End at each empty block, since a restart has one | Exact with no clock, but liars make empty blocks at will, and programs poll every 3 s. They could stop all deposits |
| **End at each pause of over 5 s between blocks** | Chosen. The ledger sees that by itself, and it also covers a rollback that begins no timeline |

## The rule

From protocol 5 the ledger holds its *epoch*: the time of the first block after the last such pause. A deposit may name an epoch, under its custodians' signatures, and is then credited in no other. A validator takes no go-ahead until its last block is 6 s old, so even a drill ends the epoch.

- A program proves the epoch with the charters. On a validator's word, a liar could have it sign for an epoch that the liar means to begin after a rollback.
- It reads the epoch first, then asks the contract and the reckoning, and signs for that epoch alone. In a new epoch it vets every waiting deposit again.
- The epoch travels as one more attestation, of custodian 255, since released clients decode whole bodies.

## What it costs

- After each halt of over 5 s, the deposits that wait are signed again, about a quarter of a turn later. While every block takes over 5 s, the programs credit nothing.
- Programs of 0.3.0 name no epoch, so their signatures do not combine with these. A threshold must be of one release under protocol 5.
- A deposit weighs one attestation more.

## What is left

- An attestation by hand names no epoch, so that the guide's steps work offline as before. Nor do the programs' if the threshold is 64, which leaves no room for the mark.
- Voters allow a cut to be dated a few seconds ahead. If liars have done that to the last kept block, and the chain is restarted within those seconds and with clocks as wrong, the epoch could go on.
