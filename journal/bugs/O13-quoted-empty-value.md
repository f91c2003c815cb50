# O13: a quoted empty value was read as false or 0

- **Found by:** the operator tester (`operator/quoted_empty_value_is_accepted`).
- **Symptom:** `fail_late: ""` passed `config check`.
- **Cause:** The quotes were dropped after the check for a null.
- **Fix:** The unquoted value is checked too.
- **Cost:** None.
- **Test:** The table of invalid files in `internal/ops/config/file_test.go`.
