# Bug 4361: the lab's liars were slow even while they were honest

**Status: fixed.** It was found in the collector's traces of `crash-with-liars.toml` on 16 machines, during the work on speed. It is the lab's, and no validator had it.

## How it showed

Nearly all matches of over 800 ms in the falls were those of validators 2, 3, 4, 13 and 14, half a minute before they began to lie. The others took 300 to 600 ms over the same blocks.
Validator 2 trailed for the whole of the first fall. Those five propose a third of the blocks, so they made the tail of a phase that is meant to have no fault.

## Cause

A run starts `halyard-lab liar` in place of `halyard node`, and that built its own node. It did not pace the collector, ask for huge pages, collect between matches,
keep the genesis's hash or measure its own cores. **So every earlier figure of a workload with liars is harsher than it was meant to be,** in all its phases.

## Fix

Both commands call `node.TuneProcess`, and a liar's node is given the same gauges.

## Test

`TestALiarPacesItsCollectorAsAValidatorDoes` fails without the fix.
