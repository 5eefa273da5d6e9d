import { expect, test } from 'vitest';
import { MessageSplitter } from '../../src/picture/bytes';
import { FrameDecoder } from '../../src/picture/frames';
import { NOW } from './tracks';
import { fixed, framed, message, svarint, text, varint } from './wire';

const ID = 0xf123456789abcdefn;
const tile = (section: number, records: number[]) => [0, 0, section, ...svarint(745), ...svarint(-3), ...records, 0];
const binding = [...fixed(8, ID), ...varint(2), ...varint(5), 2, ...text('icao:4b1805'), ...text(''), ...text('ΑΕΕ12')];
const state = (versionByte: number, flags: number[]) => [
  ...[versionByte, ...svarint(1500), ...fixed(2, 1000), ...fixed(2, 2000)],
  ...[...svarint(-200), ...svarint(40), 64, ...flags],
];

test('a full record names a track, and a short one updates it', () => {
  const decoder = new FrameDecoder();
  const first = decoder.decode(
    message(1, NOW, tile(1, [1 + 2 * 7 + 1, ...binding, ...state(9, [5, ...svarint(900)])])),
  );
  const second = decoder.decode(message(2, NOW + 250, tile(1, [1 + 2 * 7, ...state(10, [2])])));

  expect(first).toMatchObject({ content: 'whole', nowMs: NOW, stalestMs: NOW - 40, updates: [{ shard: 5 }] });
  expect(first.updates[0]?.track).toEqual({
    ...{ id: 'f123456789abcdef', version: 521, timeMs: NOW - 1500, lat: 39.060256, lon: -0.1556864 },
    ...{
      eastMps: -10,
      northMps: 2,
      errM: 4,
      altM: 900,
      kind: 'aircraft',
      state: 'live',
      identityConflict: true,
      inDistress: false,
    },
    ...{ identity: 'icao:4b1805', name: 'ΑΕΕ12' },
  });
  expect(second.updates[0]?.track).toMatchObject({
    id: 'f123456789abcdef',
    version: 522,
    state: 'coasting',
    altM: NaN,
  });
});

test('plots and live tracks have slots of their own', () => {
  const decoder = new FrameDecoder();
  const plots = decoder.decode(message(1, NOW, tile(2, [2, ...binding, ...state(1, [0])])));
  expect(plots.updates[0]?.track.state).toBe('plot');
  expect(() => decoder.decode(message(2, NOW, tile(1, [1, ...state(2, [0])])))).toThrow('had not named');
});

test('stale shards, stale areas and gone tracks are read', () => {
  const corners = [1, 2, 3, 4].flatMap((corner) => [...fixed(4, -corner * 1e7), ...fixed(4, corner * 2e7)]);
  const gone = [3, ...fixed(8, 0xa), 1, 3, ...fixed(8, 0xb), 2, ...fixed(8, 0xc)];
  const frame = new FrameDecoder().decode(message(2, NOW, [1, 4, ...fixed(8, 0), 1, 4, ...corners, ...gone]));
  expect(frame.staleShards).toEqual([4]);
  expect(frame.staleAreas).toEqual([[1, 2, 3, 4].map((corner) => [2 * corner, -corner])]);
  expect(frame.gone).toEqual([{ id: 'a' }, { id: 'b', into: 'c' }]);
});

test('an unknown format and a cut message are refused', () => {
  expect(() => new FrameDecoder().decode(Uint8Array.of(2, 1))).toThrow('Reload the page');
  expect(() => new FrameDecoder().decode(message(1, NOW).subarray(0, 12))).toThrow(RangeError);
});

test.each([1, 3, 4096, 1e6])('messages survive chunks of %i bytes', (chunkBytes) => {
  const messages = [0, 5, 70_000, 1].map((length) => Uint8Array.from({ length }, (_, index) => index + length));
  const stream = Buffer.concat(messages.map(framed));
  const splitter = new MessageSplitter();
  const taken: Uint8Array[] = [];
  for (let at = 0; at < stream.length; at += chunkBytes) {
    for (const each of splitter.push(stream.subarray(at, at + chunkBytes))) taken.push(each.slice());
  }
  expect(taken).toEqual(messages);
});
