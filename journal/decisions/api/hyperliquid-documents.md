# Hyperliquid's API, held against its documents

Status: current.

The API had been checked only against clients and their users' reports. The documents were then read in a public mirror, `dzmbs/hyperliquid-docs` of 2 January 2027:
the pages on actions, queries, perpetuals, sockets, errors, limits, ticks, nonces and signing. Nothing was run against the venue.

## Mended

| Difference | Now |
|---|---|
| The subscriptions `l2` and `pac`, which the documents now prefer, and `spotState` were refused | Served. Every message is a snapshot: a socket skips a state that has grown old, so differences would need a history for each socket |
| `userEvents` had no `nonUserCancel` | It lists the open orders that a block has dropped |
| A socket could have 512 subscriptions, against 1,000 | 1,000 |
| The errors for the cap on open interest and for a price far from the index lacked the documented words | They have them |
| `userFees` lacked two new fields, and six queries about products that Halyard lacks were refused | Empty values |
| `trailingStop` and `agentSendAsset` got the general refusal | It says what to use |

## Left

| Difference | Why |
|---|---|
| The documents have `isSnapshot: false` on later messages | The published types allow only `true` or nothing |
| They show `allPerpMetas` with each market's figures | The published types have only the lists of markets |
| 29 statuses of an order, against six | All six are among them, and programs rely on there being six |
| A TWAP's fill has a hash of zero | Programs rely on the hash for the height. `twapId` marks such a fill |
| A liquidation has an event and a ledger entry of its own | They need the account's value at that moment, which history does not keep |
| Sub-builders, trailing stops, `/core`, and a wallet that signs for subaccounts | Each needs a new signed form or rule |
| `perpDexStatus`, `sac`, and the other calls about deploying, vaults, lending and outcomes | They are refused by name |

The manual already had the differences in nonces, batches, modifications, `allMids`, aggregated fills and the dead-man switch.

## One request a block

`@nktkas/hyperliquid` holds a lock for each wallet until the answer comes. A review took 5 s to move 20 markets with it, and 10 s to cancel 5,000 orders.

| Option | Move, cancel | Verdict |
|---|---|---|
| Several API wallets, once [they could not clash](../ledger/wallet-slots.md) | 0.5 s, 1.0 s | Recommended, since every answer is committed |
| Early answers to modifications and cancels, under `/early-all` | 0.3 s, 0.7 s | Built, for bots that can change only a URL |
| The same under `/early` | | Programs there rely on a `success` meaning that the order can never fill |
| Larger batches | | A block carries a whole request for each fill, and a slot holds 70 |

Those are single runs on three shared cores. A cancel is answered early only if its order is open, or a missing `vaultAddress` would again get `success`.
