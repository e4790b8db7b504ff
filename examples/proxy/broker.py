"""Appends, reads and subscribes through `chainlog proxy`. Usage: broker.py STATE_DIRECTORY"""

import json
import sys
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import ProxyHandler, Request, build_opener

STATE_DIRECTORY = Path(sys.argv[1])
# The token must not go to an HTTP proxy that the environment names.
OPENER = build_opener(ProxyHandler({}))


def call_proxy(method, body=None, headers=None, **parameters):
    """Returns the response. Any status but 200 raises HTTPError, whose body has the code."""
    url = (STATE_DIRECTORY / "url").read_text()
    token = (STATE_DIRECTORY / "token").read_text()
    headers = {"Authorization": f"Bearer {token}", **(headers or {})}
    return OPENER.open(Request(f"{url}/v1/{method}?{urlencode(parameters)}", body, headers))


# A second run gets the same receipt, because of the idempotency key.
event = {"key": "CSQU3054383", "type": "loaded", "payload": {"holder": "Maersk"}}
with call_proxy("append", json.dumps(event).encode(), {"Idempotency-Key": "booking-1"}, shard="nl/rtm") as response:
    receipt = json.load(response)
print(json.dumps(receipt))

with call_proxy("get", shard="nl/rtm", key=event["key"], min_position=receipt["position"]) as response:
    row = json.load(response)
print(json.dumps(row))

if row["state"]["customs_hold"]:
    sys.exit(f"{event['key']} has an open hold; no gate_out was sent")

# If another event has followed the row, such as a hold, this gets status 412 and is not saved.
gate_out = {"key": event["key"], "type": "gate_out", "if_last_position": row["if_last_position"]}
with call_proxy("append", json.dumps(gate_out).encode(), shard="nl/rtm") as response:
    print(json.dumps(json.load(response)))

# A real subscriber stores each position and chain hash, and reconnects with after=POSITION:CHAIN_HASH.
with call_proxy("subscribe", shard="nl/rtm", **{"from": receipt["position"]}) as response:
    print(json.dumps(json.loads(response.readline())))
