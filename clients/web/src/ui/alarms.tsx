import { useLayoutEffect, useRef } from 'preact/hooks';
import { titleOf } from '../picture/track';
import { acknowledge, alarms, isOver, keyOf, unheard, type Alarm } from '../state/alarms';
import { change, following, select } from '../state/store';
import { SteadyList } from './steady-list';

function show(id: string): void {
  change({ page: 'live' });
  select(id);
  following.value = true;
}

function Row({ alarm }: { alarm: Alarm }) {
  const { track } = alarm;
  const row = useRef<HTMLLIElement>(null);
  useLayoutEffect(() => {
    if (!alarm.acknowledged) row.current?.scrollIntoView({ block: 'nearest' });
  }, [alarm.acknowledged]);
  return (
    <li ref={row} role={alarm.acknowledged ? undefined : 'alert'}>
      <strong>{alarm.emergency.replaceAll('_', ' ')}</strong>
      <bdi>{titleOf({ id: track ?? '', identity: alarm.identity ?? '', name: alarm.name ?? '' })}</bdi>
      {!alarm.signalling && (
        <span>{alarm.signalling === false ? 'no longer signalling' : 'no news during the outage'}</span>
      )}
      {track ? <button onClick={() => show(track)}>Show</button> : <span>position unknown</span>}
      {(!alarm.acknowledged || isOver(alarm)) && (
        <button data-settles onClick={() => acknowledge(alarm)}>
          {alarm.acknowledged ? 'Dismiss' : 'Acknowledge'}
        </button>
      )}
    </li>
  );
}

/** Distress anywhere in the picture, whatever is on the screen. */
export function Alarms() {
  const shown = alarms.value.toSorted((one, other) => Number(one.acknowledged) - Number(other.acknowledged));
  const raised = shown.filter(({ acknowledged }) => !acknowledged).length;
  return (
    <>
      {unheard.value && (
        <p class="alarm-count unheard" role="alert">
          {unheard}
        </p>
      )}
      {shown.length > 1 && (
        <p class="alarm-count" data-raised={raised > 0}>
          {shown.length} emergencies, {raised > 0 ? `${raised} not` : 'all'} acknowledged
        </p>
      )}
      <SteadyList class="alarms" label="Emergencies">
        {shown.map((alarm) => (
          <Row key={keyOf(alarm)} alarm={alarm} />
        ))}
      </SteadyList>
    </>
  );
}
