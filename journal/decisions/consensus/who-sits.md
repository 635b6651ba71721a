# What a validator in doubt may conclude from the validators that it knows

Status: current.

## The problem

A validator with a lost record signed again once "every peer" had answered. Its peers were those that `data/` knew. The tests of seats and of restores showed that
founders who lose their disks, or go back to before a decree, hear each other and begin a second chain (bugs 800 and 801). A sole founder needed nobody at all.
And a later validator could not tell them, since they took its key for a stranger's (860, 861).

## What cannot be done

Take founders whose volumes were imaged at height h. In one world they lost power at h. In the other they went on, handed over, and were restored from the images and rebooted, while the later validators are cut off.
Every byte that the founders can read is the same in both. Only their clocks can differ. So whatever resumes by itself after a power cut of some length also forks after a restore of that age.

Nor does one intact validator help. In one world it has every block, and the others lost their disks as it stopped. In the other it was cut off first, and they committed more before they lost them.
Again every byte is the same. This holds for any intact set that leaves the rest a quorum.

A snapshot with memory brings back the marks and the processes too. Take one world in which all were paused at h, and one in which they went on and were put back to h. Now the clocks agree as well.
A program is a function of its state and its input, so it acts alike in both, until it hears from someone who was not put back. To be safe it would need an operator after every pause, and a pause may be as short as one block.

## The decision

Three things narrow the question, and a fourth answers it.

1. **The proof of the seats lies beside the keys too.** A handover in it counts as a decided block, so nothing below it is signed, even on a go-ahead.
2. **Later validators tell.** They call each seat that they cannot connect to, and answer its enquiry. The proof checks from the genesis.
3. **Observers show their newest commit** (bug 904).
4. **"Every peer" needs so many witnesses that every quorum has an honest one** (`signguard/outside.go`): 39 of 60. So nothing was decided that none of them will show. Without them a validator neither signs nor counts as current.

A witness is a validator that is intact, or whose operator has given it a go-ahead.

The first version had two more kinds of witness, to keep the promise of "no operator". Any one intact peer counted after 3 s, which was [bug 1010](../../bugs/fixed/consensus/bug-1010-witness-missed-the-handover.md).
A validator that had rebooted within half a decree's notice was its own, which was [bug 1011](../../bugs/fixed/recovery/bug-1011-young-snapshots-of-all.md). By the arguments above, no part of either can be kept.
The second version asked for a third of the power, which forgot that witnesses may lie: [bug 1205](../../bugs/fixed/consensus/bug-1205-liars-pass-for-witnesses.md).

## Options that were set aside

| Option | Why not |
|---|---|
| Only wait some seconds for news | The later validators may be cut off for longer |
| Pass one operator's go-ahead on to the peers | One liar could then claim to have one, and bug 1010 would be back. It would spare 19 of 60 operators a command |
| Record the boot's ID, or a clean stop | A snapshot has those too |
| A second mark on another disk | An image of the whole machine has it |
| Let a copied, unused record begin a chain | That is just what an image of the founding day is |
| Witnesses with a third of the power | It was chosen at first, so that a reboot of 22 machines, or of 2 in a network of 4, would need no operator. It left a fork, and safety comes first |
| Have the stranger only name an address to ask | A stranger could make a validator dial anywhere |

## What it costs

- Go-aheads whenever over 21 of 60 are in doubt at once, until 39 are not. Of 4, that is over 1, and 3. That covers a power cut of all, a lone surviving disk, giving up blocks, moving so many to other disks in one stop, and a founding in which the homes were copied, as `halyard init` has it.
- No operator is needed after any number of kills, after the loss of `data/` alone, or while 39 have kept their records and marks. Containers keep their marks in a folder of the host's. A devnet gives its own go-aheads.
- A node with no recent proof now hears strangers. So a quorum of retired keys need no longer hold its old addresses to mislead it. The proof in the backup is the defence.

## What is left

A snapshot with memory, as above. And a validator that has gone back to before a handover counts liars among the set that it knows, so a third of that set's keys can mislead it, though they have retired. The proof in the backup is the defence.
That takes over two thirds to be faulty at once, some of them on purpose.

## The scripts that first showed these bugs

Five of them expect a chain to go on by itself where that cannot be safe. For each there is a second world in which every validator reads the same bytes, and going on reverts fills.

| The script | It expects no operator after | The second world |
|---|---|---|
| `seats/02` (801), with its control | Four of five go back, and the fifth has every block | The fifth was cut off just before. The four are a quorum, and committed more. Its proof shows how far the chain came *at least*, so it cannot stand in for a go-ahead. It does give them its blocks |
| `restore/01` (802) | Three of four move by copying, in one stop | The copies were first run on other machines, as a quorum, and were then unpacked again on the old ones. Those stayed up, so even the keys' marks match. That is why a copy is not trusted for its mark |
| `restore/02` (803) | All agree to the first upgrade, without `--vouch` | The script's own second half: the same volumes, and the same command |
| `restore/07` (806), `design/02` (838) | Every record is lost, and one copy is left | It is their own world: blocks after the copy may have been decided, and in the second they were |

So copies of them gain go-aheads, and lose no check. Each imports `goAhead` from this file:

```js
import { execFile } from 'node:child_process';
const halyard = (...args) => new Promise(done => execFile('bin/halyard', args.map(String), (error, out) => done({ error, out })));
// goAhead gives each node one go-ahead once it asks, from a block no lower than that.
export const goAhead = (nodes, least = 0) => Promise.all(nodes.map(async ({ home }) => {
  for (const last = Date.now() + 90000; Date.now() < last; await new Promise(r => setTimeout(r, 250))) {
    const { ledger } = JSON.parse((await halyard('status', '--json', '--home', home)).out || '{}');
    if (!ledger?.all_in_doubt || ledger.height < least) continue;
    if (!(await halyard('go-ahead', '--home', home, '--height', ledger.height, '--root', ledger.root)).error) return;
  }
}));
```

Each then gains one line, shown with the beginning of the line that follows it:

```diff
 seats/02
+  await goAhead(founders.slice(0, 2), before);
   const resumed = await until(
 restore/01, after the moves
+  if (!CONTROL) goAhead(nodes.slice(0, 2));
   await each(nodes, v => v.start().mustBeReady());
 restore/02, after all have agreed
+  goAhead(nodes.slice(0, 3));
   await each(nodes, v => v.start().mustBeReady());
 restore/07
+  goAhead(nodes.slice(0, 3), 1100);
   await each(nodes.slice(1),
 design/02
+  goAhead(nodes.slice(0, 3), kept);
   for (const last =
```

They are as strict. Each gives the fewest go-aheads that suffice, once. In the last four those are spent in the set-up, before the fault under test.
In the first they are given only from the fifth's height, so founders that went on from their own blocks would still be caught.
