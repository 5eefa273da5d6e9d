/** A call that an officer has heard by voice or telephone, from the first keystroke until it is saved. */
import { signal } from '@preact/signals';
import type { LonLat } from '../geo/mercator';
import { positionText } from '../geo/units';
import { titleOf, type Track } from '../picture/track';
import { onChangeOfOfficer } from './session';

/** The cluster takes a text's priority from its words, so each lesser one begins with the radio's word for it. */
export const CALL_KINDS = {
  mayday: { label: 'MAYDAY (emergency)', emergency: 'distress', opening: '' },
  overboard: { label: 'MAYDAY, person overboard (emergency)', emergency: 'man_overboard', opening: '' },
  urgency: { label: 'PAN-PAN (warning)', emergency: 'mentioned', opening: 'PAN-PAN' },
  mark: { label: 'Mark for the watch (caution)', emergency: 'mentioned', opening: 'MARK' },
};

export interface CallDraft {
  kind: keyof typeof CALL_KINDS;
  words: string;
  position: string;
  identity: string;
  /** It stands for the position and the identity. */
  track?: { id: string; title: string; identity: string; place: LonLat };
  /** The form makes way for the map meanwhile. */
  isPointing?: boolean;
  /** That of the first try, so that a second one is known for the same call. */
  timeMs?: number;
}

export const callDraft = signal<CallDraft>();
onChangeOfOfficer(() => (callDraft.value = undefined));

/** Opens the form, or changes what is in it. */
export function draftCall(changes: Partial<CallDraft> = {}): void {
  const before = callDraft.peek() ?? { kind: 'mayday', words: '', position: '', identity: '' };
  callDraft.value = { ...before, isPointing: false, timeMs: undefined, ...changes };
}

export const draftCallAt = (place: LonLat) => draftCall({ position: positionText(place), track: undefined });

export const draftCallOf = (track: Track) =>
  draftCall({
    track: { id: track.id, title: titleOf(track), identity: track.identity, place: [track.lon, track.lat] },
  });
