import { Layer, type LayerDrawOptions, type UpdateParameters } from '@deck.gl/core';
import { Buffer, type Texture } from '@luma.gl/core/api';
import { Model } from '@luma.gl/engine/api';
import { shortWay, worldPx, xOf, yOf } from '../geo/mercator';
import { VERTEX_FLOATS } from '../picture/scene';
import { TINTS } from '../picture/symbols';
import { drawAtlas } from './atlas';
import { rgba, type Palette } from './palette';
import { SYMBOL_SHADERS, trackUniforms, VECTOR_SHADERS } from './track-shaders';

interface Props {
  part: 'symbols' | 'vectors';
  vertices: Float32Array;
  origin: [number, number];
  symbolPx: number;
  elapsedS: number;
  palette: Palette;
}

const unitColour = (hex: string) => rgba(hex).map((channel) => channel / 255);

/** Draws a scene's symbols or its vectors, in one call. */
export class TrackLayer extends Layer<Props> {
  static override layerName = 'TrackLayer';
  declare state: { model: Model; atlas?: Texture; buffer?: Buffer };

  override initializeState(): void {
    const symbols = this.props.part === 'symbols';
    const atlas = symbols ? this.createAtlas() : undefined;
    const attributes = ['motion', 'correction', 'style'].map((attribute, index) => ({
      attribute,
      format: 'float32x4' as const,
      byteOffset: index * 16,
    }));
    const model = new Model(this.context.device, {
      id: this.props.id,
      ...(symbols ? SYMBOL_SHADERS : VECTOR_SHADERS),
      modules: [trackUniforms],
      topology: symbols ? 'point-list' : 'line-list',
      bufferLayout: [{ name: 'vertices', stepMode: 'vertex', byteStride: VERTEX_FLOATS * 4, attributes }],
      bindings: atlas ? { atlas } : {},
      disableWarnings: true,
    });
    this.setState({ model, atlas });
  }

  override updateState({ props, oldProps }: UpdateParameters<this>): void {
    const { vertices } = props;
    if (vertices === oldProps.vertices) return;
    if (!this.state.buffer || this.state.buffer.byteLength < vertices.byteLength) {
      this.state.buffer?.destroy();
      const byteLength = 2 * vertices.byteLength + 4096;
      this.state.buffer = this.context.device.createBuffer({ byteLength, usage: Buffer.VERTEX | Buffer.COPY_DST });
      this.state.model.setAttributes({ vertices: this.state.buffer });
    }
    this.state.buffer.write(vertices);
    this.state.model.setVertexCount(vertices.length / VERTEX_FLOATS);
  }

  override draw(options: LayerDrawOptions): void {
    const { origin, symbolPx, elapsedS, palette } = this.props;
    const { width, height, zoom } = this.context.viewport;
    const [lon = 0, lat = 0] = this.context.viewport.unproject([width / 2, height / 2]);
    const scale = worldPx(zoom);
    this.state.model.shaderInputs.setProps({
      track: {
        halo: unitColour(palette.water),
        ...Object.fromEntries(TINTS.map((tint, index) => [`tint${index}`, unitColour(palette[tint])])),
        originPx: [width / 2 + shortWay(origin[0] - xOf(lon)) * scale, height / 2 + (origin[1] - yOf(lat)) * scale],
        screenPx: [width, height],
        worldPx: scale,
        elapsedS,
        symbolPx,
        pixelRatio: devicePixelRatio,
      },
    });
    super.draw(options);
  }

  override finalizeState(context: typeof this.context): void {
    super.finalizeState(context);
    this.state.atlas?.destroy();
    this.state.buffer?.destroy();
  }

  private createAtlas(): Texture {
    const image = drawAtlas();
    const atlas = this.context.device.createTexture({
      format: 'rgba8unorm',
      width: image.width,
      height: image.height,
      mipLevels: 5,
      sampler: { minFilter: 'linear', magFilter: 'linear', mipmapFilter: 'linear' },
    });
    atlas.copyExternalImage({ image });
    atlas.generateMipmapsWebGL();
    return atlas;
  }
}
