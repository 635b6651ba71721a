# The sender says which copy is a backup

Status: current.

## The problem

[A validator guessed](copies.md) that a trader sends copies from seeing duplicates, and held an envelope on trial to find out. A failover or a liar's echo looks the same,
so envelopes were held that nobody else had, and later ones overtook them ([bug 253](../../bugs/fixed/ordering/bug-253-held-envelope-is-overtaken.md)). Four changes to the guess did not cure that.

## The design

A request has the flag `backup`. A flagged envelope without a cancel is held until another lane has committed it, or has failed to. Nothing else is held.
`standby.go` went from 338 lines to 160, and keeps nothing by account.

- **The wait for the other lane** used that lane's own lag. No lane is named now, so it uses the median of all. A liar that pretends to be slow no longer lengthens it.
- **An unflagged copy of a held backup is carried at once.** So whoever has seen an envelope cannot have it held by flagging it first.
- **An observer passes the flag on,** as a bitmap after the envelopes. An older upstream passes over 256 bytes there, so only the first 2,032 envelopes of a call can be flagged.

| Who | Flags |
|---|---|
| Both SDKs | The last offer of an order that a validator has received, while the block that should take it has yet to come. That is the resend which adds load when the whole chain is slow |
| The lab's shared lines | Every copy but the first, and a resend of what a validator that is still connected has received. At first that included unanswered takers, which then waited 0.45 s more |

## Options that were set aside, by reasoning

| Option | Why not |
|---|---|
| The SDKs flag every resend | After a crash, each order that was lost would wait 0.45 s more, and be overtaken |
| Count the wait from the envelope's nonce | An old resend would go at once. But so would every backup once sockets are slow, which is the trap that the first design fell into |
| Still hold an unflagged envelope that another lane has shown | After a failover it is overtaken, and it is a second rule |
| Only wait for the commit, with no wait to be heard | Simpler, but a first validator that has crashed would cost each order over a second, and not half of one |

## The cost

Copies without the flag are all carried: those of bots that were written before it, and those of Hyperliquid's clients, which have no such field. Each validator charges them to the account's rate.

With three copies of every request, at scale 0.02 on four validators, a validator received 0.30 MB/s under a55afadd, and 0.34 with this release and clients that flag nothing.
With flags it received 0.33, of which a tenth was not batches, since that run had floors. With one copy it received 0.18. Each is one run. The gain is small because most bytes are in envelopes with a cancel, which every validator carries.
