import { readFileSync } from 'node:fs';
import type { BuildOptions } from 'vite';
import { defineConfig } from 'vitest/config';

const release = /<version>(.*)<\/version>/.exec(readFileSync(new URL('pom.xml', import.meta.url), 'utf8'))?.[1];

/** One script, which a node puts into the page of an incident's bundle. */
const player: BuildOptions = {
  outDir: '../target/classes/harborwatch/player',
  emptyOutDir: true,
  lib: { entry: 'player/main.tsx', formats: ['iife'], name: 'player', fileName: () => 'player.js' },
};

export default defineConfig(({ mode }) => ({
  root: 'src',
  define: { RELEASE: JSON.stringify(release) },
  build:
    mode === 'player'
      ? player
      : {
          outDir: '../target/classes/harborwatch/web',
          emptyOutDir: true,
          license: { fileName: 'assets/licences.txt' },
          chunkSizeWarningLimit: 4000,
          reportCompressedSize: false,
        },
  worker: { format: 'es' },
  test: {
    root: '.',
    // Each file of browser tests runs a cluster and a browser.
    maxWorkers: '15%',
    // It only ends a hang. One test builds a million points, which takes over 5 s on busy cores.
    testTimeout: 60_000,
    // A node would take 2.5 GiB at once. Its heap may still grow as far as usual.
    env: { HARBOR_WATCH_JAVA_OPTS: '-Xms384m -Xmn192m' },
  },
}));
