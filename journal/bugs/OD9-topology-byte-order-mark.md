# OD9: a `topology.json` with a byte order mark was refused

**Found by** the tester of the operator's tools, as a lead. Loading it failed with "invalid character 'ï'".

**Cause.** `encoding/json` does not skip the mark, which some editors write.

**Fix.** `config.ParseTopology` skips it, for the file and for the Kubernetes Secret. For UTF-16 with a mark, the error names the encoding.

**Cost.** None.

**Tests.** `TestTopologyMayHaveAByteOrderMark`, `TestErrorForATopologyInUTF16NamesTheEncoding`.
