/** What supervisors save in zones and watch lists is saved, works, and undoes nobody's change. */
import type { Page } from 'playwright-core';
import { expect, test } from 'vitest';
import type { Sector } from '../../src/server/shapes';
import type { WatchList } from '../../src/state/watch-lists';
import type { Zone } from '../../src/state/zones';
import { wordsOf } from '../rig/alerts';
import { click, Desk, LAPTOP, soon, textOf, withoutHomes } from '../rig/desk';
import { circle, saveZones } from '../rig/zones';

const desk = new Desk(3);

async function openAreas(lat: number, node = 1): Promise<Page> {
  const page = await desk.open(`at=${lat},20,12`, await withoutHomes(await desk.profile(LAPTOP)), node);
  await click(page, 'Areas');
  return page;
}

async function openLists(node = 1): Promise<Page> {
  const page = await openAreas(0, node);
  await page.getByText('Watch lists').click();
  return page;
}

async function add(page: Page, pasted: string, reason = 'wanted'): Promise<void> {
  await page.getByLabel('MMSI or identity').clear();
  await page.keyboard.insertText(pasted);
  await page.getByLabel('Reason').fill(reason);
  await click(page, 'Add');
}

const problemOf = (page: Page) => textOf(page, 'dialog .problem');
const propertiesOf = (id: string) => async () => (await desk.cluster.read<Zone>(`/v1/zones/${id}`)).properties;
const listed = async () =>
  (await desk.cluster.read<WatchList>('/v1/watchlists/console')).entries?.map(({ identity }) => identity);

const statusOf = (page: Page) => textOf(page, '.areas > [role=status]');

test("a zone's form starts from the newest copy, and neither undoes a colleague's change nor brings a zone back", async () => {
  await saveZones(desk.cluster, circle('quay', 10, 20, { name: 'Quay' }));
  const [one, other] = [await openAreas(10), await openAreas(10, 2)];
  for (const page of [one, other]) await click(page, 'Edit');
  await other.getByLabel('Name', { exact: true }).fill('North quay');
  await one.getByLabel('Add a rule').selectOption('enter');
  await click(one, 'Save');
  await soon(propertiesOf('quay')).toHaveProperty('rules');
  await click(other, 'Save');
  await soon(problemOf(other)).toContain('changed or deleted since you opened it');

  for (const name of ['Cancel', 'Edit']) await click(other, name);
  await other.getByLabel('Name', { exact: true }).fill('North quay');
  // Another node takes it, across origins.
  await other.route(`${desk.cluster.url(2)}/v1/zones/*`, (route) => route.abort());
  await click(other, 'Save');
  await soon(propertiesOf('quay')).toMatchObject({ name: 'North quay', rules: [{ on: 'enter' }] });

  await click(other, 'Edit');
  await other.getByLabel('Add a rule').waitFor();
  await desk.cluster.send('DELETE', '/v1/zones/quay');
  await click(other, 'Save');
  await soon(problemOf(other)).toContain('changed or deleted');
  expect(await desk.cluster.send('GET', '/v1/zones/quay')).toBe(404);
});

test('of writes that rest on one copy, the cluster takes one, and takes that again', async () => {
  const path = '/v1/watchlists/race';
  await desk.cluster.send('PUT', path, { entries: [] });
  const Authorization = `Bearer ${desk.cluster.token}`;
  const read = await fetch(desk.cluster.url(1) + path, { headers: { Authorization } });
  const headers = { Authorization, 'If-Match': read.headers.get('ETag') ?? '' };
  const write = async (each: number, method = 'PUT') => {
    const body = method === 'PUT' ? JSON.stringify({ name: `List ${each}`, entries: [] }) : undefined;
    return (await fetch(desk.cluster.url(1 + (each % 3)) + path, { method, headers, body })).status;
  };
  const statuses = await Promise.all([0, 1, 2, 3, 4, 5].map((each) => write(each)));
  expect(statuses.toSorted()).toEqual([200, 412, 412, 412, 412, 412]);
  expect(await write(statuses.indexOf(200))).toBe(200);
  expect(await write(0, 'DELETE')).toBe(412);
});

