# A new user's trial

Fresh clones, with empty Go module, Go build and npm caches, and then the commands of the README and the guides as written. One Debian
machine of 32 cores, shared and busy, with Go 1.26.8, Node 20.20 and a fast way to the package registries. Each figure is one run.

| | Commit | Took |
|---|---|---|
| `make devnet`, from empty caches to "ready" | 7741361 | 46 s |
| `make test`, from empty caches | 2c6b51d | 7 min 23 s, and no test failed |
| `make test`, with the builds cached but no test's result | 6de3471 | 5 min 10 s, and no test failed |

The first `make test` used 43 minutes of processor time and left 4 GB of caches, so **a laptop will take well over ten minutes**. That was not
measured. The longest part is `cmd/halyard-lab`, at 162 s, which runs networks in real time.

## What was run

- **To the end:** the first trade, in Chromium (no console error) and by the command line; all of api/first-bot.md and api/native.md; the TypeScript client's
  examples, from a new project; a withdrawal and its receipt; `npm run dev`; enrolling and joining four validators, one with TLS and one with a
  remote signer; `make generate`, which changed nothing; and a build with neither Node nor a C compiler. On seven validators:
  `price-jump.toml` and its check, `make faults` and the audit's rehearsal. On four: the two overload files, and a small crowd. One planted bug.
- **Until they were seen to work:** the other workloads, `join` on loopback addresses, the crowd at full size, `npm run measure`, and the long
  simulator, fuzz and model targets.
- **Not run:** systemd itself and the installation under `/usr` and `/etc` (a test runs the guide's other steps, with a stand-in), Grafana, the
  exchanges' price feeds, `.ci/run`'s installing, an older Go fetching the newer, and any system but Linux.

Every relative link and anchor in the Markdown files resolved.

## What was wrong

| Where | | Now |
|---|---|---|
| README | It said that Go, make and a C compiler were enough. The screen needs Node, and the tests Chromium too | Says so |
| api/first-bot.md | Its second devnet failed with `port_in_use`, and left keys in a folder that git does not ignore | Stops the first, and uses `out/` |
| operating.md | Followed exactly, it made a network that refuses Hyperliquid's clients for good, and did not say so. Nor where custodians' keys come from | Names `--stock-domains`, and `halyard keys` |
| api/native.md | "Fills are kept for ever" forgot `keep_blocks`; the `buf curl` line had no real URL | Mended |
| `compat/bench/run.sh` | Ctrl-C left its validators' folders behind | Mended |
| `halyard status` | In a validator's first second it can say "ready" and also warn that the chain may have halted | Mended later, in [the second trial](audit.md#as-a-new-user) |

## A figure that had gone stale

The guarantees quoted [the overload runs](../../decisions/ordering/overload.md) of 0d38fc9. The same commands on c6505f3 did worse, so they were run once more, side by side with
0d38fc9 on other cores. No run broke a promise. The older commit has blocks 500 ms apart, and the newer 250 ms.

| | c6505f3, load average 12 to 43 | c6505f3, load 12 | 0d38fc9, beside it |
|---|---|---|---|
| `overload.toml`: longest wait for a trading block | 5.3 s | 5.0 s | 3.8 s |
| Fill p99, 10 to 20 s after the load fell | 0.9 s | 0.9 s | 1.1 s |
| `floods.toml`, `replay`: honest fill p50 | 1.4 s | 0.8 s | 1.6 s |
| `dust`: honest fill p50 | never | 10.2 s | 3.6 s |
| Honest messages accepted | 57% | 85% | 94% |
| Longest wait for a trading block | 9.3 s | 4.5 s | 1.2 s |
| `churn`: honest fill p50 | 3.7 s | 6.3 s | 3.9 s |

So funded floods seem to hurt small validators more than they did. The cause was [found and mended later](../../decisions/ordering/overload.md#why-funded-floods-stopped-trading).
