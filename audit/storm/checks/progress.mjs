// Liveness: the chain goes on with at most f faulty, halts with no quorum, and keeps its book. Nodes neither hang nor lag.
import { LONGEST_RECOVERY_MS, LONGEST_WAIT_FOR_BLOCK_MS, LONGEST_WAIT_FOR_FILL_MS } from "./limits.mjs";
import { losesBook, losesData, silences, timeWithin } from "./spells.mjs";

export function progress(j) {
  for (const step of [waits, resets, keptBooks, laggards, recoveries]) step(j);
}

// phases divides the load's time. A phase is `well` if at most f validators are faulty, and `halted` if no quorum can vote.
function phases(j) {
  const { loadFrom, loadTo } = j.record;
  const count = j.validators.length;
  const edges = [...j.spells, ...j.doubts].flatMap((s) => [s.from, s.to]).filter((t) => t > loadFrom && t < loadTo);
  const times = [...new Set([loadFrom, ...edges, loadTo])].sort((a, b) => a - b);
  const struck = (spans, at) => j.validators.filter((v) => spans.some((s) => s.node === v && s.from <= at && s.to > at)).length;
  const list = [];
  for (const [i, from] of times.slice(0, -1).entries()) {
    // A validator in doubt may wait for one that is faulty. Once none is, doubt excuses nothing.
    const faulty = struck(j.spells, from) && struck([...j.spells, ...j.doubts], from);
    const well = 3 * faulty < count;
    const halted = 3 * struck(j.spells.filter(silences), from) >= count;
    const byDoubt = !well && 3 * struck(j.spells, from) < count;
    const last = list.at(-1);
    if (last?.well === well && last.halted === halted && last.byDoubt === byDoubt) last.to = times[i + 1];
    else list.push({ well, halted, byDoubt, from, to: times[i + 1] });
  }
  return list;
}

// lackedQuorum says whether there was a time, between the two, at which no quorum could vote.
export const lackedQuorum = (j, from, to) => phases(j).some((p) => p.halted && p.from < to && p.to > from);

// longestWait gives the length and the start of the longest time in a phase with none of those blocks.
function longestWait({ from, to }, blocks) {
  const times = [from, ...blocks.map((b) => b.seenAt).filter((t) => t > from && t < to), to];
  return times
    .slice(1)
    .map((t, i) => [t - times[i], times[i]])
    .sort((a, b) => b[0] - a[0])[0];
}

function waits(j) {
  const { check } = j;
  const trading = j.blocks.filter((b) => b.fills.length);
  // A wait counts from the validators' start. Only the time that the storm, as their operator, took over go-aheads is left out.
  const isWithin = (limit, wait, from) =>
    wait <= limit || (wait - timeWithin(j.record.goAheads, from, from + wait) <= limit && j.excuse("operators"));
  for (const [i, phase] of phases(j).entries()) {
    const { from, to } = phase;
    if (phase.halted && to - from > 2000) {
      const late = j.blocks.filter((b) => b.seenAt > from + 1500 && b.seenAt < to);
      check(41, late.length <= 1, "blocks without a quorum", () => `${j.when(from)} to ${j.when(to)}`);
    }
    if (phase.byDoubt) j.excuse("doubt");
    if (!phase.well) continue;
    const [gap, gapAt] = longestWait(phase, j.blocks);
    const [idle, idleAt] = longestWait(phase, trading);
    const howLong = () => `for ${idle} ms from ${j.when(idleAt)}`;
    j.most("longest wait for a block with at most f faulty, ms", gap);
    j.most("longest wait for a fill with at most f faulty, ms", idle);
    check(39, isWithin(LONGEST_WAIT_FOR_BLOCK_MS, gap, gapAt), "no block", () => `for ${gap} ms from ${j.when(gapAt)}`);
    check(40, isWithin(LONGEST_WAIT_FOR_FILL_MS, idle, idleAt), "no trading with at most f faulty", howLong);
    if (i) check(42, idle <= LONGEST_RECOVERY_MS, "trading did not resume", howLong);
  }
}

