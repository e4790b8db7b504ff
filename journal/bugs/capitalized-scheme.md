# A Digital Link in capitals was another shipment

**Found by** an independent model-run test of the clients and views.

**Symptom.** A hold on `HTTPS://ID.GS1.ORG/00/...`, as a QR code may spell it, did not show for that shipment.

**Cause.** The scheme was compared with its case.

**Two attempts, both undone.** a049d6c ignored that case. Keys that were already stored in capitals then became spellings that no search lists, which gave wrong holders and lost holds to users
who had always spelled them alike. bd411e9 listed one such spelling. A model-run review showed the same for four others, and that stored fingerprints no longer matched.

**Test.** `TestSchemeInCapitalsIsNormalized` is expected to fail.

The replicas' [index of unlisted spellings](other-hosts-digital-link.md) does not remove the first obstacle, because it lacks the events that earlier releases stored.
