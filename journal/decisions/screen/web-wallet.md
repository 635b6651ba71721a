# From a wallet to a withdrawal

Status: current.

Our review of the clients found that the screen had 6 of the 20 features of its peers. Two gaps mattered most. Outside a devnet the only way
in was to paste a secret key, and a trader at 20 times leverage could not set a stop. [The entry on the screen](web-screen.md#beside-other-exchanges-screens) has the table as it now stands.

## What the wallet signs

A browser wallet has a secp256k1 key and signs EIP-712 messages. Only the last of these options was built. The others were rejected by reasoning.

| Option | Trouble |
|---|---|
| The wallet signs every order | Each order and cancel needs a prompt. |
| An ed25519 account key is derived from one fixed signature | The browser then holds a key that can withdraw. Any site that gets the same signature has it too. |
| The wallet approves a secp256k1 key, which signs Hyperliquid's orders | The TypeScript client would need a second encoder for every action. A devnet accepts only the stock sources for orders, and those do not name the network. |
| A new envelope form, with Halyard's own EIP-712 types | The wallet's prompt would say "Halyard". But every voter would have one more form to check, for three actions that already exist. |
| **The wallet approves an ed25519 key, which signs native envelopes** | The wallet's prompt is headed "HyperliquidSignTransaction", and the screen has to explain that. |

The ledger already listed both kinds of key together, so the last option seemed to need no change to a validator. Orders keep their tickets,
their resending and their proofs. The wallet signs only approvals, transfers and withdrawals, always under `Halyard:` and the chain id. The client
packs those into envelopes itself and does not use `/exchange`, so that they too fail over and end in a verified outcome.

**"No change to a validator" was wrong.** An approval stands only once its key has been used, and until then a payment to the key's address ends it.
Only EIP-712 requests counted as use. So a stranger could have sent $10 to a browser's key at any time, and so cancelled all of that trader's stops.
Now any envelope counts. My first fix changed nothing, because the matcher passed only requests to that step; the new test,
`TestAPaymentDoesNotEndTheOrdersOfAnApprovedNativeKey`, showed it. The cost is one lookup for each envelope that a trading key signs, which
requests already paid. That cost was not measured.

## A key's life

An order ends when its key does. Three choices follow from that.

- **The browser's key never expires.** With a life of 90 days, a stop placed on the last day would vanish overnight. The price is that a stolen
  key works until it is revoked.
- **Each browser's key has its own name.** Approving a name again replaces its key, so with one name a login on a phone would cancel the desktop's stops.
  An account has room for 16 keys. A wallet removes a key by its name, which the API did not give, so `Key` gained that field.
- **Each approval is of a new key**, so one that was revoked because it leaked cannot come back.

A wallet signs the time at which it was asked, and a block takes nothing older than 30 s. A signature given after 25 s worked. After 31 s the
screen sent nothing and said to try again. That is tight for a hardware wallet, but a longer window would make every validator remember IDs for longer.

## Exits

- A stop trades within 10% of its trigger, where a market order has 1%. A stop that the market has leapt over is dropped, and a bad fill is better than none.
- The trader says whether a trigger is a stop or a take-profit. If the form inferred that from the index, a move just before the click could turn one into the other.
- An exit is moved by a replacement, because a busy validator may take a cancel and shed the placement beside it.
- An entry's exits have the entry's size. The first version showed them as the position's even after the position had grown. The row now says "part".

## What the pictures showed

The tests passed with each of these faults present. Only screenshots showed them.

- The style for tables' cells reached the chart library's own table, and made the line between two panes 28 px thick.
- The buttons of a position's row covered its exits in a narrower window, as they had covered the liquidation price on a phone. Columns now give way,
  and a phone has cards.
- The field for a withdrawal's destination cut the address short. It is now repeated in full below the field.
- An exit at market was listed with its worst price, 10% away, as if that were its limit.

## Speed

This is `npm run measure`, as [the first entry](web-screen.md#how-it-was-measured) describes it, with one run of each version. The machine's load
fell from about 60 to about 25 over the three runs, which favours the last. Each cell is the time from a key to the next frame, as p50 / p99 in ms,
and then the main thread's share.

| | Open orders | Fills | Open orders, slowed four times | Fills, slowed four times |
|---|---|---|---|---|
| The old screen | 10 / 24, 17% | 9 / 23, 28% | 46 / 106, 70% | 71 / 147, 96% |
| The new one, at first | 10 / 27, 19% | 9 / 25, 29% | 55 / 145, 81% | 66 / 180, 96% |
| With those two tables not redrawn for each new price | 9 / 23, 17% | 8 / 23, 25% | 40 / 98, 68% | 57 / 130, 96% |

So it is about as quick as it was. The script grew from 208 to about 240 kB, compressed. A slow processor is still saturated by a busy account's fills.
The list of trades now shares a panel with the book, and is fetched only while it shows.

## The tests' wallet

It is injected as an extension would be, and signs with ethers, so the screen's own EIP-712 hash is checked against another's. The smaller
`micro-eth-signer` was tried first, and refuses a type with a colon in its name. The tests have no bots and pin the index, so every price and fee is known.

The test of a halt sent its order 1.5 s after the halt began, and expected a receipt. It failed once validators began to
[take no orders](../../../docs/trading/overload.md) from that very moment. It now sends one order after 0.7 s, with every check
that it had, and a second one later, which must get no receipt and never trade. The first has about 0.7 s to arrive, so a very slow machine could fail it.
