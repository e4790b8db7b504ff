# A view or relay needed a restart after its grant was renewed

- **Found by:** an independent model-run review of the views.
- **Symptom:** A shard of `view 'nl/*'` or `relay 'nl/*'` stayed stopped after the key got `read` again.
- **Cause:** `permission_denied` ended the shard's goroutine, and the search for new shards skips those that it has found once.
- **Fix:** The shard asks for its permission every 3 s and starts again. A stopped view drops the pages and chunks that it relays, since its next start may skip tombstones.
- **Tests:** `TestViewOfACountryIsNotReadyUntilAnAddedPortIsGrantedAgain`, `TestRelayOfACountryFollowsAShardAgainAfterANewGrant`.
- **Cost:** Those requests. A process whose shards have all stopped still exits with the cause.
