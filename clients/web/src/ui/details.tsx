import {
  altitudeText,
  bearingText,
  clockText,
  countText,
  dateText,
  durationText,
  positionText,
  speedText,
} from '../geo/units';
import { WARN_AFTER_MS } from '../picture/freshness';
import { courseDeg, isAirborne, speedMps, titleOf, type State, type Track } from '../picture/track';
import type { TrackRecord } from '../server/shapes';
import { trackOf } from '../server/updates';
import { draftCallOf } from '../state/calls';
import { formerId, isPartner, lastRecord, namesakes, nearLost, record } from '../state/remote';
import { following, goTo, page, scene, select, selectedId, status } from '../state/store';
import { Corrections } from './corrections';
import { NoteCount, Notes } from './notes';
import { shipTypeText } from './ship-types';
import { TrackIcon } from './symbol';
import { Headings } from './table';

const CORRECTION = 'correction:';
const ORDER_TAKES_MS = 5000;

const MEANINGS: Record<State, string> = {
  live: 'Live',
  coasting: 'Coasting: reports are overdue',
  stale: 'Stale: not being updated',
  unconfirmed: 'Unconfirmed: probably real, but it may be lost or shown twice',
  plot: 'Plot: not a confirmed object',
};

const PAST_MEANINGS: Partial<Record<State, string>> = {
  stale: 'Recorded: it was not being updated',
  unconfirmed: 'Recorded: it was unconfirmed',
};

const known = (value: number, text: (value: number) => string) => (Number.isNaN(value) ? 'unknown' : text(value));

function factsOf(track: Track, nowMs: number, stored?: TrackRecord): [string, string | false | undefined][] {
  const { callsign, emergency, nav_status, heading_deg, ship_type, length_m, beam_m, heard, seen } = stored ?? {};
  const ago = (timeMs?: number) => timeMs !== undefined && `${durationText(nowMs - timeMs)} ago`;
  return [
    ['Emergency', emergency?.replaceAll('_', ' ') ?? (track.inDistress && 'in distress')],
    ['Identity', track.identity || 'no transponder'],
    ['Callsign', callsign],
    ['IMO', stored?.imo?.toString()],
    ['Kind', track.kind],
    ['Type', ship_type !== undefined && shipTypeText(ship_type)],
    ['Size', length_m !== undefined && `${length_m} × ${beam_m ?? '?'} m`],
    ['Draught', stored?.draught_m !== undefined && `${stored.draught_m} m`],
    ['Destination', stored?.destination],
    ['ETA', stored?.eta && `${stored.eta} UTC`],
    ['Status', nav_status?.replaceAll('_', ' ')],
    ['Position', positionText([track.lon, track.lat])],
    ['Speed', speedText(speedMps(track))],
    ['Course', known(courseDeg(track), bearingText)],
    ['Heading', heading_deg !== undefined && bearingText(heading_deg)],
    ['Altitude', (isAirborne(track) || !Number.isNaN(track.altM)) && known(track.altM, altitudeText)],
    ['Age', durationText(nowMs - track.timeMs)],
    ['Last heard', ago(heard)],
    ['Last seen', ago(seen)],
    ['Error, 1σ', known(track.errM, (metres) => `${countText(Math.ceil(metres))} m`)],
    ['Track', track.id],
    ['Version', track.version > 0 && String(track.version)],
  ];
}

/** The newest state of the selection that the page has shown. The view and the record arrive apart. */
let newest: Track | undefined;

function selectedTrack(stored?: TrackRecord): Track | undefined {
  for (const track of [stored && trackOf(stored), scene.value?.selected?.track]) {
    const isNewer = track && (track.id !== newest?.id || track.version >= newest.version);
    if (isNewer && track.id === selectedId.value) newest = track;
  }
  return newest?.id === selectedId.value ? newest : undefined;
}

/** The view vouches for a track on the screen. Any other is only as fresh as the cluster's last answer. */
function stateOf(track: Track, nowMs: number): { state: State; text: string; gone?: boolean } {
  const { reply: stored, problem } = record.value;
  // Only a track that was once shown has a record.
  if (stored && (stored.status === 'ended' || track.state === 'plot')) {
    const reporters = stored.sensors.filter(({ sensor }) => !sensor.startsWith(CORRECTION));
    const heardMs = Math.max(...reporters.map(({ last }) => last), 0) || track.timeMs;
    const heard = `last heard ${durationText(nowMs - heardMs)} ago, at ${dateText(heardMs)}`;
    // The record says who gave the last order, and not what that was.
    const order = stored.sensors.find(
      ({ sensor, last }) => sensor.startsWith(CORRECTION) && last > heardMs - ORDER_TAKES_MS,
    );
    const cause = order
      ? ` after a correction by ${order.sensor.replace(/^correction:(\w{12}:)?/, '')} at ${clockText(order.last)}`
      : '';
    const text = `${stored.status === 'ended' ? `Ended${cause}` : 'No longer shown'}: ${heard}`;
    return { state: 'stale', text, gone: true };
  }
  // The record is often newer than a coarse view's track, and cannot know that it has gone stale.
  const shown = scene.value?.selected?.track;
  const { ageMs, silentMs } = status.value;
  // The scene learns of a freeze later than the status does, or never if the engine has stopped.
  const unvouched = shown
    ? shown.state === 'stale' || silentMs > WARN_AFTER_MS
    : problem !== undefined || ageMs > WARN_AFTER_MS;
  const state = unvouched ? 'stale' : track.state;
  return { state, text: MEANINGS[state] };
}

