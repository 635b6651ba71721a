// The storm's schedules. Each is one bout of faults: a function of `n`, the network's Faults, and `r`, the seeded source of all its choices.
import { sleep } from "./network.mjs";
import { BACKUPS } from "./schedules/backups.mjs";
import { DECREES } from "./schedules/decrees.mjs";
import { DISKS } from "./schedules/disks.mjs";
import { LIES } from "./schedules/lies.mjs";
import { LINKS } from "./schedules/links.mjs";
import { PAY } from "./schedules/pay.mjs";
import { PROCESSES } from "./schedules/processes.mjs";
import { ROLLOUT } from "./schedules/rollout.mjs";
import { SEATS } from "./schedules/seats.mjs";

export const SCHEDULES = { ...PROCESSES, ...LINKS, ...DISKS, ...BACKUPS, ...LIES, ...DECREES, ...PAY, ...SEATS, ...ROLLOUT };

// needs says what the network must have for a run's schedules.
export function needs(flags) {
  const hasAny = (...names) => flags.schedule.split(",").some((name) => names.includes(name));
  return {
    volumes: flags.volumes || hasAny("power", "flicker", "full", "hang", "eio", "resize"),
    decrees: hasAny(...Object.keys({ ...DECREES, ...PAY, ...SEATS, ...ROLLOUT })),
    pay: hasAny(...Object.keys(PAY)),
    signers: hasAny("signers"),
    liars: hasAny("mute", ...Object.keys(LIES)),
    pardons: flags.schedule === "forgery",
  };
}

// bouts deals the names of a run's schedules like cards, so that none comes again before all have come.
export function* bouts(flags, random) {
  const names = flags.schedule.split(",");
  for (;;) yield* random.draw(names, names.length);
}

export function seeded(seed) {
  let s = Number(seed) >>> 0;
  const next = () => {
    s = (s + 0x6d2b79f5) >>> 0;
    let t = Math.imul(s ^ (s >>> 15), s | 1);
    t ^= t + Math.imul(t ^ (t >>> 7), t | 61);
    return ((t ^ (t >>> 14)) >>> 0) / 2 ** 32;
  };
  const between = (low, high) => low + next() * (high - low);
  return {
    between,
    chance: (p) => next() < p,
    pick: (list) => list[Math.floor(next() * list.length)],
    rest: (low, high) => sleep(1000 * between(low, high)),
    draw: (list, count) =>
      list
        .map((x) => [next(), x])
        .sort((a, b) => a[0] - b[0])
        .slice(0, count)
        .map(([, x]) => x),
  };
}
