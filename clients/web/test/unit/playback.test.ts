import { expect, test } from 'vitest';
import { lonOf } from '../../src/geo/mercator';
import type { Excerpt } from '../../src/playback/excerpt';
import { exportTracks } from '../../src/playback/export';
import { fetchExcerpt, fetchRecording } from '../../src/playback/history';
import { fetchObservations } from '../../src/playback/observations';
import { Recording } from '../../src/playback/recording';
import type { History, RecordedTrack, Span, TrailPoint } from '../../src/server/shapes';

const at = (seconds: number, lon: number): TrailPoint => [seconds * 1000, -39, lon, 0, 90, null];
const lonsAt = (recording: Recording, seconds: number) =>
  recording.moversAt(seconds * 1000).map((mover) => lonOf(mover.xAt(seconds * 1000)).toFixed(3));

const span = (fromS: number, toS: number) => ({ from: fromS * 1000, to: toS * 1000 });

test('a track moves between its positions, and is there just while it was shown', () => {
  const points = [at(10, 23), at(20, 23.01), at(100, 24), at(900, 25)];
  const [shown, waits] = [
    [span(10, 22), span(100, 902)],
    [span(20, 22), span(100, 902)],
  ];
  const recording = new Recording([{ track: 'a', points, shown, present: shown, waits }]);
  const seen = [5, 15, 21, 50, 800, 900, 910].map((seconds) => lonsAt(recording, seconds));
  expect(seen).toEqual([[], ['23.005'], ['23.010'], [], ['24.000'], ['25.000'], []]);
});

test('ships are there at both ends of the period, under the identity that they had then', () => {
  const identities = [
    { identity: 'mmsi:1', from: 0, to: 60_000 },
    { identity: 'mmsi:2', from: 70_000, to: 110_000 },
  ];
  const shown = [span(10, 100)];
  const tracks: RecordedTrack[] = [
    { track: 'a', shown, before: at(0, 23), points: [at(60, 23), at(70, 23)], after: at(110, 23), identities },
    { track: 'b', shown, identity: 'mmsi:3', before: at(-400, 24), points: [] },
    { track: 'c', shown: [span(50, 52)], points: [at(50, 25)] },
  ];
  const recording = new Recording(tracks);
  const seenAt = (seconds: number) => recording.moversAt(seconds * 1000).map(({ track }) => track.identity);
  expect([10, 100].map(seenAt)).toEqual([
    ['mmsi:1', 'mmsi:3'],
    ['mmsi:2', 'mmsi:3'],
  ]);
});

test('a ship that passes through between two reports is drawn on its way', () => {
  const crossings = [{ ...span(100, 140), points: [at(0, 23), at(240, 23.024)] }];
  const recording = new Recording([{ track: 'a', points: [], shown: [], crossings }]);
  expect([90, 120, 150].map((seconds) => lonsAt(recording, seconds))).toEqual([[], ['23.012'], []]);
});

test('the selection follows a merge when the playhead reaches it', () => {
  const merged = { track: 'a', into: 'b', shown: [span(10, 22)], points: [at(10, 23), at(20, 23)] };
  const recording = new Recording([merged]);
  expect([15_000, 25_000].map((timeMs) => recording.survivorOf('a', timeMs))).toEqual(['a', 'b']);
});

/** Keeps seconds 100 to 900, and answers with 200 s at a time, each with so many positions. */
function fetchFrom(positions: number, toMs: number, queries: string[] = []) {
  const ask = (query: string): Promise<History> => {
    queries.push(query);
    const fromS = Number(new URLSearchParams(query).get('from')) / 1000;
    const points = Array.from({ length: positions }, (_, index) => at(fromS + 5 + index / positions, 23));
    const next = (fromS + 200) * 1000;
    const tracks = [{ track: 'a', points, shown: [span(Math.max(105, fromS), fromS + 200)] }];
    return Promise.resolve({ oldest: 100_000, newest: 900_000, next: next < toMs ? next : undefined, tracks });
  };
  return fetchRecording(ask, [22, -40, 24, -38], { fromMs: 0, toMs }, 5000);
}

