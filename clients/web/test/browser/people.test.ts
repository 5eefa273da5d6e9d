/** Sign-in at a real provider, and a partner's area, on three nodes. */
import { setTimeout as delay } from 'node:timers/promises';
import type { BrowserContext, Page } from 'playwright-core';
import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import { NODES } from '../rig/cluster';
import { click, Desk, LAPTOP, levelOf, soon, textOf, withoutHomes } from '../rig/desk';
import { CLIENT, Keycloak, PASSWORD } from '../rig/keycloak';

const desk = new Desk(3);
const provider = new Keycloak();
const INSIDE = { identity: 'mmsi:240000701', lat: 39, lon: 23.0099 };
const OUTSIDE = { identity: 'mmsi:240000702', lat: 39.005, lon: 23.0101 };

const tokenOf = (page: Page) => page.evaluate(() => sessionStorage.getItem('harbor-watch-token') ?? '');
const markOf = async (page: Page) =>
  (await page.context().cookies()).find((cookie) => cookie.name === 'harbor-watch-browser')?.value;
const send = (token: string, path: string, method = 'GET', body?: object, signal?: AbortSignal) =>
  fetch(desk.cluster.url(1) + path, {
    method,
    signal,
    headers: { Authorization: `Bearer ${token}` },
    body: JSON.stringify(body),
  });
const statusOf = (token: string, path: string, method?: string, body?: object) => async () =>
  (await send(token, path, method, body)).status;

async function signInAs(name: string, node = 1, profile?: BrowserContext): Promise<Page> {
  const page = await (profile ?? (await desk.profile(LAPTOP))).newPage();
  page.setDefaultTimeout(90_000);
  await page.goto(`${desk.cluster.url(node)}/#at=39,23,12`);
  const mark = await markOf(page);
  await page.context().clearCookies();
  // An open tab puts the browser's mark back. It may be busy drawing, and a sign-in before that would be another browser's.
  await soon(() => markOf(page)).toBe(mark);
  return enterWithCookies(name, page);
}

async function enterAs(name: string, page: Page): Promise<Page> {
  // The provider has another form for someone whom it remembers.
  await page.context().clearCookies();
  return enterWithCookies(name, page);
}

async function enterWithCookies(name: string, page: Page): Promise<Page> {
  await click(page, 'Sign in at 127.0.0.1');
  await page.locator('#password').fill(PASSWORD);
  if (await page.locator('#username').isVisible()) await page.locator('#username').fill(name);
  await page.locator('#kc-login').click();
  await page.locator('.top').waitFor();
  return page;
}

beforeAll(async () => {
  await provider.start(
    Number(new URL(desk.cluster.url(8)).port),
    NODES.map((node) => `${desk.cluster.url(node)}/`),
    { watcher: ['north'], relief: ['north'], visitor: ['canteen'], neighbour: ['customs'], mate: ['south'] },
  );
  await nameProvider('officer');
}, 600_000);

async function nameProvider(roleOfSouth: string): Promise<void> {
  const groups = [
    { group: 'south', role: roleOfSouth },
    { group: 'north', role: 'officer', sectors: ['North'] },
    { group: 'customs', role: 'partner', area: '22.9,38.9,23.01,39.1' },
  ];
  const setting = { issuer: provider.issuer, ...CLIENT, check_every_s: 2, groups };
  const name = statusOf(desk.cluster.token, '/v1/sign-in/provider', 'PUT', setting);
  await vi.waitUntil(async () => (await name()) === 200, { timeout: 60_000, interval: 500 });
}

afterAll(() => provider.stop(), 60_000);

