// `halyard signer`, set up as docs/operating/install.md says.
import fs from "node:fs";
import path from "node:path";
import { Process } from "../network.mjs";

// moveKeyToSigner takes the key from a validator's home, and gives the process that will sign for it.
export function moveKeyToSigner(validator, port) {
  const home = `${validator.home}-signer`;
  const address = `tcp://127.0.0.1:${port}`;
  fs.mkdirSync(home, { mode: 0o700 });
  fs.renameSync(path.join(validator.home, "validator.key"), path.join(home, "validator.key"));
  fs.copyFileSync(path.join(validator.home, "genesis.json"), path.join(home, "genesis.json"));

  const config = path.join(validator.home, "config.toml");
  fs.writeFileSync(config, fs.readFileSync(config, "utf8").replace(/^listen = ''/m, `listen = '${address}'`));

  const signer = new Process(validator.binary, home);
  signer.words = () => ["signer", "--home", home, "--validator", address];
  return signer;
}