test('a crowded period is asked for more coarsely, within what is kept, and its parts are joined', async () => {
  const queries: string[] = [];
  const { summary, recording } = await fetchFrom(1, 700_000, queries);
  expect(queries[1]).toContain('&from=100000&to=700000&step_ms=10000');
  expect(recording.tracks).toEqual([
    { track: 'a', points: [at(105, 23), at(305, 23), at(505, 23)], shown: [span(105, 700)], emergencies: [] },
  ]);
  expect(summary).toMatchObject({ fromMs: 105_000, toMs: 700_000, rest: undefined });
});

test('a recent period is loaded with no question about an earlier time, which may need the archive', async () => {
  const ask = (query: string): Promise<History> =>
    Number(new URLSearchParams(query).get('from')) < 600_000
      ? Promise.reject(new Error('the archive is down'))
      : Promise.resolve({ oldest: 100_000, newest: 900_000, tracks: [] });
  const { summary } = await fetchRecording(ask, [22, -40, 24, -38], { fromMs: 600_000, toMs: 700_000 }, 1);
  expect(summary.toMs).toBe(700_000);
});

test('what does not fit is offered, and what is not kept is explained', async () => {
  expect((await fetchFrom(450_000, 700_000)).summary.rest).toEqual({ fromMs: 500_000, toMs: 700_000 });
  await expect(fetchFrom(1, 9)).rejects.toThrow('History runs from');
});

test('tracks are drawn as the screens had them: unconfirmed, or struck out while their picture was frozen', () => {
  const tracks: RecordedTrack[] = [
    { track: 'a', shown: [span(10, 99)], unconfirmed_during: [span(70, 99)], points: [at(10, 23), at(80, 23)] },
    { track: 'b', shown: [span(10, 99)], points: [at(10, 24), at(40, 24)] },
  ];
  const recording = new Recording(tracks, [span(30, 69)]);
  const statesAt = (seconds: number) => recording.moversAt(seconds * 1000).map(({ track }) => track.state);
  expect([20, 50, 75].map(statesAt)).toEqual([
    ['live', 'live'],
    ['stale', 'live'],
    ['unconfirmed', 'live'],
  ]);
});

test('an export asks for just its area, and has both ends of a way through it, once and under its name', async () => {
  const crossings = [{ ...span(290, 310), points: [at(250, 22.9), at(350, 23.1)] }];
  const tracks = [{ track: 'a', identity: 'mmsi:1', name: 'ARGO', identities: [], shown: [], points: [], crossings }];
  const boxes = new Set<string | null>();
  const ask = (query: string): Promise<History> => {
    const fields = new URLSearchParams(query);
    boxes.add(fields.get('bbox'));
    return Promise.resolve({
      oldest: 0,
      newest: 900_000,
      next: fields.get('from') === '1000' ? 300_000 : undefined,
      tracks,
    });
  };
  const { excerpt } = await fetchExcerpt(ask, [22.99, -39.01, 23.01, -38.99], { fromMs: 1000, toMs: 600_000 });
  expect([...boxes]).toEqual(['22.990000,-39.010000,23.010000,-38.990000']);
  expect((await exportTracks(excerpt, 'csv').text()).split('\r\n').slice(1)).toEqual([
    '"a",1970-01-01T00:04:10.000Z,-39,22.9,0,90,,,"mmsi:1","ARGO",,,,,false,true',
    '"a",1970-01-01T00:05:50.000Z,-39,23.1,0,90,,,"mmsi:1","ARGO",,,,,false,true',
    '',
  ]);
  expect(JSON.parse(await exportTracks(excerpt, 'geojson').text())).toMatchObject({
    features: [{ properties: { crossings: [span(290, 310)] }, geometry: { type: 'LineString' } }],
  });
});

test('a ship that seldom reports sails out of the area, and is exported only while it is still there', async () => {
  const tracks = [{ track: 'a', before: at(0, 23), points: [], exits: [at(180, 23.018)], shown: [span(0, 179)] }];
  expect(lonsAt(new Recording(tracks), 90)).toEqual(['23.009']);
  const exportedWith = async (present: Span[]) => {
    const ask = () => Promise.resolve({ oldest: 0, newest: 900_000, tracks: tracks.map((it) => ({ ...it, present })) });
    return (await fetchExcerpt(ask, [22.99, -39.01, 23.01, -38.99], { fromMs: 90_000, toMs: 170_000 })).excerpt.length;
  };
  expect([await exportedWith([span(90, 100)]), await exportedWith([])]).toEqual([1, 0]);
});

