/** Sectors, zones, shelving and the ruler, on three nodes. */
import type { Page } from 'playwright-core';
import { expect, test } from 'vitest';
import { acknowledge, listenTo, rowOf, sounds, wordsOf } from '../rig/alerts';
import { click, Desk, exported, LAPTOP, soon, textOf, visit } from '../rig/desk';

const desk = new Desk(3);

async function open(name: string, role: string, node: number, view: string): Promise<Page> {
  const page = await desk.open(
    view,
    await listenTo(await desk.profile(LAPTOP)),
    node,
    await desk.cluster.issue(name, role),
  );
  await page.keyboard.press('m');
  return page;
}

/** From the middle of the chart. */
async function clickChart(page: Page, rightPx: number, downPx: number): Promise<void> {
  const { x = 0, y = 0, width = 0, height = 0 } = (await page.locator('.map').boundingBox()) ?? {};
  await page.mouse.click(x + width / 2 + rightPx, y + height / 2 + downPx);
}

async function drawAroundTheMiddle(page: Page, as: string): Promise<void> {
  await click(page, 'Areas');
  await click(page, 'Draw one');
  for (const [x, y] of [
    [-120, 90],
    [120, 90],
    [0, -120],
  ] as const)
    await clickChart(page, x, y);
  await click(page, as);
}

test('the ruler sticks to two ships, and gives their closest approach', async () => {
  const page = await open('measurer', 'officer', 1, 'at=0,10,13');
  const startMs = Date.now();
  const closing = {
    identity: 'mmsi:240000602',
    lat: 0.002,
    speed_mps: 2,
    course_deg: 270,
    get lon() {
      return 10.02 - (2 * (Date.now() - startMs)) / 111_195_000;
    },
  };
  await desk.keepReporting({ identity: 'mmsi:240000601', lat: 0, lon: 10 }, closing);
  await soon(textOf(page, '.tracks tbody')).toMatch(/601[^]*602|602[^]*601/);
  await click(page, 'Range');
  const pxPerDegree = (512 * 2 ** 13) / 360;
  await clickChart(page, 0, 0);
  await clickChart(page, (closing.lon - 10) * pxPerDegree, -0.002 * pxPerDegree);

  await soon(textOf(page, '.reading')).toMatch(/CPA 0\.12 NM .* in 1\d min/);
});

test('the ruler takes a ship by its label or its edge, names its ends, and keeps one that is off the screen', async () => {
  const page = await open('ranger', 'officer', 1, 'at=0,11,13');
  await desk.keepReporting(
    { identity: 'mmsi:240000611', lat: 0, lon: 11 },
    { identity: 'mmsi:240000612', lat: 0, lon: 11.02 },
  );
  const label = page.locator('.label', { hasText: '240000612' });
  await soon(textOf(page, '.label')).toMatch(/611[^]*612|612[^]*611/);
  await click(page, 'Range');
  await clickChart(page, 0, 11);
  await soon(textOf(page, '.hint')).toContain('From 240000611 to a fixed point');
  await label.click({ force: true });
  await soon(textOf(page, '.hint')).toContain('From 240000611 to 240000612');
  await visit(page, 'at=0,11,17');
  await soon(textOf(page, '.label')).not.toContain('612');
  await page.waitForResponse('**/v1/tracks/*');
  await soon(textOf(page, '.reading')).toMatch(/^1\.20? NM/);
});

test('the ruler goes with a merged track, and reckons one that reports seldom', async () => {
  const page = await open('merger', 'officer', 1, 'at=0,12,13');
  await desk.keepReporting(
    { identity: 'mmsi:240000621', lat: 0, lon: 12 },
    { identity: 'mmsi:240000622', lat: 0.004, lon: 12 },
  );
  const time = Date.now() - 15_000;
  const slow = { identity: 'mmsi:240000623', lat: 0, lon: 12.02, speed_mps: 2, course_deg: 90 };
  for (const agoMs of [1000, 500, 0]) await desk.report({ ...slow, time: time - agoMs });
  const [track, into] = [await desk.trackOf('mmsi:240000621'), await desk.trackOf('mmsi:240000622')];
  await click(page, 'Range');
  for (const mmsi of ['240000621', '240000623']) await page.locator('.label', { hasText: mmsi }).click({ force: true });
  await soon(textOf(page, '.hint')).toContain('From 240000621 to 240000623');
  await desk.cluster.save('/v1/corrections', JSON.stringify({ action: 'merge', track, into }));

  await soon(textOf(page, '.hint')).toMatch(/NM .*by dead reckoning[^]*From 240000622 to 240000623/);
});

test("the pointer's position follows the map when that moves under it", async () => {
  const page = await open('pointer', 'officer', 1, 'at=0,12,13');
  await desk.keepReporting({ identity: 'mmsi:240000621', lat: 5.5, lon: 14.5 });
  await desk.trackOf('mmsi:240000621');
  await page.locator('.map').hover();
  await page.keyboard.press('/');
  await page.keyboard.type('240000621');
  await page.getByRole('option').first().waitFor();
  await page.keyboard.press('Enter');

  await expect.poll(textOf(page, '.legend'), { timeout: 15_000 }).toMatch(/14°(29|30)/);
});