function absentTitle(): string {
  const { identity = '', name = '' } = lastRecord.value.reply ?? {};
  return identity ? titleOf({ id: selectedId.value, identity, name }) : `#${selectedId.value}`;
}

export function Details() {
  if (selectedId.value === '') return null;
  const { reply: stored, problem } = record.value;
  const live = page.value === 'live';
  const track = live ? selectedTrack(stored) : scene.value?.selected?.track;
  const nowMs = live ? status.value.nowMs : (scene.value?.timeMs ?? 0);
  const { state, text, gone } =
    track && live
      ? stateOf(track, nowMs)
      : {
          state: track?.state,
          text: track ? (PAST_MEANINGS[track.state] ?? 'Recorded') : (problem ?? 'Not in this picture'),
          gone: true,
        };
  return (
    <section class="details" aria-label="Selected track">
      <header>
        <h2>
          {track && state && <TrackIcon track={{ ...track, state }} />}{' '}
          <bdi>{track ? titleOf(track) : absentTitle()}</bdi>
        </h2>
        <button aria-label="Clear the selection" onClick={() => select('')}>
          ✕
        </button>
      </header>
      <p class="state" data-state={state}>
        {text}
      </p>
      <NoteCount />
      {live && gone && stored && <Successors of={stored} />}
      {stored?.parted && !gone && (
        <p class="problem">Its transponder says that it is elsewhere. This is where it is seen.</p>
      )}
      {stored?.formerly && <Formerly was={stored.formerly} />}
      {track?.identityConflict && <p class="problem">Another track claims this identity.</p>}
      {track && (
        <>
          <dl class="facts">
            {factsOf(track, nowMs, stored).map(([name, text]) => text && <Fact key={name} name={name} text={text} />)}
          </dl>
          <p>
            <button onClick={() => goTo(track)}>Go to</button>{' '}
            <button aria-pressed={following.value} onClick={() => (following.value = !following.value)}>
              Follow
            </button>{' '}
            {live && !isPartner.value && (
              <button class="problem" onClick={() => draftCallOf(track)}>
                In distress…
              </button>
            )}
          </p>
          {!gone && <Corrections key={track.id} track={track} />}
        </>
      )}
      <Notes />
      {stored && stored.sensors.length > 0 && <Contributors record={stored} nowMs={nowMs} />}
    </section>
  );
}

function Formerly({ was }: { was: string }) {
  const isTrack = was === formerId.value;
  return (
    <p class="formerly">
      Probably <bdi>{isTrack ? `track #${was.slice(-7)}` : was}</bdi> before, but that is not certain.{' '}
      {isTrack && 'The trail and the notes of both are shown. '}
      {isTrack && <button onClick={() => select(was)}>Show that</button>}
    </p>
  );
}

/** Where the identity of a track that has left the screens is now, or which track probably continues it. Craft can share an identity. */
function Successors({ of: { identity, track: id } }: { of: TrackRecord }) {
  const named = namesakes.value.reply?.tracks.filter(
    (each) => each.identity === identity && each.track !== id && (each.status === 'live' || each.unconfirmed),
  );
  const shown =
    named ?? nearLost.value.reply?.features.map((each) => each.properties).filter((each) => each.formerly === id);
  const show = (track: Track) => {
    select(track.id);
    goTo(track);
  };
  return (
    <>
      {shown
        ?.flatMap((update) => trackOf(update) ?? [])
        .map((track) => (
          <p class="successor" key={track.id}>
            {named ? 'Its identity is now on' : 'It is probably now'} track #{track.id.slice(-7)}.{' '}
            <button onClick={() => show(track)}>Show that</button>
          </p>
        ))}
    </>
  );
}

const Fact = ({ name, text }: { name: string; text: string }) => (
  <>
    <dt>{name}</dt>
    <dd data-fact={name}>
      <bdi>{text}</bdi>
    </dd>
  </>
);

function Contributors({ record: { sensors }, nowMs }: { record: TrackRecord; nowMs: number }) {
  return (
    <table aria-label="Contributing sensors">
      <Headings names={['Sensor', 'Reports', 'Last']} />
      <tbody>
        {sensors.map(({ sensor, reports, last }) => (
          <tr>
            <td>
              <bdi>{sensor}</bdi>
            </td>
            <td>{countText(reports)}</td>
            <td>{durationText(nowMs - last)}</td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}
