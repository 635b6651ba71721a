# Sharing a block's room by equity

Status: current.

**Decision.** Half of the room for triggers, and for account actions, is reserved for those who wait, in proportion to their equity. A trigger that finds no room
stays armed. [Full blocks](../../../internal/core/match/doc.go) has the rule, and what an attack still costs.

## The problem

Every bound on a block was first come, first served. $20,800 on deposit kept every stop on the exchange from firing, $1.38 of wash trades ended one for good, and
$80 kept out a block's top-ups, deposits and revocations. `go test ./internal/core/match -run Audit` has these attacks.

## Options

Only the last was built.

| Option | Trouble |
|---|---|
| Refuse a trigger whose price has been passed | The attacker arms its stops one tick ahead instead. |
| Older triggers first | The attacker arms its stops earlier. |
| Turns among accounts, or a bound for each | An account costs $10, so the price of the attack does not depend on the victim. |
| Rank triggers by size | Size is free if the order cannot trade, and one large stop can use all the trades on its owner's dust. |
| The richest first, always | The rich would get the better prices in every fall, crowded or not. |
| Reserves by equity, beside room that is open to all | Chosen. Splitting money gains nothing, and a block under half full is as before. |

One mechanism (`match/share.go`) serves both. It replaced the bounds on triggers fired, on orders evicted by triggers, and on deposits tried.

## What I got wrong

- **Rounding down.** I first left the remainder unreserved. In a script with room for 8 and four honest claimants, every reserve rounded to 0, and the $10 account
  at the front took all. The same would happen with over 1,024 honest claimants. The remainder now goes to the largest stakes.
- **Forged deposits.** A deposit's stake is its amount, which a forger chooses, and checking one takes up to 16 signatures. So gossip checks them, and a forged
  one voids its batch. I first put that check with the envelope's own signature, and a test of the gate showed that it then ran *before* the sender's was known to be good.

A rich account that needs little would waste its reserve, and the attacker at the front would get it. So what is left is shared again, twice, among those who still wait.

## What remains

The money must be on deposit, but is not spent. The bound on triggers looked at is not proportional: $1.3 million hides any stop. Without it three million due triggers would
all be visited in every block; that was not timed. Ordinary orders do not share the room for trades. The ledger now lets an order with a trigger take in several blocks, which
it refuses to other orders; it still cannot be overfilled.
