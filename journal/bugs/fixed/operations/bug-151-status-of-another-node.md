# Bug 151: `status --home` answered for another node

**Status: fixed.**

## How it showed

A tester of the operator's tools ran two homes on one machine, with the default admin port. The second validator failed with `port_in_use`, and `status --home --wait ready` for it exited with 0.
The guide uses that command to tell the next operator that it is safe to replace a disk.

## Cause

The command believed whatever answered at the port.

## Fix

A report now has its node's key. The command compares that and the chain's name with the home's, and treats another node's answer as none.

## Cost

The report has a new field, `node_key`. A caller that may not read the home's key, or that asks an older release, compares only the chain's name.

## Tests

`TestADeployedValidator` in `cmd/halyard` asks for a home of another chain, and for one of the same name with another key. The tester's script now gets status 1.

## Attempts to break the fix

A tester undid the fix, and its test failed. `status --home --wait ready` still passed for real validators and an observer in their own homes. The rest was by reading, and nothing was found.
