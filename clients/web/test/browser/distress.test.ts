/** An alarm reaches the officer, or the page says that it may not. */
import type { Page } from 'playwright-core';
import { expect, test } from 'vitest';
import type { Emergencies } from '../../src/server/shapes';
import { click, Desk, levelOf, signIn, soon, textOf } from '../rig/desk';
import { Tunnel } from '../rig/tunnel';

const desk = new Desk(1);
const VIEW = 'at=39,23,12';

const rowOf = (page: Page, mmsi: number) => page.locator('.alarms li', { hasText: String(mmsi) });
const roleOf = (page: Page, mmsi: number) => () => rowOf(page, mmsi).getAttribute('role');
const acknowledge = (page: Page, mmsi: number) =>
  soon(async () => {
    // The bar ignores a click that comes just after another.
    await rowOf(page, mmsi).getByRole('button', { name: 'Acknowledge' }).click();
    return roleOf(page, mmsi)();
  }).toBeNull();

/** It calls once before the first test, and then reports calmly. */
const CALLER = { identity: 'mmsi:240000500', lat: 30, lon: 30 };
let calledAtMs = Infinity;

test('a link that falls behind says so, and one that goes silent warns of missed alarms and recovers', async () => {
  await desk.report({ ...CALLER, emergency: 'distress' });
  calledAtMs = Date.now();
  await desk.keepReporting(CALLER);
  const tunnel = new Tunnel();
  const page = await desk.open(VIEW, await desk.profile(await tunnel.start()));
  await soon(levelOf(page)).toBe('live');
  tunnel.setSilent(true);
  await desk.report({ identity: 'mmsi:972000501', lat: 31, lon: 30 });
  await soon(levelOf(page)).toBe('frozen');
  await soon(textOf(page, '.unheard')).toContain('would be missed');
  expect(await page.title()).toContain('ALARMS MAY BE MISSING');
  tunnel.setSilent(false);
  await soon(textOf(page, '.alarms [role=alert]')).toContain('972000501');
  await soon(textOf(page, '.unheard')).toBe('');
  await soon(levelOf(page)).toBe('live');

  tunnel.slowDown();
  await soon(textOf(page, '.warning')).toMatch(/behind[^]*too slow/i);
});

test('one call is still there for an officer who comes later, and its end is told', async () => {
  await desk.keepReporting(CALLER);
  // Releases up to 0.6.0 forgot it after 15 s.
  await soon(Date.now).toBeGreaterThan(calledAtMs + 20_000);
  const page = await desk.open(VIEW);
  await soon(roleOf(page, 240000500)).toBe('alert');
  await acknowledge(page, 240000500);
  await desk.report({ ...CALLER, nav_status: 'distress_cancelled' });
  await soon(() => rowOf(page, 240000500).innerText()).toContain('no longer signalling');
  await desk.report({ ...CALLER, emergency: 'distress' });
  await soon(roleOf(page, 240000500)).toBe('alert');
});

test('a new call is raised though the page missed the end of the last, and one that went on stays acknowledged', async () => {
  const again = { identity: 'mmsi:240000550', lat: 35, lon: 30 };
  const steady = { identity: 'mmsi:240000551', lat: 35, lon: 31 };
  const isListed = async () =>
    (await desk.cluster.read<Emergencies>('/v1/emergencies')).emergencies.some(
      ({ identity }) => identity === again.identity,
    );
  await desk.keepReporting(again, steady);
  await desk.report({ ...again, emergency: 'distress' }, { ...steady, emergency: 'distress' });
  const page = await desk.open(VIEW);
  await acknowledge(page, 240000550);
  await acknowledge(page, 240000551);

  await page.route('**/v1/emergencies', (route) => route.abort());
  await soon(() => rowOf(page, 240000550).innerText()).toContain('no news');
  await desk.report({ ...again, nav_status: 'distress_cancelled' });
  await soon(isListed).toBe(false);
  await desk.report({ ...again, emergency: 'distress' });
  await soon(isListed).toBe(true);
  await page.unroute('**/v1/emergencies');

  await soon(roleOf(page, 240000550)).toBe('alert');
  await soon(() => page.evaluate(() => sessionStorage.getItem('harbor-watch-alarms'))).not.toContain('beforeGap');
  expect(await roleOf(page, 240000551)()).toBeNull();
});

