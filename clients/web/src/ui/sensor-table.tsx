import { useSignal } from '@preact/signals';
import { countText, durationText } from '../geo/units';
import type { Sensor } from '../server/shapes';
import { cluster, sensors } from '../state/remote';
import { faultsOf, needsAttention } from './sensor-faults';
import { Figure, Headings } from './table';

const MAX_ROWS = 400;

const figure = (value: number | undefined, text: (value: number) => string) =>
  value === undefined ? '–' : text(value);
const seconds = (ms: number) => `${(Math.round(ms / 100) / 10).toFixed(1)} s`;

function SensorRow({ sensor, nowMs, outage }: { sensor: Sensor; nowMs: number; outage: boolean }) {
  const faults = faultsOf(sensor, nowMs);
  const refusals = Object.entries(sensor.refused).filter(([, count]) => count > 0);
  return (
    <tr>
      <td>
        <bdi>{sensor.sensor}</bdi> {sensor.muted && <span class="problem">muted</span>}
      </td>
      <td>{countText(sensor.rate)}</td>
      <Figure bad={faults.silent}>
        {faults.silent && outage
          ? `unknown; last counted ${figure(sensor.silent_ms, durationText)} ago`
          : figure(sensor.silent_ms, durationText)}
      </Figure>
      <Figure bad={faults.late}>{figure(sensor.lateness_ms, seconds)}</Figure>
      <Figure bad={faults.clock}>{figure(sensor.clock_offset_ms, seconds)}</Figure>
      <Figure bad={faults.bias}>{figure(sensor.range_bias_m, (metres) => `${countText(metres)} m`)}</Figure>
      <Figure bad={faults.bias}>{figure(sensor.bearing_bias_deg, (degrees) => `${degrees.toFixed(2)}°`)}</Figure>
      <Figure bad={faults.refused} title={sensor.last_refusal}>
        {refusals.map(([reason, count]) => `${countText(count)} ${reason}`).join(', ') || '–'}
      </Figure>
    </tr>
  );
}

export function SensorTable() {
  const name = useSignal('');
  const { reply, problem } = sensors.value;
  const nowMs = reply?.time ?? 0;
  // A sensor may be sending to a node that cannot be asked, or about water that has no worker.
  const outage =
    Boolean(reply?.missing_nodes.length) || Boolean(cluster.value.reply?.shards.some(({ worker }) => !worker));
  const all = reply?.sensors ?? [];
  const named = all.filter(({ sensor }) => sensor.toLowerCase().includes(name.value.trim().toLowerCase()));
  const ailing = named.filter((sensor) => needsAttention(sensor, nowMs));
  const rows = [...ailing, ...named.filter((sensor) => !needsAttention(sensor, nowMs))];
  return (
    <>
      <h2>
        Sensors
        <span class="quiet">
          {countText(named.length)} known, {countText(ailing.length)} needing attention
        </span>
        <input
          type="search"
          aria-label="Find a sensor"
          placeholder="Find a sensor"
          onInput={(event) => (name.value = event.currentTarget.value)}
        />
      </h2>
      {problem && <p class="problem">These figures are out of date. {problem}</p>}
      {reply && reply.missing_nodes.length > 0 && (
        <p class="problem">Reports that came through node {reply.missing_nodes.join(', ')} are not counted.</p>
      )}
      <table aria-label="Sensors">
        <Headings
          names={[
            'Sensor',
            'Reports/s',
            'Silent for',
            'Lateness',
            'Clock offset',
            'Range bias',
            'Bearing bias',
            'Refused',
          ]}
        />
        <tbody>
          {rows.slice(0, MAX_ROWS).map((sensor) => (
            <SensorRow key={sensor.sensor} sensor={sensor} nowMs={nowMs} outage={outage} />
          ))}
        </tbody>
      </table>
      {rows.length > MAX_ROWS && (
        <p class="quiet">Find a sensor by name to see the other {countText(rows.length - MAX_ROWS)}.</p>
      )}
    </>
  );
}
