# Bug 700: after dozens of restarts of most validators, their lanes drain slowly

**Status: open.** It costs time, and gave no wrong answer.

**How it showed.** `make adversary SEED=1036878 ARGS='-extra=seats'` fails on 28054da8 with "no order could fill for 15s". It was the one failure of 150 new seeds, from 1036750 on.

**The cause.** The seven honest validators of ten, and two that were retiring, started about 240 times in 30 s, while four blocks committed. Each run left an incarnation in its lane, and a block reads one incarnation of a lane.
The proposers then took careful cuts, which read only one restarted lane a block (`limitToSpread`). We logged each cut's credits: after 14 s, lanes had come about 20 s into those 30.
A lane's fresh reports wait behind its old incarnations. So no quorum reported from after the halt, and blocks stayed cancel-only. By the rules that ends after 20 s, but the run stops at 15.

**A wrong guess.** A retired validator kept saying that its cancels were backed up, and we first blamed that. It has no power, and one lane holds blocks for 10 s at most.

**Options, none of them built.**

- Let a careful cut also read the restarted lanes that every witness holds. Adverts name only the next incarnation, so each would still take two or three blocks, and one silent liar would undo it.
- Let a block read several incarnations of a lane. That removes the cause, but changes what a cut is, and so the protocol.
