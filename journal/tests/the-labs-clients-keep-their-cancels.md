# The lab's clients keep their cancels until a block answers

For [bug 3024](../bugs/fixed/clients/bug-3024-cancels-lost-in-two-halts.md), the lab's default clients were brought into line with the SDKs. Restless clients, which the fault tests have, are unchanged.

| | Before | Now, as in the SDKs |
|---|---|---|
| A cancel is in doubt | After `unknown_outcome`, or a move with no answer | From its sending, until it has an outcome |
| A received cancel with no outcome | Was sent again only if its validator was a liar, which a client cannot know | Goes to another validator `failover_ms` after each answer. At first that ran from the send: [bug 4332](../bugs/fixed/testing/bug-4332-the-lab-kept-an-overload-going.md) |
| A cancel that is refused as `overloaded`, `rate_limited` or `catching_up` | Was given up | Is sent again |
| After 15 s | Was given up | Is signed again |
| Its envelope's orders | Were sent again with it for 15 s | Are left out after 5 s |

A cancel of an order that no block has taken goes ever more seldom, and no more once that order is too old.

This puts more load on a network in trouble, so figures from before it do not compare with those after.

**Where they still differ.** The SDKs try three validators at once after a refusal, where the lab waits for `failover_ms`. One refusal that blames a cancel ends it in the lab, and two in the SDKs. A wallet's cancels end after 15 s, since no SDK holds such a key.
A received cancel waits while its account hears no outcomes, where an SDK would move to hear them. `clients.style = "shipped"` runs the Go SDK itself.

**Tests that changed.** The fixture `doubt` now begins the doubt itself, since a refusal no longer does. `TestACancelThatAStalledValidatorNeverAnsweredIsNotForgotten` also requires that the move itself carries the cancel.
