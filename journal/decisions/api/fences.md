# Fences around large statements

Status: current.

## The problem

A node proves that an account has no statement by showing the two beside where it would be. A leaf is a whole statement, so beside four large makers 1,000 idle sessions took 2.2 Gbit/s
([bug 3073](../../bugs/fixed/api/bug-3073-idle-sessions-get-the-makers-statements.md)). Clients of protocol 4 must go on proving the blocks of protocol 5.

## Options

| Option | Verdict |
|---|---|
| A leaf of the account and a hash of its outcomes | It is the smallest proof, but no released client could prove an outcome. Not built |
| Send a state of SHA-256 in place of the outcomes | The account is at the start of a leaf, and a state stands only for a start. It cannot work |
| A second tree, of accounts alone | The header's layout is frozen, and released clients would still be sent whole statements. Not built |
| **An empty statement at the address on each side of a large one** | 36 Mbit/s in the same case, and 48 Mbit/s beside 400 makers, which took 170 before. No client changes |

With 7,000 idle sessions beside the same four makers, one validator of four sent 257 Mbit/s and used 0.7 cores. An observer was not measured again.
The Go and TypeScript clients of 76b2f28f proved such blocks unchanged.

No address lies between a statement and its fence, so a large statement is never the neighbour of an absent account. A limit of 32 outcomes keeps a neighbour near 1 KB, and adds at most two leaves for each 33 outcomes.
Other limits were not tried.

Only the last eight bytes of the address change, so a fence is in its statement's shard, and each desk fences its own stretch. With only the last byte, a maker could have picked an address at which the step wraps, in 128 tries.

A fence has no outcome, and so no sequence of its own. It goes with the outcome after it, and no page ends between the two.

## Cost

`BenchmarkFollow/300k` matches blocks of 120,000 actions. Its statements grew from 2,015,337 to 2,046,743 bytes a block, or 1.6%.
On four cores of a busy machine, three alternate runs took 206, 233 and 220 ms of processor a block without fences, and 234, 225 and 216 ms with them. Any difference is within that noise.
