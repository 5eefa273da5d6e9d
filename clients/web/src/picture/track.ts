import { bearingOf } from '../geo/range';

/** In the order of their codes on the wire. */
export const KINDS = ['unknown', 'vessel', 'aircraft', 'drone'] as const;
export type Kind = (typeof KINDS)[number];

/**
 * How far a position can be trusted. An unconfirmed track is probably an object, but may be a second track on one. A
 * plot is a detection that is not yet taken for an object.
 */
export const STATES = ['live', 'coasting', 'stale', 'plot', 'unconfirmed'] as const;
export type State = (typeof STATES)[number];

export interface Track {
  id: string;
  version: number;
  /** The moment that the position and velocity describe. */
  timeMs: number;
  lon: number;
  lat: number;
  eastMps: number;
  northMps: number;
  /** NaN if unknown, like the altitude. */
  errM: number;
  altM: number;
  kind: Kind;
  state: State;
  identityConflict: boolean;
  inDistress: boolean;
  /** Empty if unknown, like the name. Both come from sensors and are untrusted. */
  identity: string;
  name: string;
}

/** Below about half a knot a course is mostly noise. */
export const UNDER_WAY_MPS = 0.3;

export const speedMps = (track: Track) => Math.sqrt(track.eastMps ** 2 + track.northMps ** 2);

/** NaN for an object at rest. */
export const courseDeg = (track: Track) =>
  speedMps(track) < UNDER_WAY_MPS ? NaN : bearingOf(track.eastMps, track.northMps);

export const isAirborne = ({ kind }: Track) => kind === 'aircraft' || kind === 'drone';

/** Radar alone often cannot tell what it sees, so an object of unknown kind may be a vessel too. */
export const lacksTransponder = (track: Track) => track.identity === '' && !isAirborne(track);

/** The best short name for an object. Ids begin alike, and search finds one by its last seven digits. */
export const titleOf = ({ id, identity, name }: Pick<Track, 'id' | 'identity' | 'name'>) =>
  name || identity.slice(identity.indexOf(':') + 1) || `#${id.slice(-7)}`;
