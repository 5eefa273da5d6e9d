/** Two of three nodes die and come back. */
import { expect, test } from 'vitest';
import type { History } from '../../src/server/shapes';
import { click, Desk, LAPTOP, levelOf, overflowOf, soon, textOf } from '../rig/desk';

const desk = new Desk(3);
const SHIPS = [0, 1, 2].map((each) => ({ identity: `mmsi:24000095${each}`, lat: 39 + each / 100, lon: 23 }));

test('an outage is told in plain words, fits on the health page, and is marked in playback', async () => {
  await desk.keepReporting(...SHIPS);
  const page = await desk.open('at=39,23,11', await desk.profile(LAPTOP));
  await soon(textOf(page, '.legend .count')).toBe('3 tracks');
  await click(page, 'health');
  desk.cluster.signal(3, 'SIGKILL');
  await soon(textOf(page, '[aria-label=Nodes]')).toMatch(/down[^]*–/);
  expect(await overflowOf(page, '.health')).toBe(0);

  await click(page, 'live');
  await soon(levelOf(page)).toBe('live');
  desk.cluster.signal(2, 'SIGKILL');
  const killedMs = Date.now();
  await soon(textOf(page, '.warning')).toContain('cannot answer just now');
  expect(await textOf(page, 'body')()).not.toMatch(/(use|ask) another/);
  await soon(Date.now).toBeGreaterThan(killedMs + 6000);
  for (const node of [2, 3]) desk.cluster.restart(node);
  await soon(levelOf(page)).toBe('live');

  const path = `/v1/history?bbox=22,38,24,40&from=${killedMs}&to=${Date.now()}`;
  await soon(async () => (await desk.cluster.read<History>(path)).frozen?.[0]?.to).toBeGreaterThan(killedMs + 6000);
  await click(page, 'playback');
  await page.getByRole('button', { name: 'Frozen' }).waitFor();
  await page.getByRole('slider').evaluate((slider: HTMLInputElement, momentMs) => {
    slider.valueAsNumber = momentMs;
    slider.dispatchEvent(new Event('input'));
  }, killedMs + 3000);
  await soon(textOf(page, '.warning')).toMatch(/was frozen for \d+ s/i);
  await soon(textOf(page, '.legend .count')).toBe('3 tracks');
}, 240_000);
