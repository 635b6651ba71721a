// Reads ../promises.md.
import fs from "node:fs";

const ENTRY = /^- \*\*([PN]\d+)\.\*\* (.*(?:\n  .*)*)/gm;
const all = (text, pattern) => Array.from(text.matchAll(pattern), (found) => found[1]);

// readPromises gives each promise's number, its open bugs, and the Go tests and the files of other tests that it names.
export function readPromises(text = fs.readFileSync(new URL("../promises.md", import.meta.url), "utf8")) {
  return Array.from(text.matchAll(ENTRY), ([, id, words]) => ({
    id,
    bugs: all(words.split("**Open:**")[1] ?? "", /bug (\d+)/g),
    tests: all(words, /`(Test\w+|[\w/.-]+\.(?:ts|js))`/g),
  }));
}
