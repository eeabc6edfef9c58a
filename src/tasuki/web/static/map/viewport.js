// Pans and zooms a drawing by its viewBox.

const MARGIN = 12;
const MOST_PIXELS_PER_UNIT = { fitted: 2.2, zoomed: 6 };
const DRAG_PIXELS = 4;

export class Viewport {
  #size = { width: 1, height: 1 };
  #centre = { x: 0, y: 0 };
  #zoom = 1;
  #pressed = null;

  /** Whether the pointer's last press was a drag, and so no click. */
  dragged = false;

  constructor(drawing) {
    this.drawing = drawing;
    drawing.addEventListener("wheel", (event) => this.#wheel(event), { passive: false });
    drawing.addEventListener("pointerdown", (event) => this.#press(event));
    drawing.addEventListener("pointermove", (event) => this.#drag(event));
    new ResizeObserver(() => this.#apply()).observe(drawing);
  }

  fit(size = this.#size) {
    this.#size = size;
    this.#centre = { x: size.width / 2, y: size.height / 2 };
    this.#zoom = 1;
    this.#apply();
  }

  /** The point `fixed` stays where it is on the screen. */
  zoomBy(factor, fixed = this.#centre) {
    const before = this.#zoom;
    this.#zoom = Math.max(1, Math.min(MOST_PIXELS_PER_UNIT.zoomed / this.#fittedScale(), before * factor));
    const kept = before / this.#zoom;
    this.#moveTo({
      x: fixed.x + (this.#centre.x - fixed.x) * kept,
      y: fixed.y + (this.#centre.y - fixed.y) * kept,
    });
  }

  reveal(point) {
    const { x, y, width, height } = this.drawing.viewBox.baseVal;
    if (point.x < x || point.x > x + width || point.y < y || point.y > y + height) this.#moveTo(point);
  }

  #fittedScale() {
    const { clientWidth, clientHeight } = this.drawing;
    const { width, height } = this.#size;
    return Math.min(
      clientWidth / (width + 2 * MARGIN),
      clientHeight / (height + 2 * MARGIN),
      MOST_PIXELS_PER_UNIT.fitted,
    );
  }

  /** The drawing cannot be pushed out of sight: the less it is zoomed, the nearer it stays to the middle. */
  #moveTo({ x, y }) {
    const within = (value, length) => {
      const slack = (length / 2) * Math.min(1, 2 * (1 - 1 / this.#zoom));
      return Math.max(length / 2 - slack, Math.min(length / 2 + slack, value));
    };
    this.#centre = { x: within(x, this.#size.width), y: within(y, this.#size.height) };
    this.#apply();
  }

  #apply() {
    const scale = this.#fittedScale() * this.#zoom;
    if (!scale) return;
    const [width, height] = [this.drawing.clientWidth / scale, this.drawing.clientHeight / scale];
    this.drawing.setAttribute(
      "viewBox",
      [this.#centre.x - width / 2, this.#centre.y - height / 2, width, height].join(" "),
    );
  }

  #pointOf({ clientX, clientY }) {
    return new DOMPoint(clientX, clientY).matrixTransform(this.drawing.getScreenCTM().inverse());
  }

  #wheel(event) {
    event.preventDefault();
    this.zoomBy(Math.exp(-event.deltaY / 400), this.#pointOf(event));
  }

  #press(event) {
    this.#pressed = { event, point: this.#pointOf(event) };
    this.dragged = false;
  }

  #drag(event) {
    if (!event.buttons) this.#pressed = null;
    if (!this.#pressed) return;
    const { event: first, point: held } = this.#pressed;
    this.dragged ||= Math.hypot(event.clientX - first.clientX, event.clientY - first.clientY) > DRAG_PIXELS;
    if (!this.dragged) return;
    const now = this.#pointOf(event);
    this.#moveTo({ x: this.#centre.x + held.x - now.x, y: this.#centre.y + held.y - now.y });
  }
}