test('two supervisors who add to a list at once both have their entry', async () => {
  const pages = [await openLists(1), await openLists(2)];
  const held: (() => void)[] = [];
  for (const [index, page] of pages.entries()) {
    await page.route('**/v1/watchlists/console*', async (route) => {
      if (route.request().method() === 'PUT' && held.length < 2) await new Promise<void>((go) => held.push(go));
      await route.continue();
    });
    await add(page, `24300000${index}`);
  }
  await soon(() => held.length).toBe(2);
  for (const go of held) go();
  for (const page of pages) await soon(textOf(page, 'details [role=status]')).toBe('Saved.');
  expect((await listed())?.toSorted()).toEqual(['mmsi:243000000', 'mmsi:243000001']);
});

test('a pasted column lists each of its ships, and what is no identity is named', async () => {
  await desk.cluster.send('DELETE', '/v1/watchlists/console');
  const page = await openLists();
  await add(page, '243000005\r\nmmsi:243000006\nMMSI: 243000007\nIMO 9074729\nicao:4CA123\n');
  await soon(listed).toEqual(['mmsi:243000005', 'mmsi:243000006', 'mmsi:243000007', 'imo:9074729', 'icao:4ca123']);
  await desk.keepReporting({ identity: 'mmsi:243000007', lat: 5, lon: 5 });
  await soon(wordsOf(page, 243000007)).toContain('LISTED');
  await add(page, '243000008 24300009');
  await soon(problemOf(page)).toContain('"24300009" is not an MMSI');
  await add(page, '243000008', ' ');
  await soon(problemOf(page)).toContain('give a reason');
  await add(page, '243000005', 'stolen');
  await soon(problemOf(page)).toContain('already listed');
});

test('every entry can be reached, an expired one says so, and a double click removes one', async () => {
  const entries = Array.from({ length: 203 }, (_, each) => ({ identity: `mmsi:${244_000_000 + each}` }));
  const expired = { identity: 'uas:old', until: Date.now() - 1000 };
  await desk.cluster.send('PUT', '/v1/watchlists/console', { entries: [...entries, expired] });
  const page = await openLists();
  await page.getByRole('button', { name: 'Remove' }).first().click();
  await soon(textOf(page, 'details li:first-child')).toContain('244000001');
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await soon(textOf(page, 'details [role=status]')).toContain('Saved.');
  expect.soft(await listed()).toHaveLength(203);
  await click(page, 'List more');
  await soon(textOf(page, 'details li:last-child')).toMatch(/uas:old[^]*expired/);
});

test('the form edits any zone that the cluster took, and shows what else limits it', async () => {
  const rules = [{ on: 'enter', except: ['uas:Coast Guard 1'] }];
  const limits = { radius_m: 185.2, max_alt_m: 120, schedule: { from: '22:00', to: '06:00' } };
  await saveZones(desk.cluster, circle('pad', 11, 20, { name: 'Pad', rules, ...limits }));
  const page = await openAreas(11);
  await click(page, 'Edit');
  await page.getByLabel('Except').press('End');
  await page.keyboard.type(' MMSI: 243000012');
  expect.soft(await textOf(page, 'dialog')()).toContain('below 120 m, on a schedule (from 22:00, to 06:00)');
  await click(page, 'Save');
  await soon(propertiesOf('pad')).toMatchObject({
    ...limits,
    rules: [{ except: ['uas:Coast Guard 1', 'mmsi:243000012'] }],
  });
  await click(page, 'Edit');
  await page.getByLabel('Add a rule').press('ArrowDown');
  expect(await page.locator('dialog fieldset').count()).toBe(1);
});

