# Bug 1004: a client never leaves a liar that blames the request

**Status: fixed.**

The test of clients and connectors found it. With a first endpoint that said `rate_limited` to everything, 27 of 900 orders were placed. With two that said `insufficient_margin`, none was.

**Cause.** Both clients left a validator only for a refusal that blames the validator. So each order went to the liars first.

**Fix.** A parcel remembers who blamed it. When another validator receives it, or it is given up, the client moves past them all.
Most such refusals are true, and each move opens a new session, so a client moves for this at most once in 10 s.

**Other options.** Asking f+1 validators about each refused order would save the first order too, but would multiply the load of honest refusals by ten.

**Cost.** A client that is truly refused changes validators, up to once in 10 s. Liars that are neighbours in the list cost the orders of 10 s for each pair after the first.

**Tests.** `TestAClientLeavesLiarsThatBlameItsOrders`, and the two tests of liars in `sender.test.ts`.
