# Bug 1472: a network that was founded by the guide did not begin

**Status: fixed.** It broke N16. The review of the promises found it, in two pages that disagreed.

**How it showed.** Four operators followed the guide as root, and their validators ran as another user, as the service does. After 20 s all were running at block 0, and `status` asked for a go-ahead. With the new steps the chain was then at block 78. Each is one run of real processes, without systemd.

**The cause.** Each user has marks of its own. `enrol` left the new record's mark among root's, so every validator took its first start for a reboot. A network in which all are in doubt now [waits for its operators](../consensus/bug-1205-liars-pass-for-witnesses.md).
The guide's test has one user, and so could not see it. Nor could our first try by hand, which had inherited the tests' `HALYARD_RUNTIME_DIR`.

**The fix.** The guide runs `enrol` as the service's user, as it does `upgrade agree --vouch`. To have a validator believe root's marks was not built: with two places, the one that is not in use would go on naming an old version.

**The cost.** None.

**The test.** `TestTheGuideEnrolsWithARecordThatTheServiceTrusts` runs the guide's step with root's marks apart from the service's. It fails with the old step.
