# What each attack gained, before and after

A review of the money rules at 961dcce reproduced these attacks. Each row gives the attacker's gain, unless it names a victim.
[risk-rules.md](../../decisions/ledger/risk-rules.md) explains the rules that stop the first ones.

## On four validators

`HALYARD=$PWD/bin/halyard go test ./internal/devnet -run Audit -v` runs real processes with the default markets and a fund of $1 million.
The tiers refuse each attack at its first size, so the last column is for a size that they allow.

| Attack | Before | After, at the same size | After, smaller |
|---|---|---|---|
| 1. A haircut aimed at a stranger | The stranger lost $2,601,601, with $100 million of ETH | `insufficient_margin` | −$1,754 with $4 million. The stranger loses nothing |
| 2. The fund pays to liquidate a solvent account | +$880,536, with $100 million of SOL | `insufficient_margin` | −$22,141 with $4.5 million. The fund gains |
| 3. A doubled index | A saver of $50,000,000 was paid $42,334,134, with $20 million of ZEC | `insufficient_margin` | −$500 at the cap of $2 million. The saver's withdrawal is paid in full, after the pause |

## In the ledger's scripts

`go test ./internal/core/ledger -run TestScripts/audit`. These markets have no tiers and no real cap, so the sizes are the same before and after.

| Attack | Before | After |
|---|---|---|
| 1. A haircut aimed at a stranger | +$2,863,040; the stranger −$1,905,568 | −$84,058; the stranger 0 |
| 1. The same with an empty fund and a gap of 4% | +$1,348,188 | −$84,058 |
| 2. The fund pays to liquidate a solvent account | +$869,587 | −$57,846 |
| 3. A doubled index, with the position handed on | +$12,224,806; a saver −$11,224,806 | −$8,000; the saver 0 |
| 3. A real long passes its open profit to a friend during a spike | +$3,995, from the fund | 0: the trades are refused ([why](../reviews/second-money-review.md)) |
| 3. The same long sells to the friend, who goes bankrupt on the way back | Not in the review | −$2, its fees. It still pays if the spike is under 20%, or lasts over 5 to 10 minutes |
| 5. Positions opened at a stale index | +$983,000 | 0: the trade is refused |
| 5. Positions opened at the genesis's price | +$989,300 | 0: the trade is refused |
| 7. An isolated loss reaches the cross pool | The victim lost $40,000 beyond her margin | Nothing beyond it |

In these attacks the attacker is the only holder in its market. Beside honest winners a hedged pair can still gain from a gap, within
[a stated bound](../../../docs/trading/margin.md#what-a-bad-price-can-cost).

## Prices and wrong answers

| Finding | Before | After | Test |
|---|---|---|---|
| 9. One source of three says 3,000 for 1,000, and another is quiet | The validator reported 2,000, and 3,000 when both others were quiet | It reports no price in both cases | `go test ./internal/orders/feed -run Audit` |
| 11. What may be withdrawn | $50,000,000 was shown, and $42,334,134 paid | 0 is shown during the pause, and then the room in the hourly limit. A withdrawal is paid in full | On four validators, as above |
| 11. A haircut | `Close Short` with a `fee` of 2,601,588 | `Auto-Deleveraging`, with a `fee` of 0 and a `haircut` | On four validators, as above |
| 11. The field `collateral` | It was the cash balance, which reached −$4,966,154 | It is equity. An account with a `balance` of −$81.05 has a `collateral` of $118.95 | `go test ./internal/serve/api -run Collateral` |
| 11. The largest order | It ignored tiers, the cap, fees and an isolated position's rule | The size shown fills, and one lot more does not | `go test ./internal/serve/hlapi -run Largest` |

[prices.md](../../decisions/ledger/prices.md) and [wrong-answers.md](../../decisions/api/wrong-answers.md) explain the changes.

## In the matcher

`go test ./internal/core/match -run Audit` uses the real matcher with the default limits. [real-depth.md](../../decisions/matching/real-depth.md), [sharing-a-block.md](../../decisions/matching/sharing-a-block.md) and
[outcome-fingerprints.md](../../decisions/matching/outcome-fingerprints.md) explain the rules.

| Attack | Before | After |
|---|---|---|
| 4. A $10 account sets the funding rate | +$50,000 an hour | 0: the premium is 0 |
| 4. The same with a reduce-only bid, which locks out post-only makers | +$50,000 an hour | 0 |
| 4. Funding walks a mule into liquidation at a constant index | +$890,499 | −$90,000, its fees |
| 4. False depth, on four validators | A bid for $4.1 billion from $10 | Dropped; neither API shows it |
| 6. Cheap stops keep every other from firing | The victim ends with $12,013, after two liquidations | $49,154, the same as with no attack |
| 6. Wash trades end a stop | It is dropped, for $1.38 | It fires |
| 8. A stolen key takes the ID of its revocation | +$994,610, and the owner is told `done` | 0: the key is revoked |
| 10. Free actions keep out a top-up and a revocation | Both `block_full`, for $80 on deposit | Both `done` |
| 10. Forged deposits keep out a real one | `block_full` | `done` |
