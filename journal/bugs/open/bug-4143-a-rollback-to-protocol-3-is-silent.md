# Bug 4143: a rollback to a backup from before protocol 4 begins no timeline

**Status: open.** Found by the test of the operator's tools, on real validators.

**How it shows.** A network has begun protocol 4. All disks are lost, and the newest backup is from before that. The runbook's steps revert proved fills, and no timeline begins. A client stops with `fork`, and an observer exits.

**Cause.** Whether a restart begins a timeline goes by the restored ledger's protocol, and protocol 3 has none.

**Why it is not fixed.** A backup from before the decree is the same, byte for byte, as that of a network which has never had one. Such a network may still have validators of a55afadd, and a list of timelines in its headers would fork it from those.
So no rule for that ledger can begin a timeline. A file beside the keys could remember the later protocol, but the validators would have to agree on it, and it is lost with the keys' disk.

The whole argument is this. Network A has always had protocol 3, has lost its disks, and has a validator of an earlier release that is down. Network B began protocol 4 after the same backup, and has lost its disks. The restored validators read the same bytes in both, and hear the same from their peers.
A must go on by protocol 3's rules, since a released protocol never changes, and its headers have no list. So B does too. Only a word from outside can tell them apart, and an operator who knows enough to give it can tell the traders and custodians as well. The expected failure is in fact network A.

**What could still be tried.** If the backup is from the decree's notice, protocol 4 begins again by itself. Its first block could then be an opening block. Validators would have to keep that debt on record for the whole notice, and pay it while they are intact, with no certificate.
That is a new rule for the sign guard. It was not built.

**What was done.** `restore` and `recover` say that such a ledger begins no timeline, and what operators must then do. The guide to beginning a protocol ends with a new backup.

**Test.** `TestARollbackToALedgerOfProtocol3BeginsATimeline` is expected to fail.
