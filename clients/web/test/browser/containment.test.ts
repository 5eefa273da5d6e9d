/** Nothing that an officer types, and no error in one panel, stops the distress bar. */
import type { Page } from 'playwright-core';
import { expect, test } from 'vitest';
import { click, Desk, levelOf, soon, textOf, visit } from '../rig/desk';

const desk = new Desk(1);
let beacons = 0;

async function expectNewAlarm(page: Page): Promise<void> {
  const mmsi = 970_000_100 + ++beacons;
  await desk.report({ identity: `mmsi:${mmsi}`, lat: 50, lon: beacons });
  await soon(textOf(page, '.alarms [role=alert]')).toContain(mmsi);
}

test('a period or an address out of range stops nothing', async () => {
  // The history of a cluster that has recorded nothing begins anew each minute, so the last ten could lie before it.
  await desk.report({ identity: 'mmsi:240000100', lat: 10, lon: 10, time: Date.now() - 2000 });
  await desk.trackOf('mmsi:240000100');
  const page = await desk.open('page=playback&at=39,23,12');
  await soon(textOf(page, '.playback [role]')).toContain('0 tracks');
  const [from, to] = [page.getByLabel('From'), page.locator('.playback .date').last()];
  await to.fill('20277-01-07T12:00');
  await click(page, 'Load');
  await soon(textOf(page, '.playback form')).toContain('year has four digits');
  await to.fill(await from.inputValue());
  await click(page, 'Load');
  await soon(textOf(page, '.playback form')).toContain('must end after it begins');

  for (const fragment of ['period=0,8639999999999999', 'moment=1e99', 'moment=-1e99', 'at=90,1e308,19']) {
    await visit(page, `page=playback&${fragment}`);
    await soon(textOf(page, '.playback [role]')).toMatch(/\d tracks?,/);
  }
  await expectNewAlarm(page);
  expect(await textOf(page, '.stopped')()).toBe('');
});

test('a panel that fails, and a chart that loses its graphics, stop alone', async () => {
  const page = await desk.open('at=39,23,12');
  await page.route('**/v1/sensors', (route) => route.fulfill({ json: { sensors: [{}] } }));
  await click(page, 'health');
  await soon(textOf(page, '.stopped')).toContain('Health has stopped');
  await page.unrouteAll();
  await click(page, 'live');
  await soon(textOf(page, '.stopped')).toBe('');

  await page.evaluate(() =>
    document.querySelector('canvas')?.getContext('webgl2')?.getExtension('WEBGL_lose_context')?.loseContext(),
  );
  await soon(textOf(page, '.stopped')).toContain('The chart has stopped');
  await expectNewAlarm(page);
  await page.getByRole('button', { name: 'Show' }).last().click();
  await soon(textOf(page, '.details')).toContain('sart');
  await soon(levelOf(page)).toBe('live');
});

test('a selected ship is never called live while the picture is frozen, even if the engine has stopped', async () => {
  const ship = { identity: 'mmsi:240000101', lat: 12, lon: 12 };
  await desk.keepReporting(ship);
  const page = await desk.open(`at=12,12,12&track=${await desk.trackOf(ship.identity)}`);
  await soon(textOf(page, '.tags')).toContain('240000101');
  await soon(textOf(page, '.details .state')).toBe('Live');
  for (const worker of page.workers()) await worker.evaluate(() => void setTimeout(close));
  await soon(levelOf(page)).toBe('frozen');
  await soon(textOf(page, '.details .state')).toContain('Stale');
});

test('after an upgrade the page carries on, until the officer loads the new one', async () => {
  const page = await desk.open('at=39,23,12');
  await soon(textOf(page, '.link .node')).toBe('node 1');
  expect(await textOf(page, '.top')()).not.toContain('Load console');
  await page.route('**/v1/cluster', async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: (await response.text()).replace(/"version":"[^"]*"/, '"version":"9.1.0"') });
  });
  await soon(textOf(page, '.top')).toContain('Load console 9.1.0');
  await expectNewAlarm(page);

  await Promise.all([page.waitForEvent('load'), click(page, 'Load console 9.1.0')]);
  await page.unrouteAll({ behavior: 'ignoreErrors' });
  await expectNewAlarm(page);
  expect(page.url()).toContain('at=39');
});
