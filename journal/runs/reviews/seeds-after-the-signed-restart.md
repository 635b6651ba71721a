# New seeds of the adversary

Each row is `make adversary` with `-first` and `-seeds`, on networks of 4 to 13 validators in the usual scenarios. No seed was run again to make it pass.

| Commit | Seeds | Failed |
|---|---|---|
| 163a0057, before the signed restart, the manifest and the one snapshot | 600001 to 600500 | 600402, which is [bug 2480](../../bugs/fixed/ordering/bug-2480-slow-clocks-backdate-a-cut.md). 600491, a slow return, whose likely cause [has been mended](../../decisions/ordering/trouble-that-feeds-itself.md) |
| 94941fa8, after those | 610001 to 610500 | None |
