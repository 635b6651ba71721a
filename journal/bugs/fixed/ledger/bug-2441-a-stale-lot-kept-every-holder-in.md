# Bug 2441: one lot in a stale market kept every holder in a vault

**Status: fixed.** It was never released.

## How it showed

A withdrawal waited until each of the vault's markets had a price, and could not be taken back. A leader who held one lot of a coin that venues were about to drop kept all its holders in, until a decree settled that market.

## Fix

After 15 minutes of that, the leaver gives up its part of the stale positions' whole value, and is paid for the rest. That is the measure which the ledger uses for any pool with a stale position.
It counts towards the closing cost that the request allows: 3%, or up to 50%. If it is more, the request ends unpaid, and the holder keeps its shares and may ask again.
The time runs from the first turn that a stale market held up. Markets are often stale just after a halt, and that must not cost anybody.

| Also considered | Why not |
|---|---|
| Value the position at its standing index | Whoever knows the true price leaves first, at the cost of those who stay |
| Pay the rest, and leave the leaver shares for the stale part | Those shares are of the whole vault, so the others would still bear most of its part of the loss |
| A side pocket, with shares of its own | Exact, but a second kind of holding in every API, for a rare case |
| Close the stale position in the book | Its only bids may be the leader's friend's, and no index bounds them |

## What is left

A leaver who does not wait for the price gives the others up to its bound. A stale short whose true price has more than doubled costs those who stay.
A vault that is over half in stale markets still pays nobody until they have a price or are settled.

## Tests

The last part of the script `vault-waits`, in which Ben was never paid before, and the ledger's model.
