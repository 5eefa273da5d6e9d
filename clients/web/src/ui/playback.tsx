import { computed, useSignal, useSignalEffect } from '@preact/signals';
import { useEffect } from 'preact/hooks';
import { clockText, countOf, dateText, durationText } from '../geo/units';
import type { Period, Summary } from '../playback/history';
import { download, load, loaded, play } from '../state/playback';
import { camera, playheadMs, playRate, settings, status } from '../state/store';

const DEFAULT_PERIOD_MS = 10 * 60_000;
const RATES = [1, 5, 20, 60, 300];

const ready = computed(() => camera.value !== undefined && status.value.nowMs > 0);
const period = computed(() => settings.value.period);

const fieldText = (timeMs: number) => new Date(timeMs).toISOString().slice(0, 19);

function recentPeriod(): Period {
  const toMs = Math.floor(status.peek().nowMs / 1000) * 1000;
  return { fromMs: toMs - DEFAULT_PERIOD_MS, toMs };
}

function PeriodForm({ fromMs, toMs }: Period) {
  const from = useSignal(fieldText(fromMs));
  const to = useSignal(fieldText(toMs));
  const submit = (event: Event) => {
    event.preventDefault();
    void load({ fromMs: Date.parse(`${from.value}Z`), toMs: Date.parse(`${to.value}Z`) });
  };
  const field = (label: string, text: typeof from, limits: { min?: string; max?: string }) => (
    <label>
      {label}{' '}
      <input
        type="datetime-local"
        step="1"
        required
        {...limits}
        value={text.value}
        onInput={(event) => (text.value = event.currentTarget.value)}
      />
    </label>
  );
  return (
    <form onSubmit={submit}>
      {field('From', from, { min: fieldText(0), max: to.value })}
      {field('to', to, { min: from.value })} UTC
      <button>Load this area</button>
      <button type="button" onClick={() => void load(recentPeriod())}>
        Last 10 min
      </button>
    </form>
  );
}

function Transport({ fromMs, toMs }: Summary) {
  const rate = useSignal(5);
  useSignalEffect(() => (playRate.value > 0 ? play(playRate.value, toMs) : undefined));
  useEffect(() => () => void (playRate.value = 0), []);
  const toggle = () => {
    if (playheadMs.peek() >= toMs) playheadMs.value = fromMs;
    playRate.value = playRate.peek() > 0 ? 0 : rate.value;
  };
  const setRate = (chosen: number) => {
    rate.value = chosen;
    if (playRate.peek() > 0) playRate.value = chosen;
  };
  return (
    <div>
      <button class="primary" onClick={toggle}>
        {playRate.value > 0 ? 'Pause' : 'Play'}
      </button>
      <select
        aria-label="Speed of playback"
        value={rate.value}
        onChange={(event) => setRate(Number(event.currentTarget.value))}
      >
        {RATES.map((each) => (
          <option value={each}>{each}×</option>
        ))}
      </select>
      <input
        type="range"
        aria-label="Time"
        aria-valuetext={clockText(playheadMs.value)}
        min={fromMs}
        max={toMs}
        step={1000}
        value={playheadMs.value}
        onInput={(event) => (playheadMs.value = event.currentTarget.valueAsNumber)}
      />
      <time>{dateText(playheadMs.value)}</time>
    </div>
  );
}

function Contents({ tracks, stepMs, keptFromMs, rest }: Summary) {
  return (
    <div>
      <p role="status">
        {countOf(tracks, 'track')}, one position in {durationText(stepMs)} at most.{' '}
        <span class="quiet">History is kept from {dateText(keptFromMs)}.</span>
      </p>
      {rest && (
        <button class="problem" onClick={() => void load(rest)}>
          Cut short at {clockText(rest.fromMs)}: load the rest
        </button>
      )}
      <button onClick={() => void download('geojson')}>Export GeoJSON</button>
      <button onClick={() => void download('csv')}>Export CSV</button>
    </div>
  );
}

export function Playback() {
  useEffect(() => {
    if (ready.value) void load(period.peek() ?? recentPeriod());
  }, [ready.value]);
  const outcome = loaded.value;
  return (
    <section class="playback" aria-label="Playback">
      {period.value && <PeriodForm key={period.value} {...period.value} />}
      {outcome === 'loading' ? (
        <p role="status">Loading…</p>
      ) : 'problem' in outcome ? (
        <p role="alert" class="problem">
          {outcome.problem}
        </p>
      ) : (
        <>
          <Transport {...outcome} />
          <Contents {...outcome} />
        </>
      )}
    </section>
  );
}
