/** Buyers race for the stock of a stall, which is a shared object of docs/objects.md under `cluster/rules-jar.ts`. */
import { STALL_TIMER_COUNT } from "../cluster/rules-jar";
import { FIRST_GRANTED_ITEM_ID, FIRST_SHARED_OBJECT_ID } from "../protocol/messages";
import { sortIds, type Trial } from "./trial";

const BUYER_COUNT = 4;
const STOCK_COUNT = 9;
/** The rules reject a use whose payload is 00. */
const PAYLOADS = ["01", "00", "01", "01"];

export async function runObjectTrial(trial: Trial): Promise<void> {
  const { api, field, random, allocateId } = trial.setting;
  const drawPosition = () => ({
    ...field,
    x: field.x + random.nextInteger(-3000, 3000),
    y: field.y + random.nextInteger(-3000, 3000),
  });
  const objectId = FIRST_SHARED_OBJECT_ID + allocateId();
  const path = `/api/objects/${objectId}`;
  const definition = { position: drawPosition(), state: Buffer.alloc(2).toString("base64"), timerMs: 200 };
  await api.callForBody("PUT", path, definition);
  const stockIds = Array.from({ length: STOCK_COUNT }, () => FIRST_GRANTED_ITEM_ID + allocateId());
  await Promise.all(stockIds.map((itemId) => api.callForBody("POST", "/api/items", { avatarId: objectId, itemId })));
  const buyers = await Promise.all(Array.from({ length: BUYER_COUNT }, () => trial.addActor(drawPosition())));

  const [priceIds, boughtIds]: number[][] = [[], []];
  await Promise.all(
    buyers.map(async (buyer, buyerIndex) => {
      const itemIds = sortIds(buyer.state.itemIds);
      const sequences = PAYLOADS.map((payload, index) =>
        buyer.sendAction({ type: "UseObject", targetId: objectId, itemId: itemIds[index], payload }),
      );
      if (buyerIndex === 0) {
        await buyer.logOut();
        await buyer.logIn(drawPosition());
      }
      const statuses = await Promise.all(sequences.map((sequence) => buyer.waitForResult(sequence)));
      const paidIds = itemIds.filter((_, index) => statuses[index] === "OK");
      const ownStockIds = buyer.state.itemIds.filter((itemId) => stockIds.includes(itemId));
      trial.expectEqual("rejected use", "REJECTED_BY_RULES", statuses[PAYLOADS.indexOf("00")]);
      trial.expectEqual(`goods for ${statuses}`, paidIds.length, ownStockIds.length);
      trial.expectEqual(
        `items after ${statuses}`,
        sortIds([...itemIds.filter((id) => !paidIds.includes(id)), ...ownStockIds]),
        sortIds(buyer.state.itemIds),
      );
      priceIds.push(...paidIds);
      boughtIds.push(...ownStockIds);
    }),
  );
  trial.expectEqual("sold goods", stockIds, sortIds(boughtIds));

  const [recipient] = buyers;
  const expectedState = Buffer.of(STOCK_COUNT, STALL_TIMER_COUNT);
  await recipient.waitUntil(
    "the stall's last state in the view",
    () =>
      recipient.session.view.entities.get(objectId)?.customState === expectedState.toString("hex") ||
      recipient.session.view.getFirstTier().length > 100,
  );
  await recipient.waitUntil(
    "the stall's last timer",
    async () => Buffer.from((await api.callForBody("GET", path)).state, "base64")[1] >= STALL_TIMER_COUNT,
  );
  await api.callForBody("PUT", path, definition);
  const stall = await api.callForBody("GET", path);
  trial.expectEqual(
    "stall after a repeated creation",
    [expectedState.toString("base64"), sortIds(priceIds)],
    [stall.state, sortIds(stall.itemIds)],
  );
  const expectedIds = sortIds([...recipient.state.itemIds, ...priceIds]);
  await api.callForBody("POST", `${path}/remove`, { recipientId: recipient.avatarId });
  await api.callForBody("POST", `${path}/remove`, { recipientId: recipient.avatarId });
  await recipient.waitUntil("the stall's items", () => recipient.state.itemIds.length >= expectedIds.length);
  trial.expectEqual(
    "use after the removal",
    "NOT_FOUND",
    await recipient.runAction({ type: "UseObject", targetId: objectId, itemId: expectedIds[0], payload: "01" }),
  );
  trial.expectEqual("recipient's items", expectedIds, sortIds(recipient.state.itemIds));
  trial.expectEqual("creation after the removal", 409, (await api.callRoute("PUT", path, definition)).statusCode);
}