const upload = (page: Page, features: object[], encoding: BufferEncoding = 'utf8') =>
  page.getByLabel('Import GeoJSON').setInputFiles({
    name: 'zones.geojson',
    mimeType: 'application/geo+json',
    buffer: Buffer.from(JSON.stringify({ type: 'FeatureCollection', features }), encoding),
  });

test('a file is read as mapping programs save it, or refused for its own fault', async () => {
  const page = await openAreas(12);
  const line = [
    [20, 12],
    [20.01, 12],
  ];
  const cable = (...coordinates: unknown[]) => ({
    ...circle(undefined, 12, 20, { NAME: 'Câble' }),
    geometry: { type: 'MultiLineString', coordinates },
  });
  const faults: [object[], string | RegExp, BufferEncoding?][] = [
    [[], 'has no features'],
    [[cable(line)], 'not in UTF-8', 'latin1'],
    [[cable(line), { type: 'Feature', geometry: null }], 'feature 2 has no geometry'],
    [[cable(line, line)], 'feature 1 (Câble) has 2 lines'],
    [[circle(undefined, 12, 20, { name: 'Buoy', radius_m: -1 })], /Feature 1 \(Buoy\).*radius_m/],
  ];
  for (const [features, words, encoding] of faults) {
    await upload(page, features, encoding);
    await soon(problemOf(page)).toMatch(words);
  }
  // A browser tells of no change if the file that is chosen is the one that it has.
  expect(await page.getByLabel('Import GeoJSON').inputValue()).toBe('');
  await upload(page, [cable(line), circle(undefined, 12, 20, { name: 17 })]);
  await soon(textOf(page, '.areas > ul bdi')).toBe('17\nCâble');
});

test('an import asks before it replaces or doubles a zone', async () => {
  const farm = circle('farm', 13, 20, { name: 'Farm', rules: [{ on: 'exit' }] });
  await saveZones(desk.cluster, farm, circle('wreck-1', 13, 20.01, { name: 'Wreck' }));
  const page = await openAreas(13);
  const file = [circle('farm', 13, 20, { name: 'Farm' }), circle(undefined, 13, 20.01, { name: 'Wreck' })];
  let question = '';
  page.once('dialog', (dialog) => ((question = dialog.message()), void dialog.dismiss()));
  await upload(page, file);
  await soon(problemOf(page)).toBe('Nothing was imported.');
  expect(question).toMatch(/replaces.*rules: Farm[^]*same name or shape: Wreck/);
  expect(await propertiesOf('farm')()).toHaveProperty('rules');
  page.once('dialog', (dialog) => void dialog.accept());
  await upload(page, file);
  await soon(propertiesOf('farm')).not.toHaveProperty('rules');
});

test("a drone's serial swallows nothing after it, and a doubtful identity is refused", async () => {
  await desk.cluster.send('PUT', '/v1/watchlists/console', { entries: [] });
  const page = await openLists();
  await add(page, 'uas:1581F4XF\n9074729\n"uas:A, B"');
  await soon(textOf(page, 'details [role=status]')).toContain('Saved.');
  expect(await listed()).toEqual(['uas:1581F4XF', 'imo:9074729', 'uas:A, B']);
  for (const [pasted, blamed] of Object.entries({
    'uas:AAA, BBB': 'BBB',
    'uas:AAA\nCCC': 'CCC',
    'mmis:240000557': 'mmis',
    'Callsign:SVAB2': 'Callsign',
    'hex:4CA123': 'hex',
    'IM0:9074729': 'IM0',
  })) {
    await add(page, pasted);
    await soon(problemOf(page)).toContain(`Not saved: "${blamed}`);
  }
});

test("adding to a zone's exceptions leaves the others as they were", async () => {
  const except = ['uas:Coast Guard 1', 'pilot:7', 'cot:Team 1234567', 'tug:North, 2'];
  const rules = [{ on: 'enter', except: except.map((each) => `"${each}"`) }];
  await saveZones(desk.cluster, circle('roads', 15, 20, { name: 'Roads', rules }));
  const page = await openAreas(15);
  await click(page, 'Edit');
  await page.getByLabel('Except').press('Control+End');
  await page.keyboard.type(', 243000013\n');
  await page.getByLabel('Except').waitFor({ state: 'detached' });
  await soon(propertiesOf('roads')).toMatchObject({ rules: [{ except: [...except, 'mmsi:243000013'] }] });
});

