import { computed, useSignal } from '@preact/signals';
import { useEffect, useRef } from 'preact/hooks';
import { mountMap } from '../map/mount';
import { callDraft } from '../state/calls';
import { loaded } from '../state/playback';
import { isExercise, isPartner } from '../state/remote';
import { measurement } from '../state/ruler';
import { token } from '../state/session';
import { following, page, ruler, selectedId, settings, sketch } from '../state/store';
import { Alerts } from './alerts';
import { Areas, SketchBar } from './areas';
import { CallForm, PointingHint } from './call-form';
import { Contained } from './contained';
import { CorrectionBar } from './corrections';
import { Details } from './details';
import { Filters } from './filters';
import { Health, CellLegend } from './health';
import { Help } from './help';
import { Legend } from './legend';
import { Playback } from './playback';
import { SignIn } from './sign-in';
import { TopBar } from './top-bar';
import { TrackList } from './track-list';
import { PastWarning, Warning } from './warning';

const listOpen = computed(() => settings.value.list);

export function App() {
  const health = page.value === 'health';
  return (
    <>
      {isExercise.value && (
        <p class="exercise">
          <strong>EXERCISE</strong> These ships and alerts are a replay. Nothing here is happening now.
        </p>
      )}
      <Contained name="The top bar">
        <TopBar />
      </Contained>
      <Contained name="The list of alerts">{token.value !== '' && !isPartner.value && <Alerts />}</Contained>
      <Contained name="The list of corrections">
        <CorrectionBar />
      </Contained>
      <main data-page={page.value}>
        {health && (
          <Contained name="Health">
            <Health />
          </Contained>
        )}
        {!health && listOpen.value && (
          <aside class="side" aria-label="Filters and tracks">
            <Contained name="The list">
              <Filters />
              <TrackList />
            </Contained>
          </aside>
        )}
        <div class="stage" key="stage">
          <Contained name="The chart" advice="It needs a browser with WebGL 2. If this is one, reload the page.">
            <MapView />
          </Contained>
          <Contained name="The legend">{health ? <CellLegend /> : <Legend />}</Contained>
          {!health && token.value !== '' && (
            <Contained key={selectedId.value} name="The track's panel">
              <Details />
            </Contained>
          )}
          {page.value === 'playback' && (
            <Contained name="Playback">
              <Playback />
            </Contained>
          )}
        </div>
      </main>
      <Contained name="The list of sectors and zones">
        <Areas />
      </Contained>
      <Contained name="The form for a call">
        <CallForm />
      </Contained>
      <Contained name="The help">
        <Help />
      </Contained>
      {token.value === '' && <SignIn />}
    </>
  );
}

function Reading() {
  const { text, between } = measurement.value;
  return (
    <div class="hint ruler">
      {text && <p class="reading">{text}</p>}
      {between && (
        <p>
          From <bdi>{between}</bdi>
        </p>
      )}
      <p class="quiet">
        Range and bearing: click two points or tracks, or move the map and press Enter at each. Esc ends it.
      </p>
    </div>
  );
}

function MapView() {
  const map = useRef<HTMLDivElement>(null);
  const tags = useRef<HTMLDivElement>(null);
  const failure = useSignal<Error>();
  useEffect(() => {
    // Without this the chart would go blank under a sign that says LIVE.
    const fail = (error: unknown) => (failure.value = error as Error);
    const onLost = () => fail(new Error('The graphics card was reset.'));
    map.current?.addEventListener('webglcontextlost', onLost, { capture: true });
    if (map.current && tags.current) mountMap(map.current, tags.current, fail);
  }, []);
  if (failure.value) throw failure.value;
  return (
    <div
      class="chart"
      data-measuring={Boolean(ruler.value ?? sketch.value ?? callDraft.value?.isPointing)}
      data-following={following.value}
    >
      <div class="map" ref={map} />
      <div class="tags" ref={tags} />
      <div class="crosshair" />
      {page.value !== 'playback' ? (
        <Warning />
      ) : loaded.value === 'loading' || 'problem' in loaded.value ? (
        <p class="unloaded">Not loaded</p>
      ) : (
        <PastWarning />
      )}
      {sketch.value && <SketchBar drawn={sketch.value} />}
      {ruler.value && <Reading />}
      <PointingHint />
    </div>
  );
}
