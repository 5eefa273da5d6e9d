/** Saves files from playback, and says what is in them. */
import { bboxOf } from '../geo/mercator';
import { countOf, dateText } from '../geo/units';
import { bboxParameter } from '../picture/coverage';
import type { ExportFormat } from '../playback/export';
import type { Period, Summary } from '../playback/history';
import { explain } from '../server/request';
import { askAny, notice } from './ask';
import { engine } from './engine';
import { period } from './playback';
import { camera, selectedId } from './store';

export const exported = notice();
period.subscribe(() => (exported.value = undefined));

function queryOf({ fromMs, toMs }: Period): string {
  const view = camera.peek();
  return `${view ? bboxParameter(bboxOf(view)) : ''}&from=${fromMs}&to=${toMs}`;
}

async function report(saving: Promise<string>): Promise<void> {
  exported.value = { text: 'Exporting…' };
  exported.value = await saving.then(
    (text) => ({ text }),
    (error: unknown) => ({ text: `Nothing was saved. ${explain(error)}`, bad: true }),
  );
}

export const download = (format: ExportFormat, summary: Summary) => report(saveTracks(format, summary));

/** All that is kept of the selected track, or else those of the period in the area on the screen. */
export const downloadObservations = (summary: Summary) => report(saveObservations(period.peek() ?? summary));

async function saveTracks(format: ExportFormat, summary: Summary): Promise<string> {
  if (summary.tracks === 0) throw new Error('No track was here in this period.');
  await save(await engine.exportRecording(format), format, summary.fromMs, queryOf(summary));
  return `Saved ${countOf(summary.tracks, 'track')}.`;
}

async function saveObservations(wanted: Period): Promise<string> {
  const track = selectedId.peek();
  const query = track ? `track=${track}` : queryOf(wanted);
  const outcome = await engine.exportObservations(query);
  if ('problem' in outcome) throw new Error(outcome.problem);
  const { file, lines, fromMs, toMs, keptFromMs } = outcome;
  // The cluster does not say whether it ever had earlier ones.
  const kept =
    keptFromMs > (track ? 0 : wanted.fromMs) ? ` All observations since ${dateText(keptFromMs)} are kept.` : '';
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
  link.download = `harbor-watch-${new Date(fromMs).toISOString().slice(0, 19).replaceAll(':', '')}Z.${extension}`;
  link.href = URL.createObjectURL(file);
  link.click();
  URL.revokeObjectURL(link.href);
}
