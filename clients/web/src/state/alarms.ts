/** Distress signals stay raised until the officer acknowledges them, even if they have stopped meanwhile. */
import { effect, signal } from '@preact/signals';
import type { Emergency } from '../server/shapes';
import { emergencies } from './remote';

const KEY = 'harbor-watch-alarms';

export interface Alarm extends Emergency {
  acknowledged: boolean;
  /** Undefined while the cluster cannot say. */
  signalling?: boolean;
}

/** Kept in the tab's storage, so that a reload neither drops an alarm nor raises it again. */
export const alarms = signal(JSON.parse(sessionStorage.getItem(KEY) ?? '[]') as Alarm[]);

const same = (one: Emergency, other: Emergency) => one.track === other.track && one.emergency === other.emergency;

export function acknowledge(alarm: Alarm): void {
  alarms.value = alarms.peek().map((each) => (same(each, alarm) ? { ...each, acknowledged: true } : each));
}

/** After an outage, a beacon can come back under a new track. */
const follows = (alarm: Alarm, now: Emergency, current: Emergency[]) =>
  same(alarm, now) ||
  (now.identity !== undefined &&
    alarm.identity === now.identity &&
    alarm.emergency === now.emergency &&
    !current.some((each) => same(each, alarm)));

export function watchEmergencies(): void {
  effect(() => {
    const { reply, problem } = emergencies.value;
    if (!reply && !problem) return;
    const current = reply && !problem ? reply.emergencies : [];
    const isWhole = !problem && reply?.missing_shards.length === 0;
    const before = alarms.peek();
    const unlisted = before.filter((alarm) => !current.some((each) => follows(alarm, each, current)));
    alarms.value = [
      ...current.map((each) => ({
        ...each,
        signalling: true,
        acknowledged: before.some((alarm) => alarm.acknowledged && follows(alarm, each, current)),
      })),
      ...unlisted
        .filter((alarm) => !alarm.acknowledged || !isWhole)
        .map((alarm) => ({ ...alarm, signalling: isWhole || alarm.signalling === false ? false : undefined })),
    ];
  });
  effect(() => sessionStorage.setItem(KEY, JSON.stringify(alarms.value)));
}
