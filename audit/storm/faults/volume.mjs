// A validator's home on a file system of its own: ext4 in an image file, on a loop device. It needs Linux and root.
import { execFile, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { promisify } from "node:util";
import { filesUnder } from "./folder.mjs";

const run = (program, ...words) => promisify(execFile)(program, words);

// The image is sparse, and filling it only allocates blocks. So it takes no more real room than the validator writes.
const IMAGE_SIZE = "16G";
// With this request and flag (EXT4_IOC_SHUTDOWN and NOLOGFLUSH), ext4 writes nothing more and fails every call. Node has no ioctl.
const SHUT_DOWN = 'my $flag = pack("L", 2); ioctl(STDIN, 0x8004587d, $flag) or die "$!\\n"';
// The shell thaws the file system when its input closes, which happens even if the storm is killed.
const FREEZE = "trap '' INT TERM HUP; fsfreeze -f /dev/fd/3 || exit; echo frozen; read -r _; fsfreeze -u /dev/fd/3";

// enterMountNamespace runs this program again where nobody else sees its mounts, and where they end with it.
// It returns only in that second run.
export async function enterMountNamespace() {
  if (process.env.STORM_HAS_MOUNT_NAMESPACE) return;
  const programs = ["unshare", "mount", "mkfs.ext4", "fsfreeze", "fallocate", "perl"];
  const lacking = programs.filter((program) => spawnSync("sh", ["-c", `command -v ${program}`]).status !== 0);
  if (process.getuid() !== 0) lacking.push("root");
  if (!fs.existsSync("/dev/loop-control")) lacking.push("Linux's loop devices");
  if (lacking.length) {
    console.error(`This run makes file systems of its own, and for that it lacks: ${lacking.join(", ")}.`);
    process.exit(2);
  }
  const child = spawn("unshare", ["--mount", "--propagation", "private", ...process.argv], {
    stdio: "inherit",
    env: { ...process.env, STORM_HAS_MOUNT_NAMESPACE: "1" },
  });
  for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => child.kill(signal));
  const [status] = await once(child, "exit");
  process.exit(status ?? 1);
}

export class Volume {
  constructor(node) {
    this.home = node.home;
    this.image = `${fs.realpathSync(node.home)}.img`;
  }

  // create moves the home onto a new file system. Its record of signatures is then a copy, so the first start needs a go-ahead.
  async create() {
    await run("mkfs.ext4", "-q", "-m", "0", "-N", "20000", "-J", "size=16", "-d", this.home, this.image, IMAGE_SIZE);
    await this.mount();
    fs.chmodSync(this.home, 0o700);
  }

  // The journal is committed only when somebody syncs, so that a power cut loses as much as it may.
  mount() {
    return run("mount", "-o", "loop,noinit_itable,noauto_da_alloc,commit=3600", this.image, this.home);
  }

  async remount() {
    await run("umount", this.home);
    await this.mount();
  }

  // release is for the program's exit, where nothing can be awaited.
  release() {
    spawnSync("umount", ["--lazy", this.home]);
    this.spare?.release();
  }

  // makeSpare mounts an empty volume at a folder, and changeToSpare mounts that as the home. The node must then be down.
  async makeSpare(folder) {
    this.spare?.release();
    fs.mkdirSync(folder);
    this.spare = new Volume({ home: folder });
    await this.spare.create();
  }

  async changeToSpare() {
    await run("umount", this.home, this.spare.home);
    await fs.promises.rename(this.spare.image, this.image);
    this.spare = null;
    await this.mount();
  }

  // withRoot lends an open descriptor of this file system, after checking that it is the image's.
  // Were the image not mounted, the same path would lead to the machine's own disk, which must never be frozen or shut down.
  withRoot(use) {
    const root = fs.openSync(this.home, "r");
    try {
      const { dev } = fs.fstatSync(root);
      const device = `${(dev >> 8) & 0xfff}:${(dev & 0xff) | ((dev >> 12) & 0xfff00)}`;
      const backing = fs.readFileSync(`/sys/dev/block/${device}/loop/backing_file`, "utf8").trim();
      if (backing !== this.image) throw new Error(`${this.home} is on ${backing}, which the storm did not make`);
      return use(root);
    } finally {
      fs.closeSync(root);
    }
  }

  // fail gives every later read and write an I/O error, until the next mount.
  async fail() {
    const perl = this.withRoot((root) => spawn("perl", ["-e", SHUT_DOWN], { stdio: [root, "inherit", "inherit"] }));
    const [status] = await once(perl, "exit");
    if (status !== 0) throw new Error(`${this.image} could not be shut down`);
  }

  // cutPower drops all that was not synced, and gives the number of bytes by which files shrank. The node must be down.
  async cutPower() {
    const canary = path.join(this.home, "unsynced");
    const before = filesUnder(this.home);
    fs.writeFileSync(canary, "a power cut must lose this");
    await this.fail();
    await this.remount();
    const after = new Map(filesUnder(this.home).map(({ file, size }) => [file, size]));
    if (after.get(canary) > 0) throw new Error("a power cut kept a write that the storm had not synced");
    fs.rmSync(canary, { force: true });
    return before.reduce((lost, { file, size }) => lost + Math.max(0, size - (after.get(file) ?? 0)), 0);
  }

  // sync keeps a later power cut from tearing what the storm itself has written.
  async sync() {
    await run("sync", "--file-system", this.home);
  }

  // freeze makes every write wait for thaw. A process that waits so cannot even be killed.
  async freeze() {
    this.freezer = this.withRoot((root) => spawn("sh", ["-c", FREEZE], { stdio: ["pipe", "pipe", "inherit", root] }));
    this.thawed = once(this.freezer, "exit");
    const [said] = await Promise.race([once(this.freezer.stdout, "data"), this.thawed]);
    if (String(said).trim() !== "frozen") throw new Error(`${this.image} could not be frozen`);
  }

  async thaw() {
    this.freezer.stdin.end();
    await this.thawed;
  }

  // fill takes all the free room but so many bytes.
  async fill(leave) {
    const filler = path.join(this.home, "filler");
    const { bavail, bsize } = fs.statfsSync(this.home);
    const taken = fs.statSync(filler, { throwIfNoEntry: false })?.size ?? 0;
    if (bavail * bsize <= leave) return;
    await run("fallocate", "--length", String(taken + bavail * bsize - leave), filler).catch((error) => {
      // The validator may have taken the last blocks first.
      if (!error.message.includes("No space left")) throw error;
    });
  }

  makeRoom() {
    return fs.promises.rm(path.join(this.home, "filler"));
  }

  async snapshot() {
    await this.freeze();
    await run("cp", "--sparse=always", this.image, `${this.image}.snapshot`);
    await this.thaw();
  }

  async rollBack() {
    await run("umount", this.home);
    await fs.promises.rename(`${this.image}.snapshot`, this.image);
    await this.mount();
  }
}
