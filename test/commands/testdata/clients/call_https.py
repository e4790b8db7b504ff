"""Prints the HTTP status of a view's answer. Arguments: ADDRESS ANCHOR CERTIFICATE KEY"""

import http.client
import ssl
import sys

address, anchor, certificate, key = sys.argv[1:]
context = ssl.create_default_context(cafile=anchor)
context.verify_flags |= ssl.VERIFY_X509_STRICT
context.load_cert_chain(certificate, key)
connection = http.client.HTTPSConnection(address, context=context)
body = '{"query": {"shard": "nl/rtm"}, "key": "box"}'
connection.request("POST", "/chainlog.v1.ViewService/GetShipment", body, {"Content-Type": "application/json"})
print(connection.getresponse().status)
