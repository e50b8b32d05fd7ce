import "./viewer.css";
import { login, type Position, type ThrongClient, WORLD_SIZE } from "../client/index.js";
import { fetchWorldMap, type MapRegion, UnauthorizedError } from "../common/cluster-api.js";
import { getElement, getErrorMessage } from "../common/dom.js";
import { FragmentToken } from "../common/fragment-token.js";
import { findCrowdBounds, getCentre } from "../common/regions.js";
import { Viewer } from "./viewer.js";

declare global {
  interface Window {
    /** The current session, for the browser's developer tools and for tests. */
    throngClient?: ThrongClient;
  }
}

const query = new URLSearchParams(location.search);
const loginToken = new FragmentToken("login");
const joinButton = getElement<HTMLButtonElement>("join");

function showLoginMessage(className: string, text: string): void {
  getElement("login").hidden = false;
  Object.assign(getElement("login-message"), { className, textContent: text });
}

function findCrowdPosition(regions: MapRegion[]): Position {
  const bounds = findCrowdBounds(regions);
  const centre = bounds ? getCentre(bounds) : { x: WORLD_SIZE / 2, y: WORLD_SIZE / 2 };
  const scatter = (value: number) => Math.max(0, Math.min(WORLD_SIZE, Math.round(value + (Math.random() - 0.5) * 600)));
  return { x: scatter(centre.x), y: scatter(centre.y), z: 0 };
}

function findRequestedSpawn(): Position | undefined {
  const readCentimetres = (name: string) => Math.round(Number(query.get(name)) * 100);
  return query.has("x") && query.has("y") ? { x: readCentimetres("x"), y: readCentimetres("y"), z: 0 } : undefined;
}

async function joinWorld(token: string): Promise<void> {
  const { gatewayAddresses, regions } = await fetchWorldMap(location.href, token);
  const fetchRegions = async () => (await fetchWorldMap(location.href, token)).regions;
  const requestedSpawn = findRequestedSpawn();
  const spawn = requestedSpawn ?? findCrowdPosition(regions);
  const client = login({ gatewayAddresses, getToken: () => token, spawn, preferSavedPosition: !requestedSpawn });
  try {
    new Viewer(client, { fetchRegions, findCrowdPosition: async () => findCrowdPosition(await fetchRegions()) });
  } catch (error) {
    client.close();
    throw error;
  }
  window.throngClient = client;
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

getElement("token-field").hidden = loginToken.load() !== "";
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  if (window.throngClient) return location.reload();
  const typedToken = getElement<HTMLInputElement>("login-token").value.trim();
  if (typedToken) loginToken.store(typedToken);
  joinButton.disabled = true;
  showLoginMessage("muted", "Joining…");
  joinWorld(loginToken.load()).catch((error: unknown) => {
    if (error instanceof UnauthorizedError) getElement("token-field").hidden = false;
    showLoginMessage("critical", getErrorMessage(error));
    joinButton.disabled = false;
  });
});
