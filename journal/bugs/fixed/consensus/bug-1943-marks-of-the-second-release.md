# Bug 1943: a key that moved under 0.2.0 could leave a trusted record behind

**Status: fixed.**

**How it showed.** By reading. 0.2.0 marks only a record's folder. a55afadd trusted such a mark if no other on the machine was newer. But a key can move to another folder and sign there, and the old folder can then be run once more. Its mark is then the newest, and its record lacks those votes.

**Fix.** A record that has signed is trusted only by its key's own mark (`checkKeyMark`). The exception for a key that had gone back to 0.2.0 is gone too, and with it the step in the mark.
A record of the first release for which an operator has vouched is trusted as before.

**Cost.** A validator that comes straight from 0.2.0 starts once as after a reboot. With the others running that takes seconds. If over a third do it in one stop, the chain waits for go-aheads.

**What is left.** A record that has never signed has no key's mark in any release, since the chain is not known when it is made. So it is still trusted if its key moved under 0.2.0 before its first signature. Its peers' answers at the start remain as the defence.

**Test.** `TestNoMarkOfTheSecondReleaseIsTrusted` and `TestAnUpgradeAfterGoingBackToTheSecondReleaseDoubtsTheRecord` failed before.
