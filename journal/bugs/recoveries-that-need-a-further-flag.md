# Four earlier recoveries that now need a further step

**Found by** running the model-written reproductions of earlier bugs, which passed on 9733fbdfae7e.

Each refusal is one that no node can rule out, so the product is unchanged. A copy of each case takes the documented step, and keeps all its checks.

| Case | Why the loss cannot be ruled out | Step |
|---|---|---|
| A restore from the second store after the first is deleted | [The first may have been ahead](restore-ignored-a-newer-second-store.md), and a deleted store looks like an unmounted one. | Delete `owners/registry/second-store`. |
| A backup is recovered while the store is unmounted | [The store may have a longer registry](recover-gave-up-stored-receipts.md). | `--accept-loss-after` for the registry too |
| One lost disk and one reboot of three nodes; a power failure and one lost disk of five | [A rebooted disk may be an old image](recover-asked-for-no-loss-beside-an-old-image.md). | The flag that a dry run names |

**Tests.** Those of the three linked entries.
