import { titleOf } from '../picture/track';
import { acknowledge, alarms, type Alarm } from '../state/alarms';
import { change, following, select } from '../state/store';

function show(id: string): void {
  change({ page: 'live' });
  select(id);
  following.value = true;
}

/** The next row slides under the pointer, where the second half of a double click would acknowledge it unread. */
const DEAF_MS = 700;
let deafUntilMs = 0;

function ignoreSecondClick(event: MouseEvent): void {
  if (event.detail > 1 || event.timeStamp < deafUntilMs) event.stopPropagation();
}

function onAcknowledge(alarm: Alarm, event: MouseEvent): void {
  deafUntilMs = event.timeStamp + DEAF_MS;
  acknowledge(alarm);
}

/** Distress anywhere in the picture, whatever is on the screen. */
export function Alarms() {
  const shown = alarms.value.toSorted((one, other) => Number(one.acknowledged) - Number(other.acknowledged));
  const raised = shown.filter(({ acknowledged }) => !acknowledged).length;
  return (
    <>
      {shown.length > 1 && (
        <p class="alarm-count" data-raised={raised > 0}>
          {shown.length} emergencies, {raised > 0 ? `${raised} not` : 'all'} acknowledged
        </p>
      )}
      <ul class="alarms" aria-label="Emergencies" onClickCapture={ignoreSecondClick}>
        {shown.map((alarm) => (
          <li key={alarm.track + alarm.emergency} role={alarm.acknowledged ? undefined : 'alert'}>
            <strong>{alarm.emergency.replaceAll('_', ' ')}</strong>
            <bdi>{titleOf({ id: alarm.track, identity: alarm.identity ?? '', name: alarm.name ?? '' })}</bdi>
            {!alarm.signalling && (
              <span>{alarm.signalling === false ? 'no longer signalling' : 'no news during the outage'}</span>
            )}
            <button onClick={() => show(alarm.track)}>Show</button>
            {!alarm.acknowledged && <button onClick={(event) => onAcknowledge(alarm, event)}>Acknowledge</button>}
          </li>
        ))}
      </ul>
    </>
  );
}
