# Bug 1236: a restarted program never gets through a long queue if calls fail

**Status: fixed.** Found by reading, in the test of clients.

With 20,500 past payments and a node that failed one request in 20, the program never had a state of the contract, and so guarded nothing. This was shown with a stand-in for the node.

**Cause.** The queue has every payment ever made. It was read in one step, which any failure undid.

**Fix.** A `Bookmark` keeps the place page by page, and the next step goes on at a newer block. To retry each call would not do, since nodes drop a block's state within minutes.
Without finality the place is kept only until the end is reached, because a reorganisation may undo what was passed over.

**Cost.** Without finality, open payments are read twice. The open payments and the unsettled deposits are still each read in one step, at a thousand for a call.

**Test.** `TestALongQueueIsReadThoughCallsKeepFailing`.
