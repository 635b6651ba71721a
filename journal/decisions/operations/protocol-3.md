# How a network comes to have protocol 3

Status: current.

**The problem.** A dozen fixes change outcomes. A running network takes them by decree, for which all was in place. But a new network should never have the faults,
and nothing said with which protocol a network is founded: charter 1 was protocol 2 by definition.

| Option | Why not |
|---|---|
| A field in the genesis | Its file is frozen, since released clients parse it strictly |
| The newest that the binary has | A validator that replays a chain from block 1 with a later binary would get other roots |
| A field that `assemble` writes into `upgrade.json` | `join` makes that file again from the cards. A founder that joined again with a later binary would found another network |
| A decree in the first block | It needs the offline keys, and the faults would hold for a minute |

**The choice.** Each founder's entry names the newest protocol that its binary has, under its signature. The network begins with the newest that all name.
Old entries name none, which means 2, and their file keeps its version and hash, so old and new nodes still shake hands.

**How old blocks are kept.** The code of 4c3007b0 records the five chains of protocol 2 again, byte for byte. It also recorded a sixth, `edges`, with traffic that aims at the corrected rules.
The tests in `decrees/protocol3_test.go` play each story under both protocols, and require the fault under protocol 2.

**What the models had missed.** They restated most of these rules with the same mistake, and their traffic seldom came near: no reset, no market without a price, no settlement longer than a block.
`TestEdgesAgreeWithModel` and `TestLedgerAgreesWithModelAtTheEdgesOfDecrees` add those, with seeds of their own, so the older tests keep their workloads.
