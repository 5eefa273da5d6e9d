import { computed, signal } from '@preact/signals';
import { useLayoutEffect, useRef } from 'preact/hooks';
import { isUrgency, mayBeCall, rankOf, shortlist } from '../alerts/list';
import { sectorsOf, TO_SUPERVISORS_MS, waitsSince } from '../alerts/routing';
import { clockText, countOf, countText, dateText, durationText, positionText } from '../geo/units';
import type { Alert } from '../server/shapes';
import { act, alerts, unacknowledged, unheard, unsavedOf } from '../state/alerts';
import { calling, secondMs, sectors } from '../state/sectors';
import { onChangeOfOfficer } from '../state/session';
import { silence, SILENCE_MS, soundIsBlocked, sounding } from '../state/sound';
import { change, following, goTo, select } from '../state/store';
import { zoneNameOf } from '../state/zone-names';
import { AlertLog } from './alert-log';
import { kindText, statesOf, subjectText } from './alert-words';
import { SteadyList } from './steady-list';

/** In a storm the others come up as these are acknowledged. */
const MOST_ROWS = 200;
const DAY_MS = 86_400_000;

/** The alert whose log is open, as it was then. */
const opened = signal<Alert>();
onChangeOfOfficer(() => (opened.value = undefined));

const mostRows = signal(MOST_ROWS);
onChangeOfOfficer(() => (mostRows.value = MOST_ROWS));

const whenText = (timeMs: number) => (Date.now() - timeMs < DAY_MS / 2 ? clockText(timeMs) : dateText(timeMs));

function show({ track = '', lat, lon }: Alert): void {
  change({ page: 'live' });
  select(track);
  following.value = track !== '';
  if (track === '' && lat !== undefined && lon !== undefined) goTo({ lat, lon });
}

/** This officer's come first. */
const listed = computed(() => shortlist([...new Set([...calling.value, ...alerts.value])], mostRows.value));

/** Whether the pointer is on the list, and that is scrolled to an alert's row. */
function isInHoveredPart(id: string): boolean {
  const list = document.querySelector('.alarms:hover')?.getBoundingClientRect();
  const row = list && document.getElementById(`alert-${id}`)?.getBoundingClientRect();
  return list !== undefined && row !== undefined && row.bottom > list.top && row.top < list.bottom;
}

/** Of the gravest alerts that wait for this officer, the first that was not among them at the last drawing. */
function useNewcomer(): string | undefined {
  const known = useRef(new Set<string>());
  const [first] = calling.value;
  const gravest = calling.value.filter((each) => first && rankOf(each) === rankOf(first)).map(({ alert }) => alert);
  const before = known.current;
  known.current = new Set(gravest);
  const newcomer = gravest.find((id) => !before.has(id));
  // The rows stay still for an officer who is working through others that are as grave.
  const isAtWork = newcomer && gravest.some((id) => before.has(id) && isInHoveredPart(id));
  return isAtWork ? undefined : newcomer;
}

function Whose({ alert }: { alert: Alert }) {
  if (sectors.value.length === 0) return null;
  const own = sectorsOf(alert, sectors.value).map(({ name, held }) => `${name}: ${held?.by ?? 'nobody'}`);
  const isOverdue = !alert.acknowledged && !alert.shelved && secondMs.value - waitsSince(alert) >= TO_SUPERVISORS_MS;
  return (
    <>
      <mark>
        <bdi>{own.join(', ') || 'no sector'}</bdi>
      </mark>{' '}
      {isOverdue && <mark>unanswered</mark>}
    </>
  );
}

