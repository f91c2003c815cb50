# USR16: the Python SDK rejected valid keys

**Found by** the tester who followed the user documents. File names with U+202F, U+3000, U+00A0 or U+200C raised `ValueError`.

**Cause.** `str.isprintable` is false for all spaces but U+0020, and for format characters.

**Fix.** It rejects only control characters, surrogates and surrounding spaces, as TypeScript does.

**Tests.** The shared case "unusual keys".

**Cost.** None.
