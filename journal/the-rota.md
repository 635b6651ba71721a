# The rota

[Trading collapsed under faults](collapse-under-faults.md) because each validator judged for itself who was down, slow or lying. [The rules that replaced those judgements](../docs/internals/consensus.md) take proposers from committed blocks.

## The question for separate machines

Nine small hosts on one machine never go long without a fill, so they cannot show [bug 320](bug-320-rounds-fail-in-a-row.md).
With proposers from committed state, do rounds still fail in a row when f are down and a third lag, or when f stall? If so, at which step?
Sixty machines were not to be had. The most on offer was sixteen, which hold 21 validators of 4 cores and the load.

## Measured

On those 21, at the full peak over five regions, `down-and-lagging-in-brief.toml` made 97%, 93%, all and all of its fills, and never went 3.7 s without one.
`stalling-liars.toml` made 98%, and never went 4.9 s without one.
