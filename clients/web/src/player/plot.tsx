/** A north-up plot of a recording, with no chart. The wheel zooms, a drag moves it, and a click selects a track. */
import { signal, useSignal, type ReadonlySignal } from '@preact/signals';
import { ringsAt } from '../alerts/rings';
import { latOf, lonOf, shortWay, unitsPerMetre, widthDeg, xOf, yOf, type Bbox } from '../geo/mercator';
import { bearingText, countOf, positionText, rangeText, speedText } from '../geo/units';
import { courseDeg, speedMps, titleOf } from '../picture/track';
import type { Recording } from '../playback/recording';
import type { Alert } from '../server/shapes';

/** Of the square in the middle of the window, in the drawing's units. */
const SIDE = 800;
const MOST_LABELS = 150;

export const selected = signal('');

export function Plot({
  recording,
  alerts,
  area,
  timeMs,
}: {
  recording: Recording;
  alerts: Alert[];
  area: Bbox;
  timeMs: ReadonlySignal<number>;
}) {
  const [left, top, width, height] = [xOf(area[0]), yOf(area[3]), widthDeg(area) / 360, yOf(area[1]) - yOf(area[3])];
  const view = useSignal({
    x: left + width / 2,
    y: top + height / 2,
    scale: (0.95 * SIDE) / Math.max(width, height, 1e-6),
  });
  const { x, y, scale } = view.value;
  const place = (atX: number, atY: number) => [shortWay(atX - x) * scale, (atY - y) * scale];
  const now = timeMs.value;
  const shown = recording
    .moversAt(now)
    .map((mover) => ({ mover, track: mover.track, at: place(mover.xAt(now), mover.yAt(now)) }))
    .filter(({ at }) => at.every((offset) => Math.abs(offset) < SIDE));
  const chosenId = recording.survivorOf(selected.value, now);
  const chosen = shown.find(({ track }) => track.id === chosenId);
  const drag = (event: PointerEvent & { currentTarget: Element }) => {
    const unit = SIDE / Math.min(event.currentTarget.clientWidth, event.currentTarget.clientHeight) / scale;
    if (event.buttons) view.value = { x: x - event.movementX * unit, y: y - event.movementY * unit, scale };
  };
  return (
    <figure>
      <svg
        viewBox={[-SIDE / 2, -SIDE / 2, SIDE, SIDE].join(' ')}
        onPointerMove={drag}
        onWheel={({ deltaY }) => (view.value = { x, y, scale: scale * (deltaY < 0 ? 1.25 : 0.8) })}
      >
        <rect x={(left - x) * scale} y={(top - y) * scale} width={width * scale} height={height * scale} />
        <polyline
          points={recording
            .trailOf(chosenId, now)
            .map(([lon, lat]) => place(xOf(lon), yOf(lat)))
            .join(' ')}
        />
        {ringsAt(alerts, now).map(({ place: [lon, lat], name, isGrave }) => (
          <g class={isGrave ? 'call distress' : 'call'} transform={`translate(${place(xOf(lon), yOf(lat)).join()})`}>
            <circle r={10} />
            <text y={24}>{name}</text>
          </g>
        ))}
        {shown.map(({ track, at }) => (
          <g
            key={track.id}
            class={track.inDistress ? 'distress' : track.state}
            transform={`translate(${at.join()})`}
            onClick={() => (selected.value = track.id)}
          >
            {Number.isNaN(courseDeg(track)) ? (
              <circle r={4} />
            ) : (
              <path d="M0-8 5 6H-5Z" transform={`rotate(${courseDeg(track)})`} />
            )}
            {(shown.length <= MOST_LABELS || track.inDistress || track.id === chosenId) && (
              <text x={9} y={4}>
                {titleOf(track)}
                {track.inDistress && ' DISTRESS'}
              </text>
            )}
          </g>
        ))}
      </svg>
      <figcaption>
        {chosen
          ? [
              titleOf(chosen.track),
              chosen.track.identity,
              chosen.track.state,
              positionText([lonOf(chosen.mover.xAt(now)), latOf(chosen.mover.yAt(now))]),
              speedText(speedMps(chosen.track)),
              !Number.isNaN(courseDeg(chosen.track)) && bearingText(courseDeg(chosen.track)),
            ]
              .filter(Boolean)
              .join(' · ')
          : `${countOf(shown.length, 'track')}. The frame is ${rangeText(width / unitsPerMetre(latOf(top + height / 2)))} wide.`}
      </figcaption>
    </figure>
  );
}
