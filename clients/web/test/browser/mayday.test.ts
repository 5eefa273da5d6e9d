/** An officer enters a call that came by voice. */
import type { Page } from 'playwright-core';
import { expect, test } from 'vitest';
import type { AlertList } from '../../src/server/shapes';
import { click, Desk, LAPTOP, soon, textOf, visit } from '../rig/desk';

const desk = new Desk(3);

const officer = async (name: string, node: number, at: string) =>
  desk.open(`at=${at}`, await desk.profile(LAPTOP), node, await desk.cluster.issue(name, 'officer'));

const alertsWith = (words: string) => async () =>
  (await desk.cluster.read<AlertList>('/v1/alerts')).alerts.filter(({ text }) => text?.includes(words));

async function raise(page: Page, words: string, priority = 'mayday'): Promise<void> {
  await page.getByLabel('What was said').fill(words);
  await page.getByLabel('Priority').selectOption(priority);
  await click(page, 'Raise the alert');
  await soon(textOf(page, 'dialog')).toBe('');
}

test('a call for an echo with no transponder goes on that track, and not on its neighbour', async () => {
  const [echo, beside] = [23, 23.004].map((lon) => ({ lat: 39, lon, err_m: 5 }));
  await desk.keepReporting({ ...echo }, { ...beside });
  const read = () => desk.cluster.read<{ features: { id: string }[] }>('/v1/tracks?bbox=22.999,38.9,23.001,39.1');
  await soon(async () => (await read()).features).toHaveLength(1);
  const track = (await read()).features[0]?.id;
  const page = await officer('Anna', 2, '39,23,14');
  await visit(page, `at=39,23,14&track=${track}`);
  await click(page, 'In distress…');
  await raise(page, 'Skiff swamped', 'overboard');

  expect(await alertsWith('Skiff')()).toMatchObject([{ track, emergency: 'man_overboard', sensor: 'officer:Anna' }]);
  await soon(textOf(page, '[data-fact=Emergency]')).toBe('man overboard');
  expect(JSON.stringify(await desk.cluster.read('/v1/audit'))).toMatch(/Anna[^}]*POST \/v1\/calls[^}]*Skiff swamped/);
});

test('search goes to a position, and a mark beside a call is an alert of its own', async () => {
  const page = await officer('Boris', 3, '0,0,3');
  await page.getByLabel('Search').fill('41 30.5N 010 15.0W');
  await page.keyboard.press('Enter');
  await soon(() => page.url()).toContain('at=41.508');
  for (const priority of ['urgency', 'mark']) {
    await click(page, 'Report distress');
    await click(page, 'Point on the map');
    await soon(() => page.locator('canvas:focus').count()).toBe(1);
    await page.keyboard.press('Enter');
    await soon(textOf(page, 'dialog output')).toBe('Read as 41°30.500′N 010°15.000′W');
    await raise(page, 'Ketch', priority);
  }
  expect(await alertsWith('Ketch')()).toMatchObject([
    { priority: 'warning', text: 'PAN-PAN Ketch', lon: -10.25 },
    { priority: 'caution', text: 'MARK Ketch', lon: -10.25 },
  ]);
  await soon(textOf(page, '.alarms')).toMatch(/mark\s+entered by Boris/i);
});

test("a slip loses no words, and a call reaches a colleague once though the officer's node dies", async () => {
  const [page, colleague] = [await officer('Clio', 3, '33.67,-118.29,12'), await officer('Dan', 1, '33.67,-118.29,12')];
  await page.keyboard.press('d');
  await page.getByLabel('What was said').fill('Petrel <b>on fire</b>');
  await click(page, 'Raise the alert');
  await soon(textOf(page, 'dialog .problem')).toContain('Give a position');
  await page.getByLabel('Position').fill('33 70.1N 118 17.4W');
  await click(page, 'Raise the alert');
  await soon(textOf(page, 'dialog .problem')).toContain('not a position');
  await page.getByLabel('Position').fill('33 40.1N 118 17.4W');

  desk.cluster.signal(3, 'SIGKILL');
  await click(page, 'Raise the alert');

  await soon(textOf(colleague, '.alarms')).toMatch(/distress\s+entered by Clio[^]*<b>on fire[^]*33°40.100′N/i);
  await soon(textOf(page, 'dialog')).toBe('');
  expect(await alertsWith('Petrel')()).toMatchObject([{ priority: 'emergency' }]);
});