function resets(j) {
  const { record, check, validators } = j;
  for (const block of j.blocks.filter((b) => b.header?.reset)) {
    const lastCut = j.blocks.findLast((b) => b.height < block.height && b.header);
    const lastTradedAt = j.blocks.findLast((b) => b.height < block.height && b.fills.length)?.seenAt ?? 0;
    const lostBooks = j.spells.filter((s) => losesBook(s) && s.from < block.seenAt);
    const spared = validators.filter((v) => !lostBooks.some((s) => s.node === v && s.to > lastTradedAt - 30_000));
    const holders = validators.filter((v) => {
      const s = record.statuses.findLast((x) => x.node === v && x.at < (lastCut?.seenAt ?? 0) + 500);
      return s?.book && !j.spells.some((x) => x.node === v && x.kind === "down" && x.from > s.at && x.from < block.seenAt);
    });
    const name = (some) => () => `block ${block.height} (${j.when(block.seenAt)}): validators ${some}`;
    check(30, 3 * holders.length < validators.length, "a reset while a third had books", name(holders));
    check(92, spared.length === 0, "a reset while a validator had its saved book", name(spared));
  }
}

// keptBooks has the faults that the book must outlive: a kill of all with no book lost, and one lost disk among liars.
// A reset is held against such a fault unless other books were lost before it, which `resets` judges.
function keptBooks(j) {
  const covers = (s, at) => s.from <= at && at < s.to;
  const isKept = (fault) => {
    const reset = j.blocks.find((b) => b.header?.reset && b.seenAt > fault.from);
    const isOtherLoss = (s) => s !== fault && losesBook(s) && s.from < reset.seenAt && s.to > fault.from - 30_000;
    return !reset || j.spells.some(isOtherLoss);
  };
  const downs = j.spells.filter((s) => s.kind === "down");
  for (const fault of downs) {
    const meanwhile = downs.filter((s) => s.from < fault.to && s.to > fault.from);
    const areAllDown = j.validators.every((v) => downs.some((s) => s.node === v && covers(s, fault.from)));
    const isFirst = fault === downs.find((s) => s.from === fault.from);
    const isAmongLiars = j.spells.some((s) => s.kind === "lie" && covers(s, fault.from));
    const detail = () => j.about(fault.node, fault.from);
    if (areAllDown && isFirst && !meanwhile.some(losesBook)) j.check(92, isKept(fault), "a reset after a kill of all", detail);
    if (isAmongLiars && losesData(fault)) j.check(93, isKept(fault), "a reset after one lost disk among liars", detail);
  }
}

// A validator that lacks only gossip keeps up: it is at most four blocks behind the chain of five seconds before.
function laggards(j) {
  for (const spell of j.spells.filter((s) => s.what === "cut orders"))
    for (const s of j.record.statuses.filter((x) => x.node === spell.node && x.at > spell.from && x.at < spell.to))
      j.check(
        46,
        s.height + 4 >= j.heightAt(s.at - 5000),
        "a laggard stalled",
        () => `${j.about(s.node, s.at)}: height ${s.height}`,
      );
}

function recoveries(j) {
  const { record, check } = j;
  for (const { node, at, status } of record.stops)
    check(45, status === 0, "SIGTERM did not stop a node cleanly", () => `${j.about(node, at)} ended with ${status}`);
  for (const q of record.questions)
    if (q.error?.startsWith("timeout") && !(j.faulty(q.node, q.sentAt, q.doneAt) && j.excuse("faultySilence")))
      j.fail(45, "a node with no fault left a question unanswered", `${j.about(q.node, q.sentAt)}, ${q.query.type ?? q.method}`);
  for (let i = 0; i < record.excusedCrashes; i++) j.excuse("badDisk");
  for (const bytes of record.bytesLost) j.figure("bytes that power cuts took from files", bytes);

  // The run itself notes a node that does not come back. These only count the cases.
  for (const s of j.spells.filter((x) => x.kind === "down")) {
    check(record.nodes[s.node].observer ? 82 : 43, true);
    check(45, true);
    if (losesData(s)) check(44, true);
  }
  j.doubts.forEach(() => check(97, true));
}
