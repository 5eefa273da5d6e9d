/** Reads the binary view, whose layout is in docs/formats.md. */
import type { LonLat } from '../geo/mercator';
import { ByteReader } from './bytes';
import { KINDS, type Track } from './track';

const FORMAT_VERSION = 1;
const CONTENTS = ['waiting', 'whole', 'changes'] as const;
const PLOT_SECTION = 2;
const GONE_SECTION = 3;
const UNCONFIRMED_SECTION = 4;
const OVERLOAD_SECTION = 5;
const CLOSED = 2;
const GONE_BY_MERGE = 2;
const TILE_E7 = 524_288;
const IDENTITY_CONFLICT = 1;
const COASTING = 2;
const HAS_ALTITUDE = 4;
const IN_DISTRESS = 8;

export interface Update {
  track: Track;
  shard: number;
}

/** Water where an overloaded worker hears radars less often, or takes no new objects at all. */
export interface Overloaded {
  state: 'thinned' | 'closed';
  ring: LonLat[];
}

export interface Frame {
  content: (typeof CONTENTS)[number];
  /** The log time of the stalest shard in the picture. */
  stalestMs: number;
  /** By the node's clock. */
  nowMs: number;
  staleShards: number[];
  staleAreas: LonLat[][];
  overloaded: Overloaded[];
  updates: Update[];
  gone: { id: string; into?: string }[];
}

/** What a full record says about a track, and short records leave out. */
interface Binding extends Pick<Track, 'id' | 'kind' | 'identity' | 'name'> {
  versionBase: number;
  shard: number;
}

const repeat = <T>(count: number, read: () => T) => Array.from({ length: count }, read);

/** One for each stream, since short records refer to earlier frames. */
export class FrameDecoder {
  private readonly tiles = new Map<string, Binding[]>();
  /** It is sent only when it changes. */
  private overloaded: Overloaded[] = [];

  decode(message: Uint8Array): Frame {
    const input = new ByteReader(message);
    const content = input.u8() === FORMAT_VERSION ? CONTENTS[input.u8()] : undefined;
    if (!content) throw new Error('The node sends a newer format than this page reads. Reload the page.');
    const frame: Frame = {
      content,
      stalestMs: input.i64(),
      nowMs: input.i64(),
      staleShards: repeat(input.varint(), () => readStaleShard(input)),
      staleAreas: repeat(input.varint(), () => readStaleArea(input)),
      overloaded: this.overloaded,
      updates: [],
      gone: [],
    };
    while (!input.finished) {
      const section = input.u8();
      if (section === GONE_SECTION) {
        frame.gone.push({ id: input.hex64(), into: input.u8() === GONE_BY_MERGE ? input.hex64() : undefined });
      } else if (section === OVERLOAD_SECTION) {
        frame.overloaded = this.overloaded = repeat(input.varint(), () => ({
          state: input.u8() === CLOSED ? 'closed' : 'thinned',
          ring: readCorners(input),
        }));
      } else {
        this.readTile(input, section, frame);
      }
    }
    return frame;
  }

  private readTile(input: ByteReader, section: number, frame: Frame): void {
    const y = input.svarint();
    const x = input.svarint();
    const key = `${section} ${y} ${x}`;
    const slots = this.tiles.get(key) ?? [];
    this.tiles.set(key, slots);
    for (let head = input.varint(); head !== 0; head = input.varint()) {
      const slot = (head - 1) >> 1;
      if ((head - 1) & 1) slots[slot] = readBinding(input);
      const binding = slots[slot];
      if (!binding) throw new Error('The node sent an update for a track that it had not named.');
      const version = binding.versionBase + input.u8();
      const timeMs = frame.nowMs - input.svarint();
      const lat = (y * TILE_E7 + input.u16() * 8) / 1e7;
      const lon = (x * TILE_E7 + input.u16() * 8) / 1e7;
      const eastMps = input.svarint() / 20;
      const northMps = input.svarint() / 20;
      const errM = 2 ** (input.u8() / 16) / 4;
      const flags = input.u8();
      const track: Track = {
        id: binding.id,
        version,
        timeMs,
        lon,
        lat,
        eastMps,
        northMps,
        errM,
        altM: flags & HAS_ALTITUDE ? input.svarint() : NaN,
        kind: binding.kind,
        state: stateOf(section, flags),
        inDistress: (flags & IN_DISTRESS) !== 0,
        identityConflict: (flags & IDENTITY_CONFLICT) !== 0,
        identity: binding.identity,
        name: binding.name,
      };
      frame.updates.push({ track, shard: binding.shard });
    }
  }
}

function stateOf(section: number, flags: number): Track['state'] {
  if (section === PLOT_SECTION) return 'plot';
  if (section === UNCONFIRMED_SECTION) return 'unconfirmed';
  return flags & COASTING ? 'coasting' : 'live';
}

function readBinding(input: ByteReader): Binding {
  const id = input.hex64();
  const versionBase = input.varint() * 256;
  const shard = input.varint();
  const kind = KINDS[input.u8()] ?? 'unknown';
  const identity = input.text();
  const name = input.text();
  const callsign = input.text();
  return { id, versionBase, shard, kind, identity, name: name || callsign };
}

function readStaleShard(input: ByteReader): number {
  const shard = input.varint();
  input.i64();
  return shard;
}

function readStaleArea(input: ByteReader): LonLat[] {
  input.varint();
  return readCorners(input);
}

function readCorners(input: ByteReader): LonLat[] {
  return repeat(4, () => {
    const lat = input.i32() / 1e7;
    return [input.i32() / 1e7, lat];
  });
}
