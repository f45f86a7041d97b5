# Commas in strings were reserved as JSON nodes

**Symptom.** Found by a model testing 093ca52, which caused it. `to_jsonb` of a 6 MB text failed with `53200` on an idle node.

**Cause.** The estimate charged 160 bytes for every comma of every argument.

**Fix.** It counts only JSON arguments and the input of a cast to JSON, and skips their strings.

**Test.** `TestCommasInStringsReserveNoJSONNodes`.
