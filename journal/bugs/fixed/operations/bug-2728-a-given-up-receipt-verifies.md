# Bug 2728: `receipt verify --via` told a custodian to pay a given-up withdrawal

**Status: fixed.** [A test as an operator](../../../runs/reviews/an-operators-day.md) found it on real processes. No release had timelines.

**How it showed.** After a rollback, a custodian's machine that runs only `halyard receipt verify` said of a given-up receipt "The validators committed it", though the money was back in the account. It said so with `--via` too, and refused only once `halyard status` had run there.

**Cause.** The command asked the named node only for a receipt whose signers had retired.

**Fix.** With `--via` it proves that node's newest block first, and fails if it cannot. With `--network` it asks those nodes, and warns if none answers. The guide to custody now gives that flag, and says what custodians who work by hand must do after a rollback.

**What stays.** With no network nothing can show a rollback, and a node that lies can hide one.

**Test.** `TestTheRunbook`, which failed before the fix.
