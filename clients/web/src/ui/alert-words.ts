import { clockText, countOf } from '../geo/units';
import { titleOf } from '../picture/track';
import type { Alert } from '../server/shapes';

export const isDistress = ({ emergency }: Alert) => emergency !== undefined;

/** It begins the identity of a mark that was entered in 0.14.0, which stands for no craft. */
const MARK = 'mark:';

/** Who entered it, if a person did. */
export const officerOf = ({ sensor = '' }: Alert) => /^officer:(.+)/s.exec(sensor)?.[1];

export function kindText(alert: Alert): string {
  const { on, emergency, priority } = alert;
  const [lesser, graver] = officerOf(alert) ? ['mark', 'urgent'] : ['safety text', 'mentions distress'];
  const text = priority === 'caution' ? lesser : graver;
  return (emergency ?? (on === 'distress' ? text : on)).replaceAll('_', ' ');
}

/** Whom it is about, as far as is known. */
export function subjectText(alert: Alert, zone = alert.zone): string {
  const { on, sensor = '', other_track: id, other_identity: identity = '', other_name: name = '' } = alert;
  if (on === 'archive') return 'History is not being archived';
  if (on === 'rules') return 'Zones and watch lists are not up to date';
  if (on === 'sensor') return sensor.startsWith('feed:') ? `${sensor} is failing` : `${sensor} is silent`;
  return [craftText(alert), id && `and ${titleOf({ id, identity, name })}`, zone && `in ${zone}`]
    .filter(Boolean)
    .join(' ');
}

function craftText(alert: Alert): string {
  const { on, track, name = '', count } = alert;
  const identity = alert.identity?.startsWith(MARK) ? '' : (alert.identity ?? '');
  const sensor = officerOf(alert) ?? alert.sensor;
  if (count !== undefined)
    return `${countOf(count, on === 'distress' ? 'more call' : 'track')}${sensor ? ` from ${sensor}` : ''}`;
  if (track === undefined && identity === '' && name === '')
    return sensor ? `${officerOf(alert) ? 'entered' : 'heard'} by ${sensor}` : 'unknown caller';
  const title = titleOf({ id: track ?? '', identity, name });
  return name && identity ? `${title} (${titleOf({ id: '', identity, name: '' })})` : title;
}

/** Only the cluster's own note tells that a call's alert gave way to another, and that nobody cancelled it. */
const GAVE_WAY = /^(A later call has an alert of its own|This call had another alert)/;

/** What an officer must know before acting on it. */
export function statesOf({ on, active, lost, stale, doubt, shelved, notes }: Alert): string[] {
  const gaveWay = notes.some(({ by, text }) => by === 'system' && GAVE_WAY.test(text));
  const ended = on !== 'distress' ? 'no longer active' : gaveWay ? 'replaced by another alert' : 'cancelled';
  return [
    lost ? 'track lost' : !active && ended,
    active && stale && 'no longer heard',
    shelved && `shelved by ${shelved.by} until ${clockText(shelved.until)}`,
    doubt && `in doubt: ${doubt}`,
  ].filter((state) => typeof state === 'string');
}
