# Bug 751: when one disk of four survives, the first block can take over 10 s

**Status: open.** It breaks P39 as the storm judges it, which allows no time for starting. It is well within P42's 60 s, and nothing is lost.

**How it showed.** `boundaries,boundaries,survivor,observers,store --observers 2 --local-blocks 64 --seconds 150 --delay 10`, seed 824187, on four cores of a busy machine.
Three validators started with nothing but their keys. The next block came after 10.4 s on d0952aca, and after 10.2 s and 10.5 s with a draft of [the rescue](rescuing-the-past.md). A later run passed, by chance.

**Where the time goes,** by the logs: 4 to 6 s pass before the three fetch a ledger. The survivor's own turn then ends as `overdue` after 3 s, though the others got the book during it.
