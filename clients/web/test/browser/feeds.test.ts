/** Real feeds, some of them broken, as the Health page and the alerts show them. */
import { once } from 'node:events';
import { createServer, type AddressInfo } from 'node:net';
import { join } from 'node:path';
import { expect, onTestFinished, test } from 'vitest';
import type { AlertList } from '../../src/server/shapes';
import { Desk, LAPTOP, soon, textOf } from '../rig/desk';

const desk = new Desk(3);
const SOUND = '!AIVDM,1,1,,A,15MgK45P3@G?fl0E`JbR0OwT0@MS,0*4E\r\n';

/** It sends one line again and again. With none, it takes no connection. */
async function receiver(line?: string): Promise<string> {
  const server = createServer((socket) => {
    const timer = setInterval(() => socket.write(line ?? ''), 300);
    socket.on('error', () => clearInterval(timer)).unref();
    onTestFinished(() => clearInterval(timer));
  });
  await once(server.listen(0, '127.0.0.1').unref(), 'listening');
  const { port } = server.address() as AddressInfo;
  if (line === undefined) server.close();
  return `tcp://127.0.0.1:${port}`;
}

const feed = (name: string, ...sources: string[]) =>
  desk.cluster.run(
    'feed',
    '--data',
    desk.cluster.data,
    '--spool',
    join(desk.cluster.data, name),
    '--name',
    name,
    ...sources,
  );

test('each failing source and missing feed is shown and has one alert, though the node that judged them dies', async () => {
  const [good, garbled, absent] = [
    await receiver(SOUND),
    await receiver(SOUND.replace('*4E', '*00')),
    await receiver(),
  ];
  feed('cape', good, garbled, absent);
  const doomed = feed('pier', good);
  const page = await desk.open('page=health', await desk.profile(LAPTOP), 2);
  const rowOf = (text: string) => async () =>
    (await page.locator('.health tr', { hasText: text }).allInnerTexts()).join();
  await soon(rowOf(garbled)).toContain('undecodable');
  await soon(rowOf(absent)).toContain('disconnected');
  await soon(rowOf('/pier')).toContain('running');
  await soon(rowOf(good)).toContain('well');

  doomed.kill('SIGKILL');
  desk.cluster.signal(1, 'SIGKILL');

  await soon(rowOf('/pier')).toContain('missing');
  await expect.poll(textOf(page, '.alarms'), { timeout: 90_000 }).toContain('/pier is failing');
  const headers = { Authorization: `Bearer ${desk.cluster.token}` };
  const get = (path: string) => fetch(desk.cluster.url(3) + path, { headers });
  const { alerts } = (await (await get('/v1/alerts')).json()) as AlertList;
  const names = [`cape ${garbled}`, `cape ${absent}`, 'pier'].map((name) => `feed:founding admin/${name}`);
  expect(alerts.map(({ sensor }) => sensor).toSorted()).toEqual(names.toSorted());
  expect(await (await get('/metrics')).text()).toMatch(/harborwatch_feed_missing\{feed="[^"]*pier"\} 1/);

  const order = JSON.stringify({ sensor: 'feed:founding admin/pier', action: 'forget' });
  await desk.cluster.save('/v1/sensors', order);
  await soon(textOf(page, '.alarms')).toMatch(/pier is failing\s+no longer active/);
  expect(await desk.cluster.post('/v1/feeds', '{"feed":"a b","sources":[]}')).toBe(false);
}, 240_000);
