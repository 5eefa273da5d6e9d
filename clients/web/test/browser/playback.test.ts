/** Playback and exports show what Live showed. The tests share a quarter of a minute that is recorded first. */
import { execFileSync } from 'node:child_process';
import { writeFileSync } from 'node:fs';
import { setTimeout as delay } from 'node:timers/promises';
import type { FeatureCollection } from 'geojson';
import type { Page } from 'playwright-core';
import { beforeAll, expect, test } from 'vitest';
import { worldPx } from '../../src/geo/mercator';
import { dateText } from '../../src/geo/units';
import { OUTLINES } from '../../src/picture/symbols';
import type { AlertList, History, RecordedTrack } from '../../src/server/shapes';
import { click, Desk, exported, soon, textOf, visit } from '../rig/desk';

const desk = new Desk(1);

const CALLER = { identity: 'mmsi:240000801', lat: 30, lon: 20 };
const MOORED = { identity: 'mmsi:240000802', lat: 31, lon: 20 };
const PLANE = { identity: 'icao:4b1803', kind: 'aircraft', alt_m: 900, speed_mps: 150, course_deg: 90, lat: 0 };
/** It crosses the antimeridian after three seconds. */
const planeLon = (sinceMs: number) => ((359.996 + (PLANE.speed_mps * sinceMs) / 1000 / 111_320) % 360) - 180;

const times = { takeOff: 0, start: 0, calm: 0, distress: 0, over: 0, end: 0 };

beforeAll(async () => {
  const isCalling = async () => (await desk.cluster.read<AlertList>('/v1/alerts')).alerts.length > 0;
  const noteTime = async (name: keyof typeof times) => {
    await delay(1200);
    times[name] = Date.now();
    await delay(1200);
  };
  await desk.cluster.save('/v1/names', JSON.stringify({ names: [{ identity: CALLER.identity, name: 'FIRST' }] }));
  await desk.report(MOORED, CALLER);
  const moored = await desk.trackOf(MOORED.identity);
  times.takeOff = Date.now();
  await desk.report({ ...PLANE, time: times.takeOff, lon: planeLon(0) });
  const timer = setInterval(() => {
    const time = Date.now();
    void desk.report(CALLER, { ...PLANE, time, lon: planeLon(time - times.takeOff) });
  }, 500);
  await desk.trackOf(PLANE.identity);
  await noteTime('start');
  times.calm = Date.now() - 500;
  await desk.report({ ...CALLER, emergency: 'distress' });
  while (!(await isCalling())) await delay(100);
  await noteTime('distress');
  await desk.report({ ...CALLER, nav_status: 'distress_cancelled' });
  await desk.cluster.save('/v1/corrections', JSON.stringify({ action: 'end', track: moored }));
  await noteTime('over');
  await noteTime('end');
  clearInterval(timer);
}, 120_000);

const at = (place: { lat: number; lon: number }, momentMs: number, zoom = 12) =>
  `page=playback&period=${times.start},${times.end}&moment=${momentMs}&at=${place.lat},${place.lon},${zoom}`;

const inDistress = (page: Page) => async () =>
  (await page.locator('.tracks tbody path').first().getAttribute('d')) === OUTLINES.distress;

async function planePoints() {
  const path = `/v1/history?identity=${PLANE.identity}&from=${times.start}&to=${times.end}&step_ms=2000`;
  return (await desk.cluster.read<History>(path)).tracks[0]?.points ?? [];
}

test('a distress of some seconds is shown and exported with its true times', async () => {
  const page = await desk.open(at(CALLER, times.distress));
  await soon(inDistress(page)).toBe(true);
  for (const [momentMs, expected] of [
    [times.calm, false],
    [times.distress, true],
    [times.over, false],
  ] as const) {
    await visit(page, at(CALLER, momentMs));
    await soon(inDistress(page)).toBe(expected);
  }
  const [, from = '', to = ''] = /"distress",(.+?),(.+?),/.exec(await exported(page, 'Export CSV')) ?? [];
  const inOrder = [times.calm, Date.parse(from), times.distress, Date.parse(to), times.over];
  expect(inOrder.filter(Number.isFinite).toSorted((one, other) => one - other)).toEqual(inOrder);
});

