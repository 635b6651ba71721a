import { MONEY, isCancel } from "../wire.mjs";
import { replies } from "./replies.mjs";

// effects holds each request's fate against what its sender was told.
export function effects(j) {
  const { record, check } = j,
    SENT_ON = ["received", "ok", "replayed", "unknown_outcome", undefined];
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
}
