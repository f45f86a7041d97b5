# Open: a PostgreSQL dump that calls `jsonb_extract_path_text` does not restore

Found by a model testing dumps. regionsql accepts a view or index that calls `json[b]_extract_path[_text]`, but refuses PostgreSQL's dump of it with `0A000`.

**Cause.** PostgreSQL prints the path as `VARIADIC ARRAY[...]`, and the planner refuses every `VARIADIC` argument. No fix has been attempted.

**Test.** `dump-with-variadic-call-fails-restore.py`.