test('a ship that is silent in distress stays for as long as Live showed it', async () => {
  const from = Date.UTC(2020, 0, 1);
  const shown = { from, to: from + 30 * 60_000 };
  const casualty: RecordedTrack = {
    track: 'a1',
    points: [[from, 30, 20, 2, 90, null]],
    shown: [shown],
    emergencies: [{ ...shown, emergency: 'distress' }],
  };
  const profile = await desk.profile();
  const json: History = { oldest: from, newest: from + 3_600_000, tracks: [casualty] };
  await profile.route('**/v1/history?*', (route) => route.fulfill({ json }));
  const after = (minutes: number) =>
    `page=playback&at=30,20,12&period=${from},${json.newest}&moment=${from + minutes * 60_000}`;
  const page = await desk.open(after(29), profile);
  await soon(inDistress(page)).toBe(true);
  await visit(page, after(31));
  await soon(textOf(page, '.legend .count')).toBe('0 tracks');
});

test('a ship is there until it was ended, and its export says that its position is from before the period', async () => {
  const page = await desk.open(at(MOORED, times.distress));
  await soon(textOf(page, '.legend .count')).toBe('1 track');
  expect(await exported(page, 'Export CSV')).toMatch(/before_period,crossing\r\n.*240000802.*,true,false\r\n$/);
  await visit(page, at(MOORED, times.over));
  await soon(textOf(page, '.playback [role]')).toMatch(/^1 track/);
  await soon(textOf(page, '.legend .count')).toBe('0 tracks');
});

test('zoomed in, an object is shown and exported between two reports that are both off the screen', async () => {
  const [[fromMs, , fromLon] = [0, 0, 0], [toMs, , toLon] = [0, 0, 0]] = (await planePoints()).slice(-2);
  const page = await desk.open(at({ lat: 0, lon: (fromLon + toLon) / 2 }, Math.round((fromMs + toMs) / 2), 19));
  await soon(textOf(page, '.legend .count')).toBe('1 track');
  expect(await page.getByRole('slider').getAttribute('min')).toBe(String(times.start));
  const rows = (await exported(page, 'Export CSV')).trim().split('\r\n').slice(1);
  expect(rows).toEqual(
    [fromMs, toMs].map((time): unknown => expect.stringMatching(`${new Date(time).toISOString()}.*4b1803.*,true$`)),
  );
});

test('an export holds what is on the screen, whatever was loaded before, and its note goes with the view', async () => {
  const page = await desk.open(at(CALLER, times.calm));
  await soon(textOf(page, '.legend .count')).toBe('1 track');
  const first = await exported(page, 'Export CSV');
  await soon(textOf(page, '.playback output')).toContain('Saved 1 track');

  const { width = 0 } = (await page.locator('.map').boundingBox()) ?? {};
  const screenDeg = (360 * width) / worldPx(12);
  await visit(page, at({ ...CALLER, lon: CALLER.lon + 0.55 * screenDeg }, times.calm));
  await soon(textOf(page, '.playback output')).toBe('');
  await soon(textOf(page, '.playback [role]')).toMatch(/^1 track/);
  await click(page, 'Export CSV');
  await soon(textOf(page, '.playback output')).toContain('No track was here');
  await page.locator('.maplibregl-canvas').press('ArrowLeft');
  await soon(textOf(page, '.playback output')).toBe('');
  expect(await exported(page, 'Export CSV')).toBe(first);
  expect(await page.getByLabel('From').inputValue()).toBe(dateText(times.start).replace(' UTC', ''));
});

test('search goes to where an object was at that moment, also outside the loaded area', async () => {
  const page = await desk.open(at(CALLER, times.distress, 19));
  await soon(textOf(page, '.legend .count')).toBe('1 track');
  await page.getByLabel('Search').fill('4b1803');
  await page.getByRole('option', { name: '4b1803' }).click();
  await soon(textOf(page, '.details .state')).toBe('Recorded');
  await soon(textOf(page, '.tracks')).toContain('4b1803');
  expect(page.url()).toContain(`moment=${times.distress}`);
});

