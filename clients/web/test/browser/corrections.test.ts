/** A supervisor's corrections do what was asked, once, and can be undone. */
import type { Page } from 'playwright-core';
import { beforeAll, expect, test } from 'vitest';
import type { TrackRecord } from '../../src/server/shapes';
import { click, Desk, isInSight, LAPTOP, overflowOf, signIn, soon, textOf, visit } from '../rig/desk';

const desk = new Desk(1);

const ship = (number: number, lat: number) => ({ identity: `mmsi:${240_000_700 + number}`, lat, lon: 23 });
const recordOf = (id: string) => desk.cluster.read<TrackRecord>(`/v1/tracks/${id}`);
const viewOf = ({ lat }: { lat: number }) => `at=${lat},23,13`;

async function select(page: Page, id: string, where: { lat: number }): Promise<void> {
  await visit(page, `${viewOf(where)}&track=${id}`);
  await soon(textOf(page, '[data-fact=Track]')).toBe(id);
}

async function end(page: Page, id: string, where: { lat: number }): Promise<void> {
  await select(page, id, where);
  await click(page, 'End');
  await page.locator('dialog .danger').click();
}

async function merge(page: Page, id: string, into: string, where: { lat: number }): Promise<void> {
  await select(page, id, where);
  await click(page, 'Merge');
  await select(page, into, where);
  await page.getByRole('button', { name: 'into this' }).click();
  await page.locator('dialog .danger').click();
}

/** These fall silent while the first tests run. */
const QUIET_SHIP = ship(1, 41);
const QUIET_BEACON = { identity: 'mmsi:970000702', lat: 42, lon: 23 };
let quietFromMs = Infinity;

beforeAll(async () => {
  for (let count = 0; count < 8; count++) {
    await desk.report(QUIET_SHIP, QUIET_BEACON);
    await new Promise((resolve) => setTimeout(resolve, 250));
  }
  quietFromMs = Date.now();
}, 60_000);

test('a double click on Undo undoes one End, and leaves the next row', async () => {
  const [one, other] = [ship(3, 39), ship(4, 39.01)];
  await desk.keepReporting(one, other);
  const page = await desk.open(viewOf(one));
  for (const each of [one, other]) await end(page, await desk.trackOf(each.identity), one);
  await soon(() => page.locator('.corrected button:enabled', { hasText: 'Undo' }).count()).toBe(2);
  const undos: string[] = [];
  page.on('request', (request) => request.url().endsWith('/corrections') && undos.push(request.postData() ?? ''));
  const { x = 0, y = 0 } = (await page.getByRole('button', { name: 'Undo' }).first().boundingBox()) ?? {};
  await page.mouse.dblclick(x + 10, y + 10);
  await soon(textOf(page, '.corrected')).toContain('Undone');
  await page.mouse.click(x + 10, y + 10);
  await soon(textOf(page, '.legend .count')).toBe('1 track');
  expect(undos).toHaveLength(1);
  expect(await textOf(page, '.corrected li:has(button:enabled:text("Undo"))')()).toContain('240000704');
});

test('an End whose reply is lost can be undone, and is not taken for a report', async () => {
  const one = ship(5, 40);
  const stop = await desk.keepReporting(one);
  const id = await desk.trackOf(one.identity);
  stop();
  const page = await desk.open(viewOf(one));
  await page.route('**/v1/corrections', (route) => route.fetch().then(() => route.abort()), { times: 1 });
  const lastMs = async () => (await recordOf(id)).sensors.find(({ sensor }) => sensor === 'quay')?.last ?? NaN;
  await soon(async () => Date.now() - (await lastMs())).toBeGreaterThan(1000);
  await end(page, id, one);
  await soon(textOf(page, '.corrected')).toContain('may or may not');
  await soon(textOf(page, '.details .state')).toMatch(/^Ended/);
  expect(await textOf(page, '.details .state')()).toContain(new Date(await lastMs()).toISOString().slice(11, 19));
  await desk.keepReporting(one);
  await click(page, 'Undo');
  await soon(textOf(page, '.corrected')).toContain('Undone');
  await soon(textOf(page, '.legend .count')).toBe('1 track');
});

test('Undo settles an End that never reached the cluster', async () => {
  const one = ship(9, 39);
  await desk.keepReporting(one);
  const page = await desk.open(viewOf(one));
  await page.route('**/v1/corrections', (route) => route.abort(), { times: 1 });
  await end(page, await desk.trackOf(one.identity), one);
  await soon(textOf(page, '.corrected')).toContain('Not confirmed');
  await click(page, 'Undo');
  await soon(textOf(page, '.corrected')).toContain('Nothing to undo');
  expect(await textOf(page, '.corrected s')()).toContain('240000709');
  expect(await textOf(page, '.corrected')()).not.toContain('Not confirmed');
});

