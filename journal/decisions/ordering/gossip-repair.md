# Repairing lanes without fetching everything twice

Status: current.

## The problem

A batch is pushed once to each validator. One that is missing is either lost or merely late, and pulling a late one
doubles the traffic into the validator that can least afford it. The workloads delay a third of the validators by 3 s.

## Options

Both pull what a cut names (backwards by hash) and what peers advertise (forwards from the end of the chain held).

`go test ./internal/orders/gossip -run '^$' -bench Delayed -benchtime 30x -cpu 4`: 4 validators in one process, 6,000 messages/s for
15 s, one validator's orders mesh made 3 s slow at the start. One run each, on a shared and busy 32-core Xeon.

| Option | Bytes received for each byte needed |
|---|---|
| Fixed waits: pull after 30 to 150 ms, ask again after 300 ms (set `maxLatency` to 0 to get this) | 6.6 |
| **Waits that grow with the measured time of an answer** | 2.0 |
| For comparison, no fault (`-bench Block`) | 1.000 |

The time is measured by empty pulls, whose answers take the same road as batches, through the queue for verification too.
So an overloaded validator also backs off. 2.0 is still a miss against the aim of 1.5. The likely cause is that the estimate
needs over 4 s of the 15 to learn of the delay; a longer run was not made.

A book that trails fetches 16 blocks at once, oldest first. After 20 s cut off at 120,000 messages/s it read them all
3.9 times faster than real time, redialling included (`-bench CatchUp -benchtime 40x -cpu 8`; no matching, no link delay).

Signatures wait up to 10 ms for a pool to form. One costs 33 µs in a pool of 2, 22 µs in 8, 18 µs in 32 and 16 µs in 128
(`go test ./internal/core/lane -bench Verify -cpu 1`, parsing included). With 13 validators at 6,000 messages/s that wait took the cost from
0.101 to 0.091 cores a validator (two runs each), which is less than I expected. With 4 at 120,000 messages/s it was 0.70 and
0.85 cores in two runs; in a profile of the first, 91% was decoding and verifying. These runs sign with one trader's key, so they
flatter the cache of keys, and each validator is spared the envelopes that it publishes itself.

## What went wrong

- The first estimate counted any answer whose timestamp was new. One peer could send answers that nobody had asked for and move
  it from 0 to 4 s, stalling all repair (`TestUnaskedAnswersDoNotSlowRepair`). Now only probes to randomly drawn peers count, and the
  lower third is used rather than the median. That cost some speed of learning: the first version scored 1.8 in the table.
- The first version followed, for each lane, the first peer to claim more of it. On paper, 19 liars who advertise without pause
  would always be first. Six did not manage it in a test, but the peer is now drawn at random among all who claim more.
- Adverts carry no hashes, so a witness took a decoy at the same place as proof that others held a withheld batch, and did not pass it
  on. The first test passed only because it ran before any advert. A lane seen to fork is now spread whatever the adverts say.

## Known limits

- A witness that has not seen a fork can still be fooled in that way. The batch is then lost only if that witness also fails before
  anyone has pulled it, which with f liars is one fault too many.
- An origin that feeds only the proposer costs each witness round a grace and a round trip.
- Batches go straight from their origin to everyone. Relays for hot origins are not built.
