/** One officer's shift on a real cluster. The tests run in order, on one page. */
import { readFileSync } from 'node:fs';
import type { Browser, Page } from 'playwright-core';
import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import { launchBrowser } from '../rig/browser';
import { Cluster, NODES } from '../rig/cluster';
import { FERRY, FLEET_SIZE, FLEET_VIEW, HOSTILE_NAME, sail } from './fleet';

vi.setConfig({ testTimeout: 120_000 });

const EMPTY_VIEW = 'at=38,25,12.5';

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

/** Where the map itself has pixels of a drone's colour: their mean x. */
async function drawnDroneX(): Promise<number> {
  const png = (await page.locator('.chart').screenshot()).toString('base64');
  return page.evaluate(async (encoded) => {
    const image = await createImageBitmap(new Blob([Uint8Array.from(atob(encoded), (each) => each.charCodeAt(0))]));
    const pen = new OffscreenCanvas(image.width, image.height).getContext('2d');
    pen?.drawImage(image, 0, 0);
    const pixels = new Uint32Array(pen?.getImageData(0, 0, image.width, image.height).data.buffer ?? []);
    const xs = [...pixels.keys()].filter((index) => pixels[index] === 0xffa82a9a).map((index) => index % image.width);
    return xs.reduce((sum, x) => sum + x, 0) / xs.length;
  }, png);
}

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

test('a supervisor clears an identity from the panel', async () => {
  const report = { sensor: 'stray', seq: 1, time: Date.now(), lat: 41, lon: 20, identity: 'mmsi:240000009' };
  await cluster.post('/v1/observations', JSON.stringify(report));
  await press('/');
  await page.keyboard.insertText('240000009');
  await soon(textOf('[role=option]')).toContain('240000009');
  await press('Enter');
  await soon(fact('Identity')).toBe(report.identity);
  page.once('dialog', (dialog) => void dialog.accept(''));
  await page.getByRole('button', { name: 'Identify' }).click();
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
  await cluster.post('/v1/observations', lines.map((line) => JSON.stringify(line)).join('\n'));
  await soon(textOf('.alarms [role=alert]')).toMatch(/man overboard\s+972000001/i);
  await page.getByRole('button', { name: 'Acknowledge' }).click();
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
    await press('/');
    await page.keyboard.insertText('argo');
    await soon(textOf('#matches')).toContain('No node');
  } finally {
    for (const node of left) cluster.signal(node, 'SIGCONT');
  }
  await soon(level).toBe('live');
  await soon(textOf('.details .state')).toBe('Live');
  await soon(textOf('[role=option]')).toContain('ARGO');
  await press('Escape');
});

test('playback shows the past, and exports it with names as text', async () => {
  await visit(`page=playback&${FLEET_VIEW}`);
  await soon(textOf('.playback [role]')).toMatch(/^\d tracks/);
  await page.getByRole('button', { name: 'Play', exact: true }).click();
  await soon(textOf('.tags')).toContain('ARGO');

  const download = page.waitForEvent('download');
  await page.getByRole('button', { name: 'Export CSV' }).click();
  const csv = readFileSync(await (await download).path(), 'utf8');
  expect(csv).toContain(`"vessel","${FERRY}","ARGO","SVAB7"`);
  expect(csv).toContain(`"'${HOSTILE_NAME}"`);
});

test('playback exports observations, loads the sea that the map moves to, and keeps its moment in links', async () => {
  const download = page.waitForEvent('download');
  await page.getByRole('button', { name: 'Export observations' }).click();
  const lines = readFileSync(await (await download).path(), 'utf8')
    .trim()
    .split('\n');
  expect(lines.length).toBeGreaterThan(FLEET_SIZE);
  expect(lines.filter((line) => !line.includes('"seq"'))).toEqual([]);

  const momentMs = Math.floor(Date.now() / 1000) * 1000 - 8000;
  const clock = new Date(momentMs).toISOString().slice(11, 19);
  await visit(`page=playback&${EMPTY_VIEW}&period=${momentMs - 4000},${momentMs + 4000}&moment=${momentMs}`);
  await soon(textOf('.playback [role]')).toMatch(/^0 tracks/);
  for (let zooms = 0; zooms < 9 && !/^[1-9]/.test(await textOf('.legend .count')()); zooms++) {
    await page.getByRole('button', { name: 'Zoom out' }).click();
    await page.waitForTimeout(600);
  }
  await soon(textOf('.playback [role]')).toMatch(/^[1-9] tracks/);
  await soon(textOf('.playback time')).toContain(clock);
  await soon(() => page.url()).toContain(`moment=${momentMs}`);

  await press('Escape', '1');
  await soon(level).toBe('live');
  await press('2');
  await soon(() => Number(/period=(\d+)/.exec(page.url())?.[1])).toBeLessThan(momentMs - 60_000);
});

test('the page raised no error and asked nothing of the internet', () => {
  expect(pageErrors).toEqual([]);
  expect([...hosts].filter((host) => host !== '127.0.0.1' && host !== '')).toEqual([]);
});
