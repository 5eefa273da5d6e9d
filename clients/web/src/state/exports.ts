/** Saves files from playback, and says what is in them. */
import { bboxOf, type Bbox } from '../geo/mercator';
import { countOf, dateText, durationText } from '../geo/units';
import { bboxParameter } from '../picture/coverage';
import type { ExportFormat } from '../playback/export';
import type { AlertList } from '../server/shapes';
import type { Period, Summary } from '../playback/history';
import { explain, request, requestAny } from '../server/request';
import { askAny, nodesInOrder } from './ask';
import { engine } from './engine';
import { period, viewNotice } from './playback';
import { isExercise } from './remote';
import { token } from './session';
import { camera, selectedId } from './store';

const INCIDENT_TIMEOUT_MS = 30 * 60_000;
const ALERTS_TIMEOUT_MS = 60_000;

export const exported = viewNotice();

export function screen(): Bbox {
  const view = camera.peek();
  if (!view) throw new Error('The map has not started.');
  return bboxOf(view);
}

const queryOf = (area: Bbox, { fromMs, toMs }: Period) => `${bboxParameter(area)}&from=${fromMs}&to=${toMs}`;

async function report(saving: Promise<string>): Promise<void> {
  exported.value = { text: 'Exporting…' };
  exported.value = await saving.then(
    (text) => ({ text }),
    (error: unknown) => ({ text: `Nothing was saved. ${explain(error)}`, bad: true }),
  );
}

export const download = (format: ExportFormat, summary: Summary) =>
  report(saveTracks(format, period.peek() ?? summary));

export const downloadAlerts = (wanted: Period) => report(saveAlerts(wanted));

/** All that is kept of the selected track, or else those of the period in the area on the screen. */
export const downloadObservations = (summary: Summary) => report(saveObservations(period.peek() ?? summary));

/** By their queries. A node makes one bundle at a time, so a second click waits for the first. */
const incidentsUnderWay = new Map<string, Promise<string>>();

export function downloadIncident(wanted: Period): Promise<void> {
  const query = queryOf(screen(), wanted);
  const saving =
    incidentsUnderWay.get(query) ?? saveIncident(query, wanted).finally(() => incidentsUnderWay.delete(query));
  incidentsUnderWay.set(query, saving);
  return report(saving);
}

async function saveIncident(query: string, wanted: Period): Promise<string> {
  const asker = token.peek();
  const reply = await requestAny(nodesInOrder(), async (node) => {
    const begun = await request(`${node}/v1/incident?${query}`, asker, AbortSignal.timeout(INCIDENT_TIMEOUT_MS));
    // Read here, so that the next node is asked if this one dies half way.
    return new Response(await begun.blob());
  });
  await save(await reply.blob(), 'zip', wanted.fromMs, query);
  return 'Saved this area and period. Open play.html in the file to play it; that page also names any gaps.';
}

async function saveTracks(format: ExportFormat, wanted: Period): Promise<string> {
  const area = screen();
  const outcome = await engine.exportArea(area, wanted, format, isExercise.peek());
  if ('problem' in outcome) throw new Error(outcome.problem);
  const { file, tracks, fromMs, toMs, stepMs, rest } = outcome;
  if (tracks === 0) throw new Error('No track was here in this period.');
  await save(file, format, fromMs, queryOf(area, outcome));
  const cut = rest ? ` The file is full at ${dateText(toMs)}: export the rest from then.` : '';
  return `Saved ${countOf(tracks, 'track')}, with one position in ${durationText(stepMs)} at most.${cut}`;
}

/** Read anew, since alerts are acknowledged and closed after their period has been loaded. */
async function saveAlerts({ fromMs, toMs }: Period): Promise<string> {
  const query = `from=${Math.floor(fromMs)}&to=${Math.floor(toMs)}`;
  const list = await askAny<AlertList>(`/v1/alerts?${query}`, undefined, ALERTS_TIMEOUT_MS);
  await save(new Blob([JSON.stringify(isExercise.peek() ? { exercise: true, ...list } : list)]), 'json', fromMs, query);
  const lacks = list.missing_shards?.length || list.gaps?.length ? ' Some of this period may be missing.' : '';
  return `Saved ${countOf(list.alerts.length, 'alert')}.${lacks}`;
}

async function saveObservations(wanted: Period): Promise<string> {
  const track = selectedId.peek();
  const query = track ? `track=${track}` : queryOf(screen(), wanted);
  const outcome = await engine.exportObservations(query);
  if ('problem' in outcome) throw new Error(outcome.problem);
  const { file, lines, fromMs, toMs, keptFromMs } = outcome;
  // The cluster does not say whether it ever had earlier ones.
  const lost = outcome.gaps.filter(({ from, to }) => track !== '' || (from <= wanted.toMs && to >= wanted.fromMs));
  const since =
    keptFromMs > (track ? 0 : wanted.fromMs) ? ` All observations since ${dateText(keptFromMs)} are kept.` : '';
  const kept =
    lost.length === 0
      ? since
      : ` Some were lost ${lost.map(({ from, to }) => `from ${dateText(from)} to ${dateText(to)}`).join(' and ')}.${since.replace('All', 'All other')}`;
  const others = track ? ' Reports of the same object that went to another track are not included.' : '';
  if (lines === 0)
    throw new Error(`No observation is kept ${track ? 'of this track' : 'for this area and period'}.${kept}`);
  await save(file, 'jsonl', fromMs, query);
  return `Saved ${countOf(lines, 'observation')}, from ${dateText(fromMs)} to ${dateText(toMs)}.${kept}${others}`;
}

/** The node's log has the export before the officer has the file. */
async function save(file: Blob, extension: string, fromMs: number, query: string): Promise<void> {
  await askAny(`/v1/exports?format=${extension}&${query}`, {});
  const link = document.createElement('a');
  link.download = `${isExercise.peek() ? 'EXERCISE-' : ''}harbor-watch-${new Date(fromMs).toISOString().slice(0, 19).replaceAll(':', '')}Z.${extension}`;
  link.href = URL.createObjectURL(file);
  link.click();
  URL.revokeObjectURL(link.href);
}
