# Ask again only when nothing is arriving

Status: current

## The problem

Three bugs had one cause: a timer decided when to ask again or to give up, whatever was arriving. A try of a snapshot never ended (3014), tries of ever newer snapshots shared a slow link (3030), and pulls of batches that were only queued kept a link full (3029).

## Snapshots

A donor that is sending chunks of a try, or still offers it while chunks come, is asked for nothing else. A want names the snapshots in use, and a donor goes on keeping and offering those. A try is given up only when it has waited 10 s for peers in vain, and its donor has moved on. The rule is by donor, so a liar that trickles hides only its own offers. The pace that was quartered for each further try is gone.

| Option | Result |
|---|---|
| End a replay when its next block is called lost | Not built. A validator's verdict on that feeds the decision to reset, and it would not cover the other stages |
| Count a donor as busy only if it still offers the file | With donors that offer a newer file every 4 s, as the last release's do, a fetch of 100 s took over 600 s. So one that sends counts too |
| Have each donor owe six chunks from the start | 200 chunks at 1 MB/s took 238 s in the model, since late ones were asked of all the others |
| Let it owe six after one prompt chunk | 113 s, and 37 s at 4 MB/s, where 25 s is the least |
| Add one for each chunk within 2 s, and fall back to one | 100.5 s and 25.5 s. On real processes, 91 MB took 132 s at 1 MB/s, but 77 s at 3 MB/s, where the last release was reported to take 47 s. The host was overloaded, and my guess is that the fetching of past blocks took the link |
| **Add one within 4 s, and else take one away** | Chosen. It passes the model at four speeds, and the 91 MB took 119 s and 39 s |

## Gossip

Each row adds to the one before. Four validators had links of 20 Mbit/s, a steady load of 13, and a burst of 5 s. The usual pace is 4 blocks a second. Each is one run on a busy host.

| Change | Blocks a second in the last 30 s |
|---|---|
| None | 0.6, two minutes after the burst |
| Open probes count as delay, pushes are awaited while answers are slow, and one claimant is asked | 0.4, after two minutes |
| The link counts as full for 10 s after answers took a second | 0.3, after 45 s |
| A pull leaves out what has been pushed | 1.0, after 45 s |
| No lane is chased while the link is full, and it stays so while a third of the pushes come after their copies | 4.0, after 60 s |

The whole script then passed, with links that were clear after 15 s. Its longest gap between blocks was 9.1 s, of the 10 allowed. Ten seeds of the adversary passed, none of them on 60 validators.

My wrong guess was that the measure of delay was only late. Counting the bytes of each kind of message showed that it fell to 200 ms while the link was still full, since one connection had drained. The chasing of adverts, which I had overlooked, then began again. There were few pulls, but each brought up to 2 MiB.

Not tried: a server that skips what it has sent on the present connection, and a bound on the unsent bytes in a socket. Either should cut the 5 MB that are pulled twice before a link is known to be full.
