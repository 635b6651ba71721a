# Bug 4324: in a crash, hosts that were about to fail a turn found no place to rest

**Status: fixed.** A run of `crash-with-liars.toml` on 16 separate machines found it. Four of the hosts had lost over a core to other guests.

**How it showed.** Three slow hosts each failed a second turn, 6 to 18 s after their first. Each such height took 1 to 1.9 s.

**The likely cause.** The five places went to the longest rests. A heavy block makes its turn slow whoever proposes it, and earns up to 120 s. Strain earns 8 s, and an excused strike 30.
So the two rests that foretell a failure came last. The run's headers were not kept, and so this is an inference, which the rota's model bears out.

**Fix.** From protocol 5 the places go to strikes, then to excused strikes and to two steps of strain, and then to slow turns. A seat in the rota may have one more byte for that.

**Cost.** Liars that make honest hosts trail can now displace a liar's rest for a slow turn. They could already do that by making honest turns slow.

**Tests.** `TestSlowTurnsLeaveAPlaceForAHostThatWouldFailItsOwn`, and `TestSlowHostsTakeNoPlaceFromAStrike`.
