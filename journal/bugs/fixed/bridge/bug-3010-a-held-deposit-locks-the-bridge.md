# Bug 3010: a held deposit made an honest program lock the bridge

**Status: fixed.** Found by the test of custody, on real processes.

**How it showed.** One custodian's EVM endpoint was down. The next deposit was held for an API wallet's key, and $5,000 were then deposited and credited. That program reported a shortfall of $5,000, and locked the contract when its endpoint came back.

**Cause.** It took its old view for whole if the ledger had not credited the one number after it. A held deposit leaves a gap there.

**Fix.** No short reading counts until the contract has been read again after it, at a later block, which shows the deposits that the view lacked. With no such block for five minutes the program is blind, and signs no batch.

**What stays.** If new blocks keep coming and all look over five minutes old, the program's own clock may be at fault, and it must still guard. It then asks about 32 numbers, spread over the next few hundred. A node that trails by more than finality for half a dispute period, while each of those numbers is held or unused, could still cause a lock.

**Cost.** A real shortfall counts one step later.

**Test.** `TestAHeldDepositMakesNoShortfallWhileTheEndpointIsDown`.
