// Package mesh carries authenticated, encrypted messages between validators.
//
// A Mesh is one listening port. Connections are one-way: a validator dials
// every peer and sends only on what it dialled, so trouble on the way into one
// validator leaves its outgoing traffic alone. Each connection is TLS 1.3 with
// both ends' keys pinned and the chain's id bound into the handshake.
//
// Delivery is best effort. The messages that one peer does receive arrive whole,
// once and in the order sent; those sent while its link is down or backed up
// are lost, and repairing that is left to the protocol above.
//
// # What a peer can make a validator keep
//
// There are three meshes: control, a second control mesh for outcomes and detours, and orders.
// Each has one connection to and one from every peer. A request for a detour gets one echo of a few bytes, and changes only the
// queue in which its sender's own orders wait.
//
//   - Connections that have not finished their handshake. Bound: 960 for each port. Freed: After 15 s, or when a newer one
//     needs the place.
//   - Connections from one peer. Bound: One for each mesh. Freed: When the peer makes another, or after 15 s of silence.
//   - The message being read. Bound: 32 MiB for each connection. The buffer grows only as bytes come, to at most four times
//     what has come. Freed: When its handler returns, unless a line below keeps it.
//   - Messages waiting to be sent. Bound: 16 MiB and one more message, for each connection. Further ones are dropped. Freed: As
//     the peer reads. All at once if it acknowledges nothing for 15 s.
//   - An enquiry about seats. Bound: One at a time for each peer, and for all strangers together, 500 ms apart. The question
//     has 64 bytes, and the answer 32 MiB. A validator has 64 of its own open. Freed: When it is answered, or after 30 s.
//   - A stranger's news of seats. Bound: None while the validator is current. Otherwise four at a time, each from another host,
//     500 ms apart, of 32 MiB. One is checked at a time. Freed: When it is checked, or after 10 s.
package mesh
