/** A consumer of the event feed of docs/feed.md, which asks a random node for each page. */
import type { ClusterApi } from "../cluster/cluster-api";
import type { FeedReaderName } from "../record/notes";
import type { Recorder } from "../record/record-file";

export class FeedReader {
  cursor: object | undefined;

  constructor(
    private readonly api: ClusterApi,
    private readonly recorder: Recorder,
    private readonly reader: FeedReaderName,
    private readonly partition = { partitionIndex: 0, partitionCount: 1 },
  ) {}

  /** Records one page, and returns true if it was the last. After a restore it starts again. */
  async readPage(waitMs: number): Promise<boolean> {
    const request = { cursor: this.cursor, waitMs, maxBytes: 32_768, ...this.partition };
    const { statusCode, body } = await this.api.callRoute("POST", "/api/feed", request);
    if (statusCode !== 200 && statusCode !== 409) throw new Error(`the feed answered ${statusCode}: ${body.error}`);
    const { events = [], gaps = [], cursor, remainingCount, unavailableShardIds } = body;
    this.recorder.writeNote({ type: "feedPage", reader: this.reader, isRestart: statusCode === 409, events, gaps });
    this.cursor = cursor;
    return remainingCount === 0 && unavailableShardIds.length === 0;
  }

  async readToEnd(): Promise<void> {
    while (!(await this.readPage(0)));
  }
}
