// Usage: time-requests.mjs THRONG STATE_DIRECTORY ADMIN_URL
// Times the studio's requests against a new `throng cluster up`, singly and in bulk, through the API and the CLI.
import { address, callApi, createAreas, runCli, timeRequests } from "./requests.mjs";

const [OBJECT_ID, ITEM_ID] = [4e12 + 1, 2e13];
const setRoles = (id) => callApi("POST", `/api/avatars/${id}/commands`, { requestId: `${id}`, type: "setRoles", roles: ["ticket"] });
const grantItem = (holderId, id) => callApi("POST", "/api/items", { avatarId: holderId, itemId: ITEM_ID + id });

await timeRequests("1 area", 10, 1, (_, index) => callApi("PATCH", "/api/settings", { accessAreas: createAreas(1, index) }));
await timeRequests("256 areas", 10, 1, (_, index) => callApi("PATCH", "/api/settings", { accessAreas: createAreas(256, index) }));
await timeRequests("cue", 10, 1, (id) => callApi("POST", "/api/cues", { requestId: `${id}`, durationMs: 1000, delayMs: 0 }));
await timeRequests("20 cues at once", 20, 20, (id) => callApi("POST", "/api/cues", { requestId: `${id}`, durationMs: 1000, delayMs: 0 }));
await timeRequests("setRoles", 20, 1, setRoles);
await timeRequests("setRoles", 5000, 100, setRoles);
await timeRequests("setRoles", 5000, 200, setRoles);
await timeRequests("find", 20, 1, () => callApi("GET", "/api/avatars/100"));
await timeRequests("grant", 20, 1, (id) => grantItem(100, id));
await timeRequests("grant", 5000, 100, (id, index) => grantItem(100 + index, id));
await timeRequests("create object", 1, 1, () => callApi("PUT", `/api/objects/${OBJECT_ID}`, { position: { x: 0, y: 5000, z: 0 } }));
await timeRequests("stock object", 4000, 100, (id) => grantItem(OBJECT_ID, id));
await timeRequests("find full object", 10, 1, () => callApi("GET", `/api/objects/${OBJECT_ID}`));
await timeRequests("remove full object", 1, 1, () => callApi("POST", `/api/objects/${OBJECT_ID}/remove`, { recipientId: 100 }));
await timeRequests("list", 10, 1, () => callApi("POST", "/api/avatars/list", {}));
await timeRequests("feed page", 10, 1, () => callApi("POST", "/api/feed", {}));
await timeRequests("map", 2000, 20, () => callApi("GET", "/api/map"));
await timeRequests("CLI avatar get", 3, 1, () => runCli("avatar", "get", address, "--avatar-id", "100"));
await timeRequests("CLI settings get", 3, 1, () => runCli("settings", "get", address));
await timeRequests("CLI whole feed", 1, 1, () => runCli("feed", address));
