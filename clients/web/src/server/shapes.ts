/** The JSON replies that the page reads. Fields without a value are left out. */
import type { GeoJSON } from 'geojson';
import type { LonLat } from '../geo/mercator';
import type { Kind } from '../picture/track';

export interface MapSetting {
  geojson?: GeoJSON;
  tiles?: string;
  attribution?: string;
  exercise?: boolean;
}

export interface Cluster {
  nodes: { id: number; up: boolean; url: string; waiting?: string; version?: string }[];
  shards: {
    id: number;
    /** 0 if there is none. */
    worker: number;
    epoch: number;
    cells: number;
    tracks: number;
    lag_ms: number;
    load: number;
    replicas: number[];
  }[];
}

export interface Cell {
  cell: string;
  shard: number;
  worker: number;
  /** Observations a second. */
  load: number;
  ring: LonLat[];
}

export interface TrackUpdate {
  track: string;
  version: number;
  status: 'tentative' | 'live' | 'merged' | 'ended';
  into?: string;
  time?: number;
  lat?: number;
  lon?: number;
  speed_mps?: number;
  course_deg?: number;
  alt_m?: number;
  err_m?: number;
  kind?: Kind;
  identity?: string;
  name?: string;
  callsign?: string;
  coasting?: boolean;
  identity_conflict?: boolean;
  identity_corrected?: boolean;
  unconfirmed?: boolean;
  emergency?: string;
  /** When its transponder last reported, and when a plot last saw it. */
  heard?: number;
  seen?: number;
  /** Scans hold it here, while its transponder says that it is elsewhere. */
  parted?: boolean;
  /** A track or an identity that it probably continues. */
  formerly?: string;
  heading_deg?: number;
  nav_status?: string;
  ship_type?: number;
  length_m?: number;
  beam_m?: number;
  imo?: number;
  draught_m?: number;
  eta?: string;
  destination?: string;
}

export interface Mark {
  /** The name of the token. */
  by: string;
  time: number;
}

export interface Alert {
  alert: string;
  version: number;
  on: string;
  priority: 'emergency' | 'alarm' | 'warning' | 'caution';
  /** Distress has none if a text only mentions it. */
  emergency?: string;
  track?: string;
  identity?: string;
  name?: string;
  sensor?: string;
  raised: number;
  changed?: number;
  /** When its last shelving ended, if this browser saw that. The cluster does not say. */
  returned?: number;
  lat?: number;
  lon?: number;
  /** Where its track ended, if the position above is one that an officer gave. */
  last_lat?: number;
  last_lon?: number;
  active: boolean;
  /** It has not signalled for a long time. */
  stale?: boolean;
  /** Its track has ended. */
  lost?: boolean;
  doubt?: string;
  /** The caller's words. */
  text?: string;
  /** In a storm, how many calls it stands for. */
  count?: number;
  zone?: string;
  other_track?: string;
  other_identity?: string;
  other_name?: string;
  acknowledged?: Mark;
  shelved?: { by: string; until: number };
  closed_by?: Mark;
  /** The alert that it was merged into. */
  into?: string;
  notes: (Mark & { text: string })[];
  closed: boolean;
}

export interface Sector {
  name: string;
  corners: LonLat[];
  /** A node of 0.12.0 gives none. */
  etag?: string;
  /** With the id of the holder's token. */
  held?: Mark & { token: string };
}

/** It ends each batch of the alerts' stream. */
export interface AlertCursor {
  cursor: string;
  missing_shards?: number[];
}

export interface AlertList extends AlertCursor {
  alerts: Alert[];
  /** Of the missing shards. They may be old. */
  last_known?: Alert[];
  /** Of a period: the times whose alerts may be lost. */
  gaps?: Span[];
}

export type TrailPoint = [
  time: number,
  lat: number,
  lon: number,
  speedMps: number,
  courseDeg: number,
  altM: number | null,
];

export interface TrackRecord extends TrackUpdate {
  sensors: { sensor: string; reports: number; last: number }[];
  trail: TrailPoint[];
}

/** Both ends are included. */
export interface Span {
  from: number;
  to: number;
}

export interface RecordedTrack extends Pick<TrackUpdate, 'track' | 'into' | 'kind' | 'identity' | 'name' | 'callsign'> {
  /** When it was on the screens, and in the box. */
  shown: Span[];
  /** When it was in the box, also between two positions. A node of 0.13.0 does not say. */
  present?: Span[];
  /** The parts of that in which it waits at its last position. */
  waits?: Span[];
  unconfirmed_during?: Span[];
  /** The legs by which it came, went or passed through, and when each was in the box. */
  crossings?: (Span & { points: TrailPoint[] })[];
  points: TrailPoint[];
  /** The nearest positions outside the period. */
  before?: TrailPoint;
  after?: TrailPoint;
  /** Its first position outside the box, each time that it left. */
  exits?: TrailPoint[];
  identities?: (Span & { identity: string })[];
  /** What the identity was called up to each time, if it was renamed in the period. */
  former_names?: { to: number; name?: string; callsign?: string }[];
  emergencies?: (Span & { emergency: string })[];
}

export interface History {
  oldest: number;
  newest: number;
  /** What a restore lacked. The first is all that came before the backup. */
  gaps?: Span[];
  /** When some of the box was not being updated. */
  frozen?: Span[];
  /** Where to go on from, if the reply was cut short. */
  next?: number;
  tracks: RecordedTrack[];
}

export interface Sensor {
  sensor: string;
  rate: number;
  lateness_ms?: number;
  silent_ms?: number;
  clock_offset_ms?: number;
  range_bias_m?: number;
  bearing_bias_deg?: number;
  /** Counts by reason. */
  refused: Record<string, number>;
  last_refusal?: string;
  last_refused_at?: number;
  faults: ('silent' | 'delayed' | 'bias_changed')[];
  muted: boolean;
}

export interface Sensors {
  time: number;
  missing_nodes: number[];
  sensors: Sensor[];
}
