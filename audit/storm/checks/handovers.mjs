// The handovers that nodes serve prove just the changes of validators that the operators ordered, and none is left out.
// And every node ties old blocks to its newest by hashes, so that no retired key need be believed.
import { base64, hashOfSet, namedBy, provenHeader, seatsAt, trust } from "../wire.mjs";

// ties says whether some headers lead from a commit down to the block of a height, and name only blocks of the one chain.
function ties(trusted, blocks, height, headers) {
  if (headers.length === 0) return false;
  const newest = provenHeader(trusted, headers[0]).block;
  const known = new Map([[newest.height, newest.hash]]);
  for (const header of headers.map(namedBy)) {
    if (known.get(header.height) !== header.hash) return false;
    for (const [at, hash] of header.named) known.set(at, hash);
  }
  return known.has(height) && [...known].every(([at, hash]) => !blocks.has(at) || blocks.get(at).hash === hash);
}

export const changesOfSeats = (record) => record.decrees.filter((d) => d.seat || d.leaver);

// proves is whether a handover is the chain's own block before a change, and names the validators that were decreed.
export function proves(record, { signedHeader, next }, { height }) {
  const trusted = trust(record);
  try {
    const { block, head } = provenHeader(trusted, signedHeader);
    const served = hashOfSet(next.map((m) => ({ key: base64(m.key), power: Number(m.power) })));
    return (
      block.hash === record.blocks.get(height - 1).hash &&
      served.equals(head[9][0]) &&
      served.equals(hashOfSet(seatsAt(trusted, height).filter((s) => s.power)))
    );
  } catch {
    return false;
  }
}

export function handovers(j) {
  const { record, check } = j;
  const trusted = trust(record);
  const changes = changesOfSeats(record);
  for (const { answer, node, sentAt } of record.questions.filter((q) => q.answer && q.method === "ListHandovers")) {
    const listed = answer.handovers ?? [];
    for (const [i, handover] of listed.entries())
      check(
        230,
        changes[i] && proves(record, handover, changes[i]),
        "a false handover",
        () => `${j.about(node, sentAt)}: number ${i}`,
      );
  }
  for (const { node, height, headers } of record.ancestries ?? [])
    check(279, ties(trusted, record.blocks, height, headers), "an old block is not tied", () => `node ${node}, height ${height}`);
  for (const { node, count } of record.handoverCounts ?? [])
    check(231, count === changes.length, "a node lacks handovers", () => `node ${node} has ${count} of ${changes.length}`);
}
