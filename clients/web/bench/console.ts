/** Measures the console on a real cluster in a storm. Arguments: minutes to watch, and observations a second. */
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Page } from 'playwright-core';
import { launchBrowser } from '../test/rig/browser';
import { Cluster, NODES } from '../test/rig/cluster';
import { scriptTimesDuring } from './script-time';

const [minutes = '1', rate = '400000'] = process.argv.slice(1);
const WARM_UP_MS = 40_000;
const SAMPLE_MS = 10_000;
const COAST = 'at=39.12,23.22,8.2';
const HARBOR = 'at=39.1,23.2,13';

const cluster = new Cluster();
const browser = await launchBrowser();
const report = (name: string, figure: string) => console.log(`${name}: ${figure}`);

/** When, by the wall clock, an element first has a text that matches. */
const shownAt = (page: Page, selector: string, pattern: string) =>
  page
    .waitForFunction(
      (wanted) =>
        new RegExp(wanted.pattern).test(document.querySelector(wanted.selector)?.textContent ?? '') && Date.now(),
      { selector, pattern },
      { polling: 10 },
    )
    .then(async (time) => Number(await time.jsonValue()));

async function openCoast(): Promise<{ page: Page; view: string }> {
  const page = await browser.newPage({ viewport: { width: 1600, height: 950 } });
  const asked = page.waitForRequest(/v1\/view/).then((request) => ({ view: request.url(), atMs: Date.now() }));
  const startMs = Date.now();
  await page.goto(`${cluster.url(1)}/#token=${cluster.token}&${COAST}`, { waitUntil: 'commit' });
  const shownMs = await shownAt(page, '.legend .count', '^[56]\\d,\\d+');
  const { view, atMs } = await asked;
  report('first picture', `${shownMs - startMs} ms from an empty cache, ${shownMs - atMs} ms from asking for it`);
  return { page, view };
}

async function megabytesPerSecond(view: string): Promise<string> {
  const { body } = await fetch(view, { headers: { Authorization: `Bearer ${cluster.token}` } });
  let bytes = 0;
  const counter = new WritableStream<Uint8Array>({ write: (chunk) => void (bytes += chunk.length) });
  const done = body?.pipeTo(counter, { signal: AbortSignal.timeout(2000 + SAMPLE_MS) }).catch(() => undefined);
  await sleep(2000);
  const firstBytes = bytes;
  await done;
  return ((bytes - firstBytes) / SAMPLE_MS / 1000).toFixed(2);
}

async function reportScript(name: string, page: Page, work: () => Promise<unknown>): Promise<void> {
  const times = await scriptTimesDuring(page, work);
  const at = (share: number) => times[Math.floor(share * (times.length - 1))]?.toFixed(1) ?? '';
  report(`script a frame, ${name}`, `p50 ${at(0.5)}, p99 ${at(0.99)}, max ${at(1)} ms, over ${times.length} frames`);
}

async function pan(page: Page): Promise<void> {
  await page.keyboard.press('m');
  for (let step = 0; step < 10; step++) {
    await page.keyboard.press(step % 2 === 0 ? 'ArrowLeft' : 'ArrowRight');
    await sleep(SAMPLE_MS / 10);
  }
}

async function pageMemoryMib(): Promise<number> {
  const session = await browser.newBrowserCDPSession();
  const { processInfo } = await session.send('SystemInfo.getProcessInfo');
  const kib = processInfo
    .filter(({ type }) => type === 'renderer' || type === 'GPU')
    .map(({ id }) => Number(/RssAnon:\s*(\d+)/.exec(readFileSync(`/proc/${id}/status`, 'utf8'))?.[1]));
  await session.detach();
  return Math.round(kib.reduce((sum, each) => sum + each) / 1024);
}

async function failOver(page: Page, signal: 'SIGSTOP' | 'SIGKILL'): Promise<number> {
  const node = Number((await page.locator('.link .node').innerText()).slice(-1));
  const moved = shownAt(page, '.link .node', `^node [^${node}]`);
  const startMs = Date.now();
  cluster.signal(node, signal);
  report(`on another node after ${signal}`, `${(await moved) - startMs} ms`);
  await sleep(SAMPLE_MS);
  return node;
}

async function freezeAll(page: Page, nodes: number[]): Promise<void> {
  const warned = shownAt(page, '.warning', 'Picture');
  const startMs = Date.now();
  for (const node of nodes) cluster.signal(node, 'SIGSTOP');
  report('warning after all nodes freeze', `${(await warned) - startMs} ms`);
  for (const node of nodes) cluster.signal(node, 'SIGCONT');
}

try {
  await cluster.start();
  cluster.run('simulate', '--data', cluster.data, '--objects', '60000', '--rate', rate);
  await sleep(WARM_UP_MS);
  const { page, view } = await openCoast();
  report('whole coast', `${await megabytesPerSecond(view)} MB/s`);
  await reportScript('whole coast', page, () => sleep(SAMPLE_MS));
  await reportScript('whole coast, panning', page, () => pan(page));
  const memory = [await pageMemoryMib()];
  for (let part = 0; part < 6; part++) memory.push(await sleep(Number(minutes) * 10_000).then(pageMemoryMib));
  report(`memory over ${minutes} min`, `${memory.join(', ')} MiB`);
  await page.evaluate((place) => (location.hash = place), HARBOR);
  await shownAt(page, '.legend .count', '^\\d,');
  await reportScript('harbor mouth', page, () => sleep(SAMPLE_MS));
  cluster.signal(await failOver(page, 'SIGSTOP'), 'SIGCONT');
  await sleep(2 * SAMPLE_MS);
  const killed = await failOver(page, 'SIGKILL');
  await freezeAll(
    page,
    NODES.filter((node) => node !== killed),
  );
} finally {
  await browser.close();
  await cluster.stop();
}
