/** One officer's shift on a real cluster. The tests run in order, on one page. */
import { readFileSync } from 'node:fs';
import type { Browser, Page } from 'playwright-core';
import { afterAll, afterEach, beforeAll, expect, test, vi } from 'vitest';
import { OUTLINES } from '../../src/picture/symbols';
import type { History } from '../../src/server/shapes';
import { launchBrowser } from '../rig/browser';
import { Cluster, NODES } from '../rig/cluster';
import { FERRY, FLEET_SIZE, FLEET_VIEW, HOSTILE_NAME, sail } from './fleet';
import { fixed, framed, message } from '../unit/wire';

vi.setConfig({ testTimeout: 120_000 });

const EMPTY_VIEW = 'at=38,25,12.5';

/** It reports once. */
const MOORED = { identity: 'mmsi:240000327', lat: 42, lon: 18 };

const cluster = new Cluster();
const pageErrors: string[] = [];
const hosts = new Set<string>();
let browser: Browser;
let page: Page;
let stopFleet: (() => void) | undefined;

const soon = <T>(read: () => T | Promise<T>) => expect.poll(read, { timeout: 60_000, interval: 100 });
const textOf = (selector: string) => () => page.locator(selector).first().innerText();
const fact = (name: string) => textOf(`[data-fact="${name}"]`);
const version = async () => Number(await fact('Version')());
const nodeInUse = async () => Number((await textOf('.link .node')()).replace('node ', ''));
const level = () => page.locator('.link').getAttribute('data-level');

const visit = (fragment: string) => page.evaluate((hash) => (location.hash = hash), fragment);

async function press(...keys: string[]): Promise<void> {
  for (const key of keys) await page.keyboard.press(key);
}

const click = (name: string) => page.getByRole('button', { name, exact: true }).click();

let seq = 0;
/** One report from each of some ships at rest. */
const report = (...ships: { identity: string; lat: number; lon: number }[]) =>
  cluster.save(
    '/v1/observations',
    ships
      .map((ship) =>
        JSON.stringify({ sensor: 'quay', seq: seq++, time: Date.now(), kind: 'vessel', speed_mps: 0, ...ship }),
      )
      .join('\n'),
  );

async function find(typed: string, identity: string): Promise<void> {
  await page.getByLabel('Search').fill(typed);
  await soon(textOf('[role=option]')).toContain(identity);
  await press('Enter');
  await soon(fact('Identity')).toBe(identity);
}

async function exported(button: string): Promise<string> {
  const [download] = await Promise.all([page.waitForEvent('download'), click(button)]);
  return readFileSync(await download.path(), 'utf8');
}

async function signOutAndIn(): Promise<void> {
  await click('Sign out');
  await page.getByLabel('Your token').fill(cluster.token);
  await press('Enter');
}

const lastSeconds = () => `page=playback&period=${Date.now() - 3000},${Date.now()}`;

/** Where the map itself has pixels of a colour, given as ABGR: their mean x. */
async function drawnX(colour: number): Promise<number> {
  const png = (await page.locator('.chart').screenshot()).toString('base64');
  return page.evaluate(
    async ([encoded, wanted]) => {
      const image = await createImageBitmap(new Blob([Uint8Array.from(atob(encoded), (each) => each.charCodeAt(0))]));
      const pen = new OffscreenCanvas(image.width, image.height).getContext('2d');
      pen?.drawImage(image, 0, 0);
      const pixels = new Uint32Array(pen?.getImageData(0, 0, image.width, image.height).data.buffer ?? []);
      const xs = [...pixels.keys()].filter((index) => pixels[index] === wanted).map((index) => index % image.width);
      return xs.reduce((sum, x) => sum + x, 0) / xs.length;
    },
    [png, colour] as const,
  );
}
const drawnDroneX = () => drawnX(0xffa82a9a);

beforeAll(async () => {
  browser = await launchBrowser();
  await cluster.start();
  stopFleet = await sail(cluster);
  page = await browser.newPage({ viewport: { width: 1280, height: 680 } });
  page.on('pageerror', (error) => pageErrors.push(error.message));
  page.on(
    'console',
    (message) => /Content Security|deck:|luma/.test(message.text()) && pageErrors.push(message.text()),
  );
  page.on('request', (request) => hosts.add(new URL(request.url()).hostname));
}, 600_000);

// A test that fails must not leave the next ones with no network.
afterEach(() => page.unrouteAll({ behavior: 'ignoreErrors' }), 60_000);

afterEach(() => cluster.forgetSensors(), 60_000);