test('thousands of zones with neither ids nor names are imported', async () => {
  const page = await openAreas(16);
  await upload(
    page,
    Array.from({ length: 6000 }, (_, each) => circle(undefined, -60 + each / 1000, -100, {})),
  );
  await soon(textOf(page, 'dialog')).toMatch(/Saved\.|unlike the others/);
  expect(await problemOf(page)()).toBe('');
});

test('a file in another datum is refused, and settings in capitals count', async () => {
  const page = await openAreas(17);
  const uploadIn = (name: string) =>
    page.getByLabel('Import GeoJSON').setInputFiles({
      name: 'zones.geojson',
      mimeType: 'application/geo+json',
      buffer: Buffer.from(
        JSON.stringify({
          type: 'FeatureCollection',
          crs: { type: 'name', properties: { name } },
          features: [circle('range', 17, 20, { RULES: [{ on: 'enter' }], Max_Alt_M: 120 })],
        }),
      ),
    });
  await uploadIn('urn:ogc:def:crs:EPSG::4121');
  await soon(textOf(page, 'dialog')).toMatch(/Saved\.|4121/);
  expect.soft(await problemOf(page)()).toMatch(/WGS 84.*4121/);
  expect.soft(await desk.cluster.send('GET', '/v1/zones/range')).toBe(404);
  await uploadIn('urn:ogc:def:crs:OGC:1.3:CRS84');
  await soon(() => desk.cluster.send('GET', '/v1/zones/range')).toBe(200);
  expect(await propertiesOf('range')()).toMatchObject({ rules: [{ on: 'enter' }], max_alt_m: 120 });
});

/** Lets a colleague get in just before the page's next write. */
const beforeWriteTo = (page: Page, pattern: RegExp, change: () => Promise<unknown>) =>
  page.route(pattern, async (route) => {
    if (route.request().method() !== 'GET') await change();
    await route.continue();
  });

test('an import does not replace a zone that has changed since it asked', async () => {
  await saveZones(desk.cluster, circle('reef', 18, 20, { name: 'Reef' }));
  const page = await openAreas(18);
  page.on('dialog', (dialog) => void dialog.accept());
  await beforeWriteTo(page, /v1\/zones/, () => saveZones(desk.cluster, circle('reef', 18, 20, { name: 'Theirs' })));
  await upload(page, [circle('reef', 18, 20, { name: 'Mine' })]);
  await soon(problemOf(page)).toContain('changed meanwhile');
  expect(await propertiesOf('reef')()).toMatchObject({ name: 'Theirs' });
});

test("a sector's new shape does not undo a colleague's", async () => {
  const page = await openAreas(19);
  page.on('dialog', (dialog) => void dialog.accept('West'));
  const drawAt = (lon: number) => desk.cluster.save('/v1/sectors/West', `{"corners":[[${lon},19],[21,19],[20,20]]}`);
  const firstLon = async () =>
    (await desk.cluster.read<{ sectors: Sector[] }>('/v1/sectors')).sectors[0]?.corners[0]?.[0];
  await drawAt(18);
  await soon(textOf(page, '.areas')).toContain('West');
  await click(page, 'Draw one');
  for (const [x, y] of [
    [300, 300],
    [400, 300],
    [350, 400],
  ] as const)
    await page.locator('.map').click({ position: { x, y } });
  await beforeWriteTo(page, /v1\/sectors\/West/, () => drawAt(17));
  await click(page, 'Sector');
  await soon(textOf(page, '.hint .problem')).toContain('has been changed');
  expect(await firstLon()).toBe(17);

  await page.unrouteAll();
  await page.waitForResponse('**/v1/sectors').then((reply) => reply.finished());
  await click(page, 'Sector');
  await soon(firstLon).toBeGreaterThan(19);
});

