# A slow host and its own traders

Status: current.

## The problem

`one-city.toml` on 30 machines gave fills of 136 ms at the median and 505 at p99, against 150 and 300. Three hosts lost cores to other guests.
Blocks were not the trouble: their gap was 158 ms at p99. Only the report of that run was kept. All of its ten slowest fills, and the three orders
that got none, were sent to one of three validators, and six of those then moved to a fourth that was far behind.

The rest of the tail was traced in an earlier run on 20 machines, whose validators logged each commit. Eight of them had spells of about a second or more
in which they committed up to 200 to 700 ms after the median one. The other twelve had none. A client leaves only after 2 s of silence, so it stayed through all of them.

A validator that is out of step also holds a new stream for 2 s, in case it was only frozen. It told the two apart by whether a stream had lately found it behind.
Once its traders had left, none had, so it would hold the next newcomer too. That is read from the code, and fits the three orders that got no receipt.

## The options

| Option | Why not |
|---|---|
| Less patience in the clients | It cannot tell a slow host from a slow network, in which all would move at once |
| The client compares a block's age with its clock | The same, and it needs clocks that agree to tens of milliseconds |
| The validator ends its streams, or refuses orders | A trader who has one endpoint would lose it. A thawed validator would drop the cancels in its sockets |
| It goes by its book's lag | A validator whose gossip lags serves fills on time. Its traders would crowd the few on which every block then depends |
| **It compares its height with its peers', and says so in its receipts** | Chosen. It is advice, so a program that ignores it loses nothing |

The heights come from the census's bulletins, so there is no new message. Only the last option was built.

## The constants

The rule was replayed on that log. The figure is a model of a fill's time at the validators that were not calling themselves slow, so it takes a move to be free.

| Blocks behind a third of the power | Slow for | Share that is slow | p97 / p99, ms |
|---|---|---|---|
| No rule | | | 415 / 547 |
| 3 | 10 s | 13% | 342 / 451 |
| 2 | 2 s | 9% | 337 / 439 |
| **2** | **10 s** | 16% | 332 / 437 |
| 2 | 30 s | 30% | 335 / 442 |
| Every client at the median host | | | 324 / 429 |

So it removes nearly all that a client's choice of host adds. What was left in that run was slow proposers, which [strain](the-calm-tail.md#the-changes) has since dealt with.

Liars can claim any height. With all of them at it, one honest peer that is two blocks ahead is enough, which costs some traders a move. A liar can also hide that it is slow, and is then left by the old rules.

## What it gains

Eight validators of 3 cores carried the load of `one-city.toml` on one machine with AVX2, for 30 measured seconds. After five of those, nine busy loops joined one validator's cores, which had a sixth of the accounts.
That is far harsher than a shared host, and the onset alone is over 1% of the fills. Old and new ran in turn, with no violation.

| Fill p50 / p99, ms | First pair | Second | Third |
|---|---|---|---|
| Before | 124 / 2,126 | 109 / 2,031 | 108 / 2,034 |
| With the advice, and no holding of newcomers | 106 / 1,389 | 103 / 1,324 | 105 / 1,340 |
| Before, on another machine | 7,125 / never | 252 / 2,145 | 184 / 2,209 |
| There, with bulletins spread over the second too | 159 / 676 | 216 / 2,227 | 145 / 478 |

The replay had given each validator a random moment for its bulletin. Real ones that start together send together, so the first version took up to 2 s to notice.
The second machine was itself short of processor time: the lab sent 1.4 to 8.7 s late at p99 in the first and third runs before, and in the second after. So **the gain of spreading is shown only roughly.**

A validator that freezes sends no receipt, so its traders still wait their 2 s. A slow one's receipts are late too.

## A question for separate machines

Does `one-city.toml` now meet 300 ms on 30 machines, and do `peak.toml` and `down-and-lagging.toml` keep their figures on 60? One machine has no uneven hosts, and gives the peak to nine validators at most.

In [one run of each](slow-hosts-in-a-bare-quorum.md), the first just did and the second did. The third did not.
