# Bug 2740: a devnet never resumes once a decree has retired one of its validators

**Status: fixed.** It showed when a devnet with a file of seats was made as a sample of a release's formats.

**How it showed.** The manual says to rehearse decrees on a devnet. After a retirement and a stop, `halyard devnet` printed "Resuming", and had not become ready 40 s later, though the chain ran. It gives up after five minutes. Nothing was lost.

**Cause.** The devnet started every founder, and waited until each witnessed. A retired validator never does, and after a day it exits with `retired`, which ends the start at once.

**Fix.** It starts no founder whose handover any validator holds, and says so. Nor does it wait to hear of a retired seat, or of a newcomer, which it does not run.

**Test.** `TestDevnetsThatTheThirdReleaseLeftOpenWhole` resumes such a devnet. The failure without the fix was seen by hand, on the same kind of folder.
