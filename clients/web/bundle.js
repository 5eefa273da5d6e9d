// Builds the console onto the module's classpath. Each step runs only when its inputs have changed.
import { execSync } from 'node:child_process';
import { createHash } from 'node:crypto';
import { existsSync, readFileSync, readdirSync, rmSync, statSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';

/** @type {(path: string) => string[]} */
const filesUnder = (path) =>
  statSync(path).isDirectory() ? readdirSync(path).flatMap((name) => filesUnder(join(path, name))) : [path];

/** @type {(command: string, inputs: string[], stamp: string) => void} */
function runIfChanged(command, inputs, stamp) {
  const hash = createHash('sha256');
  for (const file of inputs.flatMap(filesUnder).sort()) hash.update(file).update(readFileSync(file));
  const digest = hash.digest('hex');
  if (existsSync(stamp) && readFileSync(stamp, 'utf8') === digest) return;
  rmSync(stamp, { force: true });
  execSync(command, { stdio: 'inherit' });
  writeFileSync(stamp, digest);
}

runIfChanged('npm ci --ignore-scripts --loglevel=error', ['package-lock.json'], 'node_modules/.installed');
runIfChanged(
  'npx vite build --logLevel warn && npx vite build --logLevel warn --mode player',
  ['src', 'vite.config.ts', 'tsconfig.json', 'package-lock.json'],
  'target/classes/.bundled',
);
