# FG4: an invalid argument left a TypeScript call's `output` open (fixed)

- **Cause.** The arguments were checked before the call owned its output, so a file stayed open and a pipeline's reader waited for ever.
- **Fix.** `submit` and `get` destroy it, as the README says.
- **Test.** "an invalid argument destroys the output".
