import { useEffect } from 'preact/hooks';
import { token } from '../state/session';
import { status } from '../state/store';
import { trustOf } from './trust';

/** Frames the whole chart, and marks the tab's title for an officer who is looking elsewhere. */
export function Warning() {
  const { level, warning } = trustOf(status.value);
  const shown = token.value !== '' && warning;
  const title = shown ? `⚠ ${level.toUpperCase()} · Harbor Watch` : 'Harbor Watch';
  useEffect(() => {
    document.title = title;
    return () => void (document.title = 'Harbor Watch');
  }, [title]);
  if (!shown) return null;
  return (
    <div class="warning" data-level={level}>
      <p role="alert" aria-label={`Picture ${level}`}>
        <strong>{warning.headline}</strong>
        {warning.detail}
      </p>
    </div>
  );
}
