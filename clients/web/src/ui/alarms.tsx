import { titleOf } from '../picture/track';
import { acknowledge, alarms } from '../state/alarms';
import { change, following, select } from '../state/store';

function show(id: string): void {
  change({ page: 'live' });
  select(id);
  following.value = true;
}

/** Distress anywhere in the picture, whatever is on the screen. */
export function Alarms() {
  const shown = alarms.value.toSorted((one, other) => Number(one.acknowledged) - Number(other.acknowledged));
  return (
    <ul class="alarms" aria-label="Emergencies">
      {shown.map((alarm) => (
        <li key={alarm.track + alarm.emergency} role={alarm.acknowledged ? undefined : 'alert'}>
          <strong>{alarm.emergency.replaceAll('_', ' ')}</strong>
          <bdi>{titleOf({ id: alarm.track, identity: alarm.identity ?? '', name: alarm.name ?? '' })}</bdi>
          {!alarm.signalling && <span>no longer signalling</span>}
          <button onClick={() => show(alarm.track)}>Show</button>
          {!alarm.acknowledged && <button onClick={() => acknowledge(alarm)}>Acknowledge</button>}
        </li>
      ))}
    </ul>
  );
}
