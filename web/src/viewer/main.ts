import "./viewer.css";
import { login, type Position, type ThrongClient, WORLD_SIZE } from "../client/index.js";
import { fetchWorldMap, UnauthorizedError } from "../common/cluster-api.js";
import { getElement, getErrorMessage } from "../common/dom.js";
import { FragmentToken } from "../common/fragment-token.js";
import { findCrowdPosition, MapSource } from "./map-source.js";
import { CLOSE_TEXTS } from "./player-text.js";
import { Stage } from "./stage.js";
import { Viewer } from "./viewer.js";

declare global {
  interface Window {
    /** The current session, for the browser's developer tools and for tests. */
    throngClient?: ThrongClient;
  }
}

/** Set while the page reloads for another session. A viewer serves only one. */
const REJOIN_KEY = "throng.rejoin";

const query = new URLSearchParams(location.search);
const loginToken = new FragmentToken("login");
const tokenInput = getElement<HTMLInputElement>("login-token");
const joinButton = getElement<HTMLButtonElement>("join");
let stage: Stage | undefined;

function showLoginMessage(className: string, text: string): void {
  getElement("login").hidden = false;
  Object.assign(getElement("login-message"), { className, textContent: text });
}

function showFailure(text: string, tokenRejected: boolean): void {
  if (tokenRejected) loginToken.store((tokenInput.value = ""));
  getElement("token-field").hidden = loginToken.load() !== "";
  showLoginMessage("critical", text);
  joinButton.disabled = false;
}

function findRequestedSpawn(): Position | undefined {
  if (!query.has("x") || !query.has("y")) return undefined;
  const readCentimetres = (name: string) => {
    const value = Math.round(Number(query.get(name)) * 100);
    if (value >= 0 && value <= WORLD_SIZE) return value;
    throw new Error(`The link's ${name} must be a number of metres from 0 to ${WORLD_SIZE / 100}.`);
  };
  return { x: readCentimetres("x"), y: readCentimetres("y"), z: 0 };
}

async function joinWorld(token: string): Promise<void> {
  const { gatewayAddresses, regions } = await fetchWorldMap(location.href, token);
  if (gatewayAddresses.length === 0) throw new Error("No server accepts players now. Try again in a moment.");
  const requestedSpawn = findRequestedSpawn();
  const spawn = requestedSpawn ?? findCrowdPosition(regions);
  // Without WebGL this throws, before the login can end another session of the avatar.
  const readyStage = (stage ??= new Stage(getElement("scene")));
  const client = login({ gatewayAddresses, getToken: () => token, spawn, preferSavedPosition: !requestedSpawn });
  let gatewayNodeId = 0;
  window.throngClient = client;
  client.addListener({
    onGatewayChange: (nodeId) => (gatewayNodeId = nodeId),
    onLoggedIn() {
      new Viewer(client, readyStage, new MapSource(token, regions), gatewayNodeId);
      getElement("login").hidden = true;
      getElement("panels").hidden = false;
    },
    onQueuePosition(position) {
      if (!client.getState()) showLoginMessage("muted", `The world is full. You are number ${position} in the queue.`);
    },
    onConnectionFailure(address) {
      if (!client.getState()) showLoginMessage("warning", `The server at ${address} does not answer. Still trying…`);
    },
    onClosed(reason, detail) {
      console.info(`The session ended with reason=${reason}: ${detail}`);
      if (client.getState()) joinButton.textContent = "Join again";
      const explanation = reason === "KICKED" || reason === "BANNED" ? ` ${detail}` : "";
      showFailure(
        `${client.getState() ? "The session has ended. " : ""}${CLOSE_TEXTS[reason]}${explanation}`,
        reason === "UNAUTHORIZED",
      );
    },
  });
}

function startJoining(): void {
  if (loginToken.load() === "") return showFailure("Open your login link, or paste it here.", false);
  if (window.throngClient?.getState()) {
    sessionStorage.setItem(REJOIN_KEY, "true");
    return location.reload();
  }
  joinButton.disabled = true;
  showLoginMessage("muted", "Joining…");
  joinWorld(loginToken.load()).catch((error: unknown) =>
    showFailure(getErrorMessage(error), error instanceof UnauthorizedError),
  );
}

getElement("token-field").hidden = loginToken.load() !== "";
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  if (tokenInput.value.trim() !== "") loginToken.store(tokenInput.value);
  startJoining();
});
if (sessionStorage.getItem(REJOIN_KEY)) {
  sessionStorage.removeItem(REJOIN_KEY);
  startJoining();
}
