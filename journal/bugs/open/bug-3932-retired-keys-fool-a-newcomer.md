# Bug 3932: a quorum of retired keys can fool a new client or node

**Status: open.** A review of the project's own record found it.

**How it shows.** Over two thirds of a past set of validators have kept their keys, and sign other handovers. A node that hears them first follows them, even after it has asked an honest peer.

**The cause.** A newcomer trusts only the genesis, and both lists of handovers descend from that. [The specification](../../../protocol/spec/handovers.md#what-retired-keys-can-still-do) says so.

**What was tried.** Nothing yet. A newcomer could be given a recent charter with the genesis.

**The test.** `TestRetiredKeysCannotFoolANewNodeThatHearsThemFirst` is the expected failure.
