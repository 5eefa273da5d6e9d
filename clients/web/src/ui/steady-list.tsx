import { useSignal, useSignalEffect } from '@preact/signals';
import type { ComponentChildren } from 'preact';
import { useLayoutEffect, useRef } from 'preact/hooks';
import { UNREAD_MS } from '../state/as-read';

/** The longest between the halves of a double click. */
const DOUBLE_MS = 700;
const TOLD_MS = 8000;

const placesIn = (list: Element | null) =>
  [...(list?.children ?? [])]
    .map((row) => ({ row, box: row.getBoundingClientRect() }))
    .filter(({ box }) => box.bottom > 0 && box.top < innerHeight);

/**
 * A list whose rows can slide under the pointer. A button marked `data-settles` refuses a click that may have been
 * meant for the row that was there before, and the list says so.
 */
export function SteadyList(props: { class?: string; label: string; children: ComponentChildren }) {
  const list = useRef<HTMLUListElement>(null);
  const places = useRef(placesIn(null));
  const cameAtMs = useRef(new WeakMap<Element, number>());
  const settled = useRef<{ row?: Element; atMs: number }>({ atMs: -Infinity });
  const refusedAtMs = useSignal(0);
  useSignalEffect(() => {
    const timer = refusedAtMs.value > 0 ? setTimeout(() => (refusedAtMs.value = 0), TOLD_MS) : undefined;
    return () => clearTimeout(timer);
  });
  const measure = () => (places.current = placesIn(list.current));
  useLayoutEffect(() => {
    const before = places.current;
    for (const { row, box } of measure()) {
      const middle = (box.top + box.bottom) / 2;
      const former = before.find((each) => each.box.top <= middle && middle < each.box.bottom);
      if (former && former.row !== row) cameAtMs.current.set(row, performance.now());
    }
  });
  const unanswered = useRef(false);
  // A browser gives no click to a button that has moved or gone between the press and the release.
  const watchPress = (press: MouseEvent) => {
    const box = (press.target as Element).closest('button:enabled')?.getBoundingClientRect();
    if (!box || press.button !== 0) return;
    unanswered.current = true;
    const onRelease = ({ clientX: x, clientY: y, timeStamp }: MouseEvent) => {
      const meansIt = x >= box.left && x <= box.right && y >= box.top && y <= box.bottom;
      // The click comes just after the release.
      if (meansIt) setTimeout(() => unanswered.current && (refusedAtMs.value = timeStamp));
    };
    addEventListener('mouseup', onRelease, { capture: true, once: true });
  };
  const vet = (event: MouseEvent) => {
    const { detail: clicks, timeStamp } = event;
    const button = (event.target as Element).closest('button');
    const row = button?.closest('li');
    // A key presses the button that has the focus, wherever that has moved.
    if (clicks === 0 || !button || !row) return;
    unanswered.current = false;
    const settles = button.matches('[data-settles]');
    const readAtMs = Math.max(settled.current.atMs + DOUBLE_MS, (cameAtMs.current.get(row) ?? -Infinity) + UNREAD_MS);
    if (clicks > 1 || (settles && timeStamp < readAtMs)) {
      event.stopPropagation();
      if (settles && row !== settled.current.row) refusedAtMs.value = timeStamp;
    } else if (settles) [settled.current, refusedAtMs.value] = [{ row, atMs: timeStamp }, 0];
  };
  return (
    <>
      <ul
        ref={list}
        class={props.class}
        aria-label={props.label}
        onMouseDown={watchPress}
        onClickCapture={vet}
        onScroll={measure}
      >
        {props.children}
      </ul>
      {refusedAtMs.value > 0 && (
        <p class="unheeded" role="status">
          Your last click did nothing, because the rows were moving. Read the row, and click again.
        </p>
      )}
    </>
  );
}