afterAll(async () => {
  stopFleet?.();
  await cluster.stop();
  await browser.close();
}, 60_000);

test('a wrong token is refused, and a link signs in without leaving its token in the address', async () => {
  await page.goto(cluster.url(1));
  await page.getByLabel('Your token').fill('wrong');
  await press('Enter');
  await soon(textOf('.sign-in .problem')).toContain('token');

  await page.goto(`${cluster.url(1)}/#token=${cluster.token}&${FLEET_VIEW}`);
  await soon(level).toBe('live');
  expect(page.url()).not.toContain(cluster.token);
  await page.reload();
  await soon(level).toBe('live');
});

test('each object appears once, is drawn, and moves', async () => {
  await soon(textOf('.legend .count')).toBe(`${FLEET_SIZE} tracks`);
  await soon(drawnDroneX).toBeGreaterThan(0);
  const firstX = await drawnDroneX();
  await soon(drawnDroneX).toBeGreaterThan(firstX + 1);
});

test('a map of a whole coast takes a coarse view, and a harbor an exact one', async () => {
  for (const [view, coarse] of [
    ['at=39.1,23.21,9', 'true'],
    [FLEET_VIEW, 'false'],
  ] as const) {
    const opened = page.waitForResponse((reply) => reply.url().includes(`coarse=${coarse}`) && reply.ok());
    await visit(view);
    await opened;
    await soon(textOf('.legend .count')).toBe(`${FLEET_SIZE} tracks`);
  }
});

test("a sensor's markup stays text", async () => {
  await soon(textOf('.tags')).toContain(HOSTILE_NAME);
  await soon(textOf('.tracks')).toContain(HOSTILE_NAME);
  expect(await page.locator('main img').count()).toBe(0);
});

test('a filter narrows the map and the list, and is kept in the address', async () => {
  await page.getByLabel('Only vessels with no transponder').check();
  await soon(textOf('.legend .count')).toBe('1 track, 4 more filtered out');
  await soon(() => page.locator('.tracks tbody tr').count()).toBe(1);
  await soon(() => page.url()).toContain('no-transponder=on');
  await page.getByLabel('Only vessels with no transponder').uncheck();
});

test('the keyboard alone measures, and finds a vessel by its callsign', async () => {
  await press('r', 'Enter', 'ArrowRight');
  await soon(textOf('.reading')).toMatch(/^0\.57 NM .* 090°$/);
  await press('Escape', '/');
  await page.keyboard.type('svab');
  await soon(textOf('[role=option]')).toContain('ARGO');
  await press('Enter');
  await soon(fact('Identity')).toBe(FERRY);
  await soon(fact('Speed')).toMatch(/^19\.\d kn$/);
  await soon(textOf('.details table')).toContain('receiver');
});

test('Identify refuses a malformed MMSI, warns of one in use, takes a bare one, takes that back, and clears', async () => {
  await report({ identity: 'mmsi:240000009', lat: 41, lon: 20 });
  await find('240000009', 'mmsi:240000009');
  const enter = (text: string) =>
    page
      .getByLabel('MMSI or other')
      .fill(text)
      .then(() => press('Enter'));
  await click('Identify');
  await enter('mmsi:123');
  await soon(textOf('dialog')).toContain('nine digits');
  await enter(FERRY.toUpperCase());
  await soon(textOf('dialog')).toContain(`${FERRY} is in use by ARGO`);
  await enter('244 999 088');
  await soon(fact('Identity')).toBe('mmsi:244999088');
  await click('Identify');
  await enter('');
  await soon(fact('Identity')).toBe('mmsi:240000009');
  await click('Identify');
  await enter('');
  await soon(fact('Identity')).toBe('no transponder');
});

test('the health page shows nodes, shards, sensors and cells', async () => {
  await press('3');
  await soon(async () => (await textOf('[aria-label=Nodes]')()).match(/\bup\b/g)?.length).toBe(3);
  await soon(textOf('[aria-label=Sensors]')).toMatch(/radar[^]*receiver/);
  await soon(textOf('.legend .count')).toMatch(/^[1-9]\d* cells?$/);
  await press('1');
});

