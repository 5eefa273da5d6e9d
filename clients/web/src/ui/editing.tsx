import { computed, useSignal } from '@preact/signals';
import { useLayoutEffect, useRef } from 'preact/hooks';
import { explain } from '../server/request';
import type { Notice } from '../state/ask';
import { outcome as barOutcome } from '../state/corrections';
import { caller } from '../state/remote';
import { editCount } from '../state/sectors';

export const supervises = computed(() => ['supervisor', 'admin'].includes(caller.value.reply?.role ?? ''));

/** Gives a function that empties a form once it is saved, unless more has been typed in it meanwhile. */
export function clearSent(form: HTMLFormElement): () => void {
  const contents = () => JSON.stringify([...new FormData(form)]);
  const sent = contents();
  return () => contents() === sent && form.reset();
}

/** A slow save may end when its form has gone, and must not close the one that has taken its place. */
export function useIsShown(): { current: boolean } {
  const isShown = useRef(true);
  useLayoutEffect(() => () => void (isShown.current = false), []);
  return isShown;
}

/**
 * Gives a function that sends a change, and the line that says how that went. A change may end in a warning for that
 * line, or in a notice. `what` names it if it fails after its form has gone.
 */
export function useEdits() {
  const said = useSignal({ text: '', bad: false });
  const isShown = useIsShown();
  const fail = (error: unknown) => (said.value = { text: explain(error), bad: true });
  const edit = (
    change: Promise<Notice | string> | Promise<void>,
    onSaved?: () => void,
    what = 'Your earlier change under Areas',
  ) => {
    const failLate = (error: unknown) => (barOutcome.value = { text: `${what} failed. ${explain(error)}`, bad: true });
    said.value = { text: 'Saving…', bad: false };
    void change
      .then((result) => {
        const { text = '', bad = false } =
          typeof result === 'string' ? { text: result, bad: result !== '' } : { ...result };
        said.value = { text: `Saved. ${text}`.trim(), bad };
        // The form may be about to close.
        if (bad && (onSaved ?? !isShown.current)) barOutcome.value = said.value;
        if (isShown.current) onSaved?.();
      })
      .catch((error: unknown) => (isShown.current ? fail(error) : failLate(error)))
      .finally(() => editCount.value++);
  };
  const outcome = (
    <p role="status" class={said.value.bad ? 'problem' : 'quiet'}>
      {said.value.text}
    </p>
  );
  return { edit, fail, outcome };
}
