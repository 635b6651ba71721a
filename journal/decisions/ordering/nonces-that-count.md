# Nonces that count

Status: current.

## The problem

Hyperliquid's Rust SDK (`next_nonce` in `src/helpers.rs`, at fafdbc2e) starts a counter at the clock, adds one for each request, and puts it right only when it is 300 s behind. It never sets `expiresAfter`.
An ID here is a nonce, and the book forgets IDs after 30 s. With such nonces an IOC was `expired` after 12 s, and every order was refused after 33 s. The SDK itself was read, and not run.

To take an old ID, the book must still know whether it was used, and every cancel that reaches it: by ID, by client ID, of a market, of all, or by the dead-man switch.

## Options

Only the last was built. The figures are calculated.

| Option | Verdict |
|---|---|
| Remember everything for 330 s | At the peak that is 630 MB of IDs where there are 58, and gigabytes of marks if bots cancel by client ID. All would pay for a few |
| Take an old nonce only if it follows the wallet's last | A request that a gate refused breaks the chain, and a first request could not be old |
| A window of nonces for each signer, as Hyperliquid has | It stops replays, but says nothing of another key's cancels. An order could fill after its cancel |
| One watermark for each account | One click on the screen, or a second bot, would shut a counter out for minutes |
| A horizon for each account, which waits for its slowest wallet | Chosen |

The matcher's rules stay as they were, with the account's horizon in place of the common one. A wallet's hold is an ordinary lasting mark, so checkpoints keep their format.
A wallet that signs by the clock stays ahead of the common horizon, and costs two marks that are rewritten every 3.75 s. A native account with no keys costs nothing.

## What it had to mind

| | |
|---|---|
| A first request that is old | The book keeps each account's highest ID for 330 s. Above that nothing can have been forgotten, so the horizon may go back |
| IOC orders | Their deadline comes from the nonce, in code that released clients share. A block extends it, unless the wallet has gone on. Voters allow the whole window, and keep the fill's record for it |
| The ledger's records of fills | The book lets no span be folded at or above its account's horizon |
| Wallets that have been forgotten | The ledger guards by ID and not by time, so it keeps bindings no longer. One guard was missing: a new account now takes no unnamed request from before its opening, or an old `scheduleCancel` could have been replayed onto it |
| The change of protocol, and resets | No ID that an earlier block could have taken or cancelled has the longer window |
| The message rate | It is also counted from the account's horizon, over as many windows. Otherwise backdated IDs could have piled up without bound |
| The gate | Anyone can replay an old request, so those must not spend an account's allowance. One that goes on from its wallet's last nonce at that gate has an allowance of its own |
| The lane | It sheds orders that were signed before a halt ended, which a counter's would seem to be for minutes. The gate dates a counter's requests by their arrival |

Three wrong guesses. The gate at first kept the delay of a wallet's first request for good, so on real processes a counter that it had not seen begin was shed after a stall. It dated a request only after its signature, so the cheap check before that shed all that an observer forwarded. And the marks of noops were held like any others. The matcher's model showed at once that accounts then met their limit of noops.

## The cost

- A validator can hold a lone request back for 330 s where it had 30, and an IOC where it had 10. No rule can tell that from a counter's. `expiresAfter` bounds it.
- A cancel of all, the dead-man switch or a reset ends a counter's orders until it is put right, for the same reason.
- An account with an idle wallet keeps up to eleven times its IDs and marks. Only its own keys can bring that about.
- The gate's dating is a guess. A counter that is spread over several nodes, or whose observer changes upstream, can have its orders shed for some seconds after a halt.
- The SDK's payments and approvals still fail once its counter is 30 s behind. Released clients sign a payment again after that window.

## Tests

`match/late_test.go` has the stories, and `gate/counters_test.go` the gate's part. The matcher's model keeps IDs and cancels far beyond each horizon, and four of its seeds have counters, with replays from long ago.
