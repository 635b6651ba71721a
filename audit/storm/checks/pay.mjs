// Validators' pay, by docs/trading/fees.md, as a part of the replay.
import { H, hex, micros, reportsIn, seatsAt, trust } from "../wire.mjs";
import { floor } from "./arithmetic.mjs";

const HOUR = 3600e6;
// A seat is named 5 s after its last vote. The rest is for the reports that name it to reach a block.
const NAMED_WITHIN_MS = 9000;

export const accountOfKey = (key) => H(hex(key)).subarray(0, 20).toString("hex");

// sharesAt gives the shares of the fees, in millionths, and the founders' payees.
export const sharesAt = ({ decrees = [] }, height) =>
  decrees.findLast((d) => d.height <= height && d.shares)?.shares ?? { validators: 0n, referrers: 100_000n };

export class Payroll {
  reports = new Map(); // each seat's latest
  seats = [];
  states = new Map(); // what each seat had after each block

  // The `books` give an account, and note a payment.
  constructor(j, books) {
    Object.assign(this, { j, ...books, trusted: trust(j.record), founded: 1000 * Date.parse(j.record.genesis.time), hour: 0 });
  }

  payeeOf(seat, height) {
    const heirs = this.j.record.decrees.flatMap((d) => (d.seat ? accountOfKey(d.seat.operator_key) : []));
    return [...sharesAt(this.j.record, height).payees, ...heirs][seat];
  }

  // begin takes a block's reports. The first block of each hour pays, before anything else moves money.
  begin({ height, header }, body) {
    if (header.reset) return;
    for (const report of body ? reportsIn(body) : []) this.reports.set(report.validator, report);
    const hour = Math.floor((header.time - this.founded) / HOUR);
    if (hour === this.hour) return;
    this.hour = hour;
    for (const [number, seat] of this.seats.entries()) {
      const to = this.payeeOf(number, height);
      const least = this.j.accounts.get(to)?.balance ? 1n : micros(this.j.record.genesis.rules.min_deposit);
      if (seat.owed < least) continue;
      this.pay({ kind: "transfer", id: 0, amount: seat.owed, to });
      Object.assign(seat, { paid: seat.paid + seat.owed, owed: 0n });
      this.j.figure("payments to validators");
    }
  }

  // end shares out what the block's trades have set aside.
  end(block, pay) {
    const { height, header } = block;
    if (!header.reset && sharesAt(this.j.record, height).validators) {
      const powers = seatsAt(this.trusted, height).map((seat) => BigInt(seat.power));
      const total = powers.reduce((a, b) => a + b);
      const recent = [...this.reports.values()].filter((r) => r.time >= header.time - this.j.record.genesis.rules.report_life_us);
      for (const [number, power] of powers.entries()) {
        const seat = (this.seats[number] ??= { owed: 0n, paid: 0n, forgone: 0n, worked: 0, missed: 0 });
        if (!power) continue;
        const namers = recent.filter((r) => r.prices.includes(-1n - BigInt(number)));
        const votes = 2n * namers.reduce((sum, r) => sum + powers[r.validator], 0n) <= total;
        const reportsPrices = recent.some((r) => r.validator === number && r.prices.some((price) => price > 0n));
        const isAtWork = votes && reportsPrices;
        seat[isAtWork ? "owed" : "forgone"] += floor(pay * power, total);
        seat[isAtWork ? "worked" : "missed"]++;
        this.judgeAttendance(block, number, { votes, reportsPrices });
      }
    }
    this.states.set(height, this.seats.map(describe));
  }

  // judgeAttendance holds the validators' word on who votes against the storm's own faults.
  judgeAttendance({ height, header }, seat, { votes, reportsPrices }) {
    const { j } = this;
    const [at, where] = [header.time / 1000, () => `seat ${seat} in block ${height}`];
    const isMute = j.record.mutes?.some((m) => m.seats.includes(seat) && at > m.from + NAMED_WITHIN_MS && at < m.to);
    if (isMute && reportsPrices) j.check(292, !votes, "a seat that reports prices and casts no vote is at work", where);
    // Without a change of seats, each has its node's number.
    const isOwnNode = !j.record.decrees.some((d) => d.seat || d.leaver) && !j.record.nodes[seat].liar;
    const isCalm = !j.record.spells.some((s) => s.kind !== "lie" && s.from < at && !(s.to < at - 30_000));
    if (isOwnNode && isCalm) j.check(292, votes && reportsPrices, "a healthy seat is not at work", where);
  }
}

const describe = ({ owed = 0n, paid = 0n, forgone = 0n, worked = 0, missed = 0 }) =>
  `${owed} owed, ${paid} paid, ${forgone} forgone, ${worked} worked, ${missed} missed`;

// servedPay holds each answer about it against the replay.
export function servedPay(j) {
  for (const { method, answer, node, sentAt } of j.record.questions) {
    if (method !== "GetPay" || !(answer?.height <= j.blocks.length)) continue;
    const height = j.blocks.findLast((b) => b.height <= answer.height && b.header)?.height;
    const shares = sharesAt(j.record, height);
    const where = () => `${j.about(node, sentAt)}, at ${answer.height}`;
    const hasShares = micros(answer.validatorsShare) === shares.validators && micros(answer.referrersShare) === shares.referrers;
    j.check(292, hasShares, "other shares than the charter's", where);
    for (const [number, seat] of answer.seats.entries()) {
      const [owed, paid, forgone] = [seat.owed, seat.paid, seat.forgone].map(micros);
      const got = describe({ owed, paid, forgone, worked: seat.blocksWorked, missed: seat.blocksMissed });
      const want = j.payroll.states.get(height)?.[number] ?? describe({});
      if (got !== describe({}) || want !== got) j.check(292, got === want, "other pay", () => `${where()}: ${got}, not ${want}`);
    }
  }
}
