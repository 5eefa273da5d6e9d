import { DASHES, isSolid, OUTLINES, shapeOf, STRIKE, tintOf, type Shape, type Tint } from '../picture/symbols';
import type { State, Track } from '../picture/track';

export function SymbolIcon({ shape, tint, state = 'live' }: { shape: Shape; tint: Tint; state?: State }) {
  return (
    <svg class="symbol" viewBox="-11 -11 22 22" style={{ color: `var(--${tint})` }} aria-hidden="true">
      <path
        d={OUTLINES[shape] + (state === 'stale' ? STRIKE : '')}
        fill={isSolid(shape, state) ? 'currentColor' : 'none'}
        stroke-dasharray={state === 'unconfirmed' ? DASHES.join() : undefined}
      />
    </svg>
  );
}

export const TrackIcon = ({ track }: { track: Track }) => (
  <SymbolIcon shape={shapeOf(track)} tint={tintOf(track)} state={track.state} />
);
