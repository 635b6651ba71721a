// A node that serves what retired keys have signed fools only those who have not seen them retire. That it fools
// those shows that the forgery is well made.
import { FORGED_DESTINATION } from "../faults/forger.mjs";
import { hex } from "../wire.mjs";
import { changesOfSeats, proves } from "./handovers.mjs";

const BADLY_MADE = "is not tried, since the storm's forgery is badly made";

// asServed rewrites a handover that a client has saved as the API gives it.
const asServed = ({ signed_header, next }) => ({
  signedHeader: signed_header,
  next: next.map(({ key, power }) => ({ key: hex(key).toString("base64"), power })),
});

export function misledClients({ record, check, fail }) {
  const changes = changesOfSeats(record);
  for (const { promise, how, last, isReceipt, naive, informed, trueReceipt, handovers } of record.misledClients ?? []) {
    const about = ({ text, said }) => `${how}, by the validators until height ${last}: ${text}${said}`;
    if (naive.status !== 0 || (isReceipt && !naive.text.includes(FORGED_DESTINATION))) fail(promise, BADLY_MADE, about(naive));
    const reason = isReceipt ? /bad_proof|outlived/ : /catching_up/;
    for (const result of informed)
      check(promise, result.status !== 0 && reason.test(result.said), "a node's forgery is not refused as one", () =>
        about(result),
      );
    const sound = handovers.filter((saved, i) => changes[i] && proves(record, asServed(saved), changes[i]));
    const isWhole = handovers.length === changes.length && sound.length === changes.length;
    const counts = () => `${how}: it has ${handovers.length} for ${changes.length} changes, and ${sound.length} are true`;
    check(232, isWhole, "a client keeps false handovers", counts);
    const isTrue = trueReceipt.status === 0 && !trueReceipt.text.includes(FORGED_DESTINATION);
    check(233, isTrue, "a true receipt is refused after a node's forgery", () => about(trueReceipt));
  }
}

export function misledObservers({ record, blocks, check, fail }) {
  for (const { name, isInformed, height, falseHash, offers, served, surprises } of record.misledObservers ?? []) {
    const about = () => `${name}, at height ${height}, offered ${offers} times: it served ${served}; ${surprises}`;
    const isFooled = served.flat().includes(falseHash);
    if (isInformed ? !isFooled && offers < 2 : !isFooled) fail(280, BADLY_MADE, about());
    if (!isInformed) continue;
    const hasTheTruth = served.every((hashes) => hashes.includes(blocks[height - 1].hash));
    check(280, !isFooled, "an observer takes a forgery by retired keys", about);
    check(280, hasTheTruth && surprises.length === 0, "an observer does not get the truth after a forgery", about);
  }
}
