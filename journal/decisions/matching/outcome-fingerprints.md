# An outcome names its envelope

Status: current.

**Decision.** The first outcome of every action carries the first 8 bytes of the SHA-256 of its envelope. Cancels and revocations run
even under an ID that has been used.

## The problem

All of an account's keys share its IDs, and an outcome named only an ID. A thief who saw the revocation of a stolen key signed a harmless
action under the same ID and got it in first. The revocation was ignored as a repeat, the owner was given a proved `done`, and the key
took $994,610 of $1,000,000 (`TestAuditAStolenKeyCannotShadowItsRevocation`). Two EIP-712 requests with one nonce meet in the same way by chance.

## Options

Only the last was built. The others were rejected by reasoning.

| What the outcome carries | Trouble |
|---|---|
| The action's kind | A thief's cancel of nothing would stand for the owner's, and its order for the owner's stop. |
| The hash of the action, which the Merkle tree already has | "Cancel everything" is the same for everybody, so a match can be searched for at leisure. It needs 12 to 16 bytes. |
| The root of the envelope's actions | It does not cover the nonce. The same actions under a shifted nonce put another action at the ID. |
| The first bytes of the signature | Free, but a thief who holds the same key can reuse an ed25519 signature's first half. |
| A hash of the whole envelope | Chosen. It covers the signature, so a search can start only when the envelope is seen, and must end within a block or so. Each try needs a valid signature. |

Only an action's *first* outcome has it. An ID is used once, so later outcomes are of the same order, and the book need not keep 8 bytes for
each of three million orders. The price is that a client which missed the first outcome cannot trust the later ones, and says `no_outcome`.

## What it costs

One second of `peak.toml` has about 62,000 first outcomes. Its statements are 2.01 MB (`BenchmarkFollow` reports it), of which the fingerprints are 0.49 MB.
Writing a fingerprint once for neighbouring outcomes of one envelope would save perhaps half of that. It was not built, since every client would need the rule.

## Revocations under a used ID

Running one is safe only if a replay is not: otherwise a stranger could replay an old revocation after the key had been granted again. The book
remembers each revocation by ID and fingerprint until the ID is too old. The ledger keeps its record of a revocation apart from that of other actions,
where a key's `set leverage` would otherwise have taken the place.

## Two requests with one nonce

Hyperliquid refuses the second outright. Doing so here would turn one failure in 700 into every time for Hummingbot, which sends such pairs.
Giving the loser another ID is not possible either: voters find an order's ID from its signature, and two IDs would let lying witnesses fill it twice.
So IDs can still meet. What has changed is that the loser is told, order by order, on the evidence of the fingerprint. Before, `/exchange` compared terms,
and called an order in a batch unknown if its ID had gone in an earlier block. If *all* of a request's IDs went in earlier blocks, the answer still comes from
the history, and beyond 50 such lookups a second it is `unknown_outcome`.

`noop` leaves a mark for its signer and nonce, which costs other requests nothing. It is refused if the account has used any ID in that
millisecond. That is stricter than Hyperliquid, which looks at one signer, but the book does not record who used an ID.

## A stranger who approves an address first

[eip712.md](../api/eip712.md#whose-order-it-is) let the approval win over a later deposit, because otherwise $10 sent to a bot's wallet would stop the bot. What tells
the two cases apart is that a real wallet has signed something. The ledger never hears of an order that does not fill, so the witnesses now report a wallet's
first request, and until then a payment ends the approval.

Refusing payments to an approved address was rejected, since a stranger could then block anybody's first deposit. What is left is a payment between an approval and
the wallet's first request. It costs the owner another approval, and the attacker $10, which goes to the owner.
