import { setTimeout as sleep } from "node:timers/promises";

/** Fewer and larger pages cost the cluster and the database less. */
const POLL_INTERVAL_MS = 250;

const SCHEMA = `
  CREATE TABLE IF NOT EXISTS items (item_id bigint PRIMARY KEY, holder_id bigint NOT NULL, feed_order bigint NOT NULL);
  CREATE TABLE IF NOT EXISTS sales (event_id text PRIMARY KEY, avatar_id bigint NOT NULL);
  CREATE TABLE IF NOT EXISTS gaps (shard_id int, first_sequence bigint, last_sequence bigint);
  CREATE TABLE IF NOT EXISTS cursors (partition_index int PRIMARY KEY, cursor jsonb NOT NULL)`;

// A destroyed item keeps its row, with holder 0, so that an earlier move from another shard cannot bring it back.
const APPLY_MOVES = `
  INSERT INTO items
  SELECT DISTINCT ON ("itemId") "itemId", "toId", "order"
  FROM jsonb_to_recordset($1) AS moves ("itemId" bigint, "toId" bigint, "order" bigint)
  ORDER BY "itemId", "order" DESC
  ON CONFLICT (item_id) DO UPDATE SET holder_id = excluded.holder_id, feed_order = excluded.feed_order
  WHERE items.feed_order < excluded.feed_order`;
const ADD_SALES = `INSERT INTO sales SELECT * FROM jsonb_to_recordset($1) AS events (id text, "avatarId" bigint)`;
const ADD_GAP = "INSERT INTO gaps VALUES ($1, $2, $3)";
const STORE_CURSOR = "INSERT INTO cursors VALUES ($1, $2) ON CONFLICT (partition_index) DO UPDATE SET cursor = $2";

/** Keeps each item's holder and each sale in `database`, a connected `pg.Client`, until `signal` aborts. */
export async function consumeFeed(callApi, database, signal, partitionIndex = 0, partitionCount = 1) {
  await database.query(SCHEMA);
  const stored = await database.query("SELECT cursor FROM cursors WHERE partition_index = $1", [partitionIndex]);
  let cursor = stored.rows[0]?.cursor;
  for (;;) {
    const page = await callApi("POST", "/api/feed", { cursor, partitionIndex, partitionCount });
    if (page.events.length > 0 || page.gaps.length > 0) await applyPage(database, page, partitionIndex);
    cursor = page.cursor;
    await sleep(page.remainingCount > 0 ? 0 : POLL_INTERVAL_MS, undefined, { signal });
  }
}

/** The page and its cursor commit together, so each event applies once, also through a crash of this process. */
async function applyPage(database, { events, gaps, cursor }, partitionIndex) {
  const moves = events.flatMap(({ moves, order }) => moves.map((move) => ({ ...move, order })));
  await database.query("BEGIN");
  await database.query(APPLY_MOVES, [JSON.stringify(moves)]);
  await database.query(ADD_SALES, [JSON.stringify(events.filter(({ type }) => type === "objectUse"))]);
  for (const gap of gaps) {
    console.warn(`Events have expired before they were read: ${JSON.stringify(gap)}`);
    await database.query(ADD_GAP, [gap.shardId, gap.firstSequence, gap.lastSequence]);
  }
  await database.query(STORE_CURSOR, [partitionIndex, cursor]);
  await database.query("COMMIT");
}