test('a call that follows a cancellation between two polls is raised', async () => {
  const ship = { identity: 'mmsi:240000560', lat: 36, lon: 30 };
  await desk.report({ ...ship, emergency: 'distress' });
  const page = await desk.open(VIEW);
  await acknowledge(page, 240000560);
  const time = Date.now();
  await desk.report(
    { ...ship, time: time - 1, nav_status: 'distress_cancelled' },
    { ...ship, time, emergency: 'distress' },
  );
  await expect.poll(roleOf(page, 240000560), { timeout: 6000 }).toBe('alert');
});

test('a call without a position is an alarm, which goes to its ship once that is heard', async () => {
  const ship = { identity: 'mmsi:240000507', lat: 32, lon: 30 };
  const call = (emergency: string) =>
    desk.cluster.post('/v1/calls', JSON.stringify({ calls: [{ sensor: 'dsc', identity: ship.identity, emergency }] }));
  const page = await desk.open(VIEW);
  const text = async () => (await rowOf(page, 240000507).allInnerTexts()).join('|');
  await soon(() => call('distress')).toBe(true);
  await soon(text).toContain('position unknown');

  await desk.keepReporting(ship);
  await desk.trackOf(ship.identity);
  await soon(() => call('distress')).toBe(true);
  await soon(text).toMatch(/^(?![^]*(unknown|no longer|\|))[^]*Show/);
  await soon(() => call('cancelled')).toBe(true);
  await soon(text).toContain('no longer signalling');
});

test('a new alarm comes into sight, and a new officer or a beacon that starts again raises an old one', async () => {
  const beacons = Array.from({ length: 12 }, (_, each) => ({
    identity: `mmsi:${970000510 + each}`,
    lat: 33,
    lon: each,
  }));
  await desk.report(...beacons);
  const page = await desk.open(VIEW);
  await acknowledge(page, 970000510);
  await page.locator('.alarms').evaluate((bar) => bar.scrollTo(0, 0));
  await desk.report({ identity: 'mmsi:974000530', lat: 34, lon: 5 });
  await rowOf(page, 974000530).waitFor();
  const [bar, row] = [await page.locator('.alarms').boundingBox(), await rowOf(page, 974000530).boundingBox()];
  expect(row?.y).toBeGreaterThanOrEqual(bar?.y ?? NaN);
  expect(row?.y).toBeLessThan((bar?.y ?? NaN) + (bar?.height ?? NaN) - 20);

  await click(page, 'Sign out');
  await signIn(page, desk.cluster.token);
  await soon(roleOf(page, 970000510)).toBe('alert');

  await acknowledge(page, 970000510);
  await page.route('**/v1/emergencies', async (route) => {
    const json = await desk.cluster.read<Emergencies>('/v1/emergencies');
    for (const each of json.emergencies) each.time += 12 * 60_000;
    await route.fulfill({ json });
  });
  await soon(roleOf(page, 970000510)).toBe('alert');
});

test('a DSC alert that a feed hears reaches the bar', async () => {
  const page = await desk.open(VIEW);
  const clock = new Date().toISOString().slice(11, 16).replace(':', '');
  const body = `CDDSC,12,2400005400,12,05,00,0393002315,${clock},,,S,`;
  const checksum = Buffer.from(body).reduce((sum, each) => sum ^ each, 0);
  const { data } = desk.cluster;
  const feed = desk.cluster.run('feed', '--data', data, '--spool', `${data}-spool`, '--format', 'ais', '-');
  feed.stdin.end(`$${body}*${checksum.toString(16).toUpperCase().padStart(2, '0')}\r\n`);
  await soon(textOf(page, '.alarms [role=alert]')).toMatch(/distress\s+240000540/i);
});

test('a search that failed leaves nothing over the distress bar', async () => {
  const page = await desk.open(VIEW);
  await page.route('**/v1/search?*', (route) => route.fulfill({ status: 503, json: { error: 'cut off' } }));
  await page.getByLabel('Search').fill('argo');
  await soon(textOf(page, '#matches')).toContain('cannot answer just now');
  await page.getByLabel('Search').blur();
  await soon(textOf(page, '#matches')).toBe('');
});
