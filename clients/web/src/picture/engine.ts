import { liesOn, type Bearing } from '../geo/bearings';
import { placeAt } from '../geo/range';
import { lonNear, worldPx, type Bbox, type LonLat } from '../geo/mercator';
import { exportTracks, type ExportFormat } from '../playback/export';
import { fetchExcerpt, fetchRecording, type Period, type Summary } from '../playback/history';
import { fetchObservations, type Saved } from '../playback/observations';
import { NO_RECORDING } from '../playback/recording';
import { fetchSighting, type Sighting } from '../playback/sighting';
import { explain, isAnswer, isBadToken, request, requestAny, requestView, turnsOf } from '../server/request';
import type { History } from '../server/shapes';
import { areaFor, bboxParameter, isCoarse } from './coverage';
import type { Frame, Overloaded } from './frames';
import { Freshness, WARN_AFTER_MS } from './freshness';
import { Link } from './link';
import { Picture } from './picture';
import { firstBy, type Order } from './ranking';
import { Recovery } from './recovery';
import { SceneBuilder, type Look, type Scene } from './scene';
import type { Track } from './track';

const STATUS_EVERY_MS = 250;
const TIME_OVER_BUILDING = 10;
/** Ages and labels change even when no track does. */
const SCENE_AT_LEAST_EVERY_MS = 1000;
const HISTORY_TIMEOUT_MS = 60_000;

export interface Status {
  node: string;
  /** The cluster's time; 0 until the first picture. */
  nowMs: number;
  /** How old the stalest part of the picture is. */
  ageMs: number;
  /** Since any node last sent the picture. */
  silentMs: number;
  /** How long the last frame was on its way. */
  transitMs?: number;
  /** After an outage, the share of the tracks that are back, while too few are. */
  shareBack?: number;
  /** Why the picture stopped, until it comes again. */
  problem: string;
  badToken?: boolean;
  staleAreas: LonLat[][];
  overloaded: Overloaded[];
}

/** All work that grows with the number of tracks. It runs in a worker, and the page asks it for scenes. */
export class Engine {
  private picture = new Picture();
  private recording = NO_RECORDING;
  private readonly builder = new SceneBuilder();
  private freshness = new Freshness(() => performance.now());
  private recovery = new Recovery();
  private readonly link: Link;
  private loading = new AbortController();
  private token = '';
  private look?: Look;
  private area?: Bbox;
  private query = '';
  /** The query that the picture last came for. */
  private answered?: string;
  private staleAreas: LonLat[][] = [];
  private overloaded: Overloaded[] = [];
  private failure?: { error: unknown };
  private sceneTimeMs = 0;
  private sceneDueAtMs = 0;
  /** Frames can come far more often than a large scene is worth building. */
  private restedAtMs = 0;
  private wake?: () => void;

  constructor(origin: string) {
    const open = async (node: string, query: string, signal: AbortSignal) =>
      (await requestView(`${node}/v1/view?format=binary&${query}`, this.token, signal)).body ?? new ReadableStream();
    const readersLagMs = async (node: string, signal: AbortSignal) => {
      const reply = await fetch(`${node}/readyz`, { signal });
      return reply.ok ? (((await reply.json()) as { readers_lag_ms?: number }).readers_lag_ms ?? 0) : Infinity;
    };
    const listener = {
      onFrame: (frame: Frame, askedAtMs: number) => this.take(frame, askedAtMs),
      // Nodes fail in different ways, and the officer is not given each in turn: the first stands until a node gives its own.
      onFailure: (error: unknown) => (this.failure = isAnswer(error) ? { error } : (this.failure ?? { error })),
    };
    this.link = new Link(origin, open, readersLagMs, listener, Math.random);
  }

