"""The roles of the machines in a run, and the addresses of their servers."""

import json
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any, TypeVar
from urllib.request import Request, urlopen

CLIENT_PORT = 7400
ADMIN_PORT = 7401
PEER_PORT = 7402
ZOOKEEPER_PORT = 7404
COORDINATOR_PORT = 7410
ENSEMBLE_SIZE = 5
FIRST_GATEWAY_ID = 1001

# The ports of a machine's further nodes follow those of its first in steps of this size.
PORT_STRIDE = 20

Json = dict[str, Any]
Result = TypeVar("Result")


@dataclass(frozen=True)
class Layout:
    """Host names by role, and zone names by host. A host in both `gateways` and `bots` divides its CPUs, and its bots log in at its gateway."""

    nodes: list[str]
    gateways: list[str]
    bots: list[str]
    coordinator: str
    zones: dict[str, str] = field(default_factory=dict)

    @staticmethod
    def read(path: Path) -> "Layout":
        return Layout(**json.loads(path.read_text()))

    def get_hosts_by_server_id(self) -> dict[int, str]:
        return dict(enumerate(self.nodes, 1)) | dict(enumerate(self.gateways, FIRST_GATEWAY_ID))

    def list_playing_hosts(self) -> list[str]:
        return list(dict.fromkeys(self.nodes + self.gateways + self.bots))


class AdminClient:
    def __init__(self, credentials_directory: Path) -> None:
        self.context = ssl.create_default_context(cafile=credentials_directory / "ca.pem")
        self.authorization = "Bearer " + (credentials_directory / "admin.token").read_text().strip()

    def send_request(self, host: str, path: str, body: Json | None = None, port: int = ADMIN_PORT) -> bytes:
        """Sends a POST if there is a `body`, and otherwise a GET."""
        data = None if body is None else json.dumps(body).encode()
        request = Request(f"https://{host}:{port}{path}", data, {"Authorization": self.authorization})
        with urlopen(request, timeout=10, context=self.context) as response:
            return bytes(response.read())

    def wait_until_ready(self, host: str, deadline: float, port: int = ADMIN_PORT) -> None:
        retry_until(lambda: self.send_request(host, "/ready", port=port), deadline, f"host={host} with port={port} did not become ready")


def retry_until(request: Callable[[], Result], deadline: float, error_message: str) -> Result:
    """Repeats `request` after each network error, until the Unix time `deadline`."""
    while True:
        try:
            return request()
        except OSError as error:
            if time.time() > deadline:
                raise TimeoutError(error_message) from error
            time.sleep(0.25)


def call_coordinator(layout: Layout, path: str, body: bytes | IO[bytes] | None = None, byte_count: int | None = None) -> bytes:
    """Sends a POST if there is a `body`, and otherwise a GET. A stream needs its `byte_count`."""
    headers = {} if byte_count is None else {"Content-Length": str(byte_count)}
    with urlopen(Request(f"http://{layout.coordinator}:{COORDINATOR_PORT}{path}", body, headers), timeout=120) as response:
        return bytes(response.read())


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))
