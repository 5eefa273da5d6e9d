import { expect, test } from 'vitest';
import { unitsPerMetre, xOf } from '../../src/geo/mercator';
import { GLIDE_MS, Mover } from '../../src/picture/mover';
import { Picture } from '../../src/picture/picture';
import { CAMERA, frame, NOW, track } from './tracks';

const states = (picture: Picture) => [...picture.movers()].map((mover) => mover.track.state);
const metresEast = (x = NaN) => (x - xOf(CAMERA.lon)) / unitsPerMetre(CAMERA.lat);

test("another node's picture replaces the tracks, but takes none backward", () => {
  const picture = new Picture();
  picture.apply(frame([track('a', { version: 9 }), track('b')]), NOW);
  picture.apply(frame([track('a', { version: 8 }), track('c')], { content: 'whole' }), NOW);
  expect([...picture.movers()].map(({ track: { id, version } }) => `${id}${version}`)).toEqual(['a9', 'c1']);
});

test('an id leads to its survivor through several merges', () => {
  const picture = new Picture();
  picture.apply(frame([track('a'), track('b'), track('c')]), NOW);
  picture.apply(frame([], { gone: [{ id: 'a', into: 'b' }] }), NOW);
  picture.apply(frame([], { gone: [{ id: 'b', into: 'c' }] }), NOW);
  expect([picture.survivorOf('a'), picture.size]).toEqual(['c', 1]);
});

test("a stale shard's tracks stop where they are, and carry on when it recovers", () => {
  const picture = new Picture();
  picture.apply(frame([track('a'), track('b', { state: 'coasting' })]), NOW);
  expect(picture.apply(frame([], { staleShards: [1] }), NOW + 5000)).toBe(true);
  expect(states(picture)).toEqual(['live', 'stale']);
  expect(metresEast(picture.get('b')?.xAt(NOW + 20_000))).toBeCloseTo(25);

  picture.apply(frame([]), NOW + 20_000);
  expect(states(picture)).toEqual(['live', 'coasting']);
  expect(metresEast(picture.get('b')?.xAt(NOW + 20_000))).toBeCloseTo(100);
});

test('a frozen picture is all stale until the next frame', () => {
  const picture = new Picture();
  picture.apply(frame([track('a'), track('b')]), NOW);
  picture.freeze(NOW + 2400);
  expect(states(picture)).toEqual(['stale', 'stale']);
  picture.apply(frame([]), NOW + 3000);
  expect(states(picture)).toEqual(['live', 'live']);
});

test('dead reckoning ends after 30 s', () => {
  expect(metresEast(new Mover(track('a')).xAt(NOW + 600_000))).toBeCloseTo(150);
});

test('a correction glides from where the symbol stood', () => {
  const mover = new Mover(track('a'));
  const shownAt = (timeMs: number) => metresEast(mover.xAt(timeMs) + mover.glideXAt(timeMs));
  mover.update(track('a', { timeMs: NOW + 2000, eastMps: 0 }), NOW + 2000);
  expect([0, 0.5, 1].map((share) => Math.round(shownAt(NOW + 2000 + share * GLIDE_MS)))).toEqual([10, 5, 0]);
});
