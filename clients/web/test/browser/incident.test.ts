/** An inquiry: who was there, a hold, and a bundle that plays with no cluster. */
import { execFileSync } from 'node:child_process';
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { setTimeout as delay } from 'node:timers/promises';
import { afterAll, beforeAll, expect, test } from 'vitest';
import { covers, type Bbox } from '../../src/geo/mercator';
import type { AlertList } from '../../src/server/shapes';
import { click, Desk, soon, textOf } from '../rig/desk';

const folder = mkdtempSync(join(tmpdir(), 'harbor-watch-incident-'));
afterAll(() => rmSync(folder, { recursive: true, force: true }));
const desk = new Desk(1, '--set', `archive=file://${folder}/archive`);

const CALLER = { identity: 'mmsi:240000901', lat: 30, lon: 20 };
const NAME = '</SCRIPT><B>ÆGIR';
const times = { start: 0, end: 0 };

beforeAll(async () => {
  times.start = Date.now() - 5000;
  await desk.cluster.save('/v1/names', JSON.stringify({ names: [{ identity: CALLER.identity, name: NAME }] }));
  const geometry = {
    type: 'LineString',
    coordinates: [
      [19.99, 30],
      [20.01, 30],
    ],
  };
  const features = [{ type: 'Feature', id: 'cable', geometry, properties: { name: 'Cable', radius_m: 200 } }];
  await desk.cluster.save('/v1/zones', JSON.stringify({ type: 'FeatureCollection', features }));
  await desk.report({ ...CALLER, emergency: 'distress' });
  await desk.trackOf(CALLER.identity);
  const call = async () =>
    (await desk.cluster.read<AlertList>('/v1/alerts')).alerts.find(({ on }) => on === 'distress');
  while (!(await call())) await delay(100);
  await desk.cluster.save(
    `/v1/alerts/${(await call())?.alert}`,
    JSON.stringify({ action: 'note', note: 'Lifeboat <i>out' }),
  );
  const calls = [{ sensor: 'vhf', identity: 'mmsi:240000902', emergency: 'mentioned', text: 'MAYDAY, ON FIRE' }];
  await desk.cluster.save('/v1/calls', JSON.stringify({ calls }));
  const raft = { sensor: 'vhf', identity: 'mmsi:240000904', lat: 30.001, lon: 20, text: 'RAFT' };
  for (const emergency of ['distress', 'cancelled'])
    await desk.cluster.save('/v1/calls', JSON.stringify({ calls: [{ ...raft, emergency, time: Date.now() }] }));
  times.end = Date.now();
}, 120_000);

const playback = () => `page=playback&period=${times.start},${times.end}&at=30,20,12`;

test('one button saves a bundle, whose page plays with no network', async () => {
  const page = await desk.open(playback());
  const [download] = await Promise.all([page.waitForEvent('download'), click(page, 'Export incident')]);
  execFileSync('python3', ['-m', 'zipfile', '-e', await download.path(), folder]);
  execFileSync('sha256sum', ['--check', 'SHA256SUMS'], { cwd: folder });
  expect(readFileSync(join(folder, 'observations.jsonl'), 'utf8')).toContain(CALLER.identity);

  const player = await page.context().newPage();
  await page.close();
  await player.context().setOffline(true);
  await player.goto(`file://${folder}/play.html`);
  await soon(textOf(player, 'aside')).toContain('MAYDAY, ON FIRE');
  await click(player, 'Play 60×');
  await soon(() => player.locator('svg g:not(.call)').textContent()).toBe(`${NAME} DISTRESS`);
  await player.getByRole('button', { name: 'noted: Lifeboat <i>out' }).click();
  await soon(textOf(player, 'figcaption')).toContain('30°00.000′N 020°00.000′E');

  await click(player, 'Pause');
  await player.getByRole('button', { name: 'raised at 30°00.060′N 020°00.000′E: RAFT' }).click();
  await soon(() => player.locator('svg .call').allTextContents()).toEqual(['DISTRESS RAFT']);
  expect(await textOf(player, 'aside')()).toMatch(/240000904.*vhf heard that it was cancelled/);
});

