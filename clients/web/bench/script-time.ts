import type { Page } from 'playwright-core';

const FRAME_US = 1e6 / 60;
const SCRIPT_EVENTS = ['FunctionCall', 'RunMicrotasks', 'HandlePostMessage'];

interface TraceEvent {
  name: string;
  pid: number;
  tid: number;
  ts: number;
  dur?: number;
}

/** Milliseconds of script on the page's own thread in each sixtieth of a second that had any, sorted. */
export async function scriptTimesDuring(page: Page, work: () => Promise<unknown>): Promise<number[]> {
  const browser = page.context().browser();
  await browser?.startTracing(page, { categories: ['devtools.timeline', 'v8.execute'] });
  await work();
  const { traceEvents } = JSON.parse(String(await browser?.stopTracing())) as { traceEvents: TraceEvent[] };
  const main = traceEvents.find(({ name }) => name === 'FireAnimationFrame');
  const scripts = traceEvents.filter(
    ({ name, pid, tid }) => pid === main?.pid && tid === main.tid && SCRIPT_EVENTS.includes(name),
  );
  const byFrame = new Map<number, number>();
  let countedUntil = 0;
  for (const { ts, dur = 0 } of scripts.sort((a, b) => a.ts - b.ts)) {
    const frame = Math.floor(ts / FRAME_US);
    byFrame.set(frame, (byFrame.get(frame) ?? 0) + Math.max(0, ts + dur - Math.max(ts, countedUntil)) / 1000);
    countedUntil = Math.max(countedUntil, ts + dur);
  }
  return [...byFrame.values()].sort((a, b) => a - b);
}
