/** What an officer has entered stays as it was entered, and in sight, whatever else happens near it. */
import type { Page } from 'playwright-core';
import { afterEach, expect, test } from 'vitest';
import type { AlertList } from '../../src/server/shapes';
import { UNREAD_MS } from '../../src/state/as-read';
import { isRedAtMiddle, listenTo, sounds } from '../rig/alerts';
import { click, Desk, isInSight, LAPTOP, soon, textOf, visit } from '../rig/desk';

const desk = new Desk(1);

const open = async (at: string) => desk.open(`at=${at}`, await listenTo(await desk.profile(LAPTOP)));
const listed = async () => (await desk.cluster.read<AlertList>('/v1/alerts')).alerts;
const rowWith = (page: Page, words: string) => page.locator('.alarms li', { hasText: words });
const call = (fields: object) =>
  desk.cluster.save('/v1/calls', JSON.stringify({ calls: [{ time: Date.now(), ...fields }] }));

afterEach(async () => {
  for (const { alert, version } of (await listed()).filter(({ on }) => on === 'distress'))
    await desk.cluster.save(`/v1/alerts/${alert}`, JSON.stringify({ action: 'close', version }));
});

async function raise(page: Page, words: string, priority: string): Promise<void> {
  await page.getByLabel('What was said').fill(words);
  await page.getByLabel('Priority').selectOption(priority);
  await click(page, 'Raise the alert');
  await soon(textOf(page, 'dialog')).toBe('');
}

async function enterAt(page: Page, position: string, words: string, priority: string, mmsi = ''): Promise<void> {
  await click(page, 'Report distress');
  await page.getByLabel('Position').fill(position);
  await page.getByLabel('MMSI').fill(mmsi);
  await raise(page, words, priority);
}

async function enterFor(page: Page, words: string, priority: string): Promise<void> {
  await click(page, 'In distress…');
  await raise(page, words, priority);
}

async function acknowledge(page: Page, words: string): Promise<void> {
  await rowWith(page, words).getByRole('button', { name: 'Acknowledge' }).press('Enter');
  await soon(() => rowWith(page, words).innerText()).toContain('acknowledged by');
}

test.each([
  ['mayday', 'mayday'],
  ['mayday', 'urgency'],
  ['urgency', 'mayday'],
  ['urgency', 'urgency'],
])(
  'a %s and then a %s half a mile from it are two alerts and two rings, and the second sounds',
  async (first, second) => {
    const page = await open('38.3,24.3,13');
    await enterAt(page, '38 18.0N 024 18.0E', 'PETREL', first);
    await acknowledge(page, 'PETREL');
    await soon(sounds(page)).toBe(false);
    await enterAt(page, '38 18.5N 024 18.0E', 'LUNA', second);

    await soon(sounds(page)).toBe(true);
    expect(await rowWith(page, 'LUNA').innerText()).toContain('38°18.500′N');
    expect(await rowWith(page, 'PETREL').innerText()).toMatch(/^(?![^]*replaced)[^]*38°18.000′N/i);
    await soon(isRedAtMiddle(page)).toBe(true);
    await visit(page, 'at=38.30833,24.3,13');
    await soon(isRedAtMiddle(page)).toBe(true);
  },
);

test('a MAYDAY leads the PAN-PAN before it, and keeps its ship red until an officer closes it', async () => {
  const ship = { identity: 'mmsi:240000601', lat: 37, lon: 24 };
  await desk.keepReporting(ship);
  const page = await open(`37,24,13&track=${await desk.trackOf(ship.identity)}`);
  await enterFor(page, 'engine trouble', 'urgency');
  await enterFor(page, 'now sinking', 'mayday');
  await soon(textOf(page, '.alarms q')).toBe('now sinking');
  await page.waitForTimeout(2 * UNREAD_MS);
  await acknowledge(page, 'now sinking');

  await call({ sensor: 'dsc', identity: ship.identity, emergency: 'cancelled' });
  await soon(textOf(page, '.alarms')).toContain('stays until it is closed');
  expect(await textOf(page, '[data-fact=Emergency]')()).toContain('distress');
  expect(await isInSight(page.locator('.alarms li', { hasText: 'now sinking' }))()).toBe(true);

  await click(page, 'Note or close…');
  await soon(textOf(page, 'dialog')).toContain('PAN-PAN engine trouble');
  await click(page, 'Close the alert');
  await soon(textOf(page, '[data-fact=Emergency]')).not.toContain('distress');
});

