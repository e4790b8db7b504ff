# Review of the reviewers' fixes

A model-run review, by a model that wrote none of these commits. It read their diffs, and ran tests only for the first.

| Commit | Result |
|---|---|
| a8f829d | Incomplete in ports; see below. A replica also needs its history now to accept an unused renewal of an ended grant, and answers `unavailable` without it. |
| 9e155cf | No fault. A conflict of pins is refused before the append, and saves nothing. |
| 2cbfedb | No fault. It changes admission, and no verdict. A key that cannot delegate has no descendant to revoke. |
| 450e767, fb4d8e7 | No fault. They change only reports and descriptions. |
| 46cf1db | No fault. Each start derives the hash from the stored registry, and the registry rejects a repeated level, so the owner cannot change by itself. |
| 135290b | No fault. The new member of the state file is optional, and is written before the repairs. |
| 4bbf1b5 | No fault. Only the quarantined directory's name and its report change. |
| 0e6aeab | No fault. Only a confirmed head from an authenticated source withholds a copy, and it is compared with the version from before the request. |
| a00c53e | No fault. The flags are checked before the shard is created. |
| 1d2ae0d | No fault. A longer file is a repeat only by the flag, or if none of its events is queued or saved. |
| 147eddb | No fault. An input that differs from the stopped one only after its first batch still prints earlier receipts, but then fails and says so. |
| f50b405 | No fault. Both constructions of a `shardStore` now set `getGrant`, and the trial store only reads its nil `holders`. |

## A former broker in a port

**Fixed.** The country's shard still accepts a former broker's grant whose types are disjoint from its successor's. It passed that to ports as a pin, which has no types,
so the key signed there under the former broker's grant for every type. Both cases of `TestFormerBrokerCannotRestoreItsSubjectInAPort` failed before the fix.

| Option | Result |
|---|---|
| Ignore only the unused grants | A broker whose used grant had disjoint types could still widen them in a port. |
| Pins with types and permissions | Exact, but it changes the peer message. |
| **Judge a pin as a grant that allows everything** | Chosen. A port can now refuse a late renewal with disjoint types until the key has used it in the country's shard, or accepts it. |

**Open at this review.** A key that used a broker only in the country's shard, and its successor only in a port, keeps the former's pin there. The two logs have no common order,
so the port cannot tell this from a change in the other direction. The port has since come to [require `accept`](../decisions/consent-pins.md) there.

Another model read the code of that fix (1d6ba7d), of 405cc35, 9ceec00, f95ab48, 91a8aa8, 18ef5cb, dceb946 and 08daad0, and most of 64ab3f9, and found no fault.
