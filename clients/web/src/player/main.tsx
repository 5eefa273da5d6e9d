/** The page in an incident's bundle. It carries its data, and needs no network. */
import { signal, useSignalEffect } from '@preact/signals';
import { render } from 'preact';
import type { Bbox } from '../geo/mercator';
import { clockText, dateText, durationText, positionText } from '../geo/units';
import { titleOf } from '../picture/track';
import { addPage } from '../playback/history';
import { Recording } from '../playback/recording';
import type { Alert, History, RecordedTrack, Span } from '../server/shapes';
import { kindText, subjectText } from '../ui/alert-words';
import { Plot, selected } from './plot';
import style from './player.css?inline';

interface About extends Span {
  exercise?: boolean;
  bbox: Bbox;
  exported: number;
  exported_by: string;
  trail_gaps: Span[];
  alert_gaps: Span[];
  action_gaps: Span[];
  zone_names: Record<string, string>;
  observation_gaps: Span[];
  holds: { id: string; placed: number }[];
}

interface Action {
  time: number;
  by: string;
  action: string;
  alert?: string;
  track?: string;
  text?: string;
  into?: string;
  identity?: string;
  for_s?: number;
}

const TICK_MS = 100;

function decoded({ textContent }: Element): unknown {
  const text = atob(textContent);
  return JSON.parse(new TextDecoder().decode(new Uint8Array(text.length).map((_, at) => text.charCodeAt(at))));
}

const [about, alerts, actions, ...pages] = [...document.querySelectorAll('script[type]')].map(decoded) as [
  About,
  Alert[],
  Action[],
  ...History[],
];
const tracks = new Map<string, RecordedTrack>();
for (const page of pages) addPage(tracks, page);
const frozen = pages.flatMap((page) => page.frozen ?? []);
const recording = new Recording([...tracks.values()], frozen);

function actionText({ by, action, text, into, identity, for_s = 0 }: Action): string {
  const shelving = for_s > 0 ? `shelved for ${durationText(for_s * 1000)}` : 'unshelved';
  const done: Record<string, string> = {
    acknowledge: 'acknowledged',
    ask_to_acknowledge: 'asked to be acknowledged',
    close: 'closed',
    shelve: shelving,
    ask_to_shelve: `asked to be ${shelving}`,
    merge: `merged into ${into}`,
    end: 'ended',
    identify: `identified as ${identity ?? 'unknown'}`,
    reset_identity: 'given its own identity back',
    undo: 'correction undone',
  };
  return action === 'note' ? `${by} noted: ${text}` : `${done[action] ?? action} by ${by}`;
}

const zoneNames = new Map(Object.entries(about.zone_names));
const subjects = new Map(
  alerts.map((alert) => [
    alert.alert,
    { kind: kindText(alert), subject: subjectText(alert, zoneNames.get(alert.zone ?? '')), track: alert.track },
  ]),
);

function subjectOf({ alert = '', track = '' }: Pick<Action, 'alert' | 'track'>) {
  const { identity = '', name = '' } = tracks.get(track) ?? {};
  return subjects.get(alert) ?? { kind: 'track', subject: titleOf({ id: track, identity, name }), track };
}

function raisedText({ lon, lat, text }: Alert): string {
  const raised = lon === undefined || lat === undefined ? 'raised' : `raised at ${positionText([lon, lat])}`;
  return text ? `${raised}: ${text}` : raised;
}

const events = [
  ...alerts.map((alert) => ({
    time: alert.raised,
    text: raisedText(alert),
    ...subjectOf(alert),
  })),
  ...actions.map((action) => ({ time: action.time, text: actionText(action), ...subjectOf(action) })),
].sort((one, other) => one.time - other.time);

const timeMs = signal(about.from);
const rate = signal(0);

function Gaps({ of, spans }: { of: string; spans: Span[] }) {
  return spans.map(({ from, to }) => (
    <p class="problem">
      {of} from {dateText(from)} to {dateText(to)} may be missing.
    </p>
  ));
}

function Transport() {
  useSignalEffect(() => {
    const stepMs = rate.value * TICK_MS;
    const timer = setInterval(() => (timeMs.value = Math.min(about.to, timeMs.peek() + stepMs)), TICK_MS);
    return () => clearInterval(timer);
  });
  return (
    <footer>
      {[0, 1, 10, 60, 300].map((each) => (
        <button aria-pressed={rate.value === each} onClick={() => (rate.value = each)}>
          {each === 0 ? 'Pause' : `Play ${each}×`}
        </button>
      ))}
      <input
        type="range"
        aria-label="Time"
        min={about.from}
        max={about.to}
        value={timeMs.value}
        onInput={(event) => (timeMs.value = event.currentTarget.valueAsNumber)}
      />
      <time>{dateText(timeMs.value)}</time>
    </footer>
  );
}

render(
  <>
    <style>{style}</style>
    <Plot recording={recording} alerts={alerts} area={about.bbox} timeMs={timeMs} />
    <aside>
      <h1>
        {about.exercise && 'EXERCISE, '}
        {dateText(about.from)} to {dateText(about.to)}
      </h1>
      <p>
        Exported by <bdi>{about.exported_by}</bdi> at {dateText(about.exported)}.
      </p>
      <Gaps of="Tracks" spans={about.trail_gaps} />
      <Gaps of="Alerts" spans={about.alert_gaps} />
      <Gaps of="Corrections, shelvings and notes on tracks" spans={about.action_gaps} />
      <Gaps of="Observations" spans={about.observation_gaps} />
      {frozen.map(({ from, to }) => (
        <p class="problem">
          From {dateText(from)} to {dateText(to)}, some of this area was not being updated.
        </p>
      ))}
      {about.holds.map(({ id, placed }) => (
        <p>
          Nothing under the hold {id} has expired since {dateText(placed)}.
        </p>
      ))}
      {events.map(({ time, text, kind, subject, track }) => (
        <button
          onClick={() =>
            ([timeMs.value, selected.value] = [Math.min(about.to, Math.max(about.from, time)), track ?? ''])
          }
        >
          {clockText(time)} {kind}, <bdi>{subject}</bdi>: <bdi>{text}</bdi>
        </button>
      ))}
    </aside>
    <Transport />
  </>,
  document.body.appendChild(document.createElement('main')),
);
