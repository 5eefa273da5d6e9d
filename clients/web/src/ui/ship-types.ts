/** The codes of ITU-R M.1371. Where a whole ten means one thing, its last digit is about the cargo. */
const TENS = ['', '', 'wing in ground', '', 'high-speed craft', '', 'passenger', 'cargo', 'tanker', 'other'];
const CODES: Record<number, string> = {
  30: 'fishing',
  31: 'towing',
  32: 'towing',
  33: 'dredging',
  34: 'diving',
  35: 'military',
  36: 'sailing',
  37: 'pleasure craft',
  50: 'pilot',
  51: 'search and rescue',
  52: 'tug',
  53: 'port tender',
  54: 'anti-pollution',
  55: 'law enforcement',
  58: 'medical',
};

export function shipTypeText(code: number): string {
  const text = CODES[code] ?? TENS[Math.floor(code / 10)] ?? '';
  return text === '' ? `code ${code}` : text;
}
