import { MONEY, isCancel } from "../wire.mjs";
import { CANCEL_LEAD_MS } from "./limits.mjs";
import { replies } from "./replies.mjs";

// A node has had this long to recover from a fault before it must call cancels received.
const RECOVERY_MS = 20_000;
// A stall of the machine can keep a healthy node from knowing in time, so this share of its answers may be doubts.
const MOST_DOUBTS = 0.05;

// fewFailed is whether at most f validators in all were faulty between two times.
const fewFailed = (j, from, to) => 3 * j.validators.filter((v) => j.faulty(v, from, to)).length < j.validators.length;

// reliedOn lists a node and the validators whose word it passes on.
const reliedOn = (j, node) => [node, ...(j.record.nodes[node].followed ?? [])];

// isBinding is whether a cancel's receipt holds until a time, whatever has become of the node that gave it.
const isBinding = (j, attempt, until) =>
  fewFailed(j, attempt.sentAt, until) && !reliedOn(j, attempt.node).some((v) => j.record.nodes[v].liar);

// healthyReceipts requires that healthy nodes do call cancels of open orders received, or else P51 would be kept by doubting all.
function healthyReceipts(j, attempts) {
  for (const node of j.record.nodes.keys()) {
    const isHealthy = (from, to) => fewFailed(j, from, to) && !reliedOn(j, node).some((v) => j.faulty(v, from, to));
    const owed = attempts.filter((t) => t.node === node && isHealthy(t.sentAt - RECOVERY_MS, t.doneAt));
    const doubts = owed.filter((t) => t.code === "unknown_outcome");
    if (owed.length * MOST_DOUBTS < 1) continue;
    j.check(
      51,
      doubts.length <= MOST_DOUBTS * owed.length,
      "a healthy node does not call cancels received",
      () => `${doubts.length} of ${owed.length}, first ${j.about(node, doubts[0].sentAt)}: ${doubts[0].detail}`,
    );
  }
}

