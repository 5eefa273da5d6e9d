import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import type { Bbox } from '../../src/geo/mercator';
import { homesOf } from '../../src/picture/homes';
import { Link, type OpenView } from '../../src/picture/link';
import { explain, isBadToken, Refusal, turnsOf } from '../../src/server/request';
import { framed, message } from './wire';

type Health = 'well' | 'dead' | 'frozen' | 'waiting' | 'refusing' | 'slow' | 'full';

/** Nodes that send a frame every 250 ms while they are well. */
function watching(health: Record<string, Health>, box?: Bbox, origin = Object.keys(health)[0] ?? '') {
  const streams = new Set<string>();
  const open: OpenView = (node, query, signal) =>
    new Promise((resolve, reject) => {
      signal.addEventListener('abort', () => reject(signal.reason as Error));
      if (health[node] === 'dead') reject(new TypeError('Failed to fetch'));
      if (health[node] === 'refusing') reject(new Refusal(401, 'unknown token'));
      if (health[node] === 'full' && query.endsWith('if_room=true')) {
        reject(new Refusal(429, 'many views'));
        return;
      }
      if (health[node] !== 'well' && health[node] !== 'waiting' && health[node] !== 'full') return;
      const start = (stream: ReadableStreamDefaultController<Uint8Array>) => {
        const end = (reason: unknown) => {
          clearInterval(timer);
          streams.delete(`${node}?${query}`);
          stream.error(reason);
        };
        const send = () => {
          if (health[node] === 'dead') end(new TypeError('network error'));
          else if (health[node] === 'slow') stream.enqueue(framed(message(2, Date.now() - 3000)));
          else if (health[node] !== 'frozen')
            stream.enqueue(framed(message(health[node] === 'waiting' ? 0 : 2, Date.now())));
        };
        const timer = setInterval(send, 250);
        streams.add(`${node}?${query}`);
        signal.addEventListener('abort', () => end(signal.reason));
      };
      resolve(new ReadableStream({ start }));
    });
  const lagMs = (node: string) => Promise.resolve(health[node] === 'well' ? 50 : 1500);
  const heard: number[] = [];
  const failures: unknown[] = [];
  const listener = { onFrame: () => heard.push(Date.now()), onFailure: (error: unknown) => failures.push(error) };
  const link = new Link(origin, open, lagMs, listener, () => 0);
  link.setNodes(Object.keys(health).filter((node) => node !== 'proxy'));
  link.watch('here', box);
  const longestGapMs = () =>
    Math.max(...[...heard, Date.now()].map((time, index) => time - (heard[index - 1] ?? time)));
  return { link, streams, failures, longestGapMs };
}

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

test.each<Health>(['dead', 'frozen'])('when two of five nodes are %s, frames resume within 2 s', async (fault) => {
  const health: Record<string, Health> = { a: 'well', b: fault, c: 'well', d: 'well', e: 'well' };
  const { link, streams, longestGapMs } = watching(health);
  await vi.advanceTimersByTimeAsync(3000);
  health.a = fault;
  await vi.advanceTimersByTimeAsync(10_000);
  expect([link.node, ...streams]).toEqual(['c', 'c?here']);
  expect(longestGapMs()).toBeLessThan(2000);
});

test('a node whose picture falls behind is left for one that keeps up', async () => {
  const health: Record<string, Health> = { a: 'well', b: 'well' };
  const { streams } = watching(health);
  await vi.advanceTimersByTimeAsync(3000);
  health.a = 'slow';
  await vi.advanceTimersByTimeAsync(3000);
  expect([...streams]).toEqual(['b?here']);
});

test('but not for one that is behind too', async () => {
  const health: Record<string, Health> = { a: 'well', b: 'slow' };
  const { streams, failures } = watching(health);
  await vi.advanceTimersByTimeAsync(3000);
  health.a = 'slow';
  await vi.advanceTimersByTimeAsync(10_000);
  expect([[...streams], failures]).toEqual([['a?here'], []]);
});

test('a node that answers without a picture is left', async () => {
  const { link, failures } = watching({ a: 'waiting', b: 'well' });
  await vi.advanceTimersByTimeAsync(10_000);
  expect([link.node, ...failures.map(explain)]).toEqual(['b', 'The node has no picture to give.']);
});

