import type { Cluster } from '../rig/cluster';

export const HOSTILE_NAME = '=<img src=x onerror=a>';
export const FERRY = 'mmsi:240000001';
export const FLEET_SIZE = 5;
export const FLEET_VIEW = 'at=39.1,23.21,12.5';

const METRES_PER_DEGREE_EAST = 86_400;

/** All head east. The last is seen by radar alone. */
const OBJECTS = [
  { identity: FERRY, kind: 'vessel', speed_mps: 10, lat: 39.1 },
  { identity: 'mmsi:240000002', kind: 'vessel', speed_mps: 3, lat: 39.105 },
  { identity: 'mmsi:240000003', kind: 'vessel', speed_mps: 0, lat: 39.11 },
  { identity: 'uas:patrol-1', kind: 'drone', speed_mps: 8, lat: 39.095, alt_m: 120 },
  { speed_mps: 5, lat: 39.09 },
];

/** Reports a small fleet every second, until the function returned is called. */
export async function sail(cluster: Cluster): Promise<() => void> {
  const names = [
    { identity: FERRY, name: 'ARGO', callsign: 'SVAB7' },
    { identity: 'mmsi:240000002', name: HOSTILE_NAME },
  ];
  await cluster.save('/v1/names', JSON.stringify({ names }));
  const startMs = Date.now();
  let scan = 0;
  const timer = setInterval(() => {
    const time = Date.now();
    scan++;
    const lines = OBJECTS.map(({ speed_mps, ...object }, index) => ({
      ...object,
      ...(object.identity ? { sensor: 'receiver', speed_mps, course_deg: 90 } : { sensor: 'radar', scan }),
      seq: scan * OBJECTS.length + index,
      time,
      lon: 23.2 + (speed_mps * (time - startMs)) / 1000 / METRES_PER_DEGREE_EAST,
      err_m: 8,
    }));
    void cluster.post('/v1/observations', lines.map((line) => JSON.stringify(line)).join('\n'));
  }, 1000);
  return () => clearInterval(timer);
}
