# Bug 801: founders that went back to before a decree reverted fills

**Status: fixed.**

The test of seats found it. Four founders were put back to copies from before a decree added a fifth. They heard each other, and replaced 70 blocks while the fifth ran with all of them.

The cause and the fix are those of [bug 800](bug-800-founders-begin-a-second-chain.md). The founders now wait, since none is intact. The fifth tells them of its seat, and they fetch its blocks. Since [bug 1010](../consensus/bug-1010-witness-missed-the-handover.md), one of them then needs a go-ahead.
So the tester's script is run as a copy, which gives a go-ahead to any validator that asks for one, whatever its height.

`TestEveryPeerIsNotEnoughWithoutWitnesses` shows it, and so does the adversary under `-extra=forgotten`.
