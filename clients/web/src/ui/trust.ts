import { clockText, durationText } from '../geo/units';
import type { Status } from '../picture/engine';
import { WARN_AFTER_MS } from '../picture/freshness';

export interface Trust {
  level: 'connecting' | 'live' | 'delayed' | 'frozen';
  warning?: { headline: string; detail: string };
}

/** What the officer is told about the picture as a whole. */
export function trustOf({ nowMs, ageMs, silentMs, problem, staleAreas, shareBack }: Status): Trust {
  if (nowMs === 0) {
    const warning = { headline: 'No picture', detail: problem || 'Waiting for the cluster.' };
    return { level: 'connecting', warning: silentMs > WARN_AFTER_MS ? warning : undefined };
  }
  if (silentMs > WARN_AFTER_MS) {
    const detail = `Nothing new since ${clockText(nowMs - silentMs)}. ${problem || 'Trying every node.'}`;
    return { level: 'frozen', warning: { headline: `Picture frozen for ${durationText(silentMs)}`, detail } };
  }
  if (ageMs > WARN_AFTER_MS || staleAreas.length > 0) {
    const headline = ageMs > WARN_AFTER_MS ? `Picture up to ${durationText(ageMs)} behind` : 'Picture incomplete';
    const detail =
      staleAreas.length > 0
        ? 'The hatched areas are not being updated.'
        : 'Updates have stopped for some or all areas.';
    return { level: 'delayed', warning: { headline, detail } };
  }
  if (shareBack !== undefined) {
    const detail = `${Math.floor(shareBack * 100)}% of the tracks from before the outage are confirmed again.`;
    return { level: 'delayed', warning: { headline: 'Picture incomplete', detail } };
  }
  return { level: 'live' };
}
