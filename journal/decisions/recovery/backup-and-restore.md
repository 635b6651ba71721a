# A backup from a running node

Status: current.

## The problem

The only backup was `tar` of a stopped node, and a restore was two pasted shell programs. Operators copy running nodes all the same, and [bug 808](../../bugs/fixed/recovery/bug-808-a-torn-copy-drops-the-book.md) shows that no layout of files makes that safe.
The twins of the cut log narrowed the gap, at the price of writing each batch three times, and of [a stall on ordinary disks](../storage/votes-and-bulk-writes.md).

## What makes a copy consistent

No pause is needed. The stores must only be taken in the order in which they depend on one another:

1. The cut log stops freeing cuts. The book's checkpoint, base and anchors are opened, again and again until two passes find the same files.
2. The history, and then the archive, give Pebble checkpoints. The ledger is first saved up to the newest block.
3. The engine gives one. Its blocks reach at least as far as the ledger.
4. The node waits until its book has followed the engine's newest block, and the log has each cut since the checkpoint. It then opens the log's segments, which are never written over afterwards.

Volumes only grow, or are deleted. They are opened before and after step 2, so none that a checkpoint refers to is missed.

## Options

| How the files reach the operator | |
|---|---|
| Hard links in a folder, which the command then reads | Stores may be on different disks, so there would be a folder in each, and a crash would leave them. The command needs the node's user |
| A request through a file, like a go-ahead | It still needs those folders |
| **The node keeps the files open, and streams a tar from its admin port** | Chosen. Nothing is left behind, and the node paces the reading. It takes a descriptor for each file, so it refuses beyond half of its limit |

The admin port has no authentication, and may be open to a monitoring network. So the caller shows a token that is derived from the node key. That also proves that the port is this home's node.

Keys and data are separate backups, because data is handed to other operators. The backup of keys takes a fixed list of files. A list of what to leave out would miss an operator's key that has been renamed.

## The manifest

It names the chain, the genesis, the node, the cold store's ID, and a block that each store reaches. A backup's also lists each file with its hash. The same type without files can describe a data folder, which the markers do today.
It is the last member of the tar. An empty first member says that one must follow, since a tar that is cut at a member's end looks whole.

## A restore

It unpacks each store on the disk where that will lie, and checks the hashes. It then checks what a start would: the ledger against its commit, the engine's newest commit, the checkpoint, and each later block's batches against its cut.
It does not match those blocks again. The batches have the hashes that the cuts name, so the book is determined, and the count that it prints is the last header's.
The stores cannot be swapped in one step, so a marker kept the node from starting in between. [The data folder's manifest](manifest.md) has since replaced that.

The manual used to say that another validator's copy must go without its book. A test shows that it need not. An observer's book is restored too, on every validator that takes its archive, so its resting orders now survive.

## What was shown

Four real validators carried 4% of the peak, with 124,000 orders resting. Twenty backups were taken from them in turn, about 4 s apart, each in under a second. Each was then restored alone into a network of four empty disks, on its own validator or another.
A try passed if the restored book reached the backup's newest block with the count of orders that the first chain's header has, and all four then had a book and made blocks, with no reset. A book that differs from a header stops its validator.
**20 of 20 passed before floors, and 20 of 20 with them.**

A tar of a running a55afadd validator, whose book was read 6 s before its blocks, restored all 61,821 orders from its twins. With the twins left out of the same copy, the restore said beforehand that the orders may be lost, and named the block. A stopped validator's tar restored too.

`TestABackupThatIsTakenUnderLoadRestoresEveryRestingOrder` fails in all three of its cases if the batches are taken 300 ms before the blocks, and not after them.
