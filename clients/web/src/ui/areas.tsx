/** Sectors and zones: their lists, and how a new one is drawn. */
import { signal, useSignal } from '@preact/signals';
import { useEffect } from 'preact/hooks';
import { sectorsOf } from '../alerts/routing';
import { bboxOf, lonNear, type Camera, type LonLat } from '../geo/mercator';
import { clockText, countOf } from '../geo/units';
import { hasStatus } from '../server/request';
import type { Sector } from '../server/shapes';
import { alerts } from '../state/alerts';
import { IF_NEW, tellAny } from '../state/ask';
import { leaveSector, pathOfSector, relief, takeSector } from '../state/holding';
import { caller } from '../state/remote';
import { sectors } from '../state/sectors';
import { onChangeOfOfficer } from '../state/session';
import { camera, ruler, sketch } from '../state/store';
import { importZones } from '../state/zone-import';
import { draftOf, MOST_ZONES_SHOWN, zones, type Draft, type Zone } from '../state/zones';
import { supervises, useEdits } from './editing';
import { focusMap } from './keys';
import { Modal } from './modal';
import { Passages } from './passages';
import { SteadyList } from './steady-list';
import { WatchLists } from './watch-lists';
import { inFormsWords, RULES, ZoneForm } from './zone-form';

/** A zone's edges take the shorter way round, so a view must be well under half the Earth. */
const WIDEST_SEARCH_ZOOM = 5;

export const areasOpen = signal(false);
const edited = signal<Draft>();
/** What a new zone was drawn as. */
let lastDrawn: LonLat[] = [];
const searched = signal<Zone>();
onChangeOfOfficer(() => (searched.value = undefined));
onChangeOfOfficer(() => ([areasOpen.value, edited.value, sketch.value] = [false, undefined, undefined]));

/** `seen` is the sector as the supervisor knows it, if at all. */
const writeSector = (method: string, name: string, seen?: Sector, posted?: object) =>
  tellAny(method, pathOfSector(name), posted, seen ? { 'If-Match': seen.etag ?? '""' } : IF_NEW).catch(
    (error: unknown) => {
      if (!hasStatus(error, 412)) throw error;
      throw new Error(`Not saved: ${name} has been changed meanwhile. Look at it, and try again.`);
    },
  );

function SectorRow({ sector, edit }: { sector: Sector; edit: (change: Promise<void>) => void }) {
  const { name, held } = sector;
  const isOwn = held !== undefined && held.token === caller.value.reply?.id;
  const open = alerts.value.filter((alert) => sectorsOf(alert, [sector]).length > 0).length;
  return (
    <li>
      <p>
        <bdi>{name}</bdi>
        <small class="quiet">
          <bdi>{held ? `${held.by} since ${clockText(held.time)}` : 'Nobody'}</bdi>, {countOf(open, 'open alert')}
        </small>
      </p>
      <button onClick={() => edit(isOwn ? leaveSector(name) : takeSector(sector))}>
        {isOwn ? 'Leave' : held ? 'Relieve' : 'Take'}
      </button>
      {supervises.value && (
        <button onClick={() => confirm(`Delete ${name}?`) && edit(writeSector('DELETE', name, sector))}>Delete</button>
      )}
    </li>
  );
}

const purposeOf = ({ properties: { rules = [], no_new_tracks } }: Zone) =>
  [...(no_new_tracks ? ['radar mask'] : []), ...rules.map(({ on }) => on)].join(', ');

function viewAsZone(seen: Camera): Zone {
  const [west, south, east, north] = bboxOf(seen);
  const ring = [
    [west, south],
    [east, south],
    [east, north],
    [west, north],
    [west, south],
  ];
  return { id: 'view', geometry: { type: 'Polygon', coordinates: [ring] }, properties: { name: 'this view' } };
}