function Row({ alert, isNewcomer }: { alert: Alert; isNewcomer: boolean }) {
  const { acknowledged, priority, track, lat, lon, notes } = alert;
  const row = useRef<HTMLLIElement>(null);
  useLayoutEffect(() => {
    if (isNewcomer) row.current?.scrollIntoView({ block: 'nearest' });
  }, [isNewcomer]);
  const failure = unsavedOf(alert);
  const note = notes.at(-1);
  const place = lat !== undefined && lon !== undefined && positionText([lon, lat]);
  return (
    <li
      ref={row}
      id={`alert-${alert.alert}`}
      role={(acknowledged ?? alert.shelved) ? undefined : 'alert'}
      data-priority={priority}
      data-active={alert.active}
    >
      <p>
        <strong>{kindText(alert)}</strong> <bdi>{subjectText(alert, zoneNameOf(alert))}</bdi>{' '}
        {statesOf(alert).map((state) => (
          <mark>{state}</mark>
        ))}{' '}
        {track === undefined && !place && <mark>position unknown</mark>} <Whose alert={alert} />{' '}
        {alert.text && (
          <q>
            <bdi>{alert.text}</bdi>
          </q>
        )}{' '}
        <small>
          {priority}, raised {whenText(alert.raised)}
          {place && ` at ${place}`}
        </small>{' '}
        {acknowledged && (
          <small>
            acknowledged by <bdi>{acknowledged.by}</bdi> at {whenText(acknowledged.time)}
          </small>
        )}{' '}
        {note && (
          <small class="note">
            <bdi>{note.by}</bdi>: <bdi>{note.text}</bdi>
          </small>
        )}{' '}
        {failure && <mark role="status">{failure.text}</mark>}
      </p>
      {(track !== undefined || place) && <button onClick={() => show(alert)}>Show</button>}
      <button onClick={() => (opened.value = alert)}>{acknowledged ? 'Note or close…' : 'Note…'}</button>
      {!acknowledged && (
        <button data-settles disabled={failure?.isSending} onClick={() => void act(alert, 'acknowledge')}>
          Acknowledge
        </button>
      )}
    </li>
  );
}

function Count() {
  const [open, waiting] = [alerts.value.length, unacknowledged.value];
  const unlisted = open - listed.value.length;
  if (open === 0) return null;
  return (
    <header
      class="alarm-head"
      data-priority={(waiting[0] ?? alerts.value[0])?.priority}
      data-raised={waiting.length > 0}
    >
      <p class="alarm-count">
        {countOf(open, 'alert')}, {waiting.length > 0 ? `${countText(waiting.length)} not` : 'all'} acknowledged
        {waiting.length === 0 && alerts.value.some(({ acknowledged }) => !acknowledged) && ' or shelved'}
        {unlisted > 0 && `. Not listed: ${countText(unlisted)}, none of them distress.`}
      </p>
      {unlisted > 0 && <button onClick={() => (mostRows.value *= 2)}>List more</button>}
      {waiting.length > 0 && (
        <button disabled={!sounding.value} onClick={silence}>
          Silence for {durationText(SILENCE_MS)}
        </button>
      )}
    </header>
  );
}

/** These stand behind other alerts in the list, so they have a place of their own that does not scroll with it. */
const isInHand = (alert: Alert) =>
  alert.acknowledged
    ? (mayBeCall(alert) || alert.priority === 'emergency') && (alert.active || alert.lost)
    : isUrgency(alert) && !alert.shelved;

function InHand() {
  const inHand = listed.value
    .filter(isInHand)
    .sort((one, other) => Number(mayBeCall(other)) - Number(mayBeCall(one)) || rankOf(one) - rankOf(other));
  // A lone row cannot be scrolled away, and the map needs the room.
  if (inHand.length === 0 || listed.value.length === 1) return null;
  return (
    <ul class="in-hand" aria-label="Open emergencies">
      {inHand.map((alert) => (
        <li key={alert.alert} data-priority={alert.priority}>
          <button title={alert.text} onClick={() => (opened.value = alert)}>
            <strong>{kindText(alert)}</strong> <bdi>{subjectText(alert, zoneNameOf(alert))}</bdi>{' '}
            <bdi>{alert.text}</bdi>
          </button>
          {(alert.track ?? alert.lat) !== undefined && <button onClick={() => show(alert)}>Show</button>}
        </li>
      ))}
    </ul>
  );
}

/** Alerts anywhere in the picture, whatever is on the screen. */
export function Alerts() {
  const newcomer = useNewcomer();
  return (
    <>
      {unheard.value && (
        <p class="unheard" role="alert">
          {unheard}
        </p>
      )}
      {soundIsBlocked.value && (
        <p class="muted" role="status">
          The browser blocks the sound of alerts. Click anywhere to allow it.
        </p>
      )}
      <Count />
      <SteadyList class="alarms" label="Alerts">
        {listed.value.map((alert) => (
          <Row key={alert.alert} alert={alert} isNewcomer={alert.alert === newcomer} />
        ))}
      </SteadyList>
      <InHand />
      {opened.value && <AlertLog seen={opened.value} onClose={() => (opened.value = undefined)} />}
    </>
  );
}
