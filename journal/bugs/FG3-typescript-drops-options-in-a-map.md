# FG3: the TypeScript client dropped options in a `Map` (fixed)

- **Symptom.** From JavaScript, `options: new Map(...)` ran the request with the stream's defaults, without an error. A lone surrogate in a value gave "URI malformed".
- **Fix.** Both are a `TypeError` that names the cause.
- **Test.** "options that cannot be sent unchanged are rejected".