test('an alert sounds for whoever holds its sector, until it is shelved, and is then in playback', async () => {
  const view = 'at=39,23,12';
  const [chief, first, relief] = [
    await open('chief', 'supervisor', 1, view),
    await open('first', 'officer', 2, view),
    await open('relief', 'officer', 3, view),
  ];
  const hearing = () => Promise.all([chief, first, relief].map((page) => sounds(page)()));
  chief.once('dialog', (dialog) => void dialog.accept('Βόρειος 1'));
  await drawAroundTheMiddle(chief, 'Sector');
  const call = { sensor: 'dsc', identity: 'mmsi:240000603', emergency: 'mentioned', text: 'FIRE', lat: 39, lon: 23 };
  await desk.cluster.post('/v1/calls', JSON.stringify({ calls: [call] }));
  await soon(wordsOf(relief, 240_000_603)).toContain('Βόρειος 1: nobody');
  await soon(hearing).toEqual([true, false, false]);

  for (const name of ['Areas', 'Take', 'Close']) await click(first, name);
  await soon(hearing).toEqual([false, true, false]);
  await click(relief, 'Areas');
  await soon(textOf(relief, '.areas')).toMatch(/first since .*, 1 open alert/);
  for (const name of ['Relieve', 'Close']) await click(relief, name);
  await soon(async () => (await hearing()).slice(1)).toEqual([false, true]);

  await rowOf(relief, 240_000_603).getByRole('button', { name: 'Note' }).click();
  await click(relief, 'Shelve for 15 min');
  await soon(wordsOf(first, 240_000_603)).toContain('shelved by relief');
  await soon(hearing).toEqual([false, false, false]);
  await click(first, 'playback');
  await soon(textOf(first, '.past-alerts')).toContain('240000603');
  expect(await exported(first, 'Export alerts')).toContain('"text":"FIRE"');
});

test('a zone that is drawn, and one that is imported, raise alerts after the death of their node', async () => {
  const page = await open('planner', 'supervisor', 3, 'at=41,20,12');
  await drawAroundTheMiddle(page, 'Zone');
  await page.getByLabel('Name', { exact: true }).fill('Range <b>');
  await page.getByLabel('Add a rule').selectOption('enter');
  await click(page, 'Save');
  await click(page, 'Areas');
  const properties = { name: 'Cable', radius_m: 300, rules: [{ on: 'dwell', after_s: 2 }] };
  const cable = {
    type: 'Feature',
    id: 'cable',
    geometry: {
      type: 'LineString',
      coordinates: [
        [20.04, 40.99],
        [20.04, 41.01],
      ],
    },
    properties,
  };
  const upload = (...features: object[]) =>
    page.getByLabel('Import GeoJSON').setInputFiles({
      name: 'zones.geojson',
      mimeType: 'application/geo+json',
      buffer: Buffer.from(`\ufeff${JSON.stringify({ features })}`),
    });
  await upload(cable, { ...cable, id: 'wreck', properties: { rules: [{ on: 'sink' }] } });
  await soon(textOf(page, '.areas .problem')).toMatch(/wreck.*sink/i);
  await upload(cable);
  await soon(textOf(page, '.areas')).toMatch(/Cable[^]*Range <b>/);
  await page.getByText('Watch lists').click();
  await page.getByLabel('MMSI or identity').fill('240000606');
  await page.getByLabel('Reason').fill('detained');
  await click(page, 'Add');
  await soon(textOf(page, '.areas')).toContain('mmsi:240000606');
  await click(page, 'Close');

  desk.cluster.signal(3, 'SIGKILL');
  desk.keepTrying(
    { identity: 'mmsi:240000604', lat: 41, lon: 20 },
    { identity: 'mmsi:240000605', lat: 41, lon: 20.04 },
    { identity: 'mmsi:240000606', lat: 42, lon: 20 },
  );

  await soon(wordsOf(page, 240_000_604)).toMatch(/ENTER .* in Range <b>/);
  await soon(wordsOf(page, 240_000_605)).toMatch(/DWELL .* in Cable/);
  await soon(wordsOf(page, 240_000_606)).toMatch(/LISTED .*detained/);
  await acknowledge(page, 240_000_604);
});

test('neither Esc nor a slip of the mouse discards a call or a drawing', async () => {
  const page = await open('drafter', 'supervisor', 1, 'at=12,12,12');
  const pressEscape = async () => {
    const asked = page.waitForEvent('dialog').then((question) => question.dismiss());
    await Promise.all([page.keyboard.press('Escape'), asked]);
  };
  await click(page, 'Areas');
  await page.keyboard.press('d');
  await page.getByLabel('What was said').fill('Taking water');
  await pressEscape();
  expect(await page.getByLabel('What was said').inputValue()).toBe('Taking water');
  await click(page, 'Cancel');

  await click(page, 'Draw one');
  for (const [x, y] of [
    [-120, 90],
    [120, 90],
    [0, -120],
    [-120, 93],
  ] as const)
    await clickChart(page, x, y);
  await pressEscape();
  for (const name of ['Zone', 'Back to the drawing', 'Zone']) await click(page, name);
  await page.getByLabel('Name').fill('Closed by hand');
  await click(page, 'Save');
  await soon(async () => JSON.stringify(await desk.cluster.read('/v1/zones'))).toContain('Closed by hand');
});
