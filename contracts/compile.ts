// Compiles src/ into out/: NAME.bin is what deploys a contract, and NAME.abi.json describes it. A warning is an error.

import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import solc from "solc";

interface Output {
  errors?: { formattedMessage: string; sourceLocation?: { file: string } }[];
  contracts: Record<string, Record<string, { abi: unknown; evm: { bytecode: { object: string } } }>>;
}

const NAMES = ["Bridge", "TestToken"];

const read = (path: string) => readFileSync(path.startsWith("@") ? `node_modules/${path}` : path, "utf8");
const input = {
  language: "Solidity",
  sources: Object.fromEntries(NAMES.map((name) => [`src/${name}.sol`, { content: read(`src/${name}.sol`) }])),
  settings: {
    evmVersion: "cancun",
    optimizer: { enabled: true, runs: 1000 },
    viaIR: true,
    outputSelection: Object.fromEntries(NAMES.map((name) => [`src/${name}.sol`, { [name]: ["abi", "evm.bytecode.object"] }])),
  },
};
const output = JSON.parse(
  solc.compile(JSON.stringify(input), { import: (path: string) => ({ contents: read(path) }) }),
) as Output;
const complaints = (output.errors ?? []).filter(({ sourceLocation }) => !sourceLocation?.file.startsWith("@"));
if (complaints.length > 0) throw new Error(complaints.map((complaint) => complaint.formattedMessage).join("\n"));

mkdirSync("out", { recursive: true });
for (const name of NAMES) {
  const { abi, evm } = output.contracts[`src/${name}.sol`]![name]!;
  writeFileSync(`out/${name}.abi.json`, JSON.stringify(abi));
  writeFileSync(`out/${name}.bin`, evm.bytecode.object);
}
