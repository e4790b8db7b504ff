# Views and shards that open later

## Problem

`chainlog view 'nl/*'` resolved its pattern once. After `shard create`, writers moved to the new shard at once, and
every view answered `unknown_shard` for it until it was restarted.

## Options

| Option | Result |
|---|---|
| Reopen the view when the registry changes | Not built: every view of the country would drop its rows at the same moment. |
| Add a shard as soon as it is registered | Not built: grants are copied after the creation, and a view stops a shard for good on `permission_denied`. |
| Add it once the view's key holds `read` there | Chosen. |

`Client.WatchNewShards` inspects the client's copy of the registry, which costs no request, and asks only about
shards that the key cannot read yet, at most every 5 s after the first few tries. The view's set of shards is replaced
as a whole, so reads take no further lock.

Three consequences followed:

- A writer's receipt can precede the view's discovery. A read of an unknown shard of a followed country therefore waits
  until its deadline, at the price of a slow refusal for a misspelled name.
- With a wildcard in `dev`, a shard created without the views' grants would have failed their next start. A wildcard
  now omits such a shard with a warning.
- `/readyz` ignores added shards. Otherwise one new port would make every view of the country unready at once.