test('Enter straight after typing selects, Follow fetches a ship that is off the screen, and a label can be clicked', async () => {
  await press('Escape', '/');
  await page.keyboard.insertText('240000003');
  await press('Enter');
  await soon(fact('Identity')).toBe('mmsi:240000003');
  const id = await fact('Track')();
  await visit(`${EMPTY_VIEW}&track=${id}`);
  await soon(textOf('.legend .count')).toBe('0 tracks');
  await page.getByRole('button', { name: 'Follow' }).click();
  await soon(textOf('.tags')).toContain('240000003');

  await press('Escape');
  // Else the count could be of the place before, and the label still on its way.
  await visit(EMPTY_VIEW);
  await soon(textOf('.legend .count')).toBe('0 tracks');
  await visit(FLEET_VIEW);
  await soon(textOf('.legend .count')).toBe(`${FLEET_SIZE} tracks`);
  const { x = 0, y = 0, width = 0 } = (await page.locator('.label', { hasText: 'ARGO' }).boundingBox()) ?? {};
  await page.mouse.click(x + width / 2, y + 6);
  await soon(fact('Identity')).toBe(FERRY);
});

test('distress off the screen is raised until it is acknowledged, and a test transmission is not', async () => {
  const beacon = { sensor: 'beacons', time: Date.now(), lat: 45, lon: 10 };
  const lines = [
    { ...beacon, seq: 1, identity: 'mmsi:972000001' },
    { ...beacon, seq: 2, identity: 'mmsi:970000002', lat: 46, nav_status: 'beacon_test' },
  ];
  await cluster.save('/v1/observations', lines.map((line) => JSON.stringify(line)).join('\n'));
  await soon(textOf('.alarms [role=alert]')).toMatch(/man overboard\s+972000001/i);
  await page.getByRole('button', { name: 'Acknowledge' }).click();
  await soon(textOf('.alarms')).toContain('acknowledged by');
  await page.reload();
  await soon(textOf('.alarms')).toContain('972000001');
  expect(await page.locator('.alarms [role=alert]').count()).toBe(0);
  expect(await page.locator('.alarms li').count()).toBe(1);
});

test('the page outlives a frozen node and a killed one, and its track never goes backward', async () => {
  await soon(version).toBeGreaterThan(0);
  const versions = await page.evaluateHandle(() => {
    const seen: number[] = [];
    const note = () => seen.push(Number(document.querySelector('[data-fact=Version]')?.textContent));
    new MutationObserver(note).observe(document.body, { subtree: true, characterData: true, childList: true });
    return seen;
  });
  const survive = async (signal: 'SIGSTOP' | 'SIGKILL') => {
    const [node, before] = [await nodeInUse(), await version()];
    cluster.signal(node, signal);
    try {
      await soon(nodeInUse).not.toBe(node);
      await soon(version).toBeGreaterThan(before + 2);
      await soon(level).toBe('live');
    } finally {
      if (signal === 'SIGSTOP') cluster.signal(node, 'SIGCONT');
    }
    return node;
  };
  await survive('SIGSTOP');
  await soon(() => page.locator('.link .problem').count()).toBe(0);
  const killed = await survive('SIGKILL');

  expect(await page.locator('.share').getAttribute('href')).toContain(`${cluster.url(await nodeInUse())}/#`);

  const seen = await versions.jsonValue();
  expect(new Set(seen).size).toBeGreaterThan(4);
  expect(seen).toEqual(seen.toSorted((a, b) => a - b));

  const left = NODES.filter((node) => node !== killed);
  for (const node of left) cluster.signal(node, 'SIGSTOP');
  try {
    await soon(textOf('.warning')).toMatch(/picture frozen/i);
    await soon(textOf('.details .state')).toContain('Stale');
    const [banner, panel] = await Promise.all(
      ['.warning p', '.details'].map((each) => page.locator(each).boundingBox()),
    );
    expect(panel?.y).toBeGreaterThanOrEqual((banner?.y ?? 0) + (banner?.height ?? Infinity));
    await click('End');
    await page.route('**/v1/corrections', (route) => route.abort(), { times: 1 });
    await page.locator('dialog .danger').click();
    await soon(textOf('.corrected')).toContain('No node');
    await press('/');
    await page.keyboard.insertText('argo');
    await soon(textOf('#matches')).toContain('No node');
  } finally {
    for (const node of left) cluster.signal(node, 'SIGCONT');
  }
  await soon(level).toBe('live');
  await soon(textOf('.details .state')).toBe('Live');
  await soon(textOf('[role=option]')).toContain('ARGO');
  expect(await textOf('.corrected')()).toContain('Not confirmed');
  await press('Escape');

  // The page may have gone home to the node that served it, which later tests read from.
  if (killed === 1) {
    cluster.restart(1);
    await soon(async () => (await fetch(`${cluster.url(1)}/readyz`)).ok).toBe(true);
  }
});

