import { RADIANS } from '../geo/mercator';
import type { Track } from '../picture/track';
import type { TrackUpdate } from './shapes';

/** An update from a JSON reply as the page holds it. Only one with a position is a track. */
export function trackOf(update: TrackUpdate): Track | undefined {
  const { time, lat, lon, speed_mps: speed = 0, course_deg: course = 0 } = update;
  if (time === undefined || lat === undefined || lon === undefined) return undefined;
  const running = update.status === 'live' ? (update.coasting ? 'coasting' : 'live') : 'stale';
  return {
    id: update.track,
    version: update.version,
    timeMs: time,
    lon,
    lat,
    eastMps: speed * Math.sin(course * RADIANS),
    northMps: speed * Math.cos(course * RADIANS),
    errM: update.err_m ?? NaN,
    altM: update.alt_m ?? NaN,
    kind: update.kind ?? 'unknown',
    state: update.status === 'tentative' ? (update.unconfirmed ? 'unconfirmed' : 'plot') : running,
    inDistress: update.emergency !== undefined,
    identityConflict: update.identity_conflict ?? false,
    identity: update.identity ?? '',
    name: update.name ?? update.callsign ?? '',
  };
}
