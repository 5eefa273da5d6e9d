import type { Camera } from '../../src/geo/mercator';
import type { Frame } from '../../src/picture/frames';
import type { Track } from '../../src/picture/track';

export const NOW = 1_799_100_900_000;
export const CAMERA: Camera = { lon: 23.2, lat: 39.1, zoom: 13, widthPx: 1000, heightPx: 800 };

export const track = (id: string, fields: Partial<Track> = {}): Track => ({
  id,
  version: 1,
  timeMs: NOW,
  lon: CAMERA.lon,
  lat: CAMERA.lat,
  eastMps: 5,
  northMps: 0,
  errM: 8,
  altM: NaN,
  kind: 'vessel',
  state: 'live',
  identityConflict: false,
  inDistress: false,
  identity: 'mmsi:240000123',
  name: '',
  ...fields,
});

/** Each track lies in the shard of its place in the list. */
export const frame = (tracks: Track[], fields: Partial<Frame> = {}): Frame => ({
  content: 'changes',
  stalestMs: NOW,
  nowMs: NOW,
  staleShards: [],
  staleAreas: [],
  overloaded: [],
  updates: tracks.map((each, shard) => ({ track: each, shard })),
  gone: [],
  ...fields,
});
