/** Distress can be seen and acted on among more alerts than the list has rows. */
import type { Page } from 'playwright-core';
import { beforeAll, expect, test, vi } from 'vitest';
import type { AlertList } from '../../src/server/shapes';
import { acknowledge, listenTo, raisedOf, rowOf, tonesOf, wordsOf } from '../rig/alerts';
import { click, Desk, isInSight, soon, textOf } from '../rig/desk';
import { circle, saveZones } from '../rig/zones';

const desk = new Desk(1);
const SHIPS = 210;

beforeAll(async () => {
  await saveZones(
    desk.cluster,
    circle('zone-a1', 10, 10, {
      name: 'Πεδίο βολής',
      radius_m: 90_000,
      rules: [{ on: 'enter', priority: 'emergency' }],
    }),
    circle('zone-b2', 20, 10, { rules: [{ on: 'enter' }] }),
  );
  const ships = Array.from({ length: SHIPS }, (_, each) => ({
    identity: `mmsi:${241_000_000 + each}`,
    lat: 10 + (each % 15) / 50,
    lon: 10 + Math.floor(each / 15) / 50,
  }));
  await vi.waitFor(
    async () => {
      await desk.report(...ships, { identity: 'mmsi:242000001', lat: 20, lon: 10 });
      expect((await desk.cluster.read<AlertList>('/v1/alerts')).alerts).toHaveLength(SHIPS + 1);
    },
    { timeout: 60_000, interval: 500 },
  );
  await desk.cluster.forgetSensors();
}, 120_000);

async function open(): Promise<Page> {
  const page = await desk.open('at=39,23,12');
  await page.locator('.alarms li').first().waitFor();
  return page;
}

const beacon = (mmsi: number) => desk.report({ identity: `mmsi:${mmsi}`, lat: 50, lon: mmsi % 100 });

test('the list opens at its top and stays there, names zones, and can list the rest in their own colour', async () => {
  const page = await open();
  const first = page.locator('.alarms li').first();
  expect.soft(await isInSight(first)()).toBe(true);
  await first.getByRole('button', { name: 'Acknowledge' }).dispatchEvent('click');
  await soon(textOf(page, '.alarm-count')).toContain(`${SHIPS} not`);
  expect.soft(await isInSight(first)()).toBe(true);
  await soon(() => first.innerText()).toContain('in Πεδίο βολής');

  await click(page, 'List more');
  const [grave, lesser] = await Promise.all(
    [first, rowOf(page, 242000001)].map((row) => row.evaluate((each) => getComputedStyle(each).backgroundColor)),
  );
  expect(lesser).not.toBe(grave);
  await rowOf(page, 242000001).getByRole('button', { name: 'Note' }).click();
  await click(page, 'Shelve for 15 min');
  await soon(wordsOf(await open(), 242000001)).toContain('shelved by');
});

test('a beacon comes before the emergencies of zones', async () => {
  const page = await open();
  await beacon(970000701);
  await soon(() => page.locator('.alarms li').first().innerText()).toContain('970000701');
  await soon(isInSight(rowOf(page, 970000701))).toBe(true);
  await acknowledge(page, 970000701);
});

test('a beacon that a colleague has acknowledged keeps its row, and can be closed', async () => {
  await beacon(970000702);
  const call = async () =>
    (await desk.cluster.read<AlertList>('/v1/alerts')).alerts.find(({ identity }) => identity === 'mmsi:970000702');
  await soon(call).toBeDefined();
  const { alert, version } = (await call()) ?? {};
  await desk.cluster.save(`/v1/alerts/${alert}`, JSON.stringify({ action: 'acknowledge', version }));
  const page = await open();
  await rowOf(page, 970000702).getByRole('button', { name: 'Note or close' }).click();
  await click(page, 'Close the alert');
  await soon(call).toBeUndefined();
});

