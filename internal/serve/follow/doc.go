// Package follow is the link between an observer and the nodes that it follows, which are its upstreams.
//
// An upstream is a validator or another observer. It runs a Server on its follow port, and the observer makes HTTP
// calls to it, over TLS in which each end is known by its node key:
//
//	/blocks    a stream of committed blocks, each preceded if possible by a preview of its cut   (Follower)
//	/batches   the batches that one committed block read                                          (Lanes)
//	/ledger    a recent ledger, with the block that proves its root                               (Follower)
//	/orders    envelopes for the upstream's gate, and its verdicts                                (Forwarder)
//	/ask/KIND  a request of a package under catchup, and its answer                               (Upstreams.Mesh)
//	/lend      a page of the past that the upstream lacks, and its request for the next           (Upstreams.Lend)
//	/index     the height that an answer about the present must take in, and its commit          (IndexAsker)
//	/status    whether the upstream is current, and what it hears of the validators               (Upstreams)
//	/directions  whether it has a place, and where the observers that follow it are               (Upstreams.Join)
//
// The observer takes an upstream's word for nothing that it serves as a fact. A block comes with its commit, batches
// are named by the hashes in a block's cut, a ledger by the root in a block, and a book by the signatures of f+1
// validators. So a lying upstream costs only time, and the observer turns to the next.
//
// The observer pulls. An upstream holds nothing for it but the message that is being written, so an observer that
// stalls costs its upstream nothing. docs/internals/following.md describes all this.
package follow
