# An operator's day

The project's own review, by a model that had written none of it. It began on 16bb9f75, and followed `docs/operating` on four real validators of one machine, on three shared cores.
Each node ran under a user of its own, and root ran the commands, as the manual says. No earlier review had done that.

A bot on the TypeScript client made a few fills, transfers, withdrawals and far quotes a second, and kept what was proved to it. To *agree* below means that every node gave each of those fills, payments and resting orders, and no cancelled order.
Its history, receipts and candles also had to match its own blocks. After a rollback, the record was cut at the backup's height.

**No fill, payment or resting order was lost by a node, and none gave a wrong answer.** The ten faults were in the commands, the backups and the bridge.

| Bug | What it cost |
|---|---|
| [2723](../../bugs/fixed/bridge/bug-2723-an-idle-bridge-hears-of-no-rollback.md) | **Money.** The bridge did not hear of a rollback, and paid a given-up withdrawal |
| [2728](../../bugs/fixed/operations/bug-2728-a-given-up-receipt-verifies.md) | **Money.** `receipt verify --via` told a custodian to pay one |
| [2720](../../bugs/fixed/operations/bug-2720-a-backup-replaces-a-better-one.md) | **Data and keys.** A backup of an empty disk, or of another node's keys, replaced the only good one |
| [2721](../../bugs/fixed/operations/bug-2721-a-backup-claims-blocks-that-it-lacks.md), [2724](../../bugs/fixed/operations/bug-2724-recover-on-the-wrong-home.md), [2725](../../bugs/fixed/operations/bug-2725-lock-leaves-a-key-in-the-clear.md) | Wrong answers of `backup`, `recover` and `bridge key --lock` |
| [2722](../../bugs/fixed/operations/bug-2722-keys-restored-under-a-running-signer.md) | A running signer's record |
| [2726](../../bugs/fixed/operations/bug-2726-signatures-saved-on-windows.md), [2727](../../bugs/fixed/operations/bug-2727-root-leaves-files-that-stop-the-node.md), [2729](../../bugs/fixed/operations/bug-2729-a-whole-backup-is-taken-for-an-archive.md) | Time in an emergency: a signature refused, a node that would not start, and a past that was copied twice |

The manual misled in three places, which are mended. It did not say that a locked bridge must be unlocked, with the void in that same order. It gave custodians who work by hand no step after a rollback. And a bridge's program must move with its folder.

## Crossed with faults

Each was run to its end once, unless it showed a bug.

| Tried | Result |
|---|---|
| Founded by the real a55afadd, with two cold stores, a remote signer and an observer. Upgraded in turn with a kill in each first start, and one taken back and forth. Protocol 4 by decree, a rollback to before that, and the decree again | Agreed at all seven checks. The observer with given-up blocks served nothing until its `data/` was removed, as the runbook says for protocol 3 |
| Founded by the real db3998e8, with its own client. `migrate` as root, on a running node, twice, with signed files from Windows, and killed ten times | The mistakes were refused. The three that migrated agreed. `backup` refuses a home that has not been migrated |
| Two rollbacks in a row, to a validator's backup and then an observer's, with given-up blocks in four cold stores. Then a wipe and `reclaim` | `recover` named the later blocks in the stores, and asked for `--give-up`. All agreed |
| A seat replaced by a newcomer with a remote signer, and a power cut of all while that was pending. Then old keys and old backups on two, a signer's lost disk, and the loss of all but the newcomer's backup | Agreed |
| Power cuts of all with second marks, three of them with four remote signers | Each resumed with no operator |
| A missing mount of `data/`, of a second mark and of a cold store. `adopt-store` on the bare mount point, twice, and again once the store was back | Agreed. The missing mark stops the start, and is named |
| A full disk under a validator, a second mark and a signer | The validator stopped with `disk_full`, and the signer at its next start. All came back, and agreed |
| 14 restores of the three kinds, of which six were killed. Four backups whose node was killed, and one in a halt by a cut and a pause | Agreed. A backup that failed left no file |
| One validator's backup restored on another that lacked its cold store, while all other stores were lost | Old blocks were refused. `reclaim` on the store's own node did not close the gap. Naming that store on the heir did, as `restore` says to |
| The bridge on anvil, with four programs, locked keys and files from Windows, across two rollbacks | With bug 2723 fixed, the given-up deposit was credited again, the given-up withdrawal was not paid, and an unlock with no void was locked again. After one that had been paid, the command refuses new withdrawals |
| `enrol`, `genesis`, `join`, `init`, `keys lock`, `upgrade key`, `signer export-key` and `decree send`, twice or on the wrong home. Keys and configs with a byte order mark, CRLF or UTF-16 | Nothing was lost |

With `local_blocks = 64`, which only a test network may set, the heir without its store could not hand on its book, and trading stopped. With 600 it went on.

## The units

`systemd-analyze verify` (Debian's systemd 252) passes all four with the binary in `/usr/bin` or `/usr/local/bin`, and names a misspelt key in a copy. `systemd-analyze security` rates them 1.4, and the observer's 1.7.
A validator that started, voted with a remote signer, gave a backup and stopped made 73 kinds of system call under `strace`, and the units' filter allows each.

**They have still not run under systemd,** which is not this machine's first process. So the sandbox, the memory mark under `PrivateUsers=` and `PrivateDevices=`, the real watchdog, restarts and `LoadCredentialEncrypted=` are untried.

## What issue 55 must show

On e217f16a, on 10 January 2027.

| | Result |
|---|---|
| The scripts `recovery/02`, `desk/01`, `desk/04`, and `operator/01`, `02`, `03`, `05` and `06` | Each exits with 0, and so does its control. In `desk/04` the order was refused with 503, and never rested |
| `TestOnGethDustHoldsUpNobodyAt22Gwei`, on geth 1.17.12 | Passes: 165 withdrawals of a cent, and a later one |
| Backups under load | **20 of 20,** of blocks 50 to 193. On 6d45b519, 20 of 20 again, of blocks 229 to 408 |

The backups were taken from four validators in turn, 1 to 3 s apart, under 3,100 actions a second with over 51,000 orders resting. Each was restored alone into four empty disks, on its own validator or the next.
A try passed if `restore` gave the record's count, and two validators then listed exactly the record's orders. Envelopes that were waiting in a backup's lanes commit after the restore, so their outcomes are added to the record.
The script's first version left those out, and so failed three tries of three.

## Not tried

A bucket, ACME, keys in an SSH agent, more than five validators, pruning on real processes, the bridge across a change of seats or under protocol 3, and real power cuts, which lose unsynced writes.
