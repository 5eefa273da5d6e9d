/** The places of calls that no track's symbol shows. */
import type { LonLat } from '../geo/mercator';
import type { Alert } from '../server/shapes';
import { officerOf } from '../ui/alert-words';

const LONGEST_LABEL = 40;

export interface Ring {
  place: LonLat;
  name: string;
  isGrave: boolean;
}

/** A call with a track has one too if an officer gave its place, or a person fell there. The track may not be the casualty. */
function ringsOf(alert: Alert): Ring[] {
  const { on, track, lost, emergency, priority, lon, lat, last_lon, last_lat } = alert;
  if (on !== 'distress' || lon === undefined || lat === undefined) return [];
  const isTracked = track !== undefined && !lost;
  if (isTracked && !officerOf(alert) && emergency !== 'man_overboard') return [];
  const words = isTracked ? 'reported here' : (alert.text?.slice(0, LONGEST_LABEL) ?? alert.name ?? alert.identity);
  const ring = (place: LonLat, label = '') => ({
    place,
    name: `${emergency?.replaceAll('_', ' ').toUpperCase() ?? ''} ${label}`.trim(),
    isGrave: priority !== 'caution',
  });
  const last = last_lon === undefined || last_lat === undefined ? [] : [ring([last_lon, last_lat], 'last seen here')];
  return [ring([lon, lat], words), ...last];
}

const stands = ({ active, lost }: Alert) => active || lost;

export const ringsNow = (open: Alert[]) => open.filter(stands).flatMap(ringsOf);

/** From the last version of each alert. One that is closed does not say whether it was cancelled before. */
export const ringsAt = (past: Alert[], timeMs: number) =>
  past
    .filter((alert) => alert.raised <= timeMs)
    .filter((alert) => timeMs <= (alert.closed_by?.time ?? (stands(alert) ? Infinity : (alert.changed ?? Infinity))))
    .flatMap(ringsOf);