// effects holds each request's fate against what its sender was told.
export function effects(j) {
  const { record, check } = j,
    SENT_ON = ["received", "ok", "replayed", "unknown_outcome", undefined],
    usefulCancels = [];
  for (const r of record.requests) {
    const tell = () =>
      `${r.actions.map((a) => a.kind)} ${r.id}: ${r.attempts.map((t) => `${j.about(t.node, t.sentAt)} by ${t.via} said ${t.code ?? t.error} after ${t.doneAt - t.sentAt} ms`).join("; ")}; ` +
      `outcomes ${r.actions.map((a) => a.outcomes.map((o) => `${o.status}/${o.reason}@${o.height}`))}`;
    const codes = r.attempts.map((t) => t.code),
      [first] = r.attempts,
      viaObserver = r.attempts.some((t) => record.nodes[t.node].observer);
    for (const t of r.attempts) j.figure(`${r.body ? "exchange" : "submit"} said ${t.code ?? "nothing"}`);
    if (!codes.some((c) => SENT_ON.includes(c)) && codes.some((c) => c !== "unreachable")) {
      const shed = codes.includes("placements_shed"),
        judged = r.actions.filter((a) => !shed || !isCancel(a));
      const none = judged.every((a) =>
        r.body ? !j.tookEffect(a) : !a.done.length && !a.fills.length && !a.outcomes.some((o) => o.envelope),
      );
      const modify = r.body?.action.type === "modify" && r.attempts.some((t) => / in block /.test(t.answer?.response));
      check(
        r.body ? 84 : shed ? 23 : 22,
        none,
        modify ? "a modify is answered err, and removed its order" : "refused, and took effect",
        tell,
      );
      if (viaObserver && !modify) check(80, none, "refused, and took effect", tell);
      if (!r.body && first.via === "socket") check(69, none, "refused, and took effect", tell);
      for (const a of r.body && !shed ? r.actions : []) {
        const target = j.actions.get(`${a.account}:${a.target ?? a.of ?? a.replaces}`);
        if (target?.end?.status === "cancelled" && j.cancelsOf(target).length === 1)
          check(
            84,
            false,
            a.replaces ? "a modify is answered err, and removed its order" : "refused, and cancelled its order",
            tell,
          );
      }
    }
    const alone = !r.attempts.some((t) => t !== first && t.sentAt <= first.doneAt),
      [a] = r.actions;
    if (alone && a.kind !== "deposit") check(24, first.code !== "replayed", "a first copy is called replayed", tell);
    if (a.kind === "deposit" && alone && first.code === "replayed")
      check(37, j.credited.has(a.number), "replayed, and not credited", tell);
    if (
      first.code &&
      first.code !== "unreachable" &&
      j.accounts.get(r.account)?.states[0]?.height === 0 &&
      (!r.signer || r.signer === r.account)
    ) {
      check(
        25,
        ![
          "unknown_account",
          "key_not_allowed",
          "nonce_too_new",
          "expiry_too_far",
          "bad_signature",
          "malformed",
          "bad_deposit",
          "bad_request",
        ].includes(first.code),
        `a false ${first.code}`,
        () => `${tell()} ${first.detail ?? first.answer?.response}`,
      );
    }
    const target = a.kind === "cancel" && j.actions.get(`${a.account}:${a.target}`);
    if (
      target?.since <= j.heightAt(first.sentAt) &&
      !(target.end?.height <= j.heightAt(first.doneAt) + 2) &&
      first.code &&
      first.code !== "unreachable" &&
      first.code !== "catching_up" &&
      !target.gone
    ) {
      check(50, !["overloaded", "rate_limited"].includes(first.code), "a cancel of an open order was shed", tell);
      if (!r.body) usefulCancels.push(first);
    }
    // A cancel that a node received must end its order within 12 blocks in which that node is well. It may be lost with that node
    // only if more than f validators failed.
    // Where 12 blocks take less than the promised time, it has that time while they are cancel-only, and nobody can take the order.
    const receipt = r.attempts.find((t) => t.code === "received");
    if (target?.since && receipt) {
      const observer = record.nodes[receipt.node].observer,
        relied = [receipt.node, ...(record.nodes[receipt.node].followed ?? [])],
        from = Math.max(target.since, j.heightAt(receipt.doneAt));
      const last = j.blocks
        .slice(from, from + 400)
        .filter((b) => b.header && !relied.some((v) => j.faulty(v, b.seenAt - 1000, b.seenAt)))
        .find((b, i) => i >= 11 && (!b.header.cancelOnly || b.seenAt >= receipt.doneAt + CANCEL_LEAD_MS));
      if (
        last &&
        !last.dark &&
        !(target.gone <= last.height) &&
        (isBinding(j, receipt, last.seenAt) ||
          !j.spells.some((s) => relied.includes(s.node) && s.kind === "down" && s.from < last.seenAt && s.to > receipt.sentAt))
      ) {
        check(
          observer ? 81 : 51,
          target.end?.height <= last.height,
          `a received cancel was lost by a running ${observer ? "observer" : "validator"}`,
          () =>
            `${tell()}; the order: ${record.requests[target.request].attempts.map((t) => `${j.about(t.node, t.sentAt)} ${t.code}`)}, ` +
            `${target.outcomes.map((o) => `${o.status}@${o.height} (${j.when(j.blocks[o.height - 1].seenAt)})`)}`,
        );
      }
    }
    if (first.code === "received" && record.nodes[first.node].observer && first.doneAt - first.sentAt >= 1000)
      j.figure(
        `an observer in doubt said received, and ${r.actions.some((x) => x.outcomes.length) || target?.end?.status === "cancelled" ? "a block took it" : "no block took it"}`,
      );
    // What a node received, while it and enough others then stayed well, must reach a block.
    if (
      first.code === "received" &&
      record.nodes[first.node].observer &&
      first.sentAt < record.loadTo &&
      !j.spells.some((s) => s.node === first.node && s.from < first.doneAt + 12_000 && s.to > first.sentAt)
    ) {
      const well = (v) => !j.faulty(v, first.sentAt - 5000, first.doneAt + 12_000),
        validators = record.nodes.flatMap((x, v) => (x.observer ? [] : [v]));
      if (
        record.nodes[first.node].followed.some(well) &&
        3 * validators.filter(well).length > 2 * validators.length &&
        MONEY.includes(a.kind) &&
        a.kind !== "deposit"
      )
        check(81, a.outcomes.length > 0, "received, and lost", tell);
    }
    if (r.body) for (const t of r.attempts) if (t.answer) replies(j, r, t, tell);
  }

  // A fill is stale if a node had received the maker's cancel well before the taker was signed.
  for (const block of j.blocks) {
    for (const fill of block.fills) {
      const maker = j.actions.get(`${fill.maker.account}:${fill.maker.order}`),
        taker = j.actions.get(`${fill.taker.account}:${fill.taker.order}`);
      if (!maker || !taker) continue;
      const takerAt = taker.trigger || taker.twap ? fill.time / 1000 : record.requests[taker.request].at;
      const early = j
        .cancelsOf(maker)
        .flatMap((c) => record.requests[c.request].attempts)
        .filter((t) => t.sentAt < takerAt - CANCEL_LEAD_MS);
      const taken = early.filter((t) => t.code === "received" && t.doneAt < takerAt - CANCEL_LEAD_MS),
        stayedWell = (t) => !record.nodes[t.node].observer && !j.faulty(t.node, t.sentAt - 4000, block.seenAt),
        kept = taken.find((t) => isBinding(j, t, block.seenAt) || stayedWell(t));
      if (early.length) j.figure("fills of a quote whose cancel was sent 1.25 s before the taker");
      if (taken.length) j.figure("of those, with a cancel that was received");
      if (j.cancelsOf(maker).length)
        check(
          51,
          !kept,
          "a received cancel was passed over",
          () =>
            `fill ${block.height}/${fill.sequence} (${j.when(block.seenAt)}): ${j.about(kept.node, kept.doneAt)} received the cancel ${Math.round(takerAt - kept.doneAt)} ms before the ${taker.trigger ? "trigger" : taker.twap ? "slice" : "taker"}`,
        );
    }
  }
}
