# Serving an old block's outcomes without decoding them

Status: current.

## The problem

In a run on 60 machines, readers that trailed by 30 s cost each validator 0.7 cores. For a few accounts' statements, the archive decoded all of a block's, encoded each again, and hashed it.

## What was built

A `block.Listing` passes over the stored bytes once and notes where each statement lies. The tree is hashed from those bytes, a leaf is a copy of them, and only the statements that are asked for in words are decoded.
Streams and sessions read every block in that way, new or old. The readers that need whole statements decode them on first use.

`BenchmarkOldOutcomes` proves one account's outcomes in a block of 60,000 that is on the disk. These are three runs of each, in turn, on a busy machine.

| | ms | MB allocated |
|---|---|---|
| Before | 8.0, 8.1, 8.5 | 7.2 |
| After | 2.9, 2.8, 3.2 | 2.2 |

What is left is to decompress the block (43%), to hash it (39%) and to pass over it (12%). A block's fills are still decoded whole.

## Set aside

| Option | Why |
|---|---|
| Store an index and the upper part of each tree | A read would then follow the accounts and not the block. But it is a new format, and more writes for every block, to serve readers that are rare |
| Keep more old blocks in memory | A crash's block is 5 MB, and a crash is when both readers trail and memory is short |
