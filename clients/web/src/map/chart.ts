import type { GeoJSON } from 'geojson';
import { MapLibreMap, NavigationControl, ScaleControl, setWorkerUrl, type GeoJSONSource } from 'maplibre-gl';
import 'maplibre-gl/dist/maplibre-gl.css';
import workerUrl from 'maplibre-gl/dist/maplibre-gl-worker.mjs?worker&url';
import { lonNear, type Camera } from '../geo/mercator';
import type { MapSetting } from '../server/shapes';
import { MAX_ZOOM } from '../state/settings';
import { baseStyle, HATCHES, type SourceName } from './base-style';
import type { PaletteName } from './palette';

/** The flat, north-up base map. */
export class Chart {
  readonly map: MapLibreMap;
  private readonly data = new Map<SourceName, GeoJSON>();

  constructor(container: HTMLElement) {
    setWorkerUrl(workerUrl);
    this.map = new MapLibreMap({
      container,
      maxZoom: MAX_ZOOM,
      maxPitch: 0,
      dragRotate: false,
      fadeDuration: 0,
      attributionControl: { compact: false },
    });
    this.map.touchZoomRotate.disableRotation();
    this.map.keyboard.disableRotation();
    this.map.addControl(new ScaleControl({ unit: 'nautical', maxWidth: 140 }), 'bottom-right');
    this.map.addControl(new NavigationControl({ showCompass: false }), 'bottom-right');
    this.map.on('style.load', () => {
      for (const [name, image] of Object.entries(HATCHES)) if (!this.map.hasImage(name)) this.map.addImage(name, image);
      for (const [name, data] of this.data) this.setData(name, data);
    });
  }

  setStyle(palette: PaletteName, setting: MapSetting): void {
    this.map.setStyle(baseStyle(palette, setting), { diff: false });
  }

  setData(name: SourceName, data: GeoJSON): void {
    this.data.set(name, data);
    void this.map.getSource<GeoJSONSource>(name)?.setData(data);
  }

  camera(): Camera {
    const { lng, lat } = this.map.getCenter();
    const { clientWidth, clientHeight } = this.map.getContainer();
    return { lon: lonNear(lng, 0), lat, zoom: this.map.getZoom(), widthPx: clientWidth, heightPx: clientHeight };
  }
}