/** Clicks the top row's Acknowledge in the instant in which the rows next change. */
const clickAtNextChange = (page: Page) =>
  page.locator('.alarms').evaluate((list) => {
    const watcher = new MutationObserver(() => {
      watcher.disconnect();
      list.querySelector('[data-settles]')?.dispatchEvent(new MouseEvent('click', { bubbles: true, detail: 1 }));
    });
    watcher.observe(list, { childList: true });
  });

test('a click counts while other rows move, and one on a row that has just come says that it did not', async () => {
  await beacon(970000703);
  const page = await open();
  await soon(raisedOf(page, 970000703)).toEqual([true]);
  // The time to read it.
  await page.waitForTimeout(500);
  await clickAtNextChange(page);
  await beacon(970000704);
  await soon(raisedOf(page, 970000703)).toEqual([false]);

  const colleague = await open();
  await clickAtNextChange(colleague);
  await acknowledge(page, 970000704);
  await soon(textOf(colleague, '.unheeded')).toContain('click did nothing');
});

test('a press whose row moves away before the release says that it did nothing', async () => {
  await beacon(970000711);
  const page = await open();
  await soon(raisedOf(page, 970000711)).toEqual([true]);
  await beacon(970000712);
  await rowOf(page, 970000712).getByRole('button', { name: 'Acknowledge' }).hover();
  await page.mouse.down();
  const { alerts } = await desk.cluster.read<AlertList>('/v1/alerts');
  const { alert, version } = alerts.find(({ identity }) => identity === 'mmsi:970000711') ?? {};
  await desk.cluster.save(`/v1/alerts/${alert}`, JSON.stringify({ action: 'acknowledge', version }));
  await soon(() => page.locator('.alarms li').first().innerText()).toContain('970000712');
  await page.mouse.up();
  await soon(textOf(page, '.unheeded')).toContain('click did nothing');
  await acknowledge(page, 970000712);
});

test('playback lists distress among many alerts, says that it left some out, and loads them anew', async () => {
  const second = Math.floor(Date.now() / 1000) * 1000;
  const page = await desk.open(`page=playback&at=39,23,12&period=${second - 600_000},${second + 600_000}`);
  const options = () => page.locator('.past-alerts').textContent();
  await soon(options).toContain('gravest are listed');
  await beacon(970000705);
  await soon(raisedOf(page, 970000705)).toEqual([true]);
  await click(page, 'Load');
  await soon(options).toContain('970000705');
});

test('a second beacon comes into sight though the pointer rests far down the list', async () => {
  await beacon(970000706);
  const page = await open();
  await soon(raisedOf(page, 970000706)).toEqual([true]);
  await page.locator('.alarms li').nth(100).hover();
  await beacon(970000707);
  await soon(raisedOf(page, 970000707)).toEqual([true]);
  await soon(isInSight(rowOf(page, 970000707))).toBe(true);
});

test('an acknowledged call stays in sight behind hundreds of alerts that wait', async () => {
  await beacon(970000790);
  const page = await open();
  await acknowledge(page, 970000790);
  await page.locator('.alarms').evaluate((list) => list.scrollTo(0, 0));

  await soon(isInSight(page.getByLabel('Open emergencies').getByRole('button', { name: '970000790' }))).toBe(true);
});

test('a PAN-PAN has a button and a tone of its own behind hundreds of alerts that wait', async () => {
  const page = await desk.open('at=39,23,12', await listenTo(await desk.profile()));
  await page.locator('.alarm-count').click();
  await soon(tonesOf(page)).toBe(1);
  const calls = [{ emergency: 'mentioned', lat: 39, lon: 23, text: 'PAN-PAN crewman unconscious' }];

  await desk.cluster.save('/v1/calls', JSON.stringify({ calls }));

  await soon(isInSight(page.getByLabel('Open emergencies').getByRole('button', { name: 'unconscious' }))).toBe(true);
  await soon(tonesOf(page)).toBe(2);
});

test("a rule's emergency stays in sight once it is acknowledged", async () => {
  const page = await open();
  await click(page, 'List more');
  await acknowledge(page, 241000100);

  await soon(textOf(page, '.in-hand')).toContain('241000100');
});
