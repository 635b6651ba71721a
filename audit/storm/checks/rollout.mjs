// A node that lacks a protocol stops cleanly at its height, by docs/operating/decrees.md. progress.mjs requires trading meanwhile.
const UPGRADE_NEEDED = 5;

export function rollout(j) {
  const { record, check } = j;
  const decree = record.decrees.find((d) => d.protocol);
  if (!decree) return;
  for (const { node, when, at, status, said, setAside } of record.outdated) {
    const where = () => `${j.about(node, at)}, ${when}: status ${status}, ${said}`;
    check(113, status === UPGRADE_NEEDED && said.includes("upgrade_needed"), "an old release does not stop as it should", where);
    check(113, j.heightAt(at + 1000) >= decree.height - 1, "an old release stops early", where);
    check(113, setAside.length === 0, "an old release sets data aside", () => `${where()}: ${setAside}`);
  }
  for (const { method, answer, node, sentAt } of record.questions) {
    if (method !== "GetStatus" || !answer || answer.catchingUp) continue;
    const due = Number(answer.height) + 1 >= decree.height ? decree.protocol : decree.protocol - 1;
    check(113, answer.protocol === due, "another protocol than is due", () => `${j.about(node, sentAt)}: ${answer.height}`);
  }
}
