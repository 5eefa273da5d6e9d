import { expect, test } from 'vitest';
import { Freshness } from '../../src/picture/freshness';
import { faultsOf } from '../../src/ui/sensor-faults';
import { trustOf } from '../../src/ui/trust';
import { frame, NOW } from './tracks';

function levelsAfter(heard: Parameters<typeof frame>[1], ...waitsMs: number[]) {
  let clockMs = 5000;
  const freshness = new Freshness(() => clockMs);
  freshness.hear(frame([], heard), clockMs);
  return waitsMs.map((waitMs) => {
    clockMs = 5000 + waitMs;
    const times = { nowMs: freshness.nowMs(), ageMs: freshness.ageMs(), silentMs: freshness.silentMs() };
    return trustOf({ ...times, node: '', problem: '', staleAreas: [], overloaded: [] }).level;
  });
}

test('silence is called frozen before 3 s, but a takeover is not', () => {
  expect(levelsAfter({}, 0, 2000, 2700)).toEqual(['live', 'live', 'frozen']);
});

test('frames that come on time but say nothing new are no comfort', () => {
  expect(levelsAfter({ nowMs: NOW + 2700 }, 0)).toEqual(['delayed']);
  expect(levelsAfter({ nowMs: NOW + 3_600_000, staleShards: [2] }, 0)).toEqual(['delayed']);
});

test.each([3_600_000, -3_600_000])("a node's clock that is off by %i ms does not move the picture's", (offMs) => {
  const freshness = new Freshness(() => 0);
  freshness.hear(frame([], { nowMs: NOW + offMs }), 0);
  expect([freshness.nowMs(), freshness.ageMs()]).toEqual([NOW, 0]);
});

test('time on the way counts, and a clock that is set back or belongs to another node does not', () => {
  let clockMs = 0;
  const freshness = new Freshness(() => clockMs);
  const ageS = (cameAtMs: number, madeMs: number, askedAtMs: number) => {
    clockMs = cameAtMs;
    freshness.hear(frame([], { nowMs: NOW + madeMs, stalestMs: NOW + madeMs }), askedAtMs);
    return Math.round(freshness.ageMs() / 1000);
  };
  expect([ageS(0, 0, 0), ageS(2000, 1000, 0), ageS(20_000, 10_000, 0), ageS(21_000, 21_000, 0)]).toEqual([0, 1, 10, 0]);
  expect([ageS(22_000, 12_000, 0), ageS(23_000, 13_000, 0)]).toEqual([0, 0]);
  expect([ageS(24_000, 5000, 23_900), ageS(25_000, 6000, 23_900)]).toEqual([0, 0]);
});

test('old refusals and ordinary figures are no fault of a sensor', () => {
  const well = {
    sensor: 'a',
    rate: 9,
    silent_ms: 900,
    faults: [],
    muted: false,
    refused: { late: 3 },
    last_refused_at: NOW - 600_000,
  };
  expect(faultsOf(well, NOW)).toEqual({ silent: false, late: false, bias: false, clock: false, refused: false });
  const ill = {
    ...well,
    faults: ['silent' as const, 'delayed' as const, 'bias_changed' as const],
    clock_offset_ms: -2500,
    last_refused_at: NOW,
  };
  expect(faultsOf(ill, NOW)).toEqual({ silent: true, late: true, bias: true, clock: true, refused: true });
});
