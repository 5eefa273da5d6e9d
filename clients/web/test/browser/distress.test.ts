/** An alarm reaches the officer, or the page says that it may not. */
import { expect, test } from 'vitest';
import type { AlertList } from '../../src/server/shapes';
import { acknowledge, raisedOf, rowOf, wordsOf } from '../rig/alerts';
import { click, Desk, isInSight, levelOf, signIn, soon, textOf } from '../rig/desk';
import { Tunnel } from '../rig/tunnel';

const desk = new Desk(1);
const VIEW = 'at=39,23,12';

const alertsOf = async ({ identity }: { identity: string }) =>
  (await desk.cluster.read<AlertList>('/v1/alerts')).alerts.filter((alert) => alert.identity === identity);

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
  await soon(raisedOf(page, 240000500)).toEqual([true]);
  await acknowledge(page, 240000500);
  await desk.report({ ...CALLER, nav_status: 'distress_cancelled' });
  await soon(wordsOf(page, 240000500)).toContain('cancelled');
  await desk.report({ ...CALLER, emergency: 'distress' });
  await soon(raisedOf(page, 240000500)).toEqual([true, false]);
});

test('a new call is raised though the page missed the end of the last, and one that went on stays acknowledged', async () => {
  const again = { identity: 'mmsi:240000550', lat: 35, lon: 30 };
  const steady = { identity: 'mmsi:240000551', lat: 35, lon: 31 };
  await desk.keepReporting(again, steady);
  await desk.report({ ...again, emergency: 'distress' }, { ...steady, emergency: 'distress' });
  const tunnel = new Tunnel();
  const page = await desk.open(VIEW, await desk.profile(await tunnel.start()));
  await acknowledge(page, 240000550);
  await acknowledge(page, 240000551);

  tunnel.allow(() => false);
  await soon(textOf(page, '.unheard')).toContain('may be out of date');
  expect(await wordsOf(page, 240000550)()).not.toContain('cancelled');
  await desk.report({ ...again, nav_status: 'distress_cancelled' });
  await soon(() => alertsOf(again)).toMatchObject([{ active: false }]);
  await desk.report({ ...again, emergency: 'distress' });
  await soon(() => alertsOf(again)).toHaveLength(2);
  tunnel.allow(() => true);

  await soon(raisedOf(page, 240000550)).toEqual([true, false]);
  expect(await raisedOf(page, 240000551)()).toEqual([false]);
});

test('a call that follows a cancellation at once is raised', async () => {
  const ship = { identity: 'mmsi:240000560', lat: 36, lon: 30 };
  await desk.report({ ...ship, emergency: 'distress' });
  const page = await desk.open(VIEW);
  await acknowledge(page, 240000560);
  const time = Date.now();
  await desk.report(
    { ...ship, time: time - 1, nav_status: 'distress_cancelled' },
    { ...ship, time, emergency: 'distress' },
  );
  await expect.poll(raisedOf(page, 240000560), { timeout: 6000 }).toContain(true);
});

test('a call without a position is an alert, which goes to its ship once that is heard', async () => {
  const ship = { identity: 'mmsi:240000507', lat: 32, lon: 30 };
  const call = (emergency: string) =>
    desk.cluster.post(
      '/v1/calls',
      JSON.stringify({ calls: [{ sensor: 'dsc', identity: ship.identity, emergency, time: Date.now() }] }),
    );
  const page = await desk.open(VIEW);
  await soon(() => call('distress')).toBe(true);
  await soon(wordsOf(page, 240000507)).toContain('position unknown');

  await desk.keepReporting(ship);
  await soon(wordsOf(page, 240000507)).toMatch(/^(?![^]*(unknown|cancelled|\|))[^]*Show/);
  await soon(() => call('cancelled')).toBe(true);
  await soon(wordsOf(page, 240000507)).toContain('cancelled');
});

test('a text that a later one has followed is not called cancelled', async () => {
  const say = (text: string) =>
    desk.cluster.save(
      '/v1/calls',
      JSON.stringify({
        calls: [{ sensor: 'ais', identity: 'mmsi:240000508', emergency: 'mentioned', text, time: Date.now() }],
      }),
    );
  await say('FIRE IN ENGINE ROOM');
  const page = await desk.open(VIEW);
  await acknowledge(page, 240000508);
  await say('2 CREW INJURED NEED HELP');
  await soon(wordsOf(page, 240000508)).toContain('A later call');
  expect(await wordsOf(page, 240000508)()).not.toContain('cancelled');
});

test('a new alert comes into sight, and a new officer sees who acknowledged an old one', async () => {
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
  await soon(isInSight(rowOf(page, 974000530))).toBe(true);

  await click(page, 'Sign out');
  await signIn(page, await desk.cluster.issue('relief', 'officer'));
  await soon(wordsOf(page, 970000510)).toMatch(/acknowledged by founding admin at \d\d:\d\d:\d\d UTC/);
  expect(await raisedOf(page, 970000511)()).toEqual([true]);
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
