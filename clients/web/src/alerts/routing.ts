/** For whom an alert sounds. Every officer sees every alert all the same. */
import { lonNear, type LonLat } from '../geo/mercator';
import type { Alert, Sector } from '../server/shapes';

export const TO_SUPERVISORS_MS = 60_000;
/** There may be no supervisor at a screen. */
const TO_ALL_MS = 120_000;

export interface Listener {
  id: string;
  role: string;
}

function encloses(corners: LonLat[], [lon, lat]: LonLat): boolean {
  const near = (each: number) => lonNear(each, corners[0]?.[0] ?? 0);
  const crossings = corners.filter(([toLon, toLat], index) => {
    const [fromLon = 0, fromLat = 0] = corners.at(index - 1) ?? [];
    const share = (lat - fromLat) / (toLat - fromLat);
    return fromLat > lat !== toLat > lat && near(lon) < near(fromLon) + share * (near(toLon) - near(fromLon));
  });
  return crossings.length % 2 === 1;
}

export const sectorsOf = ({ lon, lat }: Alert, sectors: Sector[]) =>
  lon === undefined || lat === undefined ? [] : sectors.filter(({ corners }) => encloses(corners, [lon, lat]));

export const waitsSince = ({ returned, raised }: Alert) => returned ?? raised;

export function callsFor(listener: Listener, alert: Alert, sectors: Sector[], nowMs: number): boolean {
  const waitedMs = nowMs - waitsSince(alert);
  if (sectors.length === 0 || alert.priority === 'emergency' || waitedMs >= TO_ALL_MS) return true;
  const holders = sectorsOf(alert, sectors).flatMap(({ held }) => held?.token ?? []);
  const isForSupervisors = holders.length === 0 || waitedMs >= TO_SUPERVISORS_MS;
  return holders.includes(listener.id) || (isForSupervisors && listener.role !== 'officer');
}
