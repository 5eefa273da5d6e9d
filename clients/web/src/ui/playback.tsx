import { signal, useSignal, useSignalEffect } from '@preact/signals';
import { useEffect, useRef } from 'preact/hooks';
import { clockText, countOf, dateText, durationText, parseDate } from '../geo/units';
import type { Period, Summary } from '../playback/history';
import { download, downloadObservations, exported } from '../state/exports';
import { choose, chooseRecent, keepLoaded, loaded, period, play, unfound } from '../state/playback';
import { faultOf } from '../state/settings';
import { following, playheadMs, playRate, selectedId } from '../state/store';
import { Incident } from './incident';
import { PastAlerts } from './past-alerts';

const RATES = [1, 5, 20, 60, 300];
const rate = signal(5);

const fieldText = (timeMs: number) => dateText(timeMs).replace(' UTC', '');

function PeriodForm({ fromMs, toMs }: Period) {
  const from = useSignal(fieldText(fromMs));
  const to = useSignal(fieldText(toMs));
  const fault = useSignal('');
  const submit = (event: Event) => {
    event.preventDefault();
    const typed = { fromMs: parseDate(from.value), toMs: parseDate(to.value) };
    fault.value = faultOf(typed);
    if (!fault.value) choose(typed);
  };
  const field = (label: string, text: typeof from) => (
    <label>
      {label}{' '}
      <input
        class="date"
        placeholder="YYYY-MM-DD hh:mm:ss"
        spellcheck={false}
        required
        value={text.value}
        onInput={(event) => (text.value = event.currentTarget.value)}
      />
    </label>
  );
  return (
    <form onSubmit={submit}>
      {field('From', from)}
      {field('to', to)} UTC
      <button>Load</button>
      <button type="button" onClick={chooseRecent}>
        Last 10 min
      </button>
      {fault.value && <strong class="problem">{fault.value}</strong>}
    </form>
  );
}

function Transport({ fromMs, toMs }: Summary) {
  useSignalEffect(() => (playRate.value > 0 ? play(playRate.value, toMs) : undefined));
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

function Contents(summary: Summary) {
  const { tracks, stepMs, keptFromMs, gaps, frozen, rest } = summary;
  return (
    <div>
      <p role="status">
        {countOf(tracks, 'track')}, in view or near it. One position in {durationText(stepMs)} at most.{' '}
        <span class="quiet">History is kept from {dateText(keptFromMs)}.</span>
      </p>
      {gaps.map(({ from, to }) => (
        <p class="problem">
          Some history was lost from {dateText(from)} to {dateText(to)}.
        </p>
      ))}
      {frozen[0] && (
        <button
          class="problem"
          onClick={() =>
            (playheadMs.value = (frozen.find(({ from }) => from > playheadMs.peek()) ?? frozen[0])?.from ?? 0)
          }
        >
          Frozen {frozen.length === 1 ? 'once' : `${frozen.length} times`}: go there
        </button>
      )}
      {rest && (
        <button class="problem" onClick={() => choose(rest)}>
          Cut short at {clockText(rest.fromMs)}: load the rest
        </button>
      )}
      <button onClick={() => void download('geojson', summary)}>Export GeoJSON</button>
      <button onClick={() => void download('csv', summary)}>Export CSV</button>
      <button onClick={() => void downloadObservations(summary)}>
        Export {selectedId.value && "this track's "}observations
      </button>
      <Incident {...(period.value ?? summary)} />
      <PastAlerts {...(period.value ?? summary)} />
    </div>
  );
}

export function Playback() {
  useEffect(keepLoaded, []);
  const last = useRef({ period: period.value, outcome: loaded.value });
  // Following loads the next stretch of water every few seconds, and the controls must outlast that.
  const keepsControls = loaded.value === 'loading' && following.value && last.current.period === period.value;
  if (!keepsControls) last.current = { period: period.value, outcome: loaded.value };
  const { outcome } = last.current;
  return (
    <section class="playback" aria-label="Playback">
      {period.value && <PeriodForm key={period.value} {...period.value} />}
      {outcome === 'loading' ? (
        <p role="status">Loading…</p>
      ) : 'problem' in outcome ? (
        <p role="alert" class="problem">
          {outcome.problem} Trying again…
        </p>
      ) : (
        <>
          <Transport {...outcome} />
          <Contents {...outcome} />
        </>
      )}
      <aside class="notes">
        {unfound.value && <p class="problem">{unfound.value.text}</p>}
        {exported.value && <output class={exported.value.bad ? 'problem' : ''}>{exported.value.text}</output>}
      </aside>
    </section>
  );
}
