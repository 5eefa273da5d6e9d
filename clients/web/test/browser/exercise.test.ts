/** An incident is replayed as an exercise, and kept out of the cluster that it came from. */
import { once } from 'node:events';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { text } from 'node:stream/consumers';
import { setTimeout as delay } from 'node:timers/promises';
import { beforeAll, expect, test } from 'vitest';
import { click, Desk, LAPTOP, levelOf, soon, textOf } from '../rig/desk';
import { circle, saveZones } from '../rig/zones';

const desk = new Desk(1);
const inFolder = (name: string) => join(desk.cluster.data, name);

async function outcomeOf(...command: string[]): Promise<string> {
  const child = desk.cluster.run(...command);
  const [said, [code]] = await Promise.all([text(child.stderr), once(child, 'exit') as Promise<[number]>]);
  return `${code}: ${said}`;
}

const feed = (file: string, ...options: string[]) =>
  outcomeOf('feed', '--data', desk.cluster.data, ...options, inFolder(file));

beforeAll(() => {
  process.env.XDG_STATE_HOME = inFolder('state');
  writeFileSync(inFolder('one.jsonl'), JSON.stringify({ sensor: 'old', seq: 1, time: 1e12, lat: 5, lon: 5 }));
});

test('a recording goes into an unused cluster, again too, but into one in service only by name', async () => {
  expect(await feed('one.jsonl')).toMatch(/^0/);
  expect(await feed('one.jsonl')).toMatch(/^0/);
  const plots = Array.from({ length: 6000 }, (_, seq) => ({
    sensor: 'old',
    seq,
    time: 1e12 + 10 * seq,
    lat: 5,
    lon: 5,
  }));
  writeFileSync(inFolder('long.jsonl'), plots.map((plot) => JSON.stringify(plot)).join('\n'));
  const stopped = desk.cluster.run('feed', '--data', desk.cluster.data, inFolder('long.jsonl'));
  for await (const line of createInterface(stopped.stderr)) if (line.includes('feed saved=')) break;
  // Its last reports stay unanswered.
  desk.cluster.signal(1, 'SIGSTOP');
  await delay(300);
  stopped.kill('SIGKILL');
  await once(stopped, 'exit');
  desk.cluster.signal(1, 'SIGCONT');
  const sinceMs = Date.now();
  await desk.keepReporting({ lat: 6, lon: 6 });
  await soon(Date.now).toBeGreaterThan(sinceMs + 3000);
  expect(await feed('one.jsonl')).toMatch(/^1: .*has real traffic.*--mix-with-real-traffic/);
  expect(await feed('long.jsonl')).toMatch(/^1: .*has real traffic/);
  expect(await feed('one.jsonl', '--mix-with-real-traffic')).toMatch(/^0/);
});

test("demo replays an incident with its names and zones, and says EXERCISE through a node's death", async () => {
  await saveZones(
    desk.cluster,
    circle('wreck', 39, 23, { name: 'Wreck', rules: [{ on: 'enter' }] }),
    circle('far', 9, 9, {}),
  );
  await desk.cluster.save('/v1/names', JSON.stringify({ names: [{ identity: 'mmsi:240000001', name: 'ARGO' }] }));
  const from = Date.now() - 25_000;
  const times = Array.from({ length: 25 }, (_, second) => from + 1000 * second);
  await desk.report(...times.map((time) => ({ identity: 'mmsi:240000001', lat: 39, lon: 23, time })));
  await desk.keepReporting({ identity: 'mmsi:240000001', lat: 39, lon: 23 });
  await desk.trackOf('mmsi:240000001');
  const headers = { Authorization: `Bearer ${desk.cluster.token}` };
  const zip = await fetch(`${desk.cluster.url(1)}/v1/incident?bbox=22,38,24,40&from=${from}&to=${Date.now()}`, {
    headers,
  });
  const bytes = Buffer.from(await zip.arrayBuffer());
  writeFileSync(inFolder('incident.zip'), bytes);
  writeFileSync(inFolder('cut.zip'), bytes.subarray(0, 500));
  expect(await outcomeOf('demo', inFolder('cut.zip'))).toMatch(/^1: .*not a whole zip file/);

  const demo = desk.cluster.run('demo', '--base-port', new URL(desk.cluster.url(4)).port, inFolder('incident.zip'));
  let said = '';
  demo.stderr.on('data', (more: Buffer) => (said += more.toString()));
  const [line] = (await once(createInterface(demo.stdout), 'line')) as [string];
  const page = await (await desk.profile(LAPTOP)).newPage();
  await page.goto(line.replace('Open the map: ', ''));
  await soon(textOf(page, '.alarms')).toMatch(/enter\s+ARGO.* in Wreck/i);
  process.kill(Number(readFileSync(`${/nodes in (\S+)/.exec(said)?.[1]}/node-1.pid`, 'utf8')), 'SIGKILL');
  await soon(textOf(page, '.link')).toMatch(/exercise\s+node [23]/i);

  expect(await levelOf(page)()).toBe('live');
  expect(await textOf(page, '.exercise')()).toContain('EXERCISE');
  expect(await page.title()).toMatch(/^EXERCISE/);
  await click(page, 'Areas');
  await soon(textOf(page, '.areas > ul')).toContain('Wreck');
}, 240_000);
