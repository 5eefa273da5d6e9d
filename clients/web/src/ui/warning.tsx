import { computed } from '@preact/signals';
import { clockText, countOf, durationText } from '../geo/units';
import { alerts, unacknowledged, unheard } from '../state/alerts';
import { frozenNow } from '../state/playback';
import { isExercise } from '../state/remote';
import { token } from '../state/session';
import { soundIsBlocked } from '../state/sound';
import { page, status } from '../state/store';
import { isDistress } from './alert-words';
import { trustOf } from './trust';

/** The tab's title, for an officer who is looking elsewhere. */
export const title = computed(() => {
  const { level, warning } = trustOf(status.value);
  const raised = unacknowledged.value.filter(isDistress).length;
  const lesser = unacknowledged.value.length - raised;
  const going = alerts.value.filter((alert) => isDistress(alert) && alert.active).length;
  const marks = [
    isExercise.value && 'EXERCISE',
    raised > 0 ? `🆘 ${raised} DISTRESS` : going > 0 && `${going} in distress`,
    lesser > 0 && `⚠ ${countOf(lesser, 'alert').toUpperCase()}`,
    raised + lesser > 0 && soundIsBlocked.value && 'NO SOUND',
    unheard.value && '⚠ ALARMS MAY BE MISSING',
    warning && page.value !== 'playback' && `⚠ ${level.toUpperCase()}`,
  ];
  return [...(token.value === '' ? [] : marks.filter(Boolean)), 'Harbor Watch'].join(' · ');
});

/** In playback, while the playhead is where officers had such a warning. */
export function PastWarning() {
  if (!frozenNow.value) return null;
  const { from, to } = frozenNow.value;
  return (
    <div class="warning past" data-level="frozen">
      <p role="status">
        <strong>The picture was frozen for {durationText(to - from)}</strong>
        From {clockText(from)} to {clockText(to)}. Struck-out tracks were not being updated.
      </p>
    </div>
  );
}

/** Frames the whole chart. */
export function Warning() {
  const { level, warning } = trustOf(status.value);
  if (token.value === '' || !warning) return null;
  return (
    <div class="warning" data-level={level}>
      <p role="alert" aria-label={`Picture ${level}`}>
        <strong>{warning.headline}</strong>
        {warning.detail}
      </p>
    </div>
  );
}
