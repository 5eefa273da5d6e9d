/** Text and marks pinned to the map. They are page elements, so any script is set sharply and names stay text. */

export interface Tag {
  key: string;
  className: string;
  text: string;
  xPx: number;
  yPx: number;
}

export class Tags {
  private elements = new Map<string, HTMLElement>();

  constructor(private readonly container: HTMLElement) {}

  /** The key of the label at a point of the window. */
  labelAt(x: number, y: number): string | undefined {
    for (const [key, element] of this.elements) {
      const { left, right, top, bottom } = element.getBoundingClientRect();
      if (element.classList.contains('label') && left <= x && x <= right && top <= y && y <= bottom) return key;
    }
    return undefined;
  }

  show(tags: Tag[]): void {
    const kept = new Map<string, HTMLElement>();
    for (const { key, className, text, xPx, yPx } of tags) {
      const element = this.elements.get(key) ?? this.container.appendChild(document.createElement('div'));
      if (element.className !== className) element.className = className;
      if (element.textContent !== text) element.textContent = text;
      element.style.translate = `${Math.round(xPx)}px ${Math.round(yPx)}px`;
      kept.set(key, element);
    }
    for (const [key, element] of this.elements) if (!kept.has(key)) element.remove();
    this.elements = kept;
  }
}
