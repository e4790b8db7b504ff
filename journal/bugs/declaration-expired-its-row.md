# Withdrawing a `destroying` event removed the shipment a day later

- **Found by:** an independent model-run test of clients and views.
- **Symptom:** `get` and `holdings` lost the shipment 29 days early.
- **Cause:** The error declaration had the withdrawn event's type, which decides the retention.
- **Fix:** The import adds `.errorDeclaration` to the three types with a retention of one day. Grants for the step still allow it. Declarations of departures keep their type, on which consumers filter, and their 14 days.
- **Test:** `TestErrorDeclarationHasNoTypeThatEndsAShipment`.
- **Cost:** Consumers see the new types.
