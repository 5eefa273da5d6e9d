import { signal, useSignal } from '@preact/signals';
import { titleOf, type Track } from '../picture/track';
import { explain, request } from '../server/request';
import { caller } from '../state/remote';
import { token } from '../state/session';
import { status } from '../state/store';

const TIMEOUT_MS = 15_000;

/** The track that is to be merged into the next one selected. */
const merging = signal<Track>();

/** For a supervisor. Each correction is confirmed first, since an end or a merge cannot be undone. */
export function Corrections({ track }: { track: Track }) {
  const problem = useSignal('');
  if (!['supervisor', 'admin'].includes(caller.value.reply?.role ?? '')) return null;
  const correct = (correction: object) => {
    problem.value = '';
    merging.value = undefined;
    request(`${status.peek().node}/v1/corrections`, token.peek(), AbortSignal.timeout(TIMEOUT_MS), correction).catch(
      (error: unknown) => (problem.value = explain(error)),
    );
  };
  const identify = () => {
    const identity = prompt('Its identity, such as mmsi:240000123. Leave it empty for none.', track.identity)?.trim();
    if (identity !== undefined)
      correct({ action: 'identify', track: track.id, identity: identity === '' ? null : identity });
  };
  const end = () => confirm(`End ${titleOf(track)}?`) && correct({ action: 'end', track: track.id });
  const other = merging.value;
  return (
    <p aria-label="Corrections">
      {!other && (
        <>
          <button onClick={identify}>Identify</button> <button onClick={() => (merging.value = track)}>Merge</button>{' '}
          <button onClick={end}>End</button>
        </>
      )}
      {other?.id === track.id && 'Select the track that it should join. '}
      {other && other.id !== track.id && (
        <button onClick={() => correct({ action: 'merge', track: other.id, into: track.id })}>
          Merge <bdi>{titleOf(other)}</bdi> into this
        </button>
      )}
      {other && <button onClick={() => (merging.value = undefined)}>Cancel</button>}
      {problem.value && <span class="problem"> {problem}</span>}
    </p>
  );
}
