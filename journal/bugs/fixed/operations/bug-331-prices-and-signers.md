# Bug 331: wrong assumptions about price venues and other signers

**Status: fixed.**

The project's own review read the venues' and signers' documents and source. No venue was contacted and no outside signer was run, so the tests use local stand-ins.

| What was wrong | Cure |
|---|---|
| A later answer replaced the quote, though it could come from an older cache | The newer time stands, unless the quote that is held is dated in the future |
| A message without a ticker was dropped, and with it a venue's reason for refusing a symbol | The text under `error`, `msg`, `message` or `reason` is logged once and shown by `halyard prices check`. A setting for each preset was the other option, but would do nothing for an operator's own source |
| Any quote reset the wait before a redial, so a venue that closed after its snapshot was dialled twice a second | Only a connection of a minute resets it |
| Coinbase got 41 subscriptions at once | Eight a second, sent beside the reading so that the first markets have prices at once |
| TMKMS refuses an earlier step by closing the connection, which showed as a missing signer | That counts as a refusal until the next signature. A signer that dies in mid-request looks the same, and its log is the right place to look then too |
| TMKMS could not import our key | `halyard signer export-key` |
| The guide said that Horcrux would work, but its identity changes at each start | The claim is withdrawn. An unpinned mode would let anyone who reaches the port take the signer's one place |
| The guide's example renamed Kraken's BTC to a symbol that it refuses; the unit did not wait for the clock; an alert missed `placements_shed` | Mended |

A key that was made inside an HSM still cannot be enrolled, because CometBFT's protocol for signers has no request that would sign a card.

## Attempts to break the fix

A reviewer who did not write it found that an older quote still replaced a newer one whenever the venue's clock was ahead of ours. The held quote now gives way only if it is over 10 s ahead.
`TestReaderKeepsTheNewerQuoteOfAVenueWhoseClockIsAhead` failed first, and the fix's own test fails without the comparison. The other cures were only read.
