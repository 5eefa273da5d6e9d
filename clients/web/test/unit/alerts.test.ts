import { afterEach, beforeEach, expect, onTestFinished, test, vi } from 'vitest';
import { Feed } from '../../src/alerts/feed';
import { List } from '../../src/alerts/list';
import { Refusal } from '../../src/server/request';
import type { Alert, AlertList } from '../../src/server/shapes';
import { kindText, statesOf, subjectText } from '../../src/ui/alert-words';

const alert = (id: string, version = 1, more: Partial<Alert> = {}): Alert => ({
  ...{ alert: id, version, on: 'distress', priority: 'emergency', raised: 0, active: true, notes: [], closed: false },
  ...more,
});
const idsOf = (list: List) => list.open().map((each) => `${each.alert}${each.version}`);

/** Nodes that say what the test tells them to. */
class Nodes {
  list: AlertList = { alerts: [], cursor: '0' };
  refusal?: Error;
  readonly asked: string[] = [];
  readonly feed = new Feed(['a', 'b', 'c'], (url, signal) => Promise.resolve().then(() => this.answer(url, signal)));
  private stream?: ReadableStreamDefaultController<Uint8Array>;

  constructor() {
    onTestFinished(() => this.feed.close());
  }

  async say(text: string | object[], thenWaitMs = 0): Promise<void> {
    await vi.advanceTimersByTimeAsync(0);
    const lines = typeof text === 'string' ? text : text.map((line) => `${JSON.stringify(line)}\n`).join('');
    this.stream?.enqueue(new TextEncoder().encode(lines));
    await vi.advanceTimersByTimeAsync(thenWaitMs);
  }

  async die(): Promise<void> {
    this.stream?.error(new TypeError());
    await vi.advanceTimersByTimeAsync(300);
  }

  private answer(url: string, signal: AbortSignal): Response {
    this.asked.push(url.replace('/v1/alerts', ''));
    if (!url.includes('stream')) return new Response(JSON.stringify(this.list));
    if (this.refusal) throw this.refusal;
    const start = (stream: ReadableStreamDefaultController<Uint8Array>) => {
      this.stream = stream;
      signal.addEventListener('abort', () => stream.error(signal.reason));
    };
    return new Response(new ReadableStream({ start }));
  }
}

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

test('what waits for an officer comes first, by priority and then by age', () => {
  const list = new List();
  list.take([
    alert('a', 1, { acknowledged: { by: 'north', time: 1 } }),
    alert('b', 1, { priority: 'warning' }),
    alert('c', 1, { raised: 2 }),
    alert('d', 1, { raised: 1 }),
  ]);
  expect(idsOf(list)).toEqual(['d1', 'c1', 'b1', 'a1']);
});

test('no older version replaces a newer or opens a closed alert, and only a whole list drops one', () => {
  const list = new List();
  list.take([alert('a', 3), alert('b', 2, { closed: true }), alert('c')]);
  list.takeList({ cursor: '', alerts: [], last_known: [alert('a', 2), alert('b'), alert('d')], missing_shards: [1] });
  expect(idsOf(list)).toEqual(['a3', 'c1', 'd1']);
  list.takeList({ cursor: '', alerts: [alert('a', 2)], missing_shards: [] });
  expect(idsOf(list)).toEqual(['a3']);
});

test('a dead node and a frozen one are left, and the next goes on from the last cursor', async () => {
  const nodes = new Nodes();
  await nodes.say([alert('a'), { cursor: '1' }, alert('b')]);
  await nodes.say('{"alert":"cut sh');
  await nodes.die();
  await vi.advanceTimersByTimeAsync(3000);
  await nodes.say([alert('b'), alert('a', 2), { cursor: '2' }]);
  expect(nodes.asked).toEqual(['a', 'a/stream?after=0', 'b/stream?after=1', 'c/stream?after=1']);
  expect(idsOf(nodes.feed.list)).toEqual(['a2', 'b1']);
  expect(await nodes.feed.next(NaN, 0)).toMatchObject({ unvouchedMs: 0, problem: '' });
});

test('after a cursor has expired, the list is read again', async () => {
  const nodes = new Nodes();
  await nodes.say([alert('a'), { cursor: '1' }]);
  [nodes.refusal, nodes.list] = [new Refusal(410, 'too old'), { alerts: [alert('b')], cursor: '9' }];
  await nodes.die();
  nodes.refusal = undefined;
  await vi.advanceTimersByTimeAsync(300);
  expect(nodes.asked.at(-1)).toContain('after=9');
  expect(idsOf(nodes.feed.list)).toEqual(['b1']);
});

test('a list that lacks a shard is not vouched for, is sought on another node, and is read again once it is whole', async () => {
  const nodes = new Nodes();
  nodes.list = { alerts: [], last_known: [alert('a')], cursor: '0', missing_shards: [4] };
  for (let second = 0; second < 7; second++) await nodes.say([{ cursor: '0', missing_shards: [4] }], 1000);
  expect(await nodes.feed.next(NaN, 0)).toMatchObject({ unvouchedMs: 7000, problem: '', alerts: [{ alert: 'a' }] });
  expect(nodes.asked.at(-1)).toBe('b/stream?after=0');

  nodes.list = { alerts: [], cursor: '5' };
  await nodes.say([{ cursor: '1' }], 100);
  expect(await nodes.feed.next(NaN, 0)).toMatchObject({ unvouchedMs: 100, alerts: [] });
});

test.each<[Partial<Alert>, string]>([
  [{ emergency: 'man_overboard', identity: 'mmsi:972000001', name: 'ARGO' }, 'man overboard|ARGO (972000001)'],
  [{ sensor: 'vhf' }, 'mentions distress|heard by vhf'],
  [{ emergency: 'sart', track: '1234567890', active: false }, 'sart|#4567890|cancelled'],
  [{ emergency: 'sart', active: false, lost: true }, 'sart|unknown caller|track lost'],
  [{ emergency: 'sart', stale: true, doubt: 'slow clock' }, 'sart|unknown caller|no longer heard|in doubt: slow clock'],
  [{ emergency: 'distress', sensor: 'dsc', count: 1200 }, 'distress|1,200 more calls from dsc'],
])('%j reads as %j', (fields, words) => {
  const each = alert('a', 1, fields);
  expect([kindText(each), subjectText(each), ...statesOf(each)].join('|')).toBe(words);
});
