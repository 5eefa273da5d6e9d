import type { ComponentChildren } from 'preact';
import { NO_FILTER } from '../picture/filter';
import { KINDS, type Kind } from '../picture/track';
import { change, changeFilter, settings } from '../state/store';
import { SymbolIcon } from './symbol';

const KIND_NAMES: [Kind, string][] = [
  ['vessel', 'Vessels'],
  ['aircraft', 'Aircraft'],
  ['drone', 'Drones'],
  ['unknown', 'Unknown'],
];

function Check(props: { on: boolean; set: (on: boolean) => void; children: ComponentChildren }) {
  return (
    <label>
      <input type="checkbox" checked={props.on} onChange={(event) => props.set(event.currentTarget.checked)} />
      {props.children}
    </label>
  );
}

function Knots({ bound, label }: { bound: 'minKnots' | 'maxKnots'; label: string }) {
  const knots = settings.value.filter[bound];
  return (
    <input
      type="number"
      min="0"
      step="any"
      aria-label={label}
      placeholder={bound === 'minKnots' ? '0' : 'any'}
      value={knots === NO_FILTER[bound] ? '' : knots}
      onChange={({ currentTarget: { valueAsNumber: typed } }) =>
        changeFilter({ [bound]: typed >= 0 ? typed : NO_FILTER[bound] })
      }
    />
  );
}

export function Filters() {
  const { filter, labels, vectors } = settings.value;
  const setKind = (kind: Kind, on: boolean) =>
    changeFilter({ kinds: KINDS.filter((each) => (each === kind ? on : filter.kinds.includes(each))) });
  return (
    <section class="filters" aria-label="Filters">
      {KIND_NAMES.map(([kind, name]) => (
        <Check on={filter.kinds.includes(kind)} set={(on) => setKind(kind, on)}>
          <SymbolIcon shape={kind} tint={kind === 'unknown' ? 'silent' : kind} /> {name}
        </Check>
      ))}
      <div>
        <Check on={filter.noTransponderOnly} set={(on) => changeFilter({ noTransponderOnly: on })}>
          Only vessels with no transponder
        </Check>
      </div>
      <div>
        Speed <Knots bound="minKnots" label="Lowest speed" /> to <Knots bound="maxKnots" label="Highest speed" /> kn
      </div>
      <div class="layers">
        <Check on={labels} set={(on) => change({ labels: on })}>
          Labels
        </Check>
        <Check on={vectors} set={(on) => change({ vectors: on })}>
          Vectors
        </Check>
        <Check on={filter.plots} set={(on) => changeFilter({ plots: on })}>
          <SymbolIcon shape="plot" tint="faded" state="plot" /> Plots
        </Check>
      </div>
    </section>
  );
}