test('GDAL opens a GeoJSON export, which ends with the period and is cut at the antimeridian', async () => {
  const page = await desk.open(`page=playback&period=${times.takeOff},${times.over}&at=0,180,12`);
  await soon(textOf(page, '.playback [role]')).toMatch(/^1 track/);
  const [file, text] = [`${desk.cluster.data}.geojson`, await exported(page, 'Export GeoJSON')];
  expect((JSON.parse(text) as FeatureCollection).features[0]?.properties?.time).toBeLessThanOrEqual(times.over);
  writeFileSync(file, text);
  const read = execFileSync('ogrinfo', ['-ro', '-al', file], { encoding: 'utf8' });
  expect(read).toContain(`identity (String) = ${PLANE.identity}`);
  expect(read).toMatch(/MULTILINESTRING \(\(179\.9.*,180(\.0)? [^,]*\),\(-180(\.0)? .*,-179\.9/);
});

test('an export of alerts has what was done since the period was loaded', async () => {
  const page = await desk.open(at(CALLER, times.calm));
  await soon(textOf(page, '.past-alerts')).toContain('Alerts: 1');
  const [call] = (await desk.cluster.read<AlertList>('/v1/alerts')).alerts;
  await desk.cluster.save(
    `/v1/alerts/${call?.alert}`,
    JSON.stringify({ action: 'acknowledge', version: call?.version }),
  );
  expect((JSON.parse(await exported(page, 'Export alerts')) as AlertList).alerts[0]?.acknowledged).toBeDefined();
});

test("a track's export claims no expiry on a new cluster, and says what it leaves out", async () => {
  const page = await desk.open(`${at(CALLER, times.calm)}&track=${await desk.trackOf(CALLER.identity)}`);
  await exported(page, "Export this track's observations");
  await soon(textOf(page, '.playback output')).toContain('another track');
  expect(await textOf(page, '.playback output')()).not.toContain('expired');
});

test('a ship that was renamed keeps its former name in earlier playback', async () => {
  await desk.cluster.save('/v1/names', JSON.stringify({ names: [{ identity: CALLER.identity, name: 'SECOND' }] }));
  const page = await desk.open(at(CALLER, times.calm));
  await soon(textOf(page, '.tracks tbody')).toContain('FIRST');
  await visit(page, at(CALLER, times.calm).replace(`,${times.end}&`, `,${Date.now()}&`));
  await soon(textOf(page, '.tracks tbody')).toContain('FIRST');
  expect(await exported(page, 'Export CSV')).toContain('FIRST');
});

test('a ship that was not there in the period is still named', async () => {
  const id = (
    await desk.cluster.read<History>(`/v1/history?identity=${CALLER.identity}&from=${times.start}&to=${times.end}`)
  ).tracks[0]?.track;
  const page = await desk.open(
    `page=playback&period=${times.start - 900_000},${times.start - 600_000}&at=30,20,12&track=${id}`,
  );
  await soon(textOf(page, '.details .state')).toBe('Not in this picture');
  await soon(textOf(page, '.details h2')).toMatch(/^\s*[A-Z]+/);
});

test('the controls stay while Follow loads the next stretch of water', async () => {
  const { track } =
    (await desk.cluster.read<History>(`/v1/history?identity=${PLANE.identity}&from=${times.start}&to=${times.end}`))
      .tracks[0] ?? {};
  const page = await desk.open(
    `${at({ lat: 0, lon: planeLon(times.start - times.takeOff) }, times.start)}&track=${track}`,
  );
  await click(page, 'Follow');
  await page.getByLabel('Time', { exact: true }).waitFor();
  await page.route('**/v1/history?*', () => undefined);
  await page.locator('.maplibregl-canvas').focus();
  await soon(async () => {
    await page.keyboard.press('-');
    return textOf(page, '.unloaded')();
  }).toBe('Not loaded');

  expect(await page.getByLabel('Time', { exact: true }).count()).toBe(1);
});
