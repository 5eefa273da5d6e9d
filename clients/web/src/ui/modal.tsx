import type { ComponentChildren } from 'preact';
import { useLayoutEffect, useRef } from 'preact/hooks';

/** Esc is easily pressed by mistake. */
function guardTyping(event: KeyboardEvent & { currentTarget: HTMLDialogElement }): void {
  const fields = event.currentTarget.querySelectorAll<HTMLInputElement>('.question :is(textarea, input:not([type]))');
  if (
    event.key === 'Escape' &&
    [...fields].some(({ value }) => value !== '') &&
    !confirm('Discard what is typed here?')
  )
    event.preventDefault();
}

/** Open for as long as it is rendered. Without `onClose`, Esc does not dismiss it. */
export function Modal(props: { title: string; onClose?: () => void; children: ComponentChildren }) {
  const dialog = useRef<HTMLDialogElement>(null);
  const open = () => dialog.current?.showModal();
  useLayoutEffect(open, []);
  return (
    <dialog
      ref={dialog}
      aria-label={props.title}
      onClose={props.onClose ?? open}
      onKeyDown={props.onClose && guardTyping}
    >
      <h2>{props.title}</h2>
      {props.children}
    </dialog>
  );
}
