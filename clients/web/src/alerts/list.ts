import type { Alert, AlertList } from '../server/shapes';

export const PRIORITIES: Alert['priority'][] = ['emergency', 'alarm', 'warning', 'caution'];

/** 0 while it waits for an officer, 1 once it is acknowledged, and 2 while it is shelved. */
const stageOf = ({ acknowledged, shelved }: Alert) => (acknowledged ? 1 : shelved ? 2 : 0);

export const mayBeCall = ({ on, priority }: Alert) => on === 'distress' && priority !== 'caution';

/** A PAN-PAN, or a text that tells of trouble. */
export const isUrgency = (alert: Alert) => mayBeCall(alert) && alert.priority !== 'emergency';

/** The lowest is the gravest. A call comes before what a rule of the same priority has raised, and before any alarm. */
export const rankOf = (alert: Alert) =>
  2 * PRIORITIES.indexOf(isUrgency(alert) ? 'alarm' : alert.priority) + Number(alert.on !== 'distress');

/** The first so many of each stage, so that none crowds out another, and all that may be calls for help. */
export function shortlist(alerts: Alert[], most: number): Alert[] {
  const counts: [number, number, number] = [0, 0, 0];
  return alerts.filter((alert) => mayBeCall(alert) || counts[stageOf(alert)]++ < most);
}

const byUrgency = (one: Alert, other: Alert) =>
  stageOf(one) - stageOf(other) ||
  rankOf(one) - rankOf(other) ||
  one.raised - other.raised ||
  one.alert.localeCompare(other.alert);

/** The newest version of each alert, in whatever order they came. */
export class List {
  /** It rises with each change, from a number that no earlier list has had. */
  revision = Date.now();
  /** With the closed ones, so that an older version cannot open one again. */
  private readonly byId = new Map<string, Alert>();

  take(alerts: Alert[]): void {
    for (const alert of alerts) {
      const before = this.byId.get(alert.alert);
      if (alert.version <= (before?.version ?? -1)) continue;
      const returned = before?.shelved && !alert.shelved ? alert.changed : before?.returned;
      this.byId.set(alert.alert, returned === undefined ? alert : { ...alert, returned });
      this.revision++;
    }
  }

  /** Only a whole list shows that an alert which it lacks has been closed. */
  takeList({ alerts, last_known = [], missing_shards = [] }: AlertList): void {
    if (missing_shards.length === 0) {
      const listed = new Set(alerts.map(({ alert }) => alert));
      for (const id of this.byId.keys()) if (!listed.has(id)) this.byId.delete(id);
    }
    this.revision++;
    this.take(alerts.concat(last_known));
  }

  /** Those that wait for an acknowledgement come first. Then the most urgent, and then the oldest. */
  open(): Alert[] {
    return [...this.byId.values()].filter(({ closed }) => !closed).sort(byUrgency);
  }
}
