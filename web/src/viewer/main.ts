import "./viewer.css";
import { login, type Position, type ThrongClient, WORLD_SIZE } from "../client/index.js";
import { AdminApi, loadAdminToken, storeAdminToken, UnauthorizedError } from "../common/cluster-api.js";
import { getElement, getErrorMessage } from "../common/dom.js";
import { findCrowdBounds, getCentre, listShards } from "../common/regions.js";
import { Viewer, type WorldMap } from "./viewer.js";

declare global {
  interface Window {
    /** The current session, for the browser's developer tools and for tests. */
    throngClient?: ThrongClient;
  }
}

/** Default avatar identifiers lie above those of load tests, which count from 1. */
const MIN_RANDOM_AVATAR_ID = 1_000_000;
const TOKEN_REFRESH_MS = 60_000;

const query = new URLSearchParams(location.search);
const avatarInput = getElement<HTMLInputElement>("avatar-id");
const joinButton = getElement<HTMLButtonElement>("join");

function showLoginMessage(className: string, text: string): void {
  getElement("login").hidden = false;
  Object.assign(getElement("login-message"), { className, textContent: text });
}

function createWorldMap(api: AdminApi): WorldMap {
  const fetchShards = async () => listShards(await api.fetchCluster());
  return {
    fetchShards,
    async findCrowdPosition() {
      const bounds = findCrowdBounds(await fetchShards());
      const centre = bounds ? getCentre(bounds) : { x: WORLD_SIZE / 2, y: WORLD_SIZE / 2 };
      const scatter = (value: number) =>
        Math.max(0, Math.min(WORLD_SIZE, Math.round(value + (Math.random() - 0.5) * 600)));
      return { x: scatter(centre.x), y: scatter(centre.y), z: 0 };
    },
  };
}

function findRequestedSpawn(): Position | undefined {
  const readCentimetres = (name: string) => Math.round(Number(query.get(name)) * 100);
  return query.has("x") && query.has("y") ? { x: readCentimetres("x"), y: readCentimetres("y"), z: 0 } : undefined;
}

async function joinWorld(api: AdminApi, avatarId: number): Promise<void> {
  const worldMap = createWorldMap(api);
  let grant = await api.createLoginToken(avatarId);
  // Refreshing in the background keeps a failover from waiting for this page's node, which may be the failed one.
  const refreshToken = async () => (grant = await api.createLoginToken(avatarId).catch(() => grant));
  const spawn = findRequestedSpawn() ?? (await worldMap.findCrowdPosition());
  const client = login({ gatewayAddresses: grant.gatewayAddresses, getToken: () => grant.token, spawn });
  try {
    new Viewer(client, worldMap);
  } catch (error) {
    client.close();
    throw error;
  }
  window.throngClient = client;
  setInterval(refreshToken, TOKEN_REFRESH_MS);
  client.addListener({
    onLoggedIn() {
      getElement("login").hidden = true;
      getElement("panels").hidden = false;
    },
    onConnectionFailure(address, detail) {
      if (!client.getState()) showLoginMessage("warning", `Retrying. ${address}: ${detail}`);
    },
    onClosed(reason, detail) {
      showLoginMessage("critical", `The session has ended (${reason}). ${detail}`);
      joinButton.disabled = false;
      joinButton.textContent = "Reload";
    },
  });
}

avatarInput.value = query.get("avatar") ?? String(MIN_RANDOM_AVATAR_ID + Math.floor(Math.random() * 9_000_000));
getElement("token-field").hidden = loadAdminToken() !== "";
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  if (window.throngClient) return location.reload();
  const typedToken = getElement<HTMLInputElement>("admin-token").value.trim();
  if (typedToken) storeAdminToken(typedToken);
  joinButton.disabled = true;
  showLoginMessage("muted", "Joining…");
  joinWorld(new AdminApi(location.href, loadAdminToken()), Number(avatarInput.value)).catch((error: unknown) => {
    if (error instanceof UnauthorizedError) getElement("token-field").hidden = false;
    showLoginMessage("critical", getErrorMessage(error));
    joinButton.disabled = false;
  });
});
