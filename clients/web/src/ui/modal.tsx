import type { ComponentChildren } from 'preact';
import { useLayoutEffect, useRef } from 'preact/hooks';

/** Open for as long as it is rendered. Without `onClose`, Esc does not dismiss it. */
export function Modal(props: { title: string; onClose?: () => void; children: ComponentChildren }) {
  const dialog = useRef<HTMLDialogElement>(null);
  const open = () => dialog.current?.showModal();
  useLayoutEffect(open, []);
  return (
    <dialog ref={dialog} aria-label={props.title} onClose={props.onClose ?? open}>
      <h2>{props.title}</h2>
      {props.children}
    </dialog>
  );
}
