# Services, alerts and TLS

Status: current.

**The problem.** A trial founding of a venue of seven found one unit, which gave up after ten starts and had no watchdog. It found no unit for the bridge, which is the contract's guard, alerts that reached nobody, and no way to get a certificate.

## When a unit has started

| Option | |
|---|---|
| When the validator votes, as `/readyz` says | A founder's `systemctl enable --now` would hang until other firms start, and a newcomer's until a decree. With any timeout, systemd would kill a node that is catching up |
| When the process runs, as before | `systemctl start` succeeds with a bad config |
| **When it has its config and its ports** | Chosen. The rest is in the line of `systemctl status`, and `--wait ready` waits for it |

## When it is stuck

A watchdog that is fed by a timer shows only that Go's scheduler runs. One that is fed by blocks restarts every validator in a halt, just when each holds something that the others need.

| Program | Starved when | Not covered |
|---|---|---|
| A node | Its report does not return, which takes the locks of the status poll, gossip and the census. Or a validator's proven height rises by 64 while it applies no block and fetches no chunk | A stuck book, or an observer's stuck follower. Neither can be told from a wait for peers, and both page |
| A signer | Its one loop has not turned for 20 s. Every wait in it has a deadline, but for the disk | |
| A bridge | The guard has not begun a step for longer than one can take | Its other loops, which may rightly be long after an outage. `BridgeStepFails` covers them |

A node has five minutes, since a wrong kill costs a book's reading and a right one has already paged.

With no start limit, a node that fails every few seconds could answer often enough to keep `HalyardDown` quiet, so `HalyardRestarting` counts starts. `RestartSteps=` would back off, but Debian 12's systemd lacks it. The wait is a flat 5 s, since each start dials the price sources.

The observer and the bridge have users of their own, since each has a public port and may share a machine with a validator's keys. Only the observer may bind port 443: that needs a capability, which `PrivateUsers=` would void.

## Alerts

Prometheus runs on the node's machine, since the admin port is on loopback. So the commonest fault, a dead machine, silenced every alert. `HalyardHeartbeat` is the usual answer.
The shipped file scrapes the bridge too. A job that must be deleted fails loudly, where one that must be uncommented left the guard unwatched in silence.

## ACME

`autocert` is meant to sit in the handshake. There it orders a second certificate for any caller that offers only RSA, holds handshakes for up to five minutes, and orders again each minute after a failure, which is twelve times what Let's Encrypt allows.
So one loop asks it, with a back-off, and handshakes get whatever that loop last had. Only the authority's own challenge reaches it. It hides a renewal's error, so the node can only say that one is overdue.
There is no default authority: naming one is the operator's acceptance of its terms, and no test can reach one by mistake. Only `tls-alpn-01` is used, so there is no second port. certmagic would add DNS challenges, and a dozen modules.

## What was run

CI runs each unit's command against a socket that stands in for systemd's, a validator whose goroutine for blocks hangs, the shipped files in Prometheus and Alertmanager, and an authority of its own.
Once, by hand: a node got a certificate from Pebble 2.4.0 on loopback, `systemd-analyze verify` passed all four units (systemd 252), and GoReleaser put them in the package, beside a stand-in binary. systemd itself, a public authority and Grafana were not run.

## Prices

Coinbase's ticker speaks only at a trade. Its heartbeat does not say that the best prices stand, only that the feed does. So it renews a quote as a venue's new date on an old book does: for a minute at most, and for 10 s once two others have moved away.

A market of a thousand coins is one setting for all sources, which are asked for the coin. A multiplier for each source would be six places to forget one, and a forgotten one reports a price that is wrong a thousandfold. Here a validator that lacks the setting asks for a symbol that nobody lists, and reports nothing.