test('a person overboard has a ring where they fell, and the ferry is not taken for them', async () => {
  const ferry = { identity: 'mmsi:240000602', lat: 36.04, lon: 24 };
  await desk.keepReporting(ferry);
  const track = await desk.trackOf(ferry.identity);
  const page = await open('36,24,13');
  expect(await isRedAtMiddle(page)()).toBe(false);

  await enterAt(page, '36 00.0N 024 00.0E', 'passenger', 'overboard', '240000602');

  await soon(isRedAtMiddle(page)).toBe(true);
  expect(await rowWith(page, 'passenger').innerText()).toContain('240000602');
  expect(await desk.cluster.read(`/v1/tracks/${track}`)).not.toHaveProperty('emergency');
});

test('a call that has gone to a ship elsewhere shows the stated place too', async () => {
  const ship = { identity: 'mmsi:240000603', lat: 35.04, lon: 24 };
  await desk.keepReporting(ship);
  const track = await desk.trackOf(ship.identity);
  const page = await open('35,24,13');

  await enterAt(page, '35 00.0N 024 00.0E', 'on fire', 'mayday', '240000603');

  await soon(isRedAtMiddle(page)).toBe(true);
  expect(await listed()).toContainEqual(expect.objectContaining({ track, lat: 35 }));
});

test('when its track ends, a call keeps its ring, and gets one where the boat was last seen', async () => {
  await desk.keepReporting({ lat: 32.04, lon: 24, err_m: 5 });
  const read = () => desk.cluster.read<{ features: { id: string }[] }>('/v1/tracks?bbox=23.9,32,24.1,32.1');
  await soon(async () => (await read()).features).toHaveLength(1);
  const track = (await read()).features[0]?.id;
  await call({ emergency: 'mentioned', track, lat: 32, lon: 24, text: 'PAN-PAN' });

  await desk.cluster.save('/v1/corrections', JSON.stringify({ action: 'end', track }));

  const page = await open('32,24,13');
  await soon(textOf(page, '.alarms')).toMatch(/track lost/i);
  await soon(isRedAtMiddle(page)).toBe(true);
  await visit(page, 'at=32.02,24,13');
  await soon(isRedAtMiddle(page)).toBe(false);
  await visit(page, 'at=32.04,24,13');
  await soon(isRedAtMiddle(page)).toBe(true);

  await desk.cluster.save('/v1/corrections', JSON.stringify({ action: 'undo', track }));
  await soon(textOf(page, '.alarms')).not.toMatch(/track lost/i);
});

test('a silenced call sounds again for new words', async () => {
  const ship = { sensor: 'ais', identity: 'mmsi:240000604', emergency: 'distress' };
  const page = await open('34,24,13');
  await call(ship);
  await page.getByRole('button', { name: 'Silence' }).click();
  await soon(sounds(page)).toBe(false);

  await call({ ...ship, text: 'ABANDONING SHIP' });

  await expect.poll(sounds(page), { timeout: 20_000 }).toBe(true);
});

test('playback shows the ring of a call that had no track, from when it was raised', async () => {
  const fromMs = Date.now() - 60_000;
  await call({ emergency: 'distress', lat: 33, lon: 24, text: 'raft' });
  const page = await open(`33,24,13&page=playback&period=${fromMs},${Date.now() + 1000}`);
  const raft = page.locator('.past-alerts option').last();
  await soon(() => raft.textContent()).toContain('entered by');
  expect(await isRedAtMiddle(page)()).toBe(false);

  await page.getByLabel('Alerts of this period').selectOption(await raft.getAttribute('value'));

  await soon(isRedAtMiddle(page)).toBe(true);
});
