# Changing a running country

## Where a move's state lives

A move takes hours for a long history, so its command will be interrupted. A progress file would tie the move to one
machine, and a coordinator in the nodes would sign registry entries with a node's key, which gives nodes authority over
their own membership. Instead a move is two registry entries, and two open replica sets are the whole state. Any
operator can finish or cancel it, and `status` shows it.

The second entry ends the old set, after which the old node deletes its copy. It waits for three things: the new replica
votes, it holds the history from position 1, and every voting member publishes heads under the new set. The end position
comes from a second survey. One survey is not enough: a replica's position could be sampled before it switched sets, and
a head that it then published under the old set would lie beyond the end.

## Placement

"No majority in one failure domain" allows two of four replicas in one domain, whose loss leaves two, which is no
majority. The rule is therefore that the others keep a majority: at most (n-1)/2 replicas in a domain. A drain plans all
its moves before it changes anything, so a refusal leaves no half-drained node.

## Carrying grants to a new port

Only a broker can sign a grant as the broker.

| Option | Cost |
|---|---|
| The operator issues every live grant | Revoking the broker no longer ends its scanners, and the broker cannot revoke them. |
| Each issuer copies its own | A scanner cannot write to the port until its broker has acted. |
| The genesis holds the tree | A grant would no longer be traceable to its issuer's signature. |

Neither of the first two is safe as a silent default, so `shard create` asks when delegated grants exist.

A port is in the registry a moment before its grants are in it. Falling back to the country's shard whenever a key has no
grant in the port would close that gap, but a key revoked in the port would then keep writing. `append` waits instead,
and only if the port is under a minute old and the key holds a grant in the country's shard.

## Status

A leader that is cut off keeps its claim until its next quorum check. `status` asks every node, and names a leader only
if its term is the highest among the voting replicas and a majority of them answered.

Planning a move from one survey was wrong. Marking a node as draining makes it hand over its leaderships, and in one of
five runs of the operations guide the next survey fell into such a transfer and refused the move with `no_quorum`.
Planning now surveys again for up to 5 s before it believes that a shard has no leader, and so does `recover`.

## Ports of test clusters

Asking the kernel for a free port and closing it loses the port to an outgoing connection, or to a parallel test, while a
node is down. Local clusters choose ports below the ephemeral range and keep the UDP port of the same number bound, as a
lock that other processes see and that ends with its owner.
