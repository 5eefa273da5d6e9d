import { expect, test } from 'vitest';
import { Recovery } from '../../src/picture/recovery';

test('after an outage the picture is incomplete until its tracks are back, or have had time to be', () => {
  const recovery = new Recovery();
  const shares = (...counts: [live: number, atMs: number][]) =>
    counts.map(([live, atMs]) => recovery.shareBack(() => live, atMs));

  recovery.onOutage(300);
  expect(shares([300, 0], [150, 3000], [290, 9000], [150, 10_000])).toEqual([undefined, 0.5, undefined, undefined]);
  recovery.onOutage(300);
  expect(shares([150, 20_000], [150, 200_000])).toEqual([0.5, undefined]);
});
