import { setTimeout as sleep } from "node:timers/promises";
import type { Random } from "../random";
import { requireUntil } from "../wait";
import type { AdminApi } from "./admin-api";

export interface Answer {
  statusCode: number;
  body: any;
}

/** The admin API as a studio's backend uses it: a request with an unknown outcome is repeated at a random node. */
export class ClusterApi {
  constructor(
    private readonly getAdmins: () => AdminApi[],
    private readonly random: Random,
  ) {}

  async callRoute(method: string, path: string, body?: object): Promise<Answer> {
    let answer: Answer | undefined;
    await requireUntil(
      async () => {
        const admin = this.random.pickElement(this.getAdmins().filter(({ isNode }) => isNode));
        const response = await admin?.callRoute(method, path, body && JSON.stringify(body));
        if (!response || response.statusCode === 0 || response.statusCode === 503) return sleep(100, false);
        answer = { statusCode: response.statusCode, body: JSON.parse(response.content || "null") };
        return true;
      },
      () => `${method} ${path}`,
    );
    return answer!;
  }

  /** Returns the body of an answer that must have status 200. */
  async callForBody(method: string, path: string, body?: object): Promise<any> {
    const answer = await this.callRoute(method, path, body);
    if (answer.statusCode === 200) return answer.body;
    throw new Error(`${method} ${path} ${JSON.stringify(body)} got ${JSON.stringify(answer)}`);
  }
}