test('a radius that is typed key by key keeps its point', async () => {
  await saveZones(desk.cluster, circle('berth', 25, 20, { name: 'Berth' }));
  const page = await openAreas(25);
  await click(page, 'Edit');
  await page.getByLabel('Radius, m').clear();
  await page.keyboard.type('100.05', { delay: 100 });
  await click(page, 'Save');
  await soon(propertiesOf('berth')).toMatchObject({ radius_m: 100.05 });
});

test('a double click takes a sector, and signing out with a token gives it up', async () => {
  await desk.cluster.save('/v1/sectors/East', '{"corners":[[30,19],[31,19],[30,20]]}');
  const holder = async () =>
    (await desk.cluster.read<{ sectors: Sector[] }>('/v1/sectors')).sectors.find(({ name }) => name === 'East')?.held;
  const page = await desk.open('at=26,20,12', undefined, 1, await desk.cluster.issue('Anna', 'officer'));
  await click(page, 'Areas');
  const button = page.locator('.areas li', { hasText: 'East' }).getByRole('button');
  await button.click();
  await soon(() => button.innerText()).toBe('Leave');
  await button.dispatchEvent('click', { detail: 2 });
  await soon(textOf(page, '.areas > [role=status]')).toBe('Saved.');
  expect(await holder()).toMatchObject({ by: 'Anna' });

  await click(page, 'Close');
  await click(page, 'Sign out');
  await soon(holder).toBeUndefined();
});

test('a zone whose empty settings are null, as mapping programs write them, can be edited', async () => {
  await saveZones(
    desk.cluster,
    circle('bay', 27, 20, { name: null, rules: null, owner: null }),
    circle('cove', 27, 20, { rules: [{ on: 'dwell', after_s: 60, over_mps: null }] }),
  );
  const page = await openAreas(27);
  const edit = (id: string) => page.locator('.areas li', { hasText: id }).getByRole('button', { name: 'Edit' }).click();
  await edit('bay');
  await page.getByLabel('Name', { exact: true }).fill('Bay');
  await click(page, 'Save');
  await soon(propertiesOf('bay')).toMatchObject({ name: 'Bay', owner: null });
  await edit('cove');
  expect(await page.getByLabel('Faster than').inputValue()).toBe('');
});

test('a save that fails after its form has been closed still says so', async () => {
  await saveZones(desk.cluster, circle('shoal', 28, 20, { name: 'Shoal' }));
  const page = await openAreas(28);
  await click(page, 'Edit');
  await beforeWriteTo(page, /v1\/zones\/shoal/, async () => {
    await desk.cluster.send('DELETE', '/v1/zones/shoal');
    await page.getByLabel('Add a rule').waitFor({ state: 'detached' });
  });
  for (const name of ['Save', 'Cancel', 'Close']) await click(page, name);
  await soon(textOf(page, '.corrected .problem')).toContain('changed or deleted');
});

test('a number that no ship has is refused, unless it is in quotes', async () => {
  await desk.cluster.send('PUT', '/v1/watchlists/console', { entries: [] });
  const page = await openLists();
  for (const [pasted, words] of [
    ['IMO 9074728', 'check digit'],
    ['2371000', 'zeros'],
    ['2371001', 'zeros'],
    ['9074728', 'check digit'],
  ] as const) {
    await add(page, pasted);
    await expect
      .poll(textOf(page, 'details [role=status]'), { timeout: 10_000 })
      .toMatch(new RegExp(`${pasted}.*${words}`));
  }
  await add(page, '"imo:9074728"');
  await soon(listed).toEqual(['imo:9074728']);
  await add(page, '9074729');
  await soon(listed).toEqual(['imo:9074729', 'imo:9074728']);
});

