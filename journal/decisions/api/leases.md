# One lease for each answer

Status: current.

## The problem

Protocol 4 let a block have five times as many fills, and the API still counted an answer's bytes only as it wrote them. One address took a validator from 0.3 to 14.8 GiB
([bug 3070](../../bugs/fixed/api/bug-3070-sessions-take-all-memory.md)), and four took 8 GiB through `GetBlock`. The count was made in four places, each after the building.

## Options

Only the last was built. The others were set aside by reasoning.

| Option | Why not, or what it gave |
|---|---|
| Every turn reserves the largest answer | Eight addresses could then stop every small query |
| Encode within the turn | Connect encodes after the handler has returned, and the lab's liars change answers in between |
| Refuse when there is no room, as before | A desk with 30 sessions on one busy account would lose most of them in each large block |
| **Reserve the real size before building; with no room, leave the turn, wait and start again** | The two cases added 373 and 85 MiB. 4,096 readers of every kind, half of them stuck, held 623 to 790 MiB in four runs, with their own ends of the connections |

A read that reserves too little is counted by its real size before it leaves its turn, so a new call cannot be left out. Answers have a budget apart from requests.
With one budget, an address's waiting readers would have kept out its own large batch of cancels.

## Pages for a session

The first plan was to send a block's fills in several messages. But a WebSocket in a browser cannot tell its sender to wait, and the TypeScript client closes one that is 64 MiB ahead of its checks.
Receipts would also have waited behind the pages. So the session ends before such a block, and the client takes it from the streams, which already have pages and flow control.

## What was guessed wrongly

The test of every way of reading first began its readers after the largest block, and they held under 600 MiB. With subscribers present as the block committed, the heap grew by 1,161 MiB.
A profile showed that about 140 MiB was Hyperliquid's feed, which described all of an account's fills before it encoded any. It now describes a message at a time.
Most of the rest was the block itself, on a disk in memory. So the test measures that in a run with no readers, and takes it off.
It then still failed once, with 1,159 MiB against its 1,152, on a busy machine. Go counts the garbage that is made during a collection as live, and the test let that reach half of the heap. It now holds it to a tenth,
with the same limit. Without leases it then shows 2,019 MiB.

## What is left

Memory within a turn is bounded only by the number of turns. The largest users are a listing of 200,000 open orders and a scan of one large block's history, each about 100 MiB for all turns together in that profile.
The feed still encodes one topic's news of a block whole, which is about 90 MB for 262,144 fills.
