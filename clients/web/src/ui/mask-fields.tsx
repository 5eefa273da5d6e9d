import { signal, useSignal } from '@preact/signals';
import { useEffect } from 'preact/hooks';
import { poll } from '../server/polling';
import type { Sensors } from '../server/shapes';
import type { Zone } from '../state/zones';

type Mask = Zone['properties']['no_new_tracks'];

const namesSensors = signal(false);
const heard = poll<Sensors>(() => namesSensors.value && '/v1/sensors', 5000);

const maskOf = (typed: string): Mask => typed.match(/[^,\s]([^,]*[^,\s])?/g) ?? true;
const covers = (name: string, sensor: string) =>
  name.endsWith('*') ? sensor.startsWith(name.slice(0, -1)) : sensor === name;

/** Makes a zone a radar mask, for all sensors or for some. */
export function MaskFields({ mask, onChange }: { mask: Mask; onChange: (mask: Mask) => void }) {
  const names = Array.isArray(mask) ? mask : [];
  // It outlasts the tick, or a mask that is ticked again would cover every sensor.
  const typed = useSignal(names.join(', '));
  const hasNames = names.length > 0;
  useEffect(() => {
    namesSensors.value = hasNames;
    return () => (namesSensors.value = false);
  }, [hasNames]);
  const known = heard.value.reply?.sensors;
  const unknown = known ? names.filter((name) => !known.some(({ sensor }) => covers(name, sensor))) : [];
  return (
    <>
      <p>
        <label class="tick">
          <input
            type="checkbox"
            checked={Boolean(mask)}
            onChange={(event) => onChange(event.currentTarget.checked ? maskOf(typed.value) : undefined)}
          />
          Radar mask: echoes here start no tracks
        </label>
      </p>
      {mask && (
        <label>
          Only for these sensors, with commas between them
          <input
            placeholder="all"
            value={typed}
            onInput={(event) => onChange(maskOf((typed.value = event.currentTarget.value)))}
          />
        </label>
      )}
      {unknown.length > 0 && (
        <p class="problem" role="status">
          No sensor called {unknown.join(' or ')} has been heard. Health lists the names.
        </p>
      )}
    </>
  );
}
