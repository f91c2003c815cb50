# USR4: with a link and `..`, an import submitted another directory's files

**Found by.** The tester who followed the user documentation, and as PUB1 the tester of the public interfaces.

**Symptom.** 10 of 10 payloads came from a directory beside the link.

**Cause.** `filepath.Abs`, `Join` and `Clean` remove `..` without regard to links, while the listing went through the kernel.

**Fix.** The base directory is resolved once, and paths are appended to it unchanged. `link/../a` inside a manifest had the same mistake.

**Tests.** `TestParentOfALinkIsThatOfItsTarget`.
