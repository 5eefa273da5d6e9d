/** Distress signals stay raised until the officer acknowledges them, even if they have stopped meanwhile. */
import { effect, signal } from '@preact/signals';
import type { Emergency } from '../server/shapes';
import { emergencies } from './remote';

const KEY = 'harbor-watch-alarms';

export interface Alarm extends Emergency {
  acknowledged: boolean;
  signalling: boolean;
}

/** Kept in the tab's storage, so that a reload neither drops an alarm nor raises it again. */
export const alarms = signal(JSON.parse(sessionStorage.getItem(KEY) ?? '[]') as Alarm[]);

const same = (one: Emergency, other: Emergency) => one.track === other.track && one.emergency === other.emergency;

export function acknowledge(alarm: Alarm): void {
  alarms.value = alarms.peek().map((each) => (same(each, alarm) ? { ...each, acknowledged: true } : each));
}

export function watchEmergencies(): void {
  effect(() => {
    const current = emergencies.value.reply?.emergencies;
    if (!current) return;
    const before = alarms.peek();
    const stopped = before.filter((alarm) => !alarm.acknowledged && !current.some((each) => same(each, alarm)));
    alarms.value = [
      ...current.map((each) => ({
        ...each,
        signalling: true,
        acknowledged: before.some((alarm) => same(alarm, each) && alarm.acknowledged),
      })),
      ...stopped.map((alarm) => ({ ...alarm, signalling: false })),
    ];
  });
  effect(() => sessionStorage.setItem(KEY, JSON.stringify(alarms.value)));
}
