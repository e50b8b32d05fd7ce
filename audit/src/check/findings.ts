export type PromiseName = "P1" | "P2" | "P3" | "P4" | "P5" | "P6" | "P7" | "P8" | "latency" | "protocol";

export interface Violation {
  promise: PromiseName;
  /** A safety rule holds whatever the timing; a deadline also depends on the machines' speed. */
  kind: "safety" | "deadline";
  rule: string;
  count: number;
  examples: string[];
}

export interface Report {
  verdict: "pass" | "fail" | "void";
  voidReasons: string[];
  violations: Violation[];
  /** How much the rules had to judge, and the figures that they measured. */
  evidence: Record<string, number>;
}

const MAX_EXAMPLES = 20;
const PRINTED_EXAMPLES = 3;

export class Findings {
  readonly voidReasons: string[] = [];
  private readonly violations = new Map<string, Violation>();
  private readonly evidence = new Map<string, number>();

  reportSafety(promise: PromiseName, rule: string, timeMs: number, detail: string): void {
    this.addViolation(promise, "safety", rule, timeMs, detail);
  }

  reportDeadline(promise: PromiseName, rule: string, timeMs: number, detail: string): void {
    this.addViolation(promise, "deadline", rule, timeMs, detail);
  }

  addEvidence(name: string, amount = 1): void {
    this.evidence.set(name, (this.evidence.get(name) ?? 0) + amount);
  }

  recordMaximum(name: string, value: number): void {
    this.evidence.set(name, Math.max(this.evidence.get(name) ?? 0, Math.ceil(value)));
  }

  createReport(): Report {
    const violations = [...this.violations.values()].sort(
      (a, b) => b.kind.localeCompare(a.kind) || a.promise.localeCompare(b.promise),
    );
    const isUnsafe = violations.some(({ kind }) => kind === "safety");
    const verdict = isUnsafe ? "fail" : this.voidReasons.length ? "void" : violations.length ? "fail" : "pass";
    return {
      verdict,
      voidReasons: this.voidReasons,
      violations,
      evidence: Object.fromEntries([...this.evidence].sort()),
    };
  }

  private addViolation(
    promise: PromiseName,
    kind: Violation["kind"],
    rule: string,
    timeMs: number,
    detail: string,
  ): void {
    const violation = this.violations.get(rule) ?? { promise, kind, rule, count: 0, examples: [] };
    this.violations.set(rule, violation);
    if (++violation.count <= MAX_EXAMPLES) violation.examples.push(`at ${Math.round(timeMs)} ms: ${detail}`);
  }
}

export function formatReport({ verdict, voidReasons, violations, evidence }: Report): string {
  return [
    `evidence: ${Object.entries(evidence)
      .map(([name, value]) => `${name}=${value}`)
      .join(" ")}`,
    ...violations.flatMap(({ promise, kind, rule, count, examples }) => [
      `${promise} ${kind} ${rule}: ${count}`,
      ...examples.slice(0, PRINTED_EXAMPLES).map((example) => `    ${example}`),
    ]),
    ...voidReasons.map((reason) => `void: ${reason}`),
    `verdict: ${verdict}`,
  ].join("\n");
}