test('zones that have been through a GeoPackage replace themselves, and others keep apart', async () => {
  await saveZones(desk.cluster, circle('ford', 14, 20, { name: 'Ford' }));
  const page = await openAreas(14);
  let question = '';
  page.on('dialog', (dialog) => ((question = dialog.message()), void dialog.accept()));
  await upload(page, [
    { ...circle(undefined, 14, 20, { id: 'ford', name: 'Ford', radius_m: 600 }), id: 1 },
    ...['7', 'a/b', 'same', 'same'].map((id) => circle(undefined, 14, 20.01, { id })),
  ]);
  await soon(statusOf(page)).toMatch(/^Saved/);
  expect(question).toMatch(/replaces.*rules: Ford/);
  expect(await propertiesOf('ford')()).toEqual({ name: 'Ford', radius_m: 600 });
  await soon(() => page.locator('.areas > ul bdi', { hasText: /^(Ford|zone-)/ }).count()).toBe(5);
});

test('keys that the cluster does not know are named after an import and after a change', async () => {
  const page = await openAreas(21);
  await upload(page, [circle('butts', 21, 20, { name: 'Butts', rule: [{ on: 'enter' }], OBJECTID: 4 })]);
  await soon(statusOf(page)).toMatch(/^Saved/);
  expect(await problemOf(page)()).toMatch(/no effect: OBJECTID, rule\./);
  await click(page, 'Edit');
  await click(page, 'Save');
  await soon(textOf(page, '.corrected')).toMatch(/no effect: OBJECTID, rule\./);
});

test('taking a sector removes no colleague unseen, and one who is relieved is told', async () => {
  await desk.cluster.save('/v1/sectors/South', '{"corners":[[40,19],[41,19],[40,20]]}');
  const sit = async (name: string, node: number) => {
    const page = await desk.open('at=29,20,12', undefined, node, await desk.cluster.issue(name, 'officer'));
    await click(page, 'Areas');
    return { page, button: page.locator('.areas li', { hasText: 'South' }).getByRole('button') };
  };
  const [first, second] = [await sit('Ada', 1), await sit('Ben', 2)];
  await beforeWriteTo(second.page, /South\/holder/, async () => {
    await first.button.click();
    await soon(() => first.button.innerText()).toBe('Leave');
  });
  await second.button.click();
  await soon(statusOf(second.page)).toMatch(/Saved|Ada/);
  expect(await problemOf(second.page)()).toContain('Ada has taken South');

  await second.page.unrouteAll();
  await soon(() => second.button.innerText()).toBe('Relieve');
  await second.button.click();
  await soon(textOf(first.page, '.corrected .problem')).toContain('Ben has relieved you of South');
  await soon(statusOf(first.page)).toContain('Ben has relieved you of South');
  await second.button.click();
  await soon(() => second.button.innerText()).toBe('Take');
  expect(await textOf(second.page, '.corrected')()).toBe('');
});

test('an import counts its zones, and gives a chosen rule to those that have none', async () => {
  const page = await openAreas(31);
  await upload(page, [circle('bare', 31, 20, {}), circle('ruled', 31, 20.01, { rules: [{ on: 'exit' }] })]);
  await soon(statusOf(page)).toBe('Saved. 2 zones, 1 with no rule to raise an alert.');
  await page.getByLabel('Give imported zones').selectOption('enter');
  await upload(page, [circle('kelp', 31, 20.02, {}), circle('ledge', 31, 20.03, { rules: [{ on: 'exit' }] })]);
  await soon(statusOf(page)).toBe('Saved. 2 zones.');
  expect([await propertiesOf('kelp')(), await propertiesOf('ledge')()]).toMatchObject([
    { rules: [{ on: 'enter' }] },
    { rules: [{ on: 'exit' }] },
  ]);
  await upload(page, [circle('skerry', 31, 20.04, { radius_m: -1 })]);
  await soon(problemOf(page)).toContain('“Radius” (radius_m)');
});
