import { computed, useSignal } from '@preact/signals';
import { explain } from '../server/request';
import { caller } from '../state/remote';
import { editCount } from '../state/sectors';

export const supervises = computed(() => ['supervisor', 'admin'].includes(caller.value.reply?.role ?? ''));

/** Gives a function that sends a change, and the line that says how that went. */
export function useEdits() {
  const said = useSignal({ text: '', bad: false });
  const edit = (change: Promise<void>, onSaved?: () => void) => {
    said.value = { text: 'Saving…', bad: false };
    void change
      .then(() => {
        said.value = { text: 'Saved.', bad: false };
        onSaved?.();
      })
      .catch((error: unknown) => (said.value = { text: explain(error), bad: true }))
      .finally(() => editCount.value++);
  };
  const outcome = (
    <p role="status" class={said.value.bad ? 'problem' : 'quiet'}>
      {said.value.text}
    </p>
  );
  return { edit, outcome };
}
