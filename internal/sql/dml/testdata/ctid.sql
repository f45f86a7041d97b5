CREATE TABLE item AS SELECT 1 AS id
--> SELECT 1
SELECT ctid FROM item
--> ERROR 0A000: the input or output of a ctid is not supported
SELECT ctid::text FROM item
--> ERROR 0A000: the input or output of a ctid is not supported
SELECT to_json(ARRAY[ctid]) FROM item
--> ERROR 0A000: the input or output of a ctid is not supported
SELECT id FROM item WHERE ctid = '(0,1)'
--> ERROR 0A000: the input or output of a ctid is not supported
DELETE FROM item RETURNING ctid
--> ERROR 0A000: the input or output of a ctid is not supported
CREATE TABLE copied AS SELECT ctid AS position FROM item
--> ERROR 0A000: a column of type tid is not supported
SELECT count(*) FROM item
--> 1