test('a ship is drawn and exported on the leg by which it enters, and is not reckoned beyond its last position', async () => {
  const last: TrailPoint = [240_000, -39, 23.024, 10, 90, null];
  const crossings = [{ ...span(100, 240), points: [at(0, 23), last] }];
  const times = { shown: [span(240, 315)], present: [span(100, 315)], waits: [span(240, 315)] };
  const tracks = [{ track: 'a', identity: 'mmsi:1', points: [last], crossings, ...times }];
  const recording = new Recording(tracks);
  expect([90, 120, 300].map((seconds) => lonsAt(recording, seconds))).toEqual([[], ['23.012'], ['23.024']]);
  const ask = () => Promise.resolve({ oldest: 0, newest: 900_000, tracks });
  const { excerpt } = await fetchExcerpt(ask, [23.01, -39.01, 23.03, -38.99], { fromMs: 1000, toMs: 600_000 });
  expect(await exportTracks(excerpt, 'csv').text()).toMatch(/,-39,23,.*,false,true\r\n.*,23.024,.*,false,false\r\n$/);
});

const plain = { beforePeriod: false };

test.each(['=1+1', '+A', '-A', '@A', '\tA', ' =A'])('the name %j stays text in a spreadsheet', async (name) => {
  expect(await exportTracks([{ ...plain, track: 'a', name, points: [at(1, 2)] }], 'csv').text()).toContain(
    `,"'${name}",`,
  );
});

const AWKWARD: Excerpt[] = [
  { ...plain, track: 'a', kind: 'vessel', name: 'Α "B",\nC', points: [at(1, 2), at(3, 4)] },
  { ...plain, track: 'b', points: [at(5, 6)] },
];

test('CSV has a row for each position, with names quoted and numbers bare', async () => {
  expect((await exportTracks(AWKWARD, 'csv').text()).split('\r\n')).toEqual([
    'track,time,lat,lon,speed_mps,course_deg,alt_m,kind,identity,name,callsign,emergency,emergency_from,emergency_to,before_period,crossing',
    '"a",1970-01-01T00:00:01.000Z,-39,2,0,90,,"vessel",,"Α ""B"",\nC",,,,,false,false',
    '"a",1970-01-01T00:00:03.000Z,-39,4,0,90,,"vessel",,"Α ""B"",\nC",,,,,false,false',
    '"b",1970-01-01T00:00:05.000Z,-39,6,0,90,,,,,,,,,false,false',
    '',
  ]);
});

test('GeoJSON has a line for each track, or a point for a single position', async () => {
  expect(JSON.parse(await exportTracks(AWKWARD, 'geojson').text())).toMatchObject({
    type: 'FeatureCollection',
    features: [
      { properties: { name: AWKWARD[0]?.name }, geometry: { type: 'LineString', coordinates: { 1: [4, -39] } } },
      { properties: { coordTimes: ['1970-01-01T00:00:05.000Z'] }, geometry: { type: 'Point', coordinates: [6, -39] } },
    ],
  });
});

test('an export of observations has the gaps that the cluster states', async () => {
  const page = JSON.stringify({ oldest: 10_001, gaps: [span(0, 10), span(20, 40)] });
  const { gaps } = await fetchObservations(() => Promise.resolve(page), '');
  expect(gaps).toEqual([span(20, 40)]);
});

// This shows the open bug playback-panel-lags-its-symbol.
test.fails("a ship's stated position is where her symbol is drawn", () => {
  const recording = new Recording([{ track: 'a', points: [at(0, 23), at(180, 23.04)], shown: [span(0, 180)] }]);
  const stated = recording.moversAt(90_000).map(({ track }) => track.lon.toFixed(3));
  expect(stated).toEqual(lonsAt(recording, 90));
});

test("each row and feature of an exercise's export says that it was one", async () => {
  const rows = (await exportTracks(AWKWARD, 'csv', true).text()).trim().split('\r\n');
  const { features } = JSON.parse(await exportTracks(AWKWARD, 'geojson', true).text()) as { features: object[] };

  expect(rows[0]).toMatch(/,crossing,exercise$/);
  expect(rows.at(-1)).toMatch(/,false,true$/);
  expect(features).toMatchObject(AWKWARD.map(() => ({ properties: { exercise: true } })));
});
