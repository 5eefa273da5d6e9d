/** A link gives a colleague the same view. */
import { setTimeout as delay } from 'node:timers/promises';
import { expect, test } from 'vitest';
import { click, Desk, soon, textOf, visit } from '../rig/desk';

const desk = new Desk(1);
const SHIP = { identity: 'mmsi:240000901', lat: 39, lon: 23 };
/** Follow looks twice a second. */
const THREE_LOOKS_MS = 1500;

test.each(['live', 'playback'])('a link that is pasted in %s ends Follow, and the map stays there', async (name) => {
  await desk.keepReporting(SHIP);
  const track = await desk.trackOf(SHIP.identity);
  const view = `page=${name}&track=${track}`;
  const page = await desk.open(`${view}&at=39,23,12`);
  await click(page, 'Follow');
  await visit(page, `${view}&at=39.02,23.02,12`);
  await soon(() => page.getByRole('button', { name: 'Follow' }).getAttribute('aria-pressed')).toBe('false');
  await delay(THREE_LOOKS_MS);
  expect(page.url()).toContain('at=39.02000,23.02000');
});

test('Copy link says that it has copied', async () => {
  const page = await desk.open(
    'at=39,23,12',
    await desk.profile({ permissions: ['clipboard-read', 'clipboard-write'] }),
  );
  await page.getByText('Copy link').click();
  await soon(textOf(page, '.share')).toContain('Copied');
  expect(await page.evaluate(() => navigator.clipboard.readText())).toContain('#at=39.00000,23.00000,12.00');
  await soon(textOf(page, '.share')).toBe('Copy link');
});
