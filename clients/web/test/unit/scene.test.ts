import { expect, test } from 'vitest';
import { positionOf } from '../../src/map/motion';
import { NO_FILTER, type Filter } from '../../src/picture/filter';
import { LabelLayout, labelText } from '../../src/picture/labels';
import { Mover } from '../../src/picture/mover';
import { firstBy } from '../../src/picture/ranking';
import { SceneBuilder, VERTEX_FLOATS } from '../../src/picture/scene';
import type { Track } from '../../src/picture/track';
import { extended, refreshed } from '../../src/ui/still-rows';
import { CAMERA, NOW, track } from './tracks';

function build(tracks: Track[], filter: Partial<Filter> = {}, camera = CAMERA) {
  const builder = new SceneBuilder();
  const movers = tracks.map((each) => new Mover(each));
  const look = { camera, filter: { ...NO_FILTER, ...filter }, selectedId: '', labels: true, vectors: true };
  const scene = builder.build(
    movers,
    look,
    NOW,
    movers.find((mover) => mover.track.id === 'selected'),
  );
  return { builder, scene, ids: builder.shown.map((shown) => shown.track.id) };
}

const MIXED = [
  track('ferry', { eastMps: 10 }),
  track('silent', { identity: '' }),
  track('echo', { identity: '', kind: 'unknown', eastMps: 0 }),
  track('jet', { identity: '', kind: 'aircraft', eastMps: 200 }),
  track('plot', { state: 'plot' }),
];

test.each<[Partial<Filter>, string[]]>([
  [{}, ['ferry', 'silent', 'echo', 'jet']],
  [{ kinds: ['aircraft'], plots: true }, ['jet', 'plot']],
  [{ minKnots: 15, maxKnots: 25 }, ['ferry']],
  [{ noTransponderOnly: true }, ['silent', 'echo']],
])('the filter %j shows %j, and counts the rest', (filter, expected) => {
  const { scene, ids } = build(MIXED, filter);
  expect(ids).toEqual(expected);
  expect(scene.symbols.length / VERTEX_FLOATS).toBe(expected.length);
  expect(scene.shown + scene.hiddenByFilter).toBe(4);
});

test('no filter hides the selected track', () => {
  expect(build([track('selected'), track('other')], { kinds: [] }).ids).toEqual(['selected']);
});

test('a track is placed to centimetres, and picked, across the antimeridian', () => {
  const near = track('selected', { lon: -179.9999, eastMps: 0 });
  const { scene, builder } = build([near, track('far', { lon: 179.99 })], {}, { ...CAMERA, lon: 179.999 });
  expect(scene.selected && positionOf(scene, scene.selected.motion, 0)[0]).toBeCloseTo(-179.9999, 7);
  expect(builder.nearest([179.9999, CAMERA.lat], 1, NOW)).toBe(near);
  expect(builder.nearest([179.9999, CAMERA.lat], 1e-9, NOW)).toBeUndefined();
});

test('symbols shrink in a crowd', () => {
  const crowd = Array.from({ length: 3000 }, (_, index) => track(String(index)));
  expect([build(MIXED).scene.symbolPx, build(crowd).scene.symbolPx]).toEqual([24, 3]);
});

test('labels cover no label and no symbol, and stay put when others arrive', () => {
  const symbols = Array.from({ length: 600 }, (_, index) => ({
    track: track(String(index), { name: 'N'.repeat(index % 30) }),
    xPx: (index * 617.3) % 1000,
    yPx: (index * index * 1.37) % 800,
  }));
  const layout = new LabelLayout();
  const space = { ...CAMERA, symbolPx: 16, selectedId: '', nowMs: NOW };
  const before = layout.place(symbols, space);
  const boxes = [...before].map(([{ xPx, yPx }, { offsetPx, sizePx }]) => [
    xPx + offsetPx[0],
    yPx + offsetPx[1],
    ...sizePx,
  ]);
  const obstacles = [...boxes, ...symbols.map(({ xPx, yPx }) => [xPx - 4, yPx - 4, 8, 8])];
  const overlap = ([ax = 0, ay = 0, aw = 0, ah = 0]: number[], [bx = 0, by = 0, bw = 0, bh = 0]: number[]) =>
    ax < bx + bw && bx < ax + aw && ay < by + bh && by < ay + ah;

  expect(boxes.length).toBeGreaterThan(40);
  expect(boxes.filter((box) => obstacles.some((other) => other !== box && overlap(box, other)))).toEqual([]);
  const after = layout.place(symbols.toReversed(), space);
  expect([...before].filter(([symbol, label]) => after.get(symbol)?.side !== label.side)).toEqual([]);
});

test('a label gives the age once it matters, and a name cannot add lines', () => {
  expect(labelText(track('a'), NOW + 3000)).toBe('240000123\n9.7 kn');
  expect(labelText(track('a', { name: 'A\nB', eastMps: 0 }), NOW + 45_000)).toBe('A B\n45 s old');
});

test('the list picks what a full sort would', () => {
  const tracks = Array.from({ length: 5000 }, (_, index) => track(String(index), { eastMps: (index * 7919) % 5003 }));
  expect(firstBy('speed', tracks, 60)).toEqual(tracks.toSorted((a, b) => b.eastMps - a.eastMps).slice(0, 60));
});

test('a new track joins the list at its end', () => {
  const rows = [{ track: track('b'), gone: false }];
  expect(extended(rows, [track('a'), track('b')]).map((row) => row.track.id)).toEqual(['b', 'a']);
});

test('the list holds still while its figures change', () => {
  const rows = [track('a'), track('b')].map((each) => ({ track: each, gone: false }));
  const faster = track('b', { eastMps: 9 });
  expect(refreshed(rows, [track('new'), faster])).toEqual([
    { track: track('a'), gone: true },
    { track: faster, gone: false },
  ]);
});
