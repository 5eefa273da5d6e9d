import { computed, useSignal } from '@preact/signals';
import { useEffect, useErrorBoundary, useRef } from 'preact/hooks';
import { mountMap } from '../map/mount';
import { loaded } from '../state/playback';
import { token } from '../state/session';
import { following, page, ruler, settings } from '../state/store';
import { Alarms } from './alarms';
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
import { Warning } from './warning';

const listOpen = computed(() => settings.value.list);

export function App() {
  const [failure] = useErrorBoundary() as [Error | undefined, unknown];
  if (failure) {
    return (
      <p class="fatal" role="alert">
        The console has stopped. It needs a browser with WebGL 2; if this is one, reload the page. ({failure.message})
      </p>
    );
  }
  const health = page.value === 'health';
  return (
    <>
      <TopBar />
      {token.value !== '' && <Alarms />}
      <CorrectionBar />
      <main data-page={page.value}>
        {health && <Health />}
        {!health && listOpen.value && (
          <aside class="side" aria-label="Filters and tracks">
            <Filters />
            <TrackList />
          </aside>
        )}
        <div class="stage" key="stage">
          <MapView />
          {health ? <CellLegend /> : <Legend />}
          {!health && token.value !== '' && <Details />}
          {page.value === 'playback' && <Playback />}
        </div>
      </main>
      <Help />
      {token.value === '' && <SignIn />}
    </>
  );
}

function MapView() {
  const map = useRef<HTMLDivElement>(null);
  const tags = useRef<HTMLDivElement>(null);
  const graphicsLost = useSignal(false);
  useEffect(() => {
    // Without this the chart would go blank under a sign that says LIVE.
    map.current?.addEventListener('webglcontextlost', () => (graphicsLost.value = true), { capture: true });
    if (map.current && tags.current) mountMap(map.current, tags.current);
  }, []);
  if (graphicsLost.value) throw new Error('The graphics card was reset.');
  return (
    <div class="chart" data-measuring={ruler.value !== undefined} data-following={following.value}>
      <div class="map" ref={map} />
      <div class="tags" ref={tags} />
      <div class="crosshair" />
      {page.value !== 'playback' ? (
        <Warning />
      ) : (
        (loaded.value === 'loading' || 'problem' in loaded.value) && <p class="unloaded">Not loaded</p>
      )}
      {ruler.value && (
        <p class="hint">Range and bearing: click two points, or move the map and press Enter at each. Esc ends it.</p>
      )}
    </div>
  );
}
