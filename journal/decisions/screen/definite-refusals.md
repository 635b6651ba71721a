# A refusal is made definite by a cancel

Status: current.

## The problem

A buy of 500 BTC on a new account was "Unknown … do not repeat it" for 30 s, in a message that also advised a smaller order. The command exited with 3.

## Which refusals are definite

None that rests on the ledger. Whoever has the envelope can put it in a lane, and a block judges it by a later state: a deposit or a price may by then have given it the margin.
So even a refusal by every honest validator proves nothing while one liar has the bytes. A refusal of the envelope's form by f+1 would be definite, but a client should never sign such an envelope.

| Option | Time to a true "Refused" | Why not |
|---|---|---|
| Wait out the order's life or the nonce window | 10 to 30 s | It was the bug |
| Believe f+1 refusals | one round trip to 20 validators | False, as above |
| Let the form forbid what the gate would refuse | none | The form's figures are one validator's word, and it covers only margin |
| **Cancel the order's ID** | one block | Chosen |

A cancel that comes before its order ends it for good, and the block says so under the order's ID. If a liar has carried the order first, the same ticket gives what really happened.

## What must not be cancelled

- **An entry's exits,** until the entry has come to nothing. Otherwise liars that carried the entry would have the page remove the stop of a real position.
- **A replacement.** Its cancel of the old order would still run. The gate refuses few, since it does not check their margin.
- Anything from a key or account that the gate refuses, since it refuses the cancel too.

Those stay "Unknown", now without the validator's advice. The libraries do not do this by themselves: it would spend a bot's message rate.
