// What `halyard statement` wrote is the account's history in the replay, by docs/trading/accounts.md.
import { micros } from "../wire.mjs";

export function exported(j) {
  for (const { account, sentAt, ok, csv, said } of j.record.exports) {
    const where = () => `the statement of ${account} at ${j.when(sentAt)}`;
    if (!ok) {
      j.figure("statements that were not written");
      j.check(
        242,
        !csv && !said.includes("add up"),
        "a history does not add up, or a part was written",
        () => `${where()}: ${said}`,
      );
      continue;
    }
    const [columns, ...lines] = csv
      .trim()
      .split("\n")
      .map((line) => line.split(","));
    const rows = lines.map((cells) => Object.fromEntries(columns.map((name, i) => [name, cells[i]])));
    const entries = rows.slice(1, -1);
    const height = Math.max(j.heightAt(sentAt - 1), Number(entries.at(-1)?.height ?? 0));
    if (height > j.blocks.length) continue;

    const { states, fills, payments } = j.accounts.get(account);
    const change = (row) => micros(row.transfer) + micros(row.closed_pnl) + micros(row.funding) - micros(row.fee);
    const follows = (row, i) => micros(row.balance) === (i ? micros(rows[i - 1].balance) : states[0].balance) + change(row);
    j.check(242, rows.every(follows), "a balance does not follow from the last", where);

    const paid = ({ isFee, kind, to, amount }) => `${isFee ? "withdrawal_fee" : kind} ${to === account ? amount : -amount}`;
    const want = [
      ...fills.filter((f) => f.height <= height).map((f) => `${f.height} trade ${f.pnl - f.fee}`),
      ...payments.filter((p) => p.height <= height).map((p) => `${p.height} ${paid(p.action)}`),
    ].sort();
    const got = entries.flatMap((row) => (row.kind === "funding" ? [] : `${row.height} ${row.kind} ${change(row)}`)).sort();
    const firstOdd = (list, other) => list.find((line, i) => line !== other[i]);
    j.check(242, `${got}` === `${want}`, "other lines", () => `${where()}: ${firstOdd(got, want)}, not ${firstOdd(want, got)}`);
    j.figure("withdrawal fees in statements", entries.filter((row) => row.kind === "withdrawal_fee").length);
  }
}
