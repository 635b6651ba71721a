# Bug 937: many restarts in one halt stop fills for 15 to 20 s

**Status: open.** The reading of the project's own record found it, where it stood as a limit.

**How it shows, and why.** A block reads one incarnation of a lane, and after a halt trading waits for the lanes to drain. It is what [bug 700](bug-700-many-restarts-drain-slowly.md) left. The time is an estimate: no seed of the storm shows it.

**A fix to try.** None has been tried. Let a block read several incarnations of a lane, which changes the protocol.

**The expected failure.** `TestALaneDrainsAtOnceHoweverOftenItRestarted`: 20 restarts take 20 blocks.