  /** An empty token signs out, and forgets all that was seen. */
  setToken(token: string): void {
    this.token = token;
    this.link.close();
    this.loading.abort();
    this.picture = new Picture();
    this.recording = NO_RECORDING;
    this.freshness = new Freshness(() => performance.now());
    this.answered = undefined;
    this.failure = undefined;
    this.overloaded = [];
    this.query = '';
    if (this.look) this.setLook(this.look);
  }

  setNodes(urls: string[]): void {
    this.link.setNodes(urls);
  }

  setLook(look: Look): void {
    this.look = look;
    this.area = areaFor(look.camera, this.area);
    const detail = `plots=${String(look.filter.plots)}&coarse=${String(isCoarse(look.camera))}`;
    const query = `${bboxParameter(this.area)}&unconfirmed=true&overload=true&${detail}`;
    if (query !== this.query && this.token !== '') {
      this.link.watch((this.query = query), this.area);
      this.recovery = new Recovery();
    }
    this.sceneChanged();
  }

  /** Waits for news. The page asks again when it has drawn, so a slow page gets fewer scenes and no backlog. */
  async next(): Promise<{ status: Status; scene?: Scene }> {
    if (performance.now() < this.sceneDueAtMs) {
      await new Promise<void>((resolve) => {
        this.wake = resolve;
        setTimeout(resolve, STATUS_EVERY_MS);
      });
    }
    const { freshness, failure } = this;
    if (freshness.silentMs() > WARN_AFTER_MS) this.picture.freeze(freshness.nowMs());
    const stopped = freshness.ageMs() > WARN_AFTER_MS;
    if (stopped) this.recovery.onOutage(this.picture.liveCount());
    const fromMs = performance.now();
    const scene = fromMs >= this.sceneDueAtMs ? this.buildScene() : undefined;
    if (scene) this.restedAtMs = fromMs + TIME_OVER_BUILDING * (performance.now() - fromMs);
    const status: Status = {
      node: this.link.node,
      nowMs: this.answered === undefined ? 0 : freshness.nowMs(),
      ageMs: freshness.ageMs(),
      silentMs: freshness.silentMs(),
      transitMs: freshness.transitMs,
      shareBack: stopped ? undefined : this.recovery.shareBack(() => this.picture.liveCount(), performance.now()),
      problem: failure ? explain(failure.error) : '',
      badToken: failure && isBadToken(failure.error),
      staleAreas: this.staleAreas,
      overloaded: this.overloaded,
    };
    return { status, scene };
  }

  nearest(place: LonLat, withinPx: number): Track | undefined {
    return this.builder.nearest(place, withinPx / worldPx(this.look?.camera.zoom ?? 0), this.sceneTimeMs);
  }

  /** The first tracks on the screen. */
  rank(order: Order, limit: number): Track[] {
    return firstBy(order, this.shownTracks(), limit);
  }

  /** Those of some tracks that are on the screen. */
  describe(ids: string[]): Track[] {
    const wanted = new Set(ids);
    return this.shownTracks().filter(({ id }) => wanted.has(id));
  }

  /** Where those on the screen are that lay on any of some bearings. */
  onBearings(bearings: Bearing[]): LonLat[] {
    return this.shownTracks()
      .filter((track) => bearings.some((each) => liesOn(each, placeAt(track, each.time))))
      .map((track) => placeAt(track, this.sceneTimeMs));
  }

  /** The box around all tracks in view. */
  extent(): Bbox | undefined {
    let box: Bbox | undefined;
    for (const { track } of this.picture.movers()) {
      const lon = lonNear(track.lon, box?.[0] ?? track.lon);
      const [west, south, east, north] = box ?? [lon, track.lat, lon, track.lat];
      box = [Math.min(west, lon), Math.min(south, track.lat), Math.max(east, lon), Math.max(north, track.lat)];
    }
    return box;
  }

