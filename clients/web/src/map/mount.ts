/** Joins the page's state to the map. */
import { computed, effect, untracked } from '@preact/signals';
import type { FeatureCollection } from 'geojson';
import { ringsAt, ringsNow } from '../alerts/rings';
import { shortWay, worldPx, xOf, yOf, type Bbox, type LonLat } from '../geo/mercator';
import type { Overloaded } from '../picture/frames';
import { alerts } from '../state/alerts';
import { callDraft, draftCallAt } from '../state/calls';
import { bearings, lastKnown, onBearings } from '../state/clues';
import { engine } from '../state/engine';
import { pastAlerts } from '../state/past-alerts';
import { cells, forerunners, mapSetting, record } from '../state/remote';
import { measurement } from '../state/ruler';
import { sectors } from '../state/sectors';
import * as store from '../state/store';
import { zones } from '../state/zones';
import { needsWorld } from './base-style';
import { Chart } from './chart';
import { bearingShapes, callShapes, lastKnownShapes } from './clue-shapes';
import { PALETTES } from './palette';
import { cellShapes, overloadedShapes, staleShapes } from './shapes';
import { Traffic } from './traffic';
import { worldCoastline } from './world';
import { sectorShapes, sketchShapes, zoneShapes } from './zone-shapes';

const CLICK_REACH_PX = 16;
const CLOSING_PX = 6;
const FOLLOW_SLACK_PX = 40;
const NO_POINTS: LonLat[] = [];

/** Runs again whenever the state that it reads changes. */
type Follow = (draw: () => void) => void;

export function mountMap(container: HTMLElement, tagContainer: HTMLElement, fail: (error: unknown) => void): void {
  // An effect's error would otherwise be thrown at whatever changed the state, such as the picture's own loop.
  const follow: Follow = (draw) =>
    void effect(() => {
      try {
        draw();
      } catch (error) {
        fail(error);
      }
    });
  const chart = new Chart(container);
  const traffic = new Traffic(chart.map, tagContainer);
  showBase(chart, follow);
  showTraffic(traffic, follow);
  followCamera(chart, traffic, follow);
  openOnTheAction(chart, follow);
  followPointer(chart);
  chart.map.on('click', ({ lngLat, originalEvent: { clientX, clientY } }) => {
    void pointAt(lngLat.toArray(), CLICK_REACH_PX, traffic.tags.labelAt(clientX, clientY));
  });
  chart.map.getCanvas().addEventListener('keydown', (event) => {
    const { key } = event;
    // Or else the same press would submit the form that it opens.
    if (key === 'Enter') event.preventDefault();
    if (key === 'Enter') void pointAt(chart.map.getCenter().toArray(), Infinity);
    if (key.startsWith('Arrow')) store.following.value = false;
  });
}

/** The map can move under a pointer that rests. */
function followPointer({ map }: Chart): void {
  let last: MouseEvent | undefined;
  const locate = (event?: MouseEvent) => {
    const { left, top } = map.getContainer().getBoundingClientRect();
    last = event;
    store.pointer.value = event && map.unproject([event.clientX - left, event.clientY - top]).toArray();
  };
  map.on('mousemove', ({ originalEvent }) => locate(originalEvent));
  map.on('mouseout', () => locate());
  map.on('move', () => last && locate(last));
}

/** A click that closes a drawing never hits its first corner exactly, and the ring would then cross itself. */
function snapped(place: LonLat, [first, ...others]: LonLat[]): LonLat {
  if (!first || others.length < 2) return place;
  const apart = Math.hypot(shortWay(xOf(place[0]) - xOf(first[0])), yOf(place[1]) - yOf(first[1]));
  return apart * worldPx(store.camera.peek()?.zoom ?? 0) <= CLOSING_PX ? first : place;
}

async function pointAt(place: LonLat, reachPx: number, labelled?: string): Promise<void> {
  const trackWithin = async (px: number) => labelled ?? (await engine.nearest(place, px))?.id;
  const corners = store.sketch.peek();
  if (callDraft.peek()?.isPointing) draftCallAt(place);
  else if (corners) store.sketch.value = [...corners, snapped(place, corners)];
  else if (store.ruler.peek()) store.mark(place, await trackWithin(CLICK_REACH_PX));
  else store.select((await trackWithin(reachPx)) ?? '');
}

