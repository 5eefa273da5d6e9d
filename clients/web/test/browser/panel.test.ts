/** A track's panel says what is known of it, and how. */
import { expect, test } from 'vitest';
import type { TrackUpdate } from '../../src/server/shapes';
import { rowOf, wordsOf } from '../rig/alerts';
import { click, Desk, soon, textOf } from '../rig/desk';

const desk = new Desk(1);

test('a ship that radar holds says when its transponder was last heard, and when it was last seen', async () => {
  const place = { lat: 39, lon: 23, err_m: 8 };
  const fallSilent = await desk.keepReporting({ ...place, identity: 'mmsi:240000971' });
  const page = await desk.open(`at=39,23,12&track=${await desk.trackOf('mmsi:240000971')}`);
  const secondsOf = (fact: string) => async () => parseInt(await textOf(page, `[data-fact="${fact}"]`)());
  await soon(secondsOf('Last heard')).toBeLessThan(7);
  expect(await secondsOf('Last seen')()).toBeNaN();

  await desk.keepReporting({ ...place, sensor: 'radar', speed_mps: undefined });
  fallSilent();
  await soon(async () => (await secondsOf('Last heard')()) - (await secondsOf('Last seen')())).toBeGreaterThan(4);
});

test('a track warns that its transponder has parted from it, and leads to the one that it probably continues', async () => {
  await desk.keepReporting(
    { lat: 40, lon: 23, identity: 'mmsi:240000972' },
    { lat: 41, lon: 23, identity: 'mmsi:240000973' },
  );
  const [id, formerly] = [await desk.trackOf('mmsi:240000972'), await desk.trackOf('mmsi:240000973')];
  const profile = await desk.profile();
  await profile.route(`**/v1/tracks/${id}`, async (route) => {
    await route.fulfill({ json: { ...(await desk.cluster.read<object>(`/v1/tracks/${id}`)), parted: true, formerly } });
  });
  const page = await desk.open(`at=40,23,12&track=${id}`, profile);
  await soon(textOf(page, '.details .problem')).toContain('says that it is elsewhere');
  await click(page, 'Show that');
  await soon(textOf(page, '[data-fact=Track]')).toBe(formerly);
});

test('a nameless track that has ended leads to the one that probably continues it, which shows its notes', async () => {
  const trackAt = async (lat: number) => {
    const path = `/v1/tracks?bbox=22.99,${lat - 0.001},23.01,${lat + 0.001}`;
    const read = async () => (await desk.cluster.read<{ features: { properties: TrackUpdate }[] }>(path)).features;
    await soon(read).toHaveLength(1);
    return (await read()).map(({ properties }) => properties.track).join();
  };
  await desk.keepReporting(...[38, 38.01].map((lat) => ({ lat, lon: 23, sensor: 'radar', err_m: 8 })));
  const [formerly, id] = [await trackAt(38), await trackAt(38.01)];
  await desk.cluster.save(`/v1/tracks/${formerly}/notes`, JSON.stringify({ text: 'Boarded at noon' }));
  await desk.cluster.save('/v1/corrections', JSON.stringify({ action: 'end', track: formerly }));
  const profile = await desk.profile();
  await profile.route(new RegExp(`/v1/tracks(/${id}$|\\?)`), async (route) => {
    const json = await (await route.fetch()).text();
    await route.fulfill({ body: json.replace(`"track":"${id}"`, `$&,"formerly":"${formerly}"`) });
  });

  const page = await desk.open(`at=38,23,12&track=${formerly}`, profile);
  await soon(textOf(page, '.successor')).toContain(`It is probably now track #${id.slice(-7)}`);
  await click(page, 'Show that');
  await soon(textOf(page, '[data-fact=Track]')).toBe(id);
  await soon(textOf(page, '.track-notes')).toMatch(/Boarded at noon.*on the track before/);
});

test('a note is still shown after a second new id', async () => {
  const names = ['mmsi:240000991', 'mmsi:240000992', 'mmsi:240000993'];
  await desk.keepReporting(...names.map((identity, n) => ({ lat: 45 + n / 100, lon: 23, identity })));
  const [first, second, third] = await Promise.all(names.map((identity) => desk.trackOf(identity)));
  await desk.cluster.save(`/v1/tracks/${first}/notes`, JSON.stringify({ text: 'Boarded at dawn' }));
  const profile = await desk.profile();
  for (const [id, formerly] of [
    [third, second],
    [second, first],
  ])
    await profile.route(`**/v1/tracks/${id}`, async (route) => {
      await route.fulfill({ json: { ...(await desk.cluster.read<object>(`/v1/tracks/${id}`)), formerly } });
    });

  const page = await desk.open(`at=45,23,12&track=${third}`, profile);

  await soon(textOf(page, '.track-notes')).toMatch(/Boarded at dawn.*on the track before/);
});