  /** Fetches the past for playback. Returns what it holds, or the reason why not. */
  async loadRecording(area: Bbox, period: Period): Promise<Summary | { problem: string }> {
    const ask = async (query: string) =>
      (await (await this.read(`/v1/history?${query}`, loading.signal)).json()) as History;
    this.loading.abort();
    const loading = (this.loading = new AbortController());
    this.recording = NO_RECORDING;
    this.sceneChanged();
    try {
      const { recording, summary } = await fetchRecording(ask, area, period, this.picture.size);
      loading.signal.throwIfAborted();
      this.recording = recording;
      this.sceneChanged();
      return summary;
    } catch (error) {
      return { problem: explain(error) };
    }
  }

  /** Looks in what is loaded, and then in the whole period. */
  async locateRecorded(track: Track, period: Period, timeMs: number): Promise<Sighting | { problem: string }> {
    const read = async (path: string): Promise<unknown> => (await this.read(path)).json();
    try {
      const found =
        this.recording.locate(track.id, track.identity, timeMs) ?? (await fetchSighting(read, track, period, timeMs));
      return found ?? { problem: 'It was not recorded in this period.' };
    } catch (error) {
      return { problem: explain(error) };
    }
  }

  /** The tracks that were in an area, as a file. */
  async exportArea(
    area: Bbox,
    period: Period,
    format: ExportFormat,
    isExercise: boolean,
  ): Promise<(Summary & { file: Blob }) | { problem: string }> {
    const ask = async (query: string) => (await (await this.read(`/v1/history?${query}`)).json()) as History;
    try {
      const { excerpt, summary } = await fetchExcerpt(ask, area, period);
      return { ...summary, tracks: excerpt.length, file: exportTracks(excerpt, format, isExercise) };
    } catch (error) {
      return { problem: explain(error) };
    }
  }

  /** The saved observations that a query picks, as lines that `harbor-watch track` can replay. */
  async exportObservations(which: string): Promise<Saved | { problem: string }> {
    const ask = async (query: string) => (await this.read(`/v1/observations?${query}`)).text();
    return fetchObservations(ask, which).catch((error: unknown) => ({ problem: explain(error) }));
  }

  private read(path: string, ...stops: AbortSignal[]): Promise<Response> {
    return requestAny(turnsOf(this.link.node, this.link.nodes), (node) =>
      request(node + path, this.token, AbortSignal.any([...stops, AbortSignal.timeout(HISTORY_TIMEOUT_MS)])),
    );
  }

  private take(frame: Frame, askedAtMs: number): void {
    this.answered = this.query;
    this.failure = undefined;
    this.staleAreas = frame.staleAreas;
    this.overloaded = frame.overloaded;
    this.freshness.hear(frame, askedAtMs);
    if (!this.picture.apply(frame, this.freshness.nowMs()) || this.look?.playbackMs !== undefined) return;
    this.sceneDueAtMs = Math.min(this.sceneDueAtMs, this.restedAtMs);
    if (performance.now() >= this.sceneDueAtMs) this.sceneChanged();
  }

  private sceneChanged(): void {
    this.sceneDueAtMs = 0;
    this.wake?.();
  }

  private buildScene(): Scene | undefined {
    const { look, picture, recording } = this;
    this.sceneDueAtMs = performance.now() + SCENE_AT_LEAST_EVERY_MS;
    if (!look) return undefined;
    const timeMs = (this.sceneTimeMs = look.playbackMs ?? this.freshness.nowMs());
    if (look.playbackMs === undefined) {
      const selected = picture.get(picture.survivorOf(look.selectedId));
      return { ...this.builder.build(picture.movers(), look, timeMs, selected), settled: this.answered === this.query };
    }
    const movers = recording.moversAt(timeMs);
    const id = recording.survivorOf(look.selectedId, timeMs);
    const selected = movers.find(({ track }) => track.id === id);
    const trail = recording.trailOf(id, timeMs);
    return { ...this.builder.build(movers, look, timeMs, selected), trail, settled: true };
  }

  private shownTracks(): Track[] {
    return this.builder.shown.map(({ track }) => track);
  }
}
