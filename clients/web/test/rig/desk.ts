/** A cluster and a browser for one file of tests. Each test opens pages of its own, and has a sea of its own. */
import { readFileSync } from 'node:fs';
import type { Browser, BrowserContext, Locator, Page } from 'playwright-core';
import { afterAll, afterEach, beforeAll, expect, vi } from 'vitest';
import { launchBrowser } from './browser';
import { Cluster } from './cluster';

export const soon = <T>(read: () => T | Promise<T>) => expect.poll(read, { timeout: 45_000, interval: 100 });

/** Without waiting for it to appear, so that absence can be tested too. */
export const textOf = (page: Page, selector: string) => async () =>
  (await page.locator(selector).allInnerTexts()).join('\n');

export const click = (page: Page, name: string) => page.getByRole('button', { name, exact: true }).click();

export const visit = (page: Page, fragment: string) => page.evaluate((hash) => (location.hash = hash), fragment);

export const levelOf = (page: Page) => () => page.locator('.link').getAttribute('data-level');

export async function signIn(page: Page, token: string): Promise<void> {
  await page.getByLabel('Your token').fill(token);
  await page.keyboard.press('Enter');
}

export async function exported(page: Page, button: string): Promise<string> {
  const [download] = await Promise.all([page.waitForEvent('download'), click(page, button)]);
  return readFileSync(await download.path(), 'utf8');
}

export const LAPTOP = { viewport: { width: 1280, height: 800 } };

/** Whether all of an element can be seen without scrolling anything. */
export const isInSight = (element: Locator) => () =>
  element.evaluate(
    (each) =>
      new Promise((resolve) =>
        new IntersectionObserver(([entry]) => resolve((entry?.intersectionRatio ?? 0) > 0.95)).observe(each),
      ),
  );

export const overflowOf = (page: Page, selector: string) =>
  page.locator(selector).evaluate((panel) => panel.scrollWidth - panel.clientWidth);

/** Its pages stay on the node that served them until that fails, for a test that hurts or counts on that node. */
export async function withoutHomes(profile: BrowserContext): Promise<BrowserContext> {
  await profile.route(/if_room=true/, (route) => route.abort());
  return profile;
}

export class Desk {
  readonly cluster: Cluster;
  private browser?: Browser;
  private seq = 0;
  private readonly timers: ReturnType<typeof setInterval>[] = [];

  constructor(nodes: number, ...options: string[]) {
    this.cluster = new Cluster(nodes, options);
    vi.setConfig({ testTimeout: 120_000 });
    beforeAll(async () => {
      this.browser = await launchBrowser();
      await this.cluster.start();
    }, 600_000);
    afterEach(async () => {
      this.timers.splice(0).forEach(clearInterval);
      for (const profile of this.browser?.contexts() ?? []) await profile.close();
      await this.cluster.forgetSensors();
    }, 60_000);
    afterAll(async () => {
      await this.cluster.stop();
      await this.browser?.close();
    }, 60_000);
  }

  /** Its windows share their connections, as those of one officer do. */
  async profile(options: Parameters<Browser['newContext']>[0] = {}): Promise<BrowserContext> {
    if (!this.browser) throw new Error('The browser has not started.');
    return this.browser.newContext({ viewport: { width: 1000, height: 620 }, ...options });
  }

  /** Signs in, and waits for the first picture. */
  async open(fragment: string, profile?: BrowserContext, node = 1, token = this.cluster.token): Promise<Page> {
    const page = await (profile ?? (await this.profile())).newPage();
    await page.goto(`${this.cluster.url(node)}/#token=${token}&${fragment}`);
    await page.locator('.link time').waitFor({ timeout: 60_000 });
    return page;
  }

  /** One report from each of some ships, at rest unless they say otherwise. */
  report(...ships: object[]): Promise<void> {
    return this.cluster.save('/v1/observations', this.lines(ships));
  }

  /** Reports them twice a second, until the test ends or the function returned is called. */
  async keepReporting(...ships: object[]): Promise<() => void> {
    await this.report(...ships);
    return this.keepTrying(...ships);
  }

  /** The same, for reports that may never be saved. */
  keepTrying(...ships: object[]): () => void {
    const timer = setInterval(() => void this.cluster.post('/v1/observations', this.lines(ships)), 500);
    this.timers.push(timer);
    return () => clearInterval(timer);
  }

  /** The id of the live track with an identity, once there is one. */
  async trackOf(identity: string): Promise<string> {
    const find = async () => {
      const { tracks } = await this.cluster.read<{ tracks: { track: string; status: string }[] }>(
        `/v1/search?q=${identity}`,
      );
      const live = tracks.find(({ status }) => status === 'live');
      if (!live) throw new Error(`${identity} has no live track.`);
      return live.track;
    };
    return vi.waitFor(find, { timeout: 45_000, interval: 100 });
  }

  private lines(ships: object[]): string {
    const common = { sensor: 'quay', time: Date.now(), kind: 'vessel', speed_mps: 0 };
    return ships.map((ship) => JSON.stringify({ ...common, seq: this.seq++, ...ship })).join('\n');
  }
}
