# What an independent operator needs

Status: current.

All runs here were on one shared, busy 32-core machine. Only one design was built for each choice.

## Two keys

One key used to sign everything: votes, TLS handshakes, up to 40 batches a second, price reports and witnessing. CometBFT's remote
signer signs only votes and proposals, so that key could not leave the machine. Extending its protocol would have shut out the
signers that exist, and put a round trip into every batch. So genesis may give a validator a second, *node* key for all else.
Clients check only the first, and did not change. The cost: a stolen node key can witness falsely, so its owner counts among the f.

**A miss.** I found the uses by searching, and missed the proposer's check of a witness's answer. Every test passed, the new one
with two real signers included, since the chain went on with empty blocks and `status` said "Witnessing: yes". The guide's test,
which trades, caught it. Now the signers' test needs a witnessed block, the devnet and `init` make two keys so that every
end-to-end test has them apart, and `status` warns when most blocks are empty.

## A signer that goes away

Used bare, CometBFT's client waits 3 s for a connection inside every call, on the consensus goroutine. So a watcher keeps the
connection, and a call fails at once without one. But CometBFT asks for each vote only once: on a chain that needs this validator,
one failed call is a halt that outlasts the outage. The engine therefore keeps the last two and casts them when the signer is back.
With that removed, `TestVotesMissedWithoutASignerAreMadeUp` hangs.

The validator keeps its own record of the last signature, too. It costs the `fsync` that it always did, and the engine's restart
logic reads it. A signer's memory is then a second guard and not the only one.

By its source, CometBFT's own signer does not dial again after the validator closes the connection, and its listener admits anyone.
Hence `halyard signer`, and the pinned identities. I could not get TMKMS to try.

## Limits by address

A market maker, a load machine and a flood all send many messages from one address, so messages are not counted; accounts already
are. Connections, open calls and requests are. With loopback's exemption off and the limits at about a tenth of their defaults (64, 512,
500 a second), one address sent 4 validators 60,201 messages/s for 15 s, and all were accepted. It held at most 4 connections to each.
The full 200,000 from one address was not run.

The first such run failed afterwards, when the lab read every account as fast as it could; it now slows down when told to. That
also showed that the refusal had the wrong code: `rate_limited` tells a client not to send the same request again. It is now
`overloaded`, with status 429.

## The census

The network page needs each validator's height and book. Gossip's adverts have a height, but repair acts on them. A separate
bulletin, once a second, can be a lie at no cost, since it is only shown. A book "agrees" if its digest is the committed one for
its height, so a liar can always claim to agree: the page finds faults, and not fraud.

## The guide as a test

The steps are cut from the Markdown and run by bash. The stand-in for `systemctl` runs the unit's own `ExecStart`, and in a restart
waits for three blocks before it starts the validator again, so "no halt" does not rest on a timing alone. Under the race detector it
took 26 s, and 29 s on two cores; blocks were at most 0.75 s apart. Its load is light, some 900 actions a second, and its chain too
short for state sync, which `internal/node` tests.

The unit has not run under systemd. `systemd-analyze security` rates it 1.4, and the 74 system calls that a devnet made under `strace`
are all within its filter. The dashboard has not been opened in Grafana; each of its 35 queries returned data from a Prometheus that
scraped a devnet.
