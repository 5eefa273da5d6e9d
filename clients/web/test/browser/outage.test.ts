/** Five nodes, so that one shard can be lost while the others go on. */
import { expect, test } from 'vitest';
import type { Cluster } from '../../src/server/shapes';
import { click, Desk, exported, levelOf, soon, textOf, withoutHomes } from '../rig/desk';
import { Tunnel } from '../rig/tunnel';

const desk = new Desk(5, '--set', 'copies=3');
const portOf = (node: number) => Number(new URL(desk.cluster.url(node)).port);

test('six windows all raise an alarm, on the node that served them and on another', async () => {
  const tunnel = new Tunnel();
  const profile = await desk.profile({ ...(await tunnel.start()), viewport: { width: 720, height: 300 } });
  tunnel.allow((port) => port === portOf(1));
  const windows = [];
  for (let count = 0; count < 6; count++) windows.push(await desk.open('at=39,23,12', profile));
  for (const node of [1, 2]) {
    for (const page of windows) await soon(textOf(page, '.link .node')).toBe('node 1');
    tunnel.allow((port) => port === portOf(node));
    for (const page of windows) await soon(textOf(page, '.link .node')).toBe(`node ${node}`);
    await desk.report({ identity: `mmsi:97200060${node}`, lat: 50, lon: node });
    for (const page of windows) await soon(textOf(page, '.alarms [role=alert]')).toContain(`97200060${node}`);
  }
});

test('the pages of one area meet on one node, whichever served them', async () => {
  const pages = [await desk.open('at=-33,-71,12', undefined, 2), await desk.open('at=-33.4,-71.3,11', undefined, 4)];
  const nodes = async () => new Set(await Promise.all(pages.map((page) => textOf(page, '.link .node')()))).size;
  await soon(nodes).toBe(1);
  for (const page of pages) await soon(levelOf(page)).toBe('live');
});

test('an export goes on to another node when its own fails', async () => {
  await desk.keepReporting({ identity: 'mmsi:240000610', lat: 39, lon: 23 });
  await desk.trackOf('mmsi:240000610');
  const page = await desk.open('page=playback&at=39,23,12', await withoutHomes(await desk.profile()));
  await soon(textOf(page, '.playback [role]')).toMatch(/^1 track/);
  await page.route(/\/v1\/(exports|observations)/, (route) =>
    route.request().url().startsWith(desk.cluster.url(1)) ? route.abort() : route.continue(),
  );
  expect(await exported(page, 'Export observations')).toContain('240000610');
});

test('with a shard missing, the bar says so and still raises the alarms of the others', async () => {
  const page = await desk.open('at=39,23,12', await withoutHomes(await desk.profile()));
  await soon(levelOf(page)).toBe('live');
  const { shards, controller } = await desk.cluster.read<Cluster & { controller: { replicas: number[] } }>(
    '/v1/cluster',
  );
  // The page's node and a majority of the controller stay.
  const others = [2, 3, 4, 5];
  const pairs = others
    .flatMap((one) => others.filter((other) => other > one).map((other) => [one, other]))
    .filter(
      (pair) => controller.replicas.filter((node) => pair.includes(node)).length < controller.replicas.length / 2,
    );
  const [lost = []] = shards.flatMap(({ replicas }) =>
    pairs.filter((pair) => pair.every((node) => replicas.includes(node))),
  );
  for (const node of lost) desk.cluster.signal(node, 'SIGKILL');
  await soon(textOf(page, '.unheard')).toMatch(/may be missed.*part of the cluster/);

  // Some of these lie in the water of shards that still work.
  const beacons = Array.from({ length: 12 }, (_, each) => ({
    identity: `mmsi:${970000620 + each}`,
    lat: 5 * each,
    lon: 9 * each,
  }));
  for (const beacon of beacons) desk.keepTrying(beacon);
  await soon(textOf(page, '.alarms [role=alert]')).toMatch(/9700006[23]/);

  await click(page, 'health');
  await soon(textOf(page, '[aria-label=Shards] tbody tr:has-text("none")')).toMatch(/–\s+–\s+⚠ –$/);
  await page.route('**/v1/sensors', (route) => {
    const sensor = { sensor: 'quay', rate: 0, silent_ms: 40_000, refused: {}, faults: ['silent'], muted: false };
    return route.fulfill({ json: { time: Date.now(), missing_nodes: [], sensors: [sensor] } });
  });
  await soon(textOf(page, '[aria-label=Sensors]')).toContain('unknown; last counted 40 s ago');
});