function Lists() {
  const usualRule = useSignal('');
  const { edit, fail, outcome } = useEdits();
  // The dialog covers the bar that says so.
  useEffect(() => relief.subscribe((words) => words && fail(new Error(words))), []);
  const open = (zone: Zone) => draftOf(zone).then((draft) => areasOpen.peek() && (edited.value ??= draft), fail);
  const take = (input: HTMLInputElement) => {
    const file = input.files?.[0];
    if (file) edit(importZones(file, (question) => confirm(question), usualRule.value).catch(inFormsWords));
    // Or else the same file, once corrected, could not be chosen again.
    input.value = '';
  };
  const close = () => (areasOpen.value = false);
  const draw = () => {
    [areasOpen.value, sketch.value, ruler.value] = [false, [], undefined];
    requestAnimationFrame(focusMap);
  };
  return (
    <Modal title="Sectors and zones" onClose={close}>
      <div class="areas">
        <h3>Sectors</h3>
        {sectors.value.length === 0 && <p class="quiet">There are none, so every alert sounds on every screen.</p>}
        <SteadyList label="Sectors">
          {sectors.value.map((sector) => (
            <SectorRow key={sector.name} sector={sector} edit={edit} />
          ))}
        </SteadyList>
        <h3>Zones in view</h3>
        {zones.value.length >= MOST_ZONES_SHOWN && <p class="problem">There are more. Zoom in to see them.</p>}
        <ul>
          {zones.value.map((zone) => (
            <li key={zone.id}>
              <p>
                <bdi>{zone.properties.name ?? zone.id}</bdi>
                <small class="quiet">{purposeOf(zone) || 'no rules'}</small>
              </p>
              <button onClick={() => ([searched.value, areasOpen.value] = [zone, false])}>Who was here?</button>
              {supervises.value && <button onClick={() => void open(zone)}>Edit</button>}
            </li>
          ))}
        </ul>
        <p>
          <button
            disabled={(camera.value?.zoom ?? 0) < WIDEST_SEARCH_ZOOM}
            onClick={() => ([searched.value, areasOpen.value] = [camera.value && viewAsZone(camera.value), false])}
          >
            Search this view's past
          </button>
        </p>
        {supervises.value && (
          <>
            <label>
              Give imported zones with no rule{' '}
              <select value={usualRule.value} onChange={(event) => (usualRule.value = event.currentTarget.value)}>
                <option value="">none</option>
                {['enter', 'exit', 'cross', 'drag', 'spoof'].map((on) => (
                  <option value={on}>a track {RULES[on]?.[0]}</option>
                ))}
              </select>
            </label>
            <label>
              Import GeoJSON{' '}
              <input type="file" accept=".geojson,.json" onChange={(event) => take(event.currentTarget)} />
            </label>
          </>
        )}
        {outcome}
        <WatchLists />
        <p>
          <button onClick={close}>Close</button>{' '}
          {supervises.value && (
            <button class="primary" onClick={draw}>
              Draw one
            </button>
          )}
        </p>
      </div>
    </Modal>
  );
}

export function SketchBar({ drawn }: { drawn: LonLat[] }) {
  const { edit, outcome } = useEdits();
  const corners = drawn.map(([lon, lat]): LonLat => [Number(lonNear(lon, 0).toFixed(6)), Number(lat.toFixed(6))]);
  const [first] = corners;
  const ring = corners.length > 1 && drawn.at(-1) === drawn[0] ? corners.slice(0, -1) : corners;
  const end = () => (sketch.value = undefined);
  const asZone = (label: string, geometry: Zone['geometry']) => (
    <button
      onClick={() =>
        ([edited.value, sketch.value, lastDrawn] = [{ id: '', geometry, properties: {} }, undefined, drawn])
      }
    >
      {label}
    </button>
  );
  const asSector = () => {
    const name = prompt('Name of the sector')?.trim();
    const seen = sectors.peek().find((each) => each.name === name);
    if (name && (!seen || confirm(`Give ${name} this shape?`)))
      edit(writeSector('POST', name, seen, { corners: ring }), end);
  };
  return (
    <div class="hint">
      <p>Click each corner, or move the map and press Enter there. Then say what it is.</p>
      <button onClick={end}>Cancel</button>{' '}
      {first && <button onClick={() => (sketch.value = drawn.slice(0, -1))}>Undo</button>}{' '}
      {first && corners.length === 1 && asZone('Circle', { type: 'Point', coordinates: first })}
      {corners.length > 1 && asZone('Line or corridor', { type: 'LineString', coordinates: corners })}{' '}
      {first && corners.length > 2 && asZone('Zone', { type: 'Polygon', coordinates: [[...ring, first]] })}{' '}
      {corners.length > 2 && <button onClick={asSector}>Sector</button>}
      {outcome}
    </div>
  );
}

export function Areas() {
  const redraw = () => ([edited.value, sketch.value] = [undefined, lastDrawn]);
  if (edited.value)
    return <ZoneForm zone={edited.value} onClose={() => (edited.value = undefined)} onRedraw={redraw} />;
  if (searched.value) return <Passages zone={searched.value} onClose={() => (searched.value = undefined)} />;
  return areasOpen.value && <Lists />;
}
