# Changes to the checkers, for the check of 0.3.0

Status: current.

| Change | Why it is as strict |
|---|---|
| A dead-man switch that must fire after a reset counts as P94, and no longer as P59 | The same rule under the promise that states it |
| The storm has cases of P92 and P93 when no reset comes | New rules. The old one about resets stands |
| `--rounds` ends a storm after so many bouts, and gives each 150 s before the run is called hung | Only the new flag has that limit. No limit of a promise changes |
| Labels of the probes begin with their promises' numbers | Only the words change |
| The patch of the schedule `rollout` still named protocol 3, so that schedule could not be built all through this release. It names 4, and `TestEveryEditStillApplies` now reads it | It makes a check run that could not |
| The planted bug `liquidation-overdraws` went unnoticed, since protocol 4 closes bankrupt pools by other code, and the bug changed no fill: the exact check `fees` found none wrong. It now removes the same clamp in that code too, and breaks `solvent` 32 times. A first try, with no haircuts, broke `fees` and `conserved` instead | The checker is unchanged |
| `relapses.toml` and `observers.toml` no longer list the lie `bad_chunk`. A book now comes in chunks only after the first snapshot, at block 256, and their liars had stopped by then. So both runs failed with `lie_never_told`, after the lab had kept the liars on for 90 s more | The new `bad-chunks.toml` has five validators fetch books beside that lie, and fails if it is not told |
| After `relapses` had failed on starved cores, its scale in the plan was halved to 0.005, and that was not listed here. A review caught it | It was less strict. The plan has 0.01 again, and the final check ran both |
