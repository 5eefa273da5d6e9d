/** Officers on different nodes have one list. */
import type { Page } from 'playwright-core';
import { expect, test } from 'vitest';
import { homesOf } from '../../src/picture/homes';
import { acknowledge, listenTo, raisedOf, rowOf, sounds, wordsOf } from '../rig/alerts';
import { NODES } from '../rig/cluster';
import { click, Desk, soon, textOf } from '../rig/desk';

const desk = new Desk(3);
const VIEW = 'at=39,23,12';
const MARKUP = '<img src=x onerror=alert(1)>';

/** A page takes its picture from the home of its area, whichever node has served it. */
function viewHomedAt(node: number): string {
  const urls = NODES.map((each) => desk.cluster.url(each));
  const middles = Array.from({ length: 60 }, (_, area) => 6 * area - 177);
  return `at=36,${middles.find((lon) => homesOf([lon - 1, 35, lon + 1, 37], urls)[0] === desk.cluster.url(node))},12`;
}

async function officer(name: string, node: number, view = VIEW): Promise<Page> {
  const page = await desk.open(
    view,
    await listenTo(await desk.profile()),
    node,
    await desk.cluster.issue(name, 'officer'),
  );
  await page.keyboard.press('m');
  return page;
}

async function close(page: Page, mmsi: number, note = ''): Promise<void> {
  await soon(async () => {
    // The list ignores a click that comes just after another.
    await rowOf(page, mmsi).getByRole('button', { name: 'Note or close' }).click();
    return page.locator('dialog').count();
  }).toBe(1);
  await page.getByLabel('Your note').fill(note);
  await click(page, 'Close the alert');
  await soon(wordsOf(page, mmsi)).toBe('');
}

const call = (mmsi: number, more = {}) =>
  desk.cluster.save(
    '/v1/calls',
    JSON.stringify({
      calls: [{ sensor: 'dsc', identity: `mmsi:${mmsi}`, emergency: 'distress', time: Date.now(), ...more }],
    }),
  );

test('a click that began on a routine text does not acknowledge the MAYDAY that it has become', async () => {
  await call(240000451, { emergency: 'mentioned', text: 'PLEASE CALL ME' });
  const page = await officer('Dora', 3);
  const button = rowOf(page, 240000451).getByRole('button', { name: 'Acknowledge' });
  await button.hover();
  await page.mouse.down();
  await call(240000451);
  await soon(() => rowOf(page, 240000451).getAttribute('data-priority')).toBe('emergency');
  // The row may have moved up, and the list refuses a click just after that.
  await page.waitForTimeout(500);
  await button.hover();
  await page.mouse.up();

  await soon(wordsOf(page, 240000451)).toMatch(/Not saved|acknowledged by/);
  expect(await wordsOf(page, 240000451)()).toContain('Read it again');
  await acknowledge(page, 240000451);
  await close(page, 240000451);
});

test('an open log does not say that a call was cancelled when a colleague has closed it', async () => {
  await call(240000452);
  const [page, colleague] = [await officer('Eleni', 3), await officer('Fotis', 3)];
  await rowOf(page, 240000452).getByRole('button', { name: 'Note' }).click();
  await acknowledge(colleague, 240000452);
  await close(colleague, 240000452);

  await soon(textOf(page, 'dialog .log')).toContain('Closed.');
  expect(await textOf(page, 'dialog mark')()).not.toContain('cancelled');
});

test("a slow save closes no other alert's log, nor its own if more has been typed", async () => {
  const [one, other] = [240000453, 240000454];
  for (const mmsi of [one, other]) await call(mmsi);
  const page = await officer('Gala', 3);
  let isCut = true;
  await page.route('**/v1/alerts/*', (route) =>
    isCut && route.request().method() === 'POST' ? route.abort() : route.continue(),
  );
  const field = page.getByLabel('Your note');
  const write = async (mmsi: number, text: string) => {
    await rowOf(page, mmsi).getByRole('button', { name: 'Note' }).press('Enter');
    await field.fill(text);
  };
  const letThrough = async (mmsi: number, text: string) => {
    isCut = false;
    await soon(wordsOf(page, mmsi)).toMatch(new RegExp(`^(?![^]*Saving)[^]*${text}`));
    isCut = true;
  };
  await write(one, 'Lifeboat out');
  await click(page, 'Add the note');
  await click(page, 'Cancel');
  await write(other, 'Two aboard');
  await letThrough(one, 'Lifeboat out');
  await click(page, 'Add the note');
  await field.fill('One is hurt');
  await letThrough(other, 'Two aboard');
  expect(await field.inputValue()).toBe('One is hurt');

  await click(page, 'Cancel');
  await page.unrouteAll();
  for (const mmsi of [one, other]) {
    await acknowledge(page, mmsi);
    await close(page, mmsi);
  }
});

test('a page says while its sound is blocked, and a silence gives way to a new alert', async () => {
  const profile = await listenTo(await desk.profile());
  // As a browser does until the first click or key. Scripts that a test runs count as such.
  await profile.addInitScript(() => {
    window.AudioContext = class extends AudioContext {
      constructor() {
        super();
        void this.suspend();
      }
    };
  });
  await desk.report({ identity: 'mmsi:970000401', lat: 40, lon: 20 });
  const page = await desk.open(VIEW, profile);
  await soon(() => page.title()).toMatch(/1 DISTRESS.*NO SOUND/);
  expect(await textOf(page, '.muted')()).toContain('blocks the sound');
  await page.mouse.click(600, 400);
  await soon(sounds(page)).toBe(true);
  await soon(textOf(page, '.muted')).toBe('');

  await click(page, 'Silence for 30 s');
  await soon(sounds(page)).toBe(false);
  await desk.report({ identity: 'mmsi:970000402', lat: 41, lon: 20 });
  await expect.poll(sounds(page), { timeout: 15_000 }).toBe(true);
  for (const mmsi of [970000401, 970000402]) {
    await acknowledge(page, mmsi);
    await close(page, mmsi);
  }
  expect(await sounds(page)()).toBe(false);
});

