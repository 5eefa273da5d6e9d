import type { Sensor } from '../server/shapes';

const CLOCK_OFFSET_MS = 1000;
const RECENT_REFUSAL_MS = 60_000;

/** Which of a sensor's figures need attention. */
export function faultsOf(sensor: Sensor, nowMs: number) {
  return {
    silent: sensor.faults.includes('silent'),
    late: sensor.faults.includes('delayed'),
    bias: sensor.faults.includes('bias_changed'),
    clock: Math.abs(sensor.clock_offset_ms ?? 0) > CLOCK_OFFSET_MS,
    refused: nowMs - (sensor.last_refused_at ?? -Infinity) < RECENT_REFUSAL_MS,
  };
}

export const needsAttention = (sensor: Sensor, nowMs: number) => Object.values(faultsOf(sensor, nowMs)).includes(true);
