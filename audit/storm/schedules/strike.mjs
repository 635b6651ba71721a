// strike gives some nodes one fault for a time, and may strike them again as they recover.
export async function strike(n, r, some, kinds, low, high) {
  const kind = r.pick(kinds);
  if (kind === "pause") {
    n.pause(some);
    await r.rest(low, high);
    n.resume(some);
  } else if (kind === "cut") {
    n.cut(some);
    await r.rest(low, high);
    if (r.chance(0.3)) {
      await n.kill(some, r.pick(kinds.includes("old") ? ["", "old", "wipe"] : [""]));
      n.start(some);
      await r.rest(1, 6);
    }
    n.join(r.chance(0.5));
  } else {
    await n.kill(some, kind === "kill" ? "" : kind);
    await r.rest(r.chance(0.4) ? 0 : low, r.chance(0.4) ? 1 : high);
    n.start(some);
  }
  if (r.chance(0.35)) {
    await r.rest(0.1, 2.5);
    await strike(n, r, some, kinds, 0.2, 3);
  }
}

export const ANY = ["kill", "pause", "cut", "wipe", "old"],
  GENTLE = ["kill", "pause", "cut"];
