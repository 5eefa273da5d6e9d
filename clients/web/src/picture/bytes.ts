const utf8 = new TextDecoder();

/** Reads little-endian values in turn. Reading past the end throws a RangeError. */
export class ByteReader {
  private readonly view: DataView;
  private at = 0;

  constructor(private readonly bytes: Uint8Array) {
    this.view = new DataView(bytes.buffer, bytes.byteOffset, bytes.byteLength);
  }

  get finished(): boolean {
    return this.at >= this.bytes.length;
  }

  u8 = () => this.view.getUint8(this.advance(1));
  u16 = () => this.view.getUint16(this.advance(2), true);
  i32 = () => this.view.getInt32(this.advance(4), true);
  i64 = () => Number(this.view.getBigInt64(this.advance(8), true));
  hex64 = () => this.view.getBigUint64(this.advance(8), true).toString(16);

  varint(): number {
    let value = 0;
    for (let weight = 1; ; weight *= 128) {
      const byte = this.u8();
      value += (byte & 127) * weight;
      if (byte < 128) return value;
    }
  }

  svarint(): number {
    const zigzag = this.varint();
    return zigzag % 2 === 0 ? zigzag / 2 : -(zigzag + 1) / 2;
  }

  text(): string {
    const length = this.varint();
    return length === 0 ? '' : utf8.decode(this.bytes.subarray(this.advance(length), this.at));
  }

  private advance(count: number): number {
    this.at += count;
    return this.at - count;
  }
}

/** Cuts a stream's chunks into messages, each of which starts with its length as a u32. */
export class MessageSplitter {
  private pending = new Uint8Array(1 << 16);
  private length = 0;

  /** A message is valid only until the next one is taken. */
  *push(chunk: Uint8Array): Generator<Uint8Array> {
    if (this.length + chunk.length > this.pending.length) {
      const grown = new Uint8Array(2 * (this.length + chunk.length));
      grown.set(this.pending);
      this.pending = grown;
    }
    this.pending.set(chunk, this.length);
    this.length += chunk.length;
    const view = new DataView(this.pending.buffer);
    let start = 0;
    while (start + 4 <= this.length) {
      const end = start + 4 + view.getUint32(start, true);
      if (end > this.length) break;
      yield this.pending.subarray(start + 4, end);
      start = end;
    }
    if (start > 0) this.pending.copyWithin(0, start, this.length);
    this.length -= start;
  }
}