function showBase(chart: Chart, follow: Follow): void {
  const setting = computed(() => mapSetting.value.reply);
  follow(() => chart.setStyle(store.paletteName.value, setting.value ?? {}));
  follow(() => {
    if (setting.value?.geojson) chart.setData('own', setting.value.geojson);
    if (setting.value && needsWorld(setting.value)) void worldCoastline().then((land) => chart.setData('world', land));
  });
  follow(() => chart.setData('cells', cellShapes(cells.value.reply?.cells ?? [])));
  follow(() => chart.setData('zones', zoneShapes(zones.value)));
  follow(() => chart.setData('sectors', sectorShapes(sectors.value)));
  follow(() => chart.setData('sketch', sketchShapes(store.sketch.value ?? [])));
  const nowMs = () => store.status.peek().nowMs || Date.now();
  follow(() => chart.setData('bearings', bearingShapes(bearings.value, onBearings.value, nowMs())));
  follow(() => chart.setData('last-known', lastKnownShapes(lastKnown.value, nowMs())));
  // As text, so that the base map is drawn again only when the areas differ.
  const rings = () =>
    store.page.value === 'live'
      ? ringsNow(alerts.value)
      : ringsAt(pastAlerts.value.reply?.alerts ?? [], store.playheadMs.value);
  const calls = computed(() => JSON.stringify(callShapes(rings(), store.soughtPlace.value)));
  follow(() => chart.setData('calls', JSON.parse(calls.value) as FeatureCollection));
  const stale = computed(() => JSON.stringify(store.page.value === 'playback' ? [] : store.status.value.staleAreas));
  follow(() => chart.setData('stale', staleShapes(JSON.parse(stale.value) as LonLat[][])));
  const overloaded = computed(() =>
    JSON.stringify(store.page.value === 'playback' ? [] : store.status.value.overloaded),
  );
  follow(() => chart.setData('overloaded', overloadedShapes(JSON.parse(overloaded.value) as Overloaded[])));
}

function showTraffic(traffic: Traffic, follow: Follow): void {
  const trail = computed(() => {
    const { trail: recorded, selected } = store.scene.value ?? {};
    const stored = [...forerunners.map((each) => each.record), record].flatMap(({ value }) => value.reply?.trail ?? []);
    const past = recorded ?? stored.map(([, lat, lon]): LonLat => [lon, lat]);
    if (past.length === 0 || store.page.value === 'health') return NO_POINTS;
    return selected ? [...past, [selected.track.lon, selected.track.lat] as LonLat] : past;
  });
  follow(() => {
    const page = store.page.value;
    const scene = store.scene.value;
    const suitsPage = page !== 'health' && (page === 'playback') === (scene?.look.playbackMs !== undefined);
    traffic.show({
      scene: suitsPage ? scene : undefined,
      rate: page === 'playback' ? store.playRate.value : 1,
      palette: PALETTES[store.paletteName.value],
      trail: trail.value,
      ruler: measurement.value.ends,
    });
  });
}

function followCamera(chart: Chart, traffic: Traffic, follow: Follow): void {
  const { map } = chart;
  map.on('moveend', () => {
    const { lon, lat, zoom } = (store.camera.value = chart.camera());
    const stillAtOpening = lon === 0 && !store.settings.peek().at;
    if (!stillAtOpening) store.change({ at: { lon, lat, zoom } });
  });
  map.on('dragstart', () => (store.following.value = false));
  follow(() => {
    const place = store.destination.value;
    if (place) untracked(() => map.jumpTo({ center: [place.lon, place.lat], zoom: place.zoom }));
  });
  store.camera.value = chart.camera();
  setInterval(() => {
    const center = store.following.peek() && !map.isMoving() && (traffic.selectedPosition() ?? recordedPosition());
    if (!center) return;
    const driftPx = map.project(center).dist(map.project(map.getCenter()));
    if (driftPx > FOLLOW_SLACK_PX) map.easeTo({ center, duration: 300 });
  }, 500);
}

/** Where the selected track is, when that is off the screen. */
function recordedPosition(): LonLat | undefined {
  const { lon, lat } = record.peek().reply ?? {};
  return lon === undefined || lat === undefined ? undefined : [lon, lat];
}

/** With no place in the address, the map opens on the operator's box, or else around the first tracks. */
function openOnTheAction({ map }: Chart, follow: Follow): void {
  const open = (box?: Bbox) => {
    if (box && !store.settings.peek().at) map.fitBounds(box, { padding: 30, maxZoom: 13, animate: false });
  };
  follow(() => {
    const setting = mapSetting.value.reply;
    if (store.settings.value.at || !setting) return;
    const box = setting.geojson?.bbox;
    if (box?.length === 4) queueMicrotask(() => open(box));
    else if (store.scene.value) void engine.extent().then(open);
  });
}
