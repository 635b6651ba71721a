# Tests that changed with the last test of vaults

| Test | Change | Why |
|---|---|---|
| The script `vaults` of `internal/core/ledger` | A leader's part of a distribution is paid a second sooner, and is $15 where it was $129 | [Bug 2700](../bugs/fixed/ledger/bug-2700-a-leader-could-time-a-withdrawal.md). It had waited for the leader's deposit, and taken a part of that too |
| The ledger's model, the lab's checker and the storm, where they serve a request | They follow that bug's rules | |
| The storm's investors | Two more vaults trade, and there are more questions | So that limits bind. Nothing was taken out |
| The probe `vaults` | It waits 5.5 s after a reset. Its payees have accounts from the start, and it counts only the treasury's transfers to them | A reset voids the IDs of those seconds, as documented, and the probe's next decree was refused. A short run left every seat under the $10 that opens an account, and so had no case |
