/** A supervisor masks a radar's fixed echoes. */
import { expect, test } from 'vitest';
import { click, Desk, LAPTOP, soon, textOf } from '../rig/desk';
import { circle, saveZones } from '../rig/zones';

const desk = new Desk(3);

test('a mask that is unticked and ticked keeps its sensors, and the form names one that has not been heard', async () => {
  await saveZones(desk.cluster, circle('road', 41, 25, { name: 'Road', radius_m: 80, no_new_tracks: ['mole*'] }));
  await desk.keepReporting({ sensor: 'mole-1', lat: 41, lon: 25 });
  const page = await desk.open('at=41,25,13', await desk.profile(LAPTOP), 1);
  for (const name of ['Areas', 'Edit']) await click(page, name);
  const field = page.getByLabel('Only for these sensors');
  await field.fill('mole*, mloe-2');
  await soon(textOf(page, '.question')).toContain('No sensor called mloe-2 has been heard');

  await page.getByLabel('Radar mask').uncheck();
  await page.getByLabel('Radar mask').check();
  expect(await field.inputValue()).toBe('mole*, mloe-2');
  await click(page, 'Save');

  await soon(() => desk.cluster.read('/v1/zones/road')).toMatchObject({
    properties: { no_new_tracks: ['mole*', 'mloe-2'] },
  });
  expect(await desk.cluster.send('DELETE', '/v1/zones/road')).toBeLessThan(300);
});

test("masked echoes raise nothing through a node's death, while another sensor's and a transponder do", async () => {
  await saveZones(desk.cluster, circle('farm', 39, 23, { name: 'Farm', radius_m: 2000, rules: [{ on: 'enter' }] }));
  for (const no_new_tracks of ['yes', [], [7]])
    expect(await desk.cluster.send('PUT', '/v1/zones/slip', circle('slip', 0, 0, { no_new_tracks }))).toBe(400);
  const page = await desk.open('at=39,23,13', await desk.profile(LAPTOP), 1);
  for (const name of ['Areas', 'Edit']) await click(page, name);
  await page.getByLabel('Radar mask').check();
  await page.getByLabel('Only for these sensors').pressSequentially('pier, shore*');
  await click(page, 'Save');
  await soon(textOf(page, '.areas > ul')).toContain('radar mask, enter');
  expect(await textOf(page, '.corrected')()).toBe('');

  const turbines = Array.from({ length: 12 }, (_, each) => ({
    sensor: 'shore-1',
    lat: 39,
    lon: 22.988 + each / 500,
    err_m: 8,
  }));
  await desk.keepReporting(...turbines);
  await desk.keepReporting({ sensor: 'camera', lat: 39.005, lon: 23, err_m: 8 });
  await soon(textOf(page, '.alarm-count')).toMatch(/^1 alert,/);
  const { shards } = await desk.cluster.read<{ shards: { worker: number; tracks: number }[] }>('/v1/cluster');
  const worker = shards.toSorted((one, other) => other.tracks - one.tracks)[0]?.worker ?? NaN;
  desk.cluster.signal(worker, 'SIGKILL');
  // It takes as long to be confirmed as any turbine would.
  await desk.keepReporting({ sensor: 'camera', lat: 38.995, lon: 23, err_m: 8 });
  await desk.keepReporting({ sensor: 'shore-1', identity: 'mmsi:240000001', lat: 39.01, lon: 23 });

  await soon(textOf(page, '.alarm-count')).toMatch(/^3 alerts,/);
  await soon(textOf(page, '.legend .count')).toBe('3 tracks');
});
