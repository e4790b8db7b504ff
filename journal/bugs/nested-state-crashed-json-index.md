# A nested payload crashed views with a JSON index

- **Found by:** an independent model-run test of the views.
- **Symptom:** A payload of 9,999 levels made a view panic, again at each restart.
- **Cause:** `NewJSONReducer` stored a state that `json.Unmarshal` refuses, and the index decodes outside the recovery of `Reduce`.
- **Fix:** The reducer decodes its result, so such an event is skipped and counted. The index lists no terms for a too deep state from an existing snapshot.
- **Test:** `TestJSONReducerSkipsAnEventWhoseStateCannotBeDecoded` and `TestJSONIndexOmitsARestoredStateAboveTheMaximumDepth`.
- **Cost:** One more decoding for each event of a JSON view.
