import type { ComponentChildren } from 'preact';
import { useRef } from 'preact/hooks';

const DEAF_MS = 700;

/** A click can take a row away and slide the next under the pointer. The second half of a double click is ignored. */
export function SteadyList(props: { class?: string; label: string; children: ComponentChildren }) {
  const deafUntilMs = useRef(0);
  const ignoreSecondClick = (event: MouseEvent) => {
    // A key presses the button that has the focus, wherever that has moved.
    if (event.detail === 0) return;
    if (event.detail > 1 || event.timeStamp < deafUntilMs.current) event.stopPropagation();
    else if ((event.target as Element).matches('[data-settles]')) deafUntilMs.current = event.timeStamp + DEAF_MS;
  };
  return (
    <ul class={props.class} aria-label={props.label} onClickCapture={ignoreSecondClick}>
      {props.children}
    </ul>
  );
}
