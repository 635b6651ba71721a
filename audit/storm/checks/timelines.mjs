// Restarts, by protocol/spec/timelines.md. Only operators begin a timeline, they cannot restart the chain without one, and every later header lists it.

const MOST_LISTED = 24;

export function timelines(j) {
  const { record, check } = j;
  const openings = [];
  for (const block of j.blocks) {
    const { count = 0, starts = [] } = block.timelines ?? {};
    const due = openings
      .slice(-MOST_LISTED)
      .map((b) => `${b.height - 1} ${b.previous.slice(0, 32).padEnd(32, "0")} ${b.hash.slice(0, 16)}`);
    const isListed = count === openings.length && starts.join() === due.join();
    // Under an older protocol, an empty block may have true evidence. The next header then lists nothing.
    const last = openings.at(-1);
    if (!isListed && count === 0 && last?.height === block.height - 1 && !isCalledFor(record, last)) openings.pop();
    else check(3, isListed, "a header does not list the timelines", () => `block ${block.height} has ${starts}, and not ${due}`);
    if (block.mayOpen) openings.push(block);
  }
  for (const opening of openings)
    check(3, isCalledFor(record, opening), "a timeline that no operator asked for", () => `block ${opening.height}`);
  for (const { height, protocol } of record.goAheads)
    if (protocol >= 4 && j.blocks.length > height + 2)
      check(
        3,
        openings.some((b) => b.height > height),
        "a restart with no timeline",
        () => `the go-ahead from block ${height}`,
      );
}

// A go-ahead lasts for a locked block, the opening block and one more.
const isCalledFor = (record, opening) =>
  record.goAheads.some(({ height, protocol }) => protocol >= 4 && height < opening.height && opening.height <= height + 3);
