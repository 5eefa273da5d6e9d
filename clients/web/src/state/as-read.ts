import type { ReadonlySignal } from '@preact/signals';
import type { Alert } from '../server/shapes';

/** Too short to read what has just appeared. */
export const UNREAD_MS = 400;
/** The page does not hear of every release. */
const LONGEST_PRESS_MS = 30_000;

/** Gives a function for the version of an alert that the officer can have read before the present click or key began. */
export function versionsAsRead(alerts: ReadonlySignal<Alert[]>): (alert: Alert) => number {
  let shown: { fromMs: number; list: Alert[] }[] = [];
  let pressedAtMs: number | undefined;
  const forgetRead = () => {
    const readAtMs = Math.max(pressedAtMs ?? performance.now(), performance.now() - LONGEST_PRESS_MS) - UNREAD_MS;
    shown = shown.filter((_, index) => (shown[index + 1]?.fromMs ?? Infinity) > readAtMs);
  };
  alerts.subscribe((list) => {
    shown.push({ fromMs: performance.now(), list });
    forgetRead();
  });
  addEventListener(
    'pointerdown',
    ({ timeStamp, button }) => (pressedAtMs = button === 0 ? timeStamp : undefined),
    true,
  );
  // The click comes just after the release.
  for (const end of ['pointerup', 'pointercancel'])
    addEventListener(end, () => setTimeout(() => (pressedAtMs = undefined)), true);
  return (now) => {
    forgetRead();
    return (shown.flatMap(({ list }) => list).find(({ alert }) => alert === now.alert) ?? now).version;
  };
}
