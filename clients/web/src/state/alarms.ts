/** Distress signals stay raised until the officer acknowledges them, even if they have stopped meanwhile. */
import { computed, effect, signal } from '@preact/signals';
import type { Emergency } from '../server/shapes';
import { wentOn } from './missed-end';
import { emergencies } from './remote';
import { onChangeOfOfficer, token } from './session';

const KEY = 'harbor-watch-alarms';
/** Longer than a beacon or a ship at anchor waits between reports. */
const NEW_CALL_AFTER_MS = 5 * 60_000;
/** Three polls, and longer than a takeover. */
const OVERDUE_MS = 6000;

export interface Alarm extends Emergency {
  acknowledged: boolean;
  /** Undefined while the cluster cannot say. */
  signalling?: boolean;
  /** When the page last saw it listed, by the browser's clock. */
  listedMs: number;
  /** The alarm as it was listed before a gap in the news, until it is known whether it ended in that gap. */
  beforeGap?: Emergency;
}

/** Kept in the tab's storage, so that a reload neither drops an alarm nor raises it again. */
export const alarms = signal(JSON.parse(sessionStorage.getItem(KEY) ?? '[]') as Alarm[]);

export const isOver = ({ signalling }: Alarm) => signalling === false;

const overdue = signal(false);

/** What the officer is told while an empty bar does not mean that all is well. */
export const unheard = computed(() => {
  const { reply, problem } = emergencies.value;
  if (!overdue.value) return '';
  return !problem && reply?.missing_shards.length
    ? `A new emergency may be missed: nothing is known of shard ${reply.missing_shards.join(', ')}.`
    : `A new emergency would be missed: the list cannot be read. ${problem ?? ''}`;
});

onChangeOfOfficer(() => {
  const open = alarms.peek().filter((alarm) => !(alarm.acknowledged && isOver(alarm)));
  alarms.value = open.map((alarm) => ({ ...alarm, acknowledged: false }));
});

export const keyOf = ({ track, identity, emergency }: Emergency) => `${track ?? identity} ${emergency}`;

const same = (one: Emergency, other: Emergency) => keyOf(one) === keyOf(other);

/** One that is over leaves the bar. */
export function acknowledge(alarm: Alarm): void {
  alarms.value = alarms
    .peek()
    .flatMap((each) =>
      !same(each, alarm) ? each : isOver(each) ? [] : { ...each, acknowledged: true, beforeGap: undefined },
    );
}

/** After an outage, a beacon can come back under a new track. */
const follows = (alarm: Alarm, now: Emergency, current: Emergency[]) =>
  same(alarm, now) ||
  (now.identity !== undefined &&
    alarm.identity === now.identity &&
    alarm.emergency === now.emergency &&
    !current.some((each) => same(each, alarm)));

/** It ended and began again between two polls. */
const isNewEpisode = (alarm: Alarm, now: Emergency) =>
  same(alarm, now) && !!now.episode && now.episode !== alarm.episode;

/** A casualty that is heard again after its alarm ended or a long silence is news, and so is its first position. */
const staysAcknowledged = (alarm: Alarm, now: Emergency) =>
  alarm.acknowledged && !isOver(alarm) && now.time - alarm.time < NEW_CALL_AFTER_MS && !!alarm.track === !!now.track;

function renewed(alarm: Alarm, now: Emergency): Alarm {
  const acknowledged = staysAcknowledged(alarm, now) && !isNewEpisode(alarm, now);
  const listedMs = Date.now();
  const hadGap = alarm.signalling === undefined || Math.abs(listedMs - alarm.listedMs) > OVERDUE_MS;
  const beforeGap = acknowledged ? (alarm.beforeGap ?? (hadGap ? alarm : undefined)) : undefined;
  return { ...now, signalling: true, acknowledged, listedMs, beforeGap };
}

const beingChecked = new WeakSet<Emergency>();

/** An acknowledgement does not hold for a call that was made after an end which the page missed. */
async function checkGap(alarm: Alarm): Promise<void> {
  const { beforeGap } = alarm;
  if (!beforeGap || !alarm.signalling || beingChecked.has(beforeGap)) return;
  beingChecked.add(beforeGap);
  const acknowledged = await wentOn(beforeGap, alarm);
  // The page may have had another gap while it asked.
  const isStale = Date.now() - alarm.listedMs > OVERDUE_MS;
  alarms.value = alarms.peek().map((each) =>
    each.beforeGap === beforeGap
      ? {
          ...each,
          acknowledged: each.acknowledged && acknowledged,
          beforeGap: acknowledged && isStale ? { ...alarm, beforeGap: undefined } : undefined,
        }
      : each,
  );
}

/** Rows keep their order, and new ones come last. */
function merged(before: Alarm[], current: Emergency[], isWhole: boolean): Alarm[] {
  const unlisted = new Set(current);
  const kept = before.flatMap((alarm) => {
    const now = current.find((each) => follows(alarm, each, current));
    if (!now) return { ...alarm, signalling: isWhole || isOver(alarm) ? false : undefined };
    return unlisted.delete(now) ? renewed(alarm, now) : [];
  });
  return [
    ...kept,
    ...[...unlisted].map((each) => ({ ...each, signalling: true, acknowledged: false, listedMs: Date.now() })),
  ];
}

export function watchEmergencies(): void {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const expectNews = () => {
    clearTimeout(timer);
    overdue.value = false;
    timer = setTimeout(() => (overdue.value = true), OVERDUE_MS);
  };
  token.subscribe(expectNews);
  effect(() => {
    const { reply, problem } = emergencies.value;
    if (!reply && !problem) return;
    const isWhole = !problem && reply?.missing_shards.length === 0;
    if (isWhole) expectNews();
    const current = reply && !problem ? reply.emergencies.concat(reply.unplaced) : [];
    alarms.value = merged(alarms.peek(), current, isWhole);
    for (const alarm of alarms.peek()) void checkGap(alarm);
  });
  effect(() => sessionStorage.setItem(KEY, JSON.stringify(alarms.value)));
}
