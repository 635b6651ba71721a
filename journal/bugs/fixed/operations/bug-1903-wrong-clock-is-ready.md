# Bug 1903: a validator whose clock is wrong is ready, and blames nonces

**Status: fixed.** Found by stepping one clock by 60 s under load.

**Fix.** Bulletins already carried clocks. A clock is wrong if a majority of the power that is heard is over 2.5 s to one side of it, and that majority is also more than f.
`/readyz` is then 503, and the gate turns `nonce_too_old`, `nonce_too_new` and `expired` into `catching_up`, at which released clients move on. Others do not count it in `May stop`.

**Why both conditions.** The median alone lets f liars decide it for a validator that hears few others. More than f alone lets them do so with one slow link.
A bulletin that a stall has held up looks like one from a slow clock. So that side counts only after it has lasted half a second of arrivals.

**What is left.** Links that delay most bulletins by 2.5 s look the same as a fast clock, and the message says so. An observer has no such test, but one that was 8 s or 60 s off already answered `catching_up`.

**On four validators under load,** a step of 60 s either way or of 7 s back made only that one unready, within 2.5 s. It was ready 3 s after the step back, and no order was refused for its nonce. A step of 2 s changed nothing.

**Tests.** `TestAClockIsWrongOnlyOnTheWordOfMoreThanTheLiars`, `TestBulletinsThatAStallHeldUpSayNothingOfTheClock`, `TestAValidatorWithAWrongClockBlamesNoNonce`.
