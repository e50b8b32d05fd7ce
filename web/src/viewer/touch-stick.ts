/** The displacements, as fractions of the radius, from which the avatar walks and runs. */
const WALK_FRACTION = 0.15;
const RUN_FRACTION = 0.95;

/** A direction relative to the camera. Both components are 0 while the avatar stands. */
export interface Steering {
  forward: number;
  left: number;
  running: boolean;
}

const RELEASED: Steering = { forward: 0, left: 0, running: false };

/** An on-screen joystick. It follows one pointer, so another can turn the camera meanwhile. */
export class TouchStick {
  steering = RELEASED;
  private pointerId: number | undefined;

  constructor(private readonly element: HTMLElement) {
    element.addEventListener("pointerdown", (event) => {
      element.setPointerCapture((this.pointerId = event.pointerId));
      this.onPointerMove(event);
    });
    element.addEventListener("pointermove", (event) => this.onPointerMove(event));
    for (const type of ["pointerup", "pointercancel"] as const) {
      element.addEventListener(type, (event) => {
        if (event.pointerId !== this.pointerId) return;
        this.pointerId = undefined;
        this.setDisplacement(0, 0);
      });
    }
    element.addEventListener("contextmenu", (event) => event.preventDefault());
  }

  private onPointerMove({ pointerId, clientX, clientY }: PointerEvent): void {
    if (pointerId !== this.pointerId) return;
    const { x, y, width } = this.element.getBoundingClientRect();
    this.setDisplacement((2 * (clientX - x)) / width - 1, (2 * (clientY - y)) / width - 1);
  }

  private setDisplacement(right: number, down: number): void {
    const length = Math.hypot(right, down);
    this.steering =
      length < WALK_FRACTION ? RELEASED : { forward: -down, left: -right, running: length > RUN_FRACTION };
    const knobPercent = 75 / Math.max(1, length);
    this.element.querySelector("i")!.style.translate = `${right * knobPercent}% ${down * knobPercent}%`;
  }
}