test('a selected ship off the screen is stale while the picture is frozen, and one that has left says when it was heard', async () => {
  await visit(`${EMPTY_VIEW}&track=${await fact('Track')()}`);
  await soon(textOf('.legend .count')).toBe('0 tracks');
  await soon(textOf('.details .state')).toBe('Live');
  await page.route('**/v1/**', (route) => route.abort());
  await press('p');
  await soon(level).toBe('frozen');
  expect(await textOf('.details .state')()).toContain('Stale');
  await page.unrouteAll();
  // The tracker takes minutes to give a ship up.
  await page.route('**/v1/tracks/*', async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, json: { ...((await response.json()) as object), status: 'tentative' } });
  });
  await soon(textOf('.details .state')).toMatch(/^No longer shown: last heard \d+ s ago, at /);
  await page.unrouteAll({ behavior: 'wait' });
});

test('playback shows the past, and exports it with names as text', async () => {
  await visit(`page=playback&${FLEET_VIEW}`);
  await soon(textOf('.playback [role]')).toMatch(/^\d tracks/);
  await page.getByRole('button', { name: 'Play', exact: true }).click();
  await soon(textOf('.tags')).toContain('ARGO');

  const csv = await exported('Export CSV');
  expect(csv).toContain(`"vessel","${FERRY}","ARGO","SVAB7"`);
  expect(csv).toContain(`"'${HOSTILE_NAME}"`);
});

test('playback exports observations, loads the sea that the map moves to, and keeps its moment in links', async () => {
  const lines = (await exported('Export observations')).trim().split('\n');
  expect(lines.length).toBeGreaterThan(FLEET_SIZE);
  expect(lines.filter((line) => !line.includes('"seq"'))).toEqual([]);

  const momentMs = Math.floor(Date.now() / 1000) * 1000 - 8000;
  const clock = new Date(momentMs).toISOString().slice(11, 19);
  await visit(`page=playback&${EMPTY_VIEW}&period=${momentMs - 4000},${momentMs + 4000}&moment=${momentMs}`);
  await soon(textOf('.playback [role]')).toMatch(/^0 tracks/);
  for (let zoom = 11.5; zoom > 6; zoom--) {
    await page.getByRole('button', { name: 'Zoom out' }).click();
    await soon(() => page.url()).toContain(`,${zoom.toFixed(2)}&`);
  }
  await soon(textOf('.playback [role]')).toMatch(/^[1-9] tracks/);
  await soon(textOf('.playback time')).toContain(clock);
  await soon(() => page.url()).toContain(`moment=${momentMs}`);

  await press('Escape', '1');
  await soon(level).toBe('live');
  await press('2');
  await soon(() => Number(/period=(\d+)/.exec(page.url())?.[1])).toBeLessThan(momentMs - 60_000);
});

test('exports hold a ship that last reported before the period, and all of its observations', async () => {
  const mooredSeq = seq;
  await report(MOORED);
  const fromMs = Date.now() + 1000;
  await soon(async () => (await cluster.read<History>('/v1/history?from=0&to=0')).newest).toBeGreaterThan(
    fromMs + 3000,
  );
  await visit(`page=playback&period=${fromMs},${fromMs + 3000}&at=42,18,12`);
  await soon(textOf('.legend .count')).toBe('1 track');
  expect(await exported('Export CSV')).toContain(MOORED.identity);
  expect(JSON.parse(await exported('Export GeoJSON'))).toMatchObject({
    features: [{ geometry: { coordinates: [18, 42] } }],
  });
  await click('Export observations');
  await soon(textOf('.playback output')).toMatch(/^Nothing was saved. No observation/);

  await find('MMSI 240 000 327', MOORED.identity);
  expect(await level()).toBe('playback');
  expect(await exported("Export this track's observations")).toContain(`"seq":${mooredSeq},`);
  await soon(textOf('.playback output')).toMatch(/^Saved 1 observation, from/);
});

test('playback goes back to an earlier period, tries a failed load again, and outlasts a sign-out', async () => {
  await visit(`${lastSeconds()}&${FLEET_VIEW}`);
  await soon(textOf('.legend .count')).toBe(`${FLEET_SIZE} tracks`);
  const field = (agoMs: number) => new Date(Date.now() - agoMs).toISOString().slice(0, 19);
  const [from, to] = [field(20_000), field(12_000)];
  await page.getByLabel('From').fill(from.replace(/:00$/, ''));
  await page.locator('.playback .date').last().fill(to.replace(/:00$/, ''));
  await page.route('**/v1/history?*', (route) => route.abort());
  await click('Load');
  await soon(textOf('.playback [role=alert]')).toContain('Trying again');
  await page.unrouteAll();
  const shown = (await textOf('.playback time')()).slice(0, 19).replace(' ', 'T');
  expect([shown, from, to].sort()).toEqual([from, shown, to]);

  await signOutAndIn();
  expect(await exported('Export CSV')).toContain(FERRY);
  await soon(textOf('.legend .count')).toBe(`${FLEET_SIZE} tracks`);
});

