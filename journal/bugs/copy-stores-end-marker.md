# Text `COPY` stored an end marker as a dot

Suspected by a model, and confirmed against PostgreSQL 15. `b\.` was stored as `b.`. PostgreSQL stores `b` and ends, and refuses `b\.c`.

**Cause.** The marker was recognized only as a whole line.

**Fix** (755106b). It ends the data anywhere in the text format. Further data is `22P04`.

**Other places.** In CSV only a whole line is a marker.

**Test.** `TestEndMarkerWithinTextRow`.
