#!/usr/bin/env python3
"""Counts the items of avatars 1..AVATAR_COUNT in a restored cluster. Usage: count-items.py ADMIN_URL CREDENTIALS AVATAR_COUNT"""
import collections, json, pathlib, sys, time, urllib.error, urllib.request
from concurrent.futures import ThreadPoolExecutor

address, credentials, avatar_count = sys.argv[1], pathlib.Path(sys.argv[2]), int(sys.argv[3])
headers = {"Authorization": "Bearer " + (credentials / "admin.token").read_text().strip()}
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def send_request(path, method="GET", body=None):
    try:
        with opener.open(urllib.request.Request(address + path, body and json.dumps(body).encode(), headers, method=method)) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        if error.code != 404:
            raise


# Ground objects return to their droppers, trades expire, and every avatar goes to its home shard.
send_request("/api/settings", "PATCH", {"groundObjectLifetimeSeconds": 1})
while any(shard["avatarCount"] for node in send_request("/api/cluster")["nodes"] for shard in node["world"]["shards"]):
    time.sleep(2)
time.sleep(3)
with ThreadPoolExecutor(16) as executor:
    avatars = [avatar for avatar in executor.map(lambda id: send_request(f"/api/avatars/{id}"), range(1, avatar_count + 1)) if avatar]
counts = collections.Counter(item_id for avatar in avatars for item_id in avatar["itemIds"])
issued = {avatar["avatarId"] * 16 + index for avatar in avatars for index in range(8)}
missing, repeated, unknown = issued - counts.keys(), [id for id, count in counts.items() if count > 1], counts.keys() - issued
moved_count = sum(item_id // 16 != avatar["avatarId"] for avatar in avatars for item_id in avatar["itemIds"])
print(f"avatars={len(avatars)} items={len(counts)} withAnotherOwner={moved_count} missing={len(missing)} repeated={len(repeated)} unknown={len(unknown)}")
sys.exit(bool(missing or repeated or unknown or len(avatars) != avatar_count))