test('a text that only mentions distress is a lesser alert, whose words and notes stay text', async () => {
  const page = await officer('west-desk', 1);
  const text = `ANY NEWS OF THE MAYDAY? ${MARKUP}`;
  await desk.cluster.save(
    '/v1/calls',
    JSON.stringify({ calls: [{ sensor: 'vhf', identity: 'mmsi:240000403', emergency: 'mentioned', text }] }),
  );
  await soon(wordsOf(page, 240000403)).toContain(text);
  await soon(sounds(page)).toBe(true);
  expect(await page.title()).toMatch(/^⚠ 1 ALERT/);
  await desk.report({ identity: 'mmsi:970000404', lat: 42, lon: 20 });
  await soon(() => page.locator('.alarms li strong').allInnerTexts()).toEqual(['SART', 'MENTIONS DISTRESS']);

  await rowOf(page, 240000403).getByRole('button', { name: 'Note' }).click();
  await page.getByLabel('Your note').fill(MARKUP);
  await click(page, 'Add the note');
  await soon(wordsOf(page, 240000403)).toContain(`west-desk: ${MARKUP}`);
  expect(await page.locator('.alarms img').count()).toBe(0);
  for (const mmsi of [970000404, 240000403]) {
    await acknowledge(page, mmsi);
    await close(page, mmsi);
  }
});

test("an open log shows a colleague's shelving and close", async () => {
  const [reader, actor] = [await officer('reader', 1), await officer('actor', 2)];
  const call = { sensor: 'vhf', identity: 'mmsi:240000420', emergency: 'mentioned', text: 'MAYDAY?' };
  await desk.cluster.save('/v1/calls', JSON.stringify({ calls: [call] }));
  for (const page of [reader, actor]) await rowOf(page, 240000420).getByRole('button', { name: 'Note' }).click();
  await click(actor, 'Shelve for 15 min');
  await soon(() => actor.locator('dialog').count()).toBe(0);
  await soon(raisedOf(actor, 240000420)).toEqual([false]);
  await acknowledge(actor, 240000420);
  await close(actor, 240000420);
  await soon(textOf(reader, '.log')).toMatch(/actor\sShelved for 15 min[^]*Acknowledged[^]*actor\sClosed/);
});

test('a click that was meant for an alert which a colleague has just acknowledged does not take the next', async () => {
  const [east, west] = [await officer('east-desk', 1), await officer('pier-desk', 2)];
  for (const mmsi of [970000411, 970000412]) {
    await desk.report({ identity: `mmsi:${mmsi}`, lat: 45, lon: mmsi % 100 });
    await soon(raisedOf(east, mmsi)).toEqual([true]);
  }
  await east.locator('.alarms').evaluate((list) => {
    const clickFirst = () =>
      list.querySelector('[data-settles]')?.dispatchEvent(new MouseEvent('click', { bubbles: true, detail: 1 }));
    const watcher = new MutationObserver(() => (watcher.disconnect(), clickFirst()));
    watcher.observe(list, { childList: true });
  });
  await acknowledge(west, 970000411);
  await soon(raisedOf(east, 970000411)).toEqual([false]);
  await close(west, 970000411);
  expect(await raisedOf(west, 970000412)()).toEqual([true]);

  await rowOf(east, 970000412).getByRole('button', { name: 'Acknowledge' }).click({ delay: 800 });
  await soon(wordsOf(west, 970000412)).toContain('acknowledged by east-desk');
  await close(west, 970000412);
});

test('two browsers on different nodes share an acknowledgement while the node of one is killed', async () => {
  const [north, south] = [
    await officer('north-desk', 3, viewHomedAt(3)),
    await officer('south-desk', 2, viewHomedAt(2)),
  ];
  await soon(textOf(north, '.link .node')).toBe('node 3');
  await soon(textOf(south, '.link .node')).toBe('node 2');
  await desk.report({ identity: 'mmsi:972000405', lat: 43, lon: 20 });
  for (const page of [north, south]) await soon(sounds(page)).toBe(true);

  desk.cluster.signal(3, 'SIGKILL');
  await acknowledge(north, 972000405);
  for (const page of [north, south]) {
    await soon(wordsOf(page, 972000405)).toContain('acknowledged by north-desk');
    await soon(sounds(page)).toBe(false);
  }

  await desk.report({ identity: 'mmsi:972000406', lat: 44, lon: 20 });
  for (const page of [north, south]) await soon(raisedOf(page, 972000406)).toEqual([true]);
  await close(south, 972000405, 'Recovered.');
  await soon(wordsOf(north, 972000405)).toBe('');
  for (const page of [north, south]) await soon(textOf(page, '.unheard')).toBe('');

  desk.cluster.signal(2, 'SIGKILL');
  await soon(textOf(south, '.unheard')).toContain('may be out of date');
  await rowOf(south, 972000406).getByRole('button', { name: 'Acknowledge' }).press('Enter');
  await soon(wordsOf(south, 972000406)).toContain('may not be saved');
  expect(await sounds(south)()).toBe(true);
}, 240_000);
