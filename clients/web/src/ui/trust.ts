import { clockText, durationText } from '../geo/units';
import type { Status } from '../picture/engine';
import { WARN_AFTER_MS } from '../picture/freshness';

export interface Trust {
  level: 'connecting' | 'live' | 'overload' | 'delayed' | 'frozen';
  warning?: { headline: string; detail: string };
}

/** What the officer is told about the picture as a whole. */
export function trustOf(status: Status): Trust {
  const { level, warning } = freshnessOf(status);
  const has = (wanted: string) => status.overloaded.some(({ state }) => state === wanted);
  const detail = [
    has('closed') && 'Amber cross-hatching: only known, named ships and distress get through.',
    has('thinned') && 'Amber stripes: radar tracks update more slowly.',
  ]
    .filter(Boolean)
    .join(' ');
  if (detail === '' || level === 'frozen') return { level, warning };
  const headline = has('closed') ? 'Overload: objects are missing' : 'Overload: slower updates';
  return warning
    ? { level, warning: { ...warning, detail: `${warning.detail} ${headline}. ${detail}` } }
    : { level: 'overload', warning: { headline, detail } };
}

function freshnessOf({ nowMs, ageMs, silentMs, problem, staleAreas, shareBack, transitMs = 0 }: Status): Trust {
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
        ? 'The red hatched areas are not being updated.'
        : transitMs > ageMs / 2
          ? 'The link to the cluster is too slow. Zoom in to need less of it.'
          : 'Updates have stopped for some or all areas.';
    return { level: 'delayed', warning: { headline, detail } };
  }
  if (shareBack !== undefined) {
    const detail = `${Math.floor(shareBack * 100)}% of the tracks from before the outage are confirmed again.`;
    return { level: 'delayed', warning: { headline: 'Picture incomplete', detail } };
  }
  return { level: 'live' };
}