test('a note stays text, and goes with its track into a merge', async () => {
  await desk.keepReporting(
    { lat: 42, lon: 23, identity: 'mmsi:240000974' },
    { lat: 42.001, lon: 23, identity: 'mmsi:240000975' },
  );
  const [track, into] = [await desk.trackOf('mmsi:240000974'), await desk.trackOf('mmsi:240000975')];
  const writer = await desk.open(`at=42,23,12&track=${track}`);
  await writer.getByLabel('Remark on this track').fill('<b>Boarded</b> at noon');
  await writer.keyboard.press('Enter');
  await soon(textOf(writer, '.track-notes')).toContain('<b>Boarded</b> at noon');

  await desk.cluster.save('/v1/corrections', JSON.stringify({ action: 'merge', track, into }));
  const reader = await desk.open(`at=42,23,12&track=${into}`);
  await soon(textOf(reader, '.track-notes')).toContain('at noon founding admin');
  let question = '';
  reader.once('dialog', (dialog) => ((question = dialog.message()), void dialog.accept()));
  await click(reader, 'Remove this note');
  expect(question).toContain('by founding admin');
  await soon(textOf(reader, '.track-notes')).toBe('Saved.');
});

test('what is typed while a note is being saved stays, and a blank note is refused as such', async () => {
  await desk.keepReporting({ lat: 43, lon: 23, identity: 'mmsi:240000976' });
  const page = await desk.open(`at=43,23,12&track=${await desk.trackOf('mmsi:240000976')}`);
  const field = page.getByLabel('Remark on this track');
  await page.route('**/notes', async (route) => {
    if (route.request().method() === 'POST') await field.fill('Second');
    await route.continue();
  });
  await field.fill('First');
  await field.press('Enter');
  await soon(textOf(page, '.track-notes')).toContain('Saved.');
  expect(await field.inputValue()).toBe('Second');
  await field.fill(' ');
  await field.press('Enter');
  await soon(textOf(page, '.track-notes')).toContain('is blank');
});

test('a note on one of two ships with one identity is not on the other', async () => {
  const identity = 'mmsi:240000977';
  await desk.keepReporting({ lat: 44, lon: 23, identity }, { lat: 44.5, lon: 23, identity });
  const rivals = async () =>
    (await desk.cluster.read<{ tracks: TrackUpdate[] }>(`/v1/search?q=${identity}`)).tracks.filter(
      (each) => each.identity_conflict,
    );
  await soon(rivals).toHaveLength(2);
  const [one, other] = await rivals();
  await desk.cluster.save(`/v1/tracks/${one?.track}/notes`, '{"text":"Genuine"}');
  await desk.cluster.save(`/v1/tracks/${other?.track}/notes`, '{"text":"Impostor"}');
  const page = await desk.open(`at=44,23,12&track=${other?.track}`);
  await soon(textOf(page, '.track-notes p > bdi')).toBe('Impostor');
});

test('the top of the panel counts the notes, and one that fails after the panel has gone is quoted', async () => {
  await desk.keepReporting({ lat: 46, lon: 23, identity: 'mmsi:240000981' });
  const page = await desk.open(`at=46,23,12&track=${await desk.trackOf('mmsi:240000981')}`);
  const field = page.getByLabel('Remark on this track');
  await field.fill('First');
  await field.press('Enter');
  await page.getByRole('button', { name: '1 note' }).waitFor();
  await page.route('**/notes', async (route) => {
    if (route.request().method() === 'POST') await field.waitFor({ state: 'detached' });
    await (route.request().method() === 'POST' ? route.abort() : route.continue());
  });
  await field.fill('Hull is blue');
  await field.press('Enter');
  await click(page, 'Clear the selection');
  await soon(textOf(page, '.corrected .problem')).toContain('Hull is blue');
});

test("an alert's dialog acknowledges it with the note", async () => {
  await desk.report({ lat: 47, lon: 23, identity: 'mmsi:970000982' });
  const page = await desk.open('at=47,23,12');
  await rowOf(page, 970000982).getByRole('button', { name: 'Note…' }).press('Enter');
  await page.getByLabel('Your note').fill('Lifeboat out');
  await click(page, 'Add it, and acknowledge');
  await soon(wordsOf(page, 970000982)).toMatch(/acknowledged by[^]*Lifeboat out/);
});

test('a ship that a supervisor has ended does not pass for one that fell silent', async () => {
  await desk.keepReporting({ lat: 48, lon: 23, identity: 'mmsi:240000983' });
  const track = await desk.trackOf('mmsi:240000983');
  await desk.cluster.save('/v1/corrections', JSON.stringify({ action: 'end', track }));
  const page = await desk.open(`at=48,23,12&track=${track}`);
  await soon(textOf(page, '.details .state')).toMatch(/^Ended after a correction by founding admin/);
});

test("a view's last minutes can be searched, and a row has the MMSI and both times", async () => {
  await desk.cluster.save(
    '/v1/names',
    JSON.stringify({ names: [{ identity: 'mmsi:240000984', name: 'ARGO', imo: 9321483 }] }),
  );
  await desk.keepReporting({ lat: 49, lon: 23, identity: 'mmsi:240000984' });
  await desk.trackOf('IMO: 9321483');
  const page = await desk.open('at=49,23,12');
  for (const name of ['Areas', "Search this view's past"]) await click(page, name);
  await page.getByLabel('Unit of time').selectOption('minutes');
  await soon(async () => {
    await click(page, 'Search');
    await soon(textOf(page, 'dialog [role=status]')).toMatch(/tracks?\./);
    return textOf(page, 'dialog li')();
  }).toMatch(/ARGO\s+mmsi:240000984, .* UTC to .* UTC/);
});
