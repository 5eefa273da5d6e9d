import { computed } from '@preact/signals';
import { countOf, countText, dateText, positionText } from '../geo/units';
import { AIR_VECTOR_SHARE } from '../picture/scene';
import { lastKnownDroppedUntil } from '../state/clues';
import { camera, pointer, scene } from '../state/store';
import { SymbolIcon } from './symbol';

const counts = computed(() => {
  const { shown = 0, hiddenByFilter = 0 } = scene.value ?? {};
  return `${countOf(shown, 'track')}${hiddenByFilter > 0 ? `, ${countText(hiddenByFilter)} more filtered out` : ''}`;
});

const dropped = computed(() => {
  const untilMs = lastKnownDroppedUntil.value;
  return untilMs && <span class="problem">Some last known positions up to {dateText(untilMs)} are not shown.</span>;
});

const vectors = computed(() => {
  const seconds = scene.value?.vectorS;
  return seconds === undefined ? '' : `vector ${seconds} s, in the air ${Math.round(seconds * AIR_VECTOR_SHARE)} s`;
});

const position = computed(() => positionText(pointer.value ?? [camera.value?.lon ?? 0, camera.value?.lat ?? 0]));

const KEY = [
  ['live', <SymbolIcon shape="vessel" tint="vessel" />],
  ['at rest', <SymbolIcon shape="moored" tint="vessel" />],
  ['coasting', <SymbolIcon shape="vessel" tint="vessel" state="coasting" />],
  ['unconfirmed', <SymbolIcon shape="vessel" tint="faded" state="unconfirmed" />],
  ['stale', <SymbolIcon shape="vessel" tint="faded" state="stale" />],
  ['no transponder', <SymbolIcon shape="vessel" tint="silent" />],
  ['shared identity', <SymbolIcon shape="vessel" tint="conflict" />],
  ['distress', <SymbolIcon shape="distress" tint="alarm" />],
] as const;

export function Legend() {
  return (
    <footer class="legend">
      <strong class="count">{counts}</strong>
      {dropped.value}
      {KEY.map(([meaning, icon]) => (
        <span>
          {icon} {meaning}
        </span>
      ))}
      <span>◯ 95% of error</span>
      <span>{vectors}</span>
      <span class="position">{position}</span>
    </footer>
  );
}
