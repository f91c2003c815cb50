# P11: the chart turned the canary version 2027.10 into 2027.1

- **Found by:** the deployment tester (`deployment/chart_rewrites_canary_version`).
- **Symptom:** A canary with a share of 0.05 got half of the requests. The names `no` and `010` became `false` and `8`.
- **Cause:** Helm parses the values before a template sees them, and the schema did not type stages or streams.
- **Fix:** The schema requires a string for every name and version.
- **Cost:** Such values must be quoted.
- **Test:** `TestUnquotedNameIsRefused`.
