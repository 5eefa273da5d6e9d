/** An identity as sensors write it, from what a supervisor typed: null for none, and undefined if it is malformed. */
export function parseIdentity(typed: string): string | null | undefined {
  const text = typed.trim();
  const bare = text.replace(/\s/g, '').toLowerCase();
  const mmsi = /^(?:mmsi:?)?(?!0{9})(\d{9})$/.exec(bare)?.[1];
  const icao = /^icao:?([\da-f]{6})$/.exec(bare)?.[1];
  const uas = /^uas:\s*(\S.*)$/i.exec(text)?.[1];
  if (text === '') return null;
  return mmsi ? `mmsi:${mmsi}` : icao ? `icao:${icao}` : uas && `uas:${uas}`;
}
