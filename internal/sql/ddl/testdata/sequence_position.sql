-- A position beyond a lowered bound repeats no value. PostgreSQL refuses the change instead.
CREATE SEQUENCE tickets
--> CREATE SEQUENCE
SELECT setval('tickets', 6, false)
--> 6
ALTER SEQUENCE tickets MAXVALUE 4
--> ALTER SEQUENCE
SELECT nextval('tickets')
--> ERROR 2200H: nextval: reached maximum value of sequence "tickets" (4)
ALTER SEQUENCE tickets MAXVALUE 6
--> ALTER SEQUENCE
SELECT nextval('tickets')
--> 6
