# Bug 4331: the lab could not finish `power-loss.toml`

**Status: fixed.** It was in the lab. The measurement of 76b2f28f on separate machines found it.

## How it showed

After all hosts had lost power and were started with `--resume`, every validator took its record for a snapshot's, and the chain waited for go-aheads.

## Cause

The lab keeps memory marks in the homes, so that it leaves none behind. A loss of power brought back an old mark, where a reboot leaves none. Nor did the lab give any validator a second mark.

## Fix

`--resume` removes the memory marks. If over f validators lose power together, each keeps a second mark in `--out`, and the lab refuses to start unless `--disk` is on another file system.

## Tests

`TestAllMachinesResumeByThemselvesAfterLosingPower` in `cmd/halyard-lab` kills four hosts, and makes their marks old. It fails if they are not removed.
