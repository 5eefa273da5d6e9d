import { useSignal, useSignalEffect } from '@preact/signals';
import type { LonLat } from '../geo/mercator';
import { parsePosition } from '../geo/position';
import { durationText, positionText } from '../geo/units';
import { titleOf, type Track } from '../picture/track';
import { trackOf } from '../server/updates';
import { showRecorded } from '../state/playback';
import { matches, searchText } from '../state/remote';
import { change, following, goTo, page, select, soughtPlace, status } from '../state/store';
import { focusMap } from './keys';
import { TrackIcon } from './symbol';

function choose(track: Track): void {
  if (page.peek() === 'playback') void showRecorded(track);
  else {
    change({ page: 'live' });
    select(track.id);
    goTo(track);
  }
  focusMap();
}

function visit([lon, lat]: LonLat): void {
  if (page.peek() === 'health') change({ page: 'live' });
  [soughtPlace.value, following.value] = [[lon, lat], false];
  goTo({ lon, lat });
  focusMap();
}

/** In words, for any that is not on the screens as a live track. */
function stateText({ state, timeMs }: Track): string {
  if (state === 'unconfirmed') return state;
  const heard = `last heard ${durationText(status.peek().nowMs - timeMs)} ago`;
  return state === 'stale' ? `ended, ${heard}` : state === 'plot' ? `not shown, ${heard}` : '';
}

export function Search() {
  const active = useSignal(0);
  /** Enter came before the matches did. */
  const eager = useSignal(false);
  useSignalEffect(() => {
    const { reply } = matches.value;
    if (!eager.value || !reply) return;
    eager.value = false;
    const track = reply.tracks[0] && trackOf(reply.tracks[0]);
    if (track) choose(track);
  });
  const { reply, problem } = matches.value;
  const place = parsePosition(searchText.value);
  const tracks = (!place && reply?.tracks.flatMap((update) => trackOf(update) ?? [])) || [];
  const type = (text: string) => ([searchText.value, active.value, eager.value] = [text, 0, false]);
  const onKeyDown = (event: KeyboardEvent) => {
    const track = tracks[active.value];
    const step = { ArrowDown: 1, ArrowUp: tracks.length - 1 }[event.key];
    if (place && event.key === 'Enter') visit(place);
    else if (track && event.key === 'Enter') choose(track);
    else if (event.key === 'Enter') eager.value = searchText.value.trim() !== '';
    if (!track || step === undefined) return;
    event.preventDefault();
    active.value = (active.value + step) % tracks.length;
  };
  return (
    <div class="search">
      <input
        role="combobox"
        aria-label="Search"
        aria-controls="matches"
        aria-expanded={tracks.length > 0 || place !== undefined}
        aria-activedescendant={`match-${active.value}`}
        placeholder="Name, MMSI or position  ( / )"
        maxLength={100}
        spellcheck={false}
        value={searchText.value}
        onInput={(event) => type(event.currentTarget.value)}
        onBlur={() => type('')}
        onKeyDown={onKeyDown}
      />
      {(place ?? reply ?? problem) && (
        <ul id="matches" role="listbox" onMouseDown={(event) => event.preventDefault()}>
          {place && (
            <li id="match-0" role="option" aria-selected onClick={() => visit(place)}>
              Go to {positionText(place)}
            </li>
          )}
          {tracks.map((track, index) => (
            <li
              id={`match-${index}`}
              role="option"
              aria-selected={index === active.value}
              onClick={() => choose(track)}
            >
              <TrackIcon track={track} /> <bdi>{titleOf(track)}</bdi> <bdi class="quiet">{track.identity}</bdi>
              {stateText(track) && <em class="gone">{stateText(track)}</em>}
            </li>
          ))}
          {reply?.more && <li class="quiet">There are more. Type more of the name or number.</li>}
          {!place && tracks.length === 0 && <li class="quiet">{problem ?? 'No track matches.'}</li>}
        </ul>
      )}
    </div>
  );
}
