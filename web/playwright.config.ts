import { defineConfig } from "@playwright/test";
import { chromiumPath } from "./test/chromium";

// Each test waits on what it needs to see. The limits are for a slow, busy machine.
export default defineConfig({
  testDir: "test",
  projects: [
    { name: "test", testMatch: "*.spec.ts" },
    { name: "bridge", testMatch: "*.bridge.ts", outputDir: "test-results-bridge" },
    { name: "measure", testMatch: "*.measure.ts" },
  ],
  workers: 1,
  timeout: 180_000,
  expect: { timeout: 30_000 },
  reporter: "list",
  use: {
    viewport: { width: 1440, height: 900 },
    screenshot: "only-on-failure",
    actionTimeout: 30_000,
    launchOptions: { executablePath: chromiumPath() },
  },
});
