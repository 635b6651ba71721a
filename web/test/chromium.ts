import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";

/** $CHROMIUM, or a Chromium or Chrome that is installed. With neither, Playwright looks for its own. */
export function chromiumPath(): string | undefined {
  const folders = (process.env.PATH ?? "").split(delimiter);
  const onPath = ["chromium", "chromium-browser", "google-chrome"].flatMap((name) => folders.map((folder) => join(folder, name)));
  return process.env.CHROMIUM ?? [...onPath, "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome"].find(existsSync);
}
