// What can be done to a validator's files on any file system, with no privilege.
import fs from "node:fs";
import path from "node:path";

export function filesUnder(folder) {
  return fs
    .readdirSync(folder, { recursive: true })
    .sort()
    .flatMap((name) => {
      const file = path.join(folder, name);
      const stat = fs.lstatSync(file);
      return stat.isFile() ? [{ file, size: stat.size }] : [];
    });
}

// damage spoils one file of a node's data, and says how. The node must be down.
export function damage(node, random) {
  // A validator refuses to start beside three folders of damaged data, so its operator removes them.
  for (const name of fs.readdirSync(node.data))
    if (name.startsWith("damaged-")) fs.rmSync(path.join(node.data, name), { recursive: true });

  // The folder is drawn first, or else the saved book's many small files would take nearly all the damage.
  const files = filesUnder(node.data).filter((f) => f.size > 0);
  const folder = random.pick([...new Set(files.map((f) => path.dirname(f.file)))]);
  const { file, size } = random.pick(files.filter((f) => path.dirname(f.file) === folder));
  const at = Math.floor(random.between(0, size));
  const how = random.pick(["flip a bit of", "flip a bit of", "zero a sector of", "truncate", "remove"]);
  const bytes = fs.readFileSync(file);
  if (how === "flip a bit of") bytes[at] ^= 1 << (at % 8);
  if (how === "zero a sector of") bytes.fill(0, at, Math.min(size, at + 512));
  if (how === "remove") fs.rmSync(file);
  else fs.writeFileSync(file, how === "truncate" ? bytes.subarray(0, at) : bytes);
  return `${how} ${path.relative(node.home, file)} (byte ${at} of ${size})`;
}

// A Folder stands in for a volume that has snapshots. A copy of the record of signatures would give itself away by
// its inode, so a hard link keeps the original. The validator writes over that file, so its bytes are kept too.
export class Folder {
  constructor(node) {
    this.node = node;
    this.kept = `${node.home}-snapshot`;
  }

  // The node must be paused or down.
  async snapshot() {
    await fs.promises.rm(this.kept, { recursive: true, force: true });
    await fs.promises.cp(this.node.data, path.join(this.kept, "data"), { recursive: true });
    fs.linkSync(this.node.record, path.join(this.kept, "record"));
    this.recordBytes = fs.readFileSync(this.node.record);
  }

  async rollBack() {
    this.node.wipe();
    fs.renameSync(path.join(this.kept, "data"), this.node.data);
    fs.renameSync(path.join(this.kept, "record"), this.node.record);
    fs.writeFileSync(this.node.record, this.recordBytes);
  }

  // makeSpare makes an empty folder, which changeToSpare puts in the place of the home. The node must then be down.
  makeSpare(folder) {
    fs.mkdirSync(folder, 0o700);
    this.spare = folder;
  }

  changeToSpare() {
    fs.rmSync(this.node.home, { recursive: true });
    fs.renameSync(this.spare, this.node.home);
  }

  sync() {}

  release() {}
}
