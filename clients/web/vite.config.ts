import { readFileSync } from 'node:fs';
import { defineConfig } from 'vitest/config';

const release = /<version>(.*)<\/version>/.exec(readFileSync(new URL('pom.xml', import.meta.url), 'utf8'))?.[1];

export default defineConfig({
  root: 'src',
  define: { RELEASE: JSON.stringify(release) },
  build: {
    outDir: '../target/classes/harborwatch/web',
    emptyOutDir: true,
    license: { fileName: 'assets/licences.txt' },
    chunkSizeWarningLimit: 4000,
    reportCompressedSize: false,
  },
  worker: { format: 'es' },
  // Each file of browser tests runs a cluster and a browser.
  test: { root: '.', maxWorkers: '15%' },
});