test("a person's groups give a role and sectors, and signing out ends the session", async () => {
  await soon(textOf(await signInAs('visitor'), '.sign-in .problem')).toBe('None of your groups has a role here.');

  const page = await signInAs('relief');
  await soon(levelOf(page)).toBe('live');
  expect(page.url()).toMatch(/\/#.*at=39/);
  const token = await tokenOf(page);
  expect(await (await send(token, '/v1/whoami')).json()).toMatchObject({ name: 'relief', role: 'officer' });
  for (const [sector, status] of Object.entries({ North: 200, South: 409 })) {
    await desk.cluster.post(`/v1/sectors/${sector}`, '{"corners":[[1,1],[2,1],[2,2]]}');
    await soon(statusOf(token, `/v1/sectors/${sector}/holder`, 'POST', { action: 'take' })).toBe(status);
  }
  await click(page, 'Sign out');
  await soon(statusOf(token, '/v1/tracks')).toBe(401);
});

async function onWatch(node = 1, profile?: BrowserContext): Promise<Page> {
  const page = await signInAs('relief', node, profile);
  await soon(levelOf(page)).toBe('live');
  return page;
}

test('a sign-out that cannot reach the cluster says so, and is made later, also after a reload', async () => {
  const page = await onWatch();
  const token = await tokenOf(page);
  // Playwright's own routes now and then let a request through as its page is reloaded.
  const cutOff = () => {
    const usual = fetch;
    window.fetch = (url, init) =>
      typeof url === 'string' && url.endsWith('/v1/session') && !sessionStorage.getItem('is-mended')
        ? Promise.reject(new TypeError('Failed to fetch'))
        : usual(url, init);
  };
  await page.addInitScript(cutOff);
  await page.evaluate(cutOff);
  await click(page, 'Sign out');
  await page.reload();

  await soon(textOf(page, '.sign-in')).toContain('not yet confirmed the sign-out');
  await soon(statusOf(token, '/v1/tracks')).toBe(200);
  await page.evaluate(() => sessionStorage.setItem('is-mended', 'yes'));
  await soon(statusOf(token, '/v1/tracks')).toBe(401);
  await soon(textOf(page, '.sign-in')).not.toContain('not yet confirmed');
});

test("a page names its person, and signing out ends that browser's other tabs but no other browser", async () => {
  const page = await onWatch();
  const otherTab = await tokenOf(await onWatch(1, page.context()));
  const elsewhere = await onWatch();
  await click(page, 'Sign out');

  await soon(statusOf(otherTab, '/v1/tracks')).toBe(401);
  expect(await statusOf(await tokenOf(elsewhere), '/v1/tracks')()).toBe(200);
  await soon(textOf(elsewhere, '.top .officer')).toBe('relief');
});

test("so it does the tabs that have other nodes' pages", async () => {
  const page = await onWatch();
  const otherTabs = [];
  for (const node of [2, 3]) {
    const other = await page.context().newPage();
    await other.goto(desk.cluster.url(node));
    await soon(levelOf(await enterWithCookies('relief', other))).toBe('live');
    otherTabs.push(await tokenOf(other));
  }
  const [own, elsewhere] = [await tokenOf(page), await tokenOf(await onWatch(3))];
  await click(page, 'Sign out');

  for (const token of [own, ...otherTabs]) await soon(statusOf(token, '/v1/tracks')).toBe(401);
  await soon(() => Promise.resolve(page.url())).toContain(desk.cluster.url(1));
  expect(await statusOf(elsewhere, '/v1/tracks')()).toBe(200);
});

test('and those that are closed, or whose node is dead, which then still offer the provider', async () => {
  const stranded = await onWatch(3);
  const closed = await onWatch(1, stranded.context());
  const tokens = [await tokenOf(stranded), await tokenOf(closed)];
  await closed.close();
  desk.cluster.signal(3, 'SIGSTOP');
  try {
    const page = await onWatch(2, stranded.context());
    await click(page, 'Sign out');
    await soon(levelOf(await enterAs('mate', page))).toBe('live');

    for (const token of tokens) await soon(statusOf(token, '/v1/tracks')).toBe(401);
    await soon(textOf(stranded, '.sign-in')).toContain('Sign in at 127.0.0.1');
    expect(await statusOf(await tokenOf(page), '/v1/tracks')()).toBe(200);
  } finally {
    desk.cluster.signal(3, 'SIGCONT');
  }
});

test("signing out of a token's link leaves its other tabs too, until it is opened again", async () => {
  const profile = await desk.profile(LAPTOP);
  const openLink = async (node: number) => {
    const page = await profile.newPage();
    await page.goto(`${desk.cluster.url(node)}/#token=${desk.cluster.token}`);
    await soon(levelOf(page)).toBe('live');
    return page;
  };
  const [page, ...others] = [await openLink(1), await openLink(1), await openLink(2)];
  await click(page, 'Sign out');

  for (const other of others) await soon(() => tokenOf(other)).toBe('');
  const again = await openLink(2);
  await delay(1500);
  expect(await tokenOf(again)).toBe(desk.cluster.token);
});

test('a change of role reaches an open page, which also says why a session may have ended', async () => {
  const page = await signInAs('mate');
  await soon(textOf(page, '.top .officer')).toBe('mate');
  await click(page, 'Areas');
  await nameProvider('supervisor');
  await soon(() => page.getByLabel('Import GeoJSON').count()).toBe(1);

  await provider.order('PUT', '/users/mate', { enabled: false });
  await soon(textOf(page, '.sign-in .problem')).toContain('Your session has ended');
});

test('a partner gets nothing from outside its area, from any endpoint', async () => {
  await desk.keepReporting(INSIDE, OUTSIDE);
  const outside = await desk.trackOf(OUTSIDE.identity);
  const page = await signInAs('neighbour');
  await soon(textOf(page, '.tracks tbody')).toContain('240000701');
  expect(await textOf(page, 'body')()).not.toMatch(/240000702|would be missed/);

  const token = await tokenOf(page);
  const { paths } = await desk.cluster.read<{ paths: Record<string, { get?: object }> }>('/v1/openapi.json');
  const served = new Set<string>();
  for (const path of Object.keys(paths).filter((each) => paths[each]?.get)) {
    for (const query of [
      '',
      '?bbox=20,30,30,40',
      '?bbox=23.01,38,22.95,40',
      '?q=24000070',
      `?from=0&to=${Date.now()}`,
    ]) {
      const enough = new AbortController();
      const reply = await send(token, path.replace(/{\w+}/, outside) + query, 'GET', undefined, enough.signal);
      let text = '';
      for await (const piece of reply.body?.pipeThrough(new TextDecoderStream()) ?? []) {
        text += piece;
        if (/"frame":|<\/event>/.test(text) && text.includes('240000701')) break;
      }
      enough.abort();
      expect(text, path + query).not.toContain('240000702');
      if (text.includes('240000701')) served.add(path);
    }
  }
  expect([...served]).toEqual(expect.arrayContaining(['/v1/tracks', '/v1/view', '/v1/search', '/v1/observations']));
});

test('a watch goes on without the provider and without its node, but a person who is disabled is out', async () => {
  const page = await signInAs('watcher', 2, await withoutHomes(await desk.profile(LAPTOP)));
  await soon(levelOf(page)).toBe('live');
  const token = await tokenOf(page);

  provider.signal('SIGSTOP');
  desk.cluster.signal(2, 'SIGKILL');
  // Long enough for a check to time out.
  await delay(10_000);
  await soon(textOf(page, '.link .node')).toMatch(/node [13]/);
  await soon(levelOf(page)).toBe('live');
  expect(await tokenOf(page)).toBe(token);

  provider.signal('SIGCONT');
  await provider.order('PUT', '/users/watcher', { enabled: false });
  await soon(() => tokenOf(page)).toBe('');
  await soon(statusOf(token, '/v1/tracks')).toBe(401);

  await enterAs('relief', page);
  await soon(levelOf(page)).toBe('live');
});

test('the audit log has all that, from the dead node too, and no secret', async () => {
  const { deeds } = await desk.cluster.read<{ deeds: Record<string, string>[] }>('/v1/audit');
  expect(deeds.map(({ name, request, status }) => `${name} ${request} ${status}`)).toEqual(
    expect.arrayContaining([
      'founding admin PUT /v1/sign-in/provider 200',
      'relief POST /v1/sectors/North/holder 200',
      'relief POST /v1/sectors/South/holder 409',
      'neighbour GET /v1/observations 200',
      'watcher POST /v1/sign-in 200',
    ]),
  );
  expect(JSON.stringify(deeds)).toContain(CLIENT.client_id);
  expect(JSON.stringify(deeds)).not.toMatch(new RegExp(`${CLIENT.client_secret}|verifier`));
});