test('after all nodes were down, any one that returns is found', async () => {
  const health: Record<string, Health> = { a: 'dead', b: 'frozen', c: 'dead' };
  const { streams } = watching(health);
  await vi.advanceTimersByTimeAsync(60_000);
  health.a = 'well';
  await vi.advanceTimersByTimeAsync(10_000);
  expect([...streams]).toEqual(['a?here']);
});

test('a new area replaces the stream without counting as a failure', async () => {
  const { link, streams, failures } = watching({ a: 'well', b: 'well' });
  await vi.advanceTimersByTimeAsync(1000);
  link.watch('there');
  await vi.advanceTimersByTimeAsync(5000);
  expect([[...streams], failures]).toEqual([['a?there'], []]);
});

test('localhost and 127.0.0.1 are one node', async () => {
  const health: Record<string, Health> = { 'http://localhost:1': 'dead', 'http://127.0.0.1:1': 'well', b: 'well' };
  const { link } = watching(health);
  await vi.advanceTimersByTimeAsync(1000);
  expect(link.node).toBe('b');
});

test('a refused token is told apart from an outage', async () => {
  const { failures } = watching({ a: 'dead', b: 'dead', c: 'refusing' });
  await vi.advanceTimersByTimeAsync(100);
  expect(failures.map(isBadToken)).toEqual([false, true]);
  expect(failures.map(explain)).toEqual(['No node can be reached.', 'Unknown token.']);
});

const PORT: Bbox = [23.1, 39.0, 23.3, 39.2];
const FIVE = ['a', 'b', 'c', 'd', 'e'];
const [FIRST = '', SECOND = '', THIRD = ''] = homesOf(PORT, FIVE);
const all = (state: Health) => Object.fromEntries(FIVE.map((node) => [node, state]));

test('the homes of an area are those that the Java client finds', () => {
  const nodes = [1, 2, 3, 4, 5, 6].map((node) => `https://127.0.0.1:840${node}`);
  const ports = (box: Bbox) =>
    homesOf(box, nodes)
      .map((node) => node.slice(-1))
      .join('');
  expect([ports(PORT), ports([-71, -34, -70, -33]), ports([0, 0, 50, 50])]).toEqual(['561', '126', '561']);
});

test('a view goes to the first home that has room, and to the next when that and another freeze', async () => {
  const health = { ...all('well'), [FIRST]: 'full' as Health };
  const { link, streams, failures, longestGapMs } = watching(health, PORT);
  await vi.advanceTimersByTimeAsync(3000);
  expect([[...streams], failures]).toEqual([[`${SECOND}?here&if_near=true&if_room=true`], []]);

  health[FIRST] = health[SECOND] = 'frozen';
  await vi.advanceTimersByTimeAsync(10_000);
  expect([link.node, streams.size]).toEqual([THIRD, 1]);
  expect(longestGapMs()).toBeLessThan(2000);
});

test('if no home has room, the node in use serves', async () => {
  const { streams, failures } = watching(all('full'), PORT);
  await vi.advanceTimersByTimeAsync(3000);
  expect([[...streams], failures]).toEqual([['a?here'], []]);
});

test('behind a balanced address, no home is asked', async () => {
  const { streams } = watching({ ...all('well'), proxy: 'well' }, PORT, 'proxy');
  await vi.advanceTimersByTimeAsync(3000);
  expect([...streams]).toEqual(['proxy?here']);
});

test('behind a balanced address, a view that ends is back at once though the nodes are out of reach', async () => {
  const health: Record<string, Health> = { ...all('frozen'), proxy: 'well' };
  const { longestGapMs } = watching(health, PORT, 'proxy');
  await vi.advanceTimersByTimeAsync(3000);
  health.proxy = 'dead';
  vi.advanceTimersByTime(250);
  health.proxy = 'well';
  await vi.advanceTimersByTimeAsync(3000);
  expect(longestGapMs()).toBeLessThanOrEqual(500);
});

test('a request asks each node once, and a balanced address at every other turn', () => {
  expect(turnsOf('b', ['a', 'b', 'c'])).toEqual(['b', 'a', 'c']);
  expect(turnsOf('proxy', ['a', 'b'])).toEqual(['proxy', 'proxy', 'a', 'proxy', 'b']);
});

test('homes that are out of reach hold up only the first view', async () => {
  const { link, streams } = watching({ ...all('frozen'), f: 'well' }, PORT, 'f');
  await vi.advanceTimersByTimeAsync(3000);
  link.watch('there', PORT);
  await vi.advanceTimersByTimeAsync(1);
  expect([...streams]).toEqual(['f?there']);
});
