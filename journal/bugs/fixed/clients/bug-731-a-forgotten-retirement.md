# Bug 731: a client could forget a retirement that it had seen

**Status: fixed.** It broke P232 across a restart. Found by reading, after [bug 682](../ordering/bug-682-a-forged-detour.md). Each way has a test in both languages, which failed first.

| How | The fix |
|---|---|
| Two commands share a home, and two tabs a browser's storage. Each wrote its whole list. So one that had begun earlier could replace six true handovers with one, or with a forged one | What is saved is only added to. A tab also reads the storage before it takes a node's handovers |
| The handovers of a receipt are not saved, since a file may be from anybody. But the client then had no need to fetch them, and so saved nothing until the next change | They are saved once a node gives a block of the newest set |

The command's file is not locked between its reading and its writing. Two runs that learn different lists in the same few milliseconds leave the later writer's, as if the other had not run.
