# What each lie gained, as measured

These figures stood in the guarantees until the documents were rewritten as a manual. They are from before [the rota](../../decisions/consensus/the-rota.md), when a block carried a certificate of its witnesses.
[The page on liars](../../../docs/internals/attacks.md) has the bounds that hold now.

The figures are from one run of each file in [workloads/lies](../../../workloads/lies) on 5c9ce8b, with `--validators 13 --scale 0.02`: four colluding
liars, 2,400 messages a second, five regions, a 250 ms block interval. The machine was shared and short of CPU, so the times are rough.
With no lies, fill p99 was 0.8 to 1.2 s. [lab.md](../../../lab/faults.md#lies) describes each lie, and the [journal](../../decisions/testing/liars.md) what they led us to change.

### Lies that get no block

A liar rests once it has failed a turn, so honest voters read only some of its attempts. Each attempt wasted one round: its height
took up to 0.9 s instead of 0.25 s, and fill p99 was at most 1.3 s.

| Lie | By f liars: attempts, read, committed | Refused for | By f+1 liars, with a good certificate | Refused for |
|---|---|---|---|---|
| `invent_fill` | 1, 1, 0 | the certificate | 1, 1, 0 | `bad_signature` |
| `overfill`, size | 1, 1, 0 | the certificate | 1, 1, 0 | `bad_size` |
| `overfill`, price | 2, 1, 0 | the certificate | 1, 1, 0 | `bad_price` |
| `overdraw` | 1, 1, 0 | the certificate | 1, 1, 0 | `insufficient_margin` |
| `fill_dead`, expired | 1, 1, 0 | the certificate | 2, 1, 0 | `expired` |
| `fill_dead`, cancelled | 1, 1, 0 | the certificate | | |
| `break_priority` | 1, 1, 0 | the certificate | | |
| `ignore_cancels` | 1, 1, 0 | the certificate | | |
| `censor` | 2, 2, 0 | the certificate | | |
| `replay_certificate` | 2, 2, 0 | the certificate | | |
| `equivocate`, with `vote_all` | 1 attempt, 0 committed | neither half is a quorum | | |

Cancels and priority rest on the witnesses alone, because the ledger holds neither. So **more than f liars can break them, and
can fork the chain**. With 6 of 13 lying, the first `break_priority` committed, and the honest validators stopped because their books
could not repeat it; `equivocate` forked the chain. The checker reported both (`too-many-unfair.toml`, `too-many-fork.toml`).
False fills still do not commit then: with 4 of 10 lying, the voters' own checks refused each of five kinds (`too-many-false-fills.toml`).

### Lies that gain something

| Lie | Attempts | What it gained |
|---|---|---|
| `unlevel_cut` | 18 | **Hides cancels for up to 1.25 s after they reach an honest validator**, while the liars' own orders trade. Witnesses allow 1 s from their own receipt. In this run they [still allowed 1.25 s](../../bugs/fixed/ordering/bug-114-relay-hides-a-cancel.md). Of 12 cuts that held back 1.1 s, 9 committed, each leaving out about 960 cancels, the oldest signed 1.33 s before (but for [what seems a copy](../reviews/fault-audit.md#every-lie-again-on-5c9ce8b)). The other three came straight after one of those, and got no certificate. Nor did any of 6 at 1.8 s. With the liars' waiting, cancel p99 was 2.8 s |
| `false_stamps` | 1,059 batches | Only a place in the first half second of a backlog now, since [lots order the lanes](../../bugs/fixed/ordering/bug-72-backdated-stamps.md). In this run it had first place in a block: ahead of 151 earlier requests on average, of 238, signed up to 382 ms before (499 ms in an earlier run). Never ahead of a cancel in that block, or of an order from an earlier one |
| `drop_orders` * | 1,753 requests | **Loses its own clients' orders and cancels.** 10% of all fills were stale (18% in an earlier run), and 7% still were in the phase after the lies, since these clients do not repeat a cancel |
| `fork_lane` *, `twin` * | 564 batches, 4 copies | The same, for what was on the losing branch: 7% and 6% stale, and 6% and 10% in the phase after. Blocks came at most 0.6 and 1.6 s apart |
| `false_prices` | 96 reports | Nothing seen: with the liars reporting double, the index stayed within 2.5 bp of the true price. They can choose among honest reports |
| `false_report` * | 44 pages | Nothing. No client was fooled; each checked the proof and moved on |

\* Each told alone for 12 s. They are from `own-clients.toml`. A run fails if a lie in its file was never told.

They gained more with 60 validators at the peak, in [the audit](../reviews/audit.md#poor-but-within-the-promises). While 20 others lagged, two blocks left out
**cancels signed 3 s before**, most likely ones that clients had sent again. A witness judges by its own arrivals, so liars and a witness whose gossip is late can hide more than 1.25 s ([a stated limit](../../../docs/limitations.md)).

### Lies that cost time

| Lie | Attempts | Fill p99 | Longest wait for a block with a cut |
|---|---|---|---|
| `empty` | 21 | 1.2 s | 0.9 s |
| `slow`, by 800 ms | 13 | 2.2 s | 1.1 s |
| `withhold` | 16 | 1.9 s | 1.0 s |
| `vote_none` | 293 | 1.1 s | 0.4 s |
| `withhold_batches` | 15,321 | 1.6 s | 1.1 s |
| `junk_gossip` | 938 | 1.8 s | 0.4 s |
| `bad_chunk`, while two others restart | 2 | 0.9 s | 0.4 s |
| `beg_checkpoints`, `drip_chunks`, while two others restart and are wiped | 426, 7 | 1.2 s | 1.6 s |
| `stall_split`, by liars whose turns are in a row (on 6f21c08) | 4 | 3.4 s | **3.6 s** |
| `stall_inside`, `stall_split` and `stall_beyond`, by 13 of 40 in drawn turns (on 788bd2d) | 57 | 3.1 s | 2.7 s |
| The same by 19 of 60, [at the full peak on slow hosts](twice-the-peak.md#slow-hosts) (on 80ba154) | 51 | never; 20% shed | **7.4 s** |

These runs had other rules for turns than [the present ones](../../../internal/consensus/rota/doc.go), whose figures are in [the journal](../../decisions/consensus/the-rota.md#measured).

## Checkpoints

**Asking for checkpoints** is [rationed](../../../docs/internals/recovery.md#a-lost-book), but a liar's first requests look like an honest validator's. With 3 million orders
and three blocks a second, the best of four strategies got 19 liars 79 checkpoints in the first hour and 21 in each hour after; one liar used to get 337.
At 2 s each that is 4% of one core and then 1%, or 16% and 4% at the 7.5 s of the slowest machines. **By the rule, about 45 of the first can still come at
one in 32 blocks.** An honest validator meanwhile waits at most 32 blocks for the writing to begin. These counts are from a model of one donor
(`TestLiarsGetFewCheckpointsAndDoNotDelayTheHonest`). Liars that withhold chunks made a simulated download last 8 s, and one that only liars
still serve is given up within a minute, on the first try. [The journal](../../decisions/recovery/book-recovery.md#askers-and-donors-that-lie) has real runs. Requests for the ledger,
which is about a fortieth of the size, are rationed by the same rule: in a model, 19 liars had it written out 92 times in the first hour and 42 in each
hour after, of 675 chances (`TestLiarsGetFewLedgers`).

## Other runs

- In [30 drawn workloads](drawn-workloads.md#seeds-401-to-420-at-a0e8610) with four validators on one core, no promise broke. One had over 0.1% stale fills in a phase, after half of the validators were frozen just as they restarted.
- Twenty funded accounts that flooded small validators did not stop trading for more than about 2 s, but fills took 3 to 5 s, and 4 to 21% of honest messages were refused ([seven runs](../../decisions/ordering/overload.md#why-funded-floods-stopped-trading)).
- Nineteen liars that each filled their lane on an idle validator of 60, and left a message half sent on two meshes, held 2.4 GiB there. They also padded their votes, which cost them their consensus connections.