test('playback draws and exports distress', async () => {
  await report({ identity: 'mmsi:970000003', lat: 44, lon: 9 });
  await visit(`page=playback&period=${Date.now() - 1000},${Date.now() + 60_000}&at=44,9,12&labels=off`);
  await soon(textOf('.legend .count')).toBe('1 track');
  await soon(() => page.locator('.tracks path').first().getAttribute('d')).toBe(OUTLINES.distress);
  expect(await exported('Export CSV')).toContain('"mmsi:970000003",,,"sart"');
});

test('alarms are counted and named in the title, and a double click takes one', async () => {
  await report(...[4, 5, 6, 7].map((each) => ({ identity: `mmsi:97000000${each}`, lat: 44, lon: 6 + each })));
  await soon(textOf('.alarm-count')).toBe('6 alerts, 5 not acknowledged');
  await soon(() => page.title()).toContain('5 DISTRESS');
  const posted: string[] = [];
  page.on('request', (request) => request.url().includes('/v1/alerts/') && posted.push(request.url()));
  // The list ignores a click on rows that have just moved.
  await page.waitForTimeout(1000);
  await page.getByRole('button', { name: 'Acknowledge' }).first().dblclick({ delay: 50 });
  await soon(textOf('.alarm-count')).toBe('6 alerts, 4 not acknowledged');
  expect(new Set(posted).size).toBe(1);
});

test('Merge is disarmed by Esc and a sign-out, and asks first', async () => {
  const [one, other] = ['mmsi:240000002', 'mmsi:240000003'];
  const count = textOf('.legend .count');
  await visit(FLEET_VIEW);
  await find(one, one);
  for (const disarm of [() => press('Escape'), signOutAndIn]) {
    await click('Merge');
    await disarm();
    await soon(textOf('.corrections')).toContain('Identify');
  }
  await click('Merge');
  await find(other, other);
  await page.getByRole('button', { name: 'into this' }).click();
  await soon(textOf('dialog')).toMatch(/NM .*apart[^]*different identities[^]*10 min/);
  await page.locator('dialog .danger').click();
  await visit(`${FLEET_VIEW}&track=${await fact('Track')()}`);
  await soon(count).toBe(`${FLEET_SIZE - 1} tracks`);
});

test('thinned and closed water is hatched and announced, until the overload is over', async () => {
  const corners = (west: number) =>
    [
      [39, west],
      [39, west + 0.1],
      [39.2, west + 0.1],
      [39.2, west],
    ]
      .flat()
      .flatMap((degrees) => fixed(4, Math.round(degrees * 1e7)));
  const areas = [5, 2, 1, ...corners(23.1), 2, ...corners(23.2)];
  // The picture below has no tracks. After a slow moment, those of the last one would count as lost in an outage.
  const emptied = page.waitForResponse((reply) => reply.url().includes('/v1/view?') && reply.ok());
  await visit(EMPTY_VIEW);
  await emptied;
  await soon(textOf('.legend .count')).toBe('0 tracks');
  await page.route('**/v1/view?*overload=true*', (route) =>
    route.fulfill({
      body: Buffer.concat([framed(message(1, Date.now(), [0, 0, ...areas])), framed(message(2, Date.now()))]),
    }),
  );
  await visit(`${FLEET_VIEW}&plots=on`);
  await soon(textOf('.warning')).toMatch(/objects are missing[^]*cross-hatching[^]*stripes/i);
  await soon(() => page.title()).toContain('OVERLOAD');
  await soon(() => drawnX(0xff77b8e1)).toBeGreaterThan(0);
  await page.unrouteAll();
  await soon(level).toBe('live');
});

test('on a phone the map is in view, and the list opens under it and closes', async () => {
  await page.setViewportSize({ width: 390, height: 780 });
  await page.reload();
  const map = () => page.locator('.chart').boundingBox();
  await soon(map).toMatchObject({ width: 390 });
  await click('List');
  await soon(textOf('.tracks')).toContain('on screen');
  expect(await map()).toMatchObject({ width: 390 });
  await click('List');
  await soon(() => page.locator('.side').count()).toBe(0);
});

test('the page raised no error and asked nothing of the internet', () => {
  expect(pageErrors).toEqual([]);
  expect([...hosts].filter((host) => host !== '127.0.0.1' && host !== '')).toEqual([]);
});
