import type { Layer } from '@deck.gl/core';
import { PathLayer, ScatterplotLayer } from '@deck.gl/layers';
import { MapLibreOverlay } from '@deck.gl/maplibre';
import type { MapLibreMap } from 'maplibre-gl';
import { lonNear, worldPx, type LonLat } from '../geo/mercator';
import type { Scene } from '../picture/scene';
import { positionOf } from './motion';
import { rgba, type Palette } from './palette';
import { unwrapped } from './shapes';
import { Tags, type Tag } from './tags';
import { TrackLayer } from './track-layer';

/** Movement smaller than this cannot be seen, and is not drawn: a whole coast then needs few frames. */
const VISIBLE_STEP_PX = 0.3;
/** If scenes stop coming, symbols stop too. */
const MAX_AHEAD_MS = 1500;

export interface TrafficProps {
  scene?: Scene;
  /** Seconds of the picture for each real second. */
  rate: number;
  palette: Palette;
  trail: LonLat[];
  ruler: LonLat[];
}

/** Everything that moves over the chart: symbols, vectors, labels, the selection's trail and the ruler. */
export class Traffic {
  private readonly overlay = new MapLibreOverlay({ parameters: { depthCompare: 'always' } });
  readonly tags: Tags;
  private props?: TrafficProps;
  private lines: Layer[] = [];
  private sceneAtMs = 0;
  private drawnS = NaN;

  constructor(
    private readonly map: MapLibreMap,
    tagContainer: HTMLElement,
  ) {
    this.tags = new Tags(tagContainer);
    map.addControl(this.overlay);
    map.on('render', () => this.placeTags());
    const animate = () => {
      this.drawIfMoved();
      requestAnimationFrame(animate);
    };
    animate();
  }

  show(props: TrafficProps): void {
    const old = this.props;
    if (props.scene !== old?.scene) this.sceneAtMs = performance.now();
    if (props.trail !== old?.trail || props.ruler !== old.ruler || props.palette !== old.palette) {
      this.lines = [...line('trail', props.trail, props.palette, 2), ...line('ruler', props.ruler, props.palette, 4)];
    }
    this.props = props;
    this.drawnS = NaN;
  }

  /** Where the selected symbol is drawn. */
  selectedPosition(): LonLat | undefined {
    const scene = this.props?.scene;
    return scene?.selected && positionOf(scene, scene.selected.motion, this.elapsedS());
  }

  private elapsedS(): number {
    return (Math.min(MAX_AHEAD_MS, performance.now() - this.sceneAtMs) / 1000) * (this.props?.rate ?? 0);
  }

  private drawIfMoved(): void {
    if (!this.props) return;
    const { scene, palette } = this.props;
    const elapsedS = this.elapsedS();
    const movedPx = (elapsedS - this.drawnS) * (scene?.topSpeed ?? 0) * worldPx(this.map.getZoom());
    if (Math.abs(movedPx) < VISIBLE_STEP_PX) return;
    this.drawnS = elapsedS;
    const tracks = (part: 'symbols' | 'vectors') =>
      scene &&
      new TrackLayer({
        id: part,
        part,
        vertices: scene[part],
        origin: scene.origin,
        symbolPx: scene.symbolPx,
        elapsedS,
        palette,
      });
    this.overlay.setProps({ layers: [tracks('vectors'), tracks('symbols'), ...this.lines] });
    this.placeTags();
  }

  private placeTags(): void {
    if (!this.props) return;
    const { scene } = this.props;
    const elapsedS = this.drawnS || 0;
    const centreLon = this.map.getCenter().lng;
    const tags: Tag[] = [];
    const pin = (key: string, className: string, text: string, [lon, lat]: LonLat, [dx, dy] = [0, 0]) => {
      const { x, y } = this.map.project([lonNear(lon, centreLon), lat]);
      tags.push({ key, className, text, xPx: x + dx, yPx: y + dy });
    };
    for (const { id, text, motion, offsetPx, side } of scene?.labels ?? []) {
      const className = id === scene?.selected?.track.id ? 'label chosen' : `label ${side}`;
      if (scene) pin(id, className, text, positionOf(scene, motion, elapsedS), offsetPx);
    }
    if (scene?.selected) pin('selection', 'selection', '', positionOf(scene, scene.selected.motion, elapsedS));
    this.tags.show(tags);
  }
}

function line(id: string, points: LonLat[], palette: Palette, dotPx: number): Layer[] {
  if (points.length === 0) return [];
  const path = unwrapped(points);
  const colour = rgba(palette.accent, 220);
  return [
    new PathLayer<LonLat[]>({ id, data: [path], getPath: (each) => each, getColor: colour, widthUnits: 'pixels' }),
    new ScatterplotLayer<LonLat>({
      id: `${id}-points`,
      data: path,
      getPosition: (point) => point,
      getFillColor: colour,
      getRadius: dotPx,
      radiusUnits: 'pixels',
    }),
  ];
}
