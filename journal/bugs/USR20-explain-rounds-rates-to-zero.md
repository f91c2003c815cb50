# USR20: `explain` rounded small rates to 0

**Found by.** The user tester.

**Symptom.** A reservation of 0.2 read "0 reserved".

**Cause.** `%.0f`.

**Fix.** Every rate in these texts keeps two digits.

**Tests.** `TestSmallRatesKeepTheirDigits`.
