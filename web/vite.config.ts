import { defineConfig } from "vite";

// "npm run dev" serves the source with the API of a running devnet.
const validator = process.env.HALYARD_API ?? "http://127.0.0.1:8080";

export default defineConfig({
  // Nothing is inlined: the content security policy allows only files.
  build: { outDir: "dist/app", assetsInlineLimit: 0, chunkSizeWarningLimit: 800 },
  server: {
    proxy: {
      "/halyard.v1.Exchange": validator,
      "/faucet": validator,
      "/info": validator,
      "/session": { target: validator, ws: true },
    },
  },
});
