import { defineConfig } from 'vitest/config';

export default defineConfig({
  root: 'src',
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