test('the page names each kind of gap', async () => {
  const gaps = [{ from: times.start, to: times.end }];
  const html = readFileSync(join(folder, 'play.html'), 'utf8').replace(/(?<=text\/plain>)[^<]+/, (about) =>
    btoa(JSON.stringify({ ...(JSON.parse(atob(about)) as object), alert_gaps: gaps, observation_gaps: gaps })),
  );
  writeFileSync(join(folder, 'gaps.html'), html);
  const player = await desk.open(playback());
  await player.goto(`file://${folder}/gaps.html`);
  await soon(textOf(player, 'aside')).toMatch(/Alerts from .* may be missing.*Observations from/s);
});

test('distress holds its water, and a supervisor places and releases a hold', async () => {
  const page = await desk.open(playback());
  page.on('dialog', (dialog) => void dialog.accept('Inquiry <7>'));
  await click(page, 'Holds');
  await click(page, 'Hold this area and period');
  await soon(textOf(page, 'dialog')).toContain('Inquiry <7>');
  await page.getByText(`Distress ${CALLER.identity}`).waitFor({ timeout: 60_000 });
  await page.locator('dialog li', { hasText: 'Inquiry' }).getByRole('button', { name: 'Release' }).click();
  await soon(textOf(page, 'dialog')).not.toContain('Inquiry <7>');
});

test('in a new cluster, one hold covers a backlog of calls', async () => {
  const identity = 'mmsi:240000903';
  const calls = [2, 1].map((hours) => ({
    sensor: 'vhf',
    identity,
    emergency: 'distress',
    time: Date.now() - hours * 3_600_000,
    lat: 10 + hours / 10,
    lon: 20,
  }));
  await desk.cluster.save('/v1/calls', JSON.stringify({ calls }));
  const heights = async () =>
    (await desk.cluster.read<{ holds: { note?: string; bbox: number[] }[] }>('/v1/holds')).holds
      .filter(({ note }) => note === identity)
      .map(({ bbox }) => `${bbox[1]} to ${bbox[3]}`);
  await expect.poll(heights, { timeout: 40_000 }).toEqual(['10.01 to 10.29']);
});

test('a zone tells who was in it at a low speed, and plays that back', async () => {
  const page = await desk.open('at=30,20,12');
  await click(page, 'Areas');
  await click(page, 'Who was here?');
  await page.getByLabel('In the last').fill('0.009');
  await page.getByLabel('Slower than').fill('3');
  await page.locator('dialog').getByRole('button', { name: 'Search' }).click();
  await soon(textOf(page, 'dialog ul')).toContain(NAME);
  await click(page, 'Play back');
  await soon(textOf(page, '.playback')).toContain('1 track');
});

test('a hold is shown whole, and a double click exports it once', async () => {
  const bbox = [19.9, 29.9, 20.1, 30.1] as Bbox;
  await desk.cluster.send('PUT', '/v1/holds/wide', { bbox, from: times.start, to: times.end, note: 'Wide' });
  const page = await desk.open(playback());
  await click(page, 'Holds');
  const row = page.locator('dialog li', { hasText: 'Wide' });
  let question = '';
  page.once('dialog', (dialog) => ((question = dialog.message()), void dialog.dismiss()));
  await row.getByRole('button', { name: 'Release' }).click();
  expect.soft(question).toContain('Wide');
  await row.getByRole('button', { name: 'Show' }).click();
  const asked: URL[] = [];
  page.on('request', (request) => void asked.push(new URL(request.url())));
  await Promise.all([
    page.waitForEvent('download'),
    page.getByText('Export incident').evaluate((button: HTMLElement) => {
      button.click();
      button.click();
    }),
  ]);
  const boxes = asked
    .filter(({ pathname }) => pathname === '/v1/incident')
    .map(({ searchParams }) => searchParams.get('bbox')?.split(',').map(Number) as Bbox);
  expect(boxes.map((box) => covers(box, bbox))).toEqual([true]);
});

test('a past alert bears the name of its time', async () => {
  await desk.cluster.save('/v1/names', JSON.stringify({ names: [{ identity: CALLER.identity, name: 'SOLD' }] }));
  const page = await desk.open(playback());
  await soon(textOf(page, '.alarms')).toContain('SOLD');
  await soon(() => page.locator('.past-alerts').textContent()).toContain(NAME);
});