test("each new Undo and refusal is in sight, and the next supervisor has none of the last one's", async () => {
  const ships = [10, 11, 12, 13, 14, 15].map((number) => ship(number, 44 + number / 500));
  await desk.keepReporting(...ships);
  const page = await desk.open('at=44,23,13', await desk.profile(LAPTOP));
  for (const [index, each] of ships.entries()) {
    const isRefused = index === ships.length - 1;
    if (isRefused)
      await page.route('**/v1/corrections', (route) => route.fulfill({ status: 409, json: { error: 'not now' } }));
    await end(page, await desk.trackOf(each.identity), each);
    const news = isRefused
      ? page.getByText('Not now.')
      : page.locator('.corrected li', { hasText: each.identity.slice(5) });
    await soon(isInSight(news)).toBe(true);
  }

  for (const [token, rows] of [
    [await desk.cluster.issue('relief', 'supervisor'), 0],
    [desk.cluster.token, 5],
  ] as const) {
    await click(page, 'Sign out');
    await signIn(page, token);
    await page.locator('.corrected').waitFor({ state: 'attached' });
    expect(await page.locator('.corrected :is(li, p)').count()).toBe(rows);
  }
});

test("a corrected track's panel fits, and an ended one points to the ship's new track, as search does in words", async () => {
  const one = { ...ship(16, 45), sensor: `receiver-${'x'.repeat(50)}` };
  await desk.keepReporting(one);
  const id = await desk.trackOf(one.identity);
  const page = await desk.open(viewOf(one), await desk.profile(LAPTOP));
  await end(page, id, one);
  await soon(textOf(page, '.details table')).toContain('correction:');
  expect(await overflowOf(page, '.details')).toBe(0);

  await click(page, 'Undo');
  await page.getByRole('button', { name: 'Show that' }).waitFor();
  await page.getByLabel('Search').fill('240000716');
  await soon(() => page.getByRole('option', { name: '240000716' }).allInnerTexts()).toEqual([
    expect.not.stringContaining('ended'),
    expect.stringContaining('ended, last heard'),
  ]);
  await page.getByLabel('Search').blur();
  await click(page, 'Show that');
  await soon(textOf(page, '[data-fact=Track]')).toBe(await desk.trackOf(one.identity));
});

test('Cancel in Identify calls off a slow save', async () => {
  const one = ship(6, 43);
  await desk.keepReporting(one);
  const page = await desk.open(viewOf(one));
  const saved: string[] = [];
  page.on('request', (request) => request.url().endsWith('/corrections') && saved.push(request.postData() ?? ''));
  const identify = async (mmsi: string) => {
    await click(page, 'Identify');
    await page.getByLabel('MMSI or other').fill(mmsi);
    await click(page, 'Save');
  };
  await select(page, await desk.trackOf(one.identity), one);
  let answer = () => undefined as unknown;
  await page.route('**/v1/search?*', (route) => (answer = () => route.fulfill({ json: { tracks: [] } })), { times: 1 });
  const asked = page.waitForRequest('**/v1/search?*');
  await identify('240000798');
  await asked;
  await click(page, 'Cancel');
  await answer();
  await identify('240000799');
  await soon(textOf(page, '[data-fact=Identity]')).toBe('mmsi:240000799');
  expect(saved).toEqual([expect.stringContaining('240000799')]);
});

test('a merge into a quiet beacon is refused, and one into a quiet ship can be undone', async () => {
  const [nearShip, nearBeacon] = [ship(7, 41.003), ship(8, 42.003)];
  await desk.keepReporting(nearShip, nearBeacon);
  const page = await desk.open(viewOf(nearBeacon));
  await soon(Date.now).toBeGreaterThan(quietFromMs + 31_000);
  await merge(page, await desk.trackOf(nearBeacon.identity), await desk.trackOf(QUIET_BEACON.identity), nearBeacon);
  await soon(textOf(page, '.corrected')).toContain('distress');
  expect(await textOf(page, '.corrected')()).not.toContain('Undo');
  expect(await textOf(page, '.alarms')()).toMatch(/970000702[^]*Show/);

  const id = await desk.trackOf(nearShip.identity);
  await merge(page, id, await desk.trackOf(QUIET_SHIP.identity), nearShip);
  await soon(async () => (await recordOf(id)).status).toBe('merged');
  await click(page, 'Undo');
  await soon(textOf(page, '.corrected')).toContain('Undone');
  await soon(textOf(page, '.tracks')).toContain('240000707');
});

test("a dark boat's note comes back to it when a merge or an End is undone", async () => {
  const other = ship(17, 46);
  await desk.keepReporting({ ...other, err_m: 10 }, { lat: 46.003, lon: 23, sensor: 'radar', err_m: 10 });
  const into = await desk.trackOf(other.identity);
  const boat = async () =>
    (await desk.cluster.read<{ features: { properties: TrackRecord }[] }>('/v1/tracks?bbox=22,46.002,24,46.1'))
      .features[0]?.properties.track;
  await soon(boat).toBeDefined();
  await desk.cluster.save(`/v1/tracks/${await boat()}/notes`, '{"text":"No lights"}');
  const page = await desk.open(viewOf(other));
  const survivorsNotes = async () => (await desk.cluster.read<{ notes: object[] }>(`/v1/tracks/${into}/notes`)).notes;

  for (const order of [{ action: 'merge', into }, { action: 'end' }]) {
    const track = await boat();
    await desk.cluster.save('/v1/corrections', JSON.stringify({ ...order, track }));
    await soon(survivorsNotes).toHaveLength(order.into ? 1 : 0);
    await desk.cluster.save('/v1/corrections', JSON.stringify({ action: 'undo', track }));
    await soon(boat).toBeDefined();
    await select(page, (await boat()) ?? '', other);
    await soon(textOf(page, '.track-notes')).toContain('No lights');
    await soon(survivorsNotes).toEqual([]);
  }
});
