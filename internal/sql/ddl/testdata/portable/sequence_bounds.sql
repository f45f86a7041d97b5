CREATE SEQUENCE ticket
--> CREATE SEQUENCE
SELECT nextval('ticket')
--> 1
ALTER SEQUENCE ticket MAXVALUE 3
--> ALTER SEQUENCE
SELECT last_value <= 3 FROM ticket
--> t
SELECT last_value <= max_value FROM pg_sequences
--> t
SELECT nextval('ticket'), nextval('ticket')
--> 2 | 3
SELECT nextval('ticket')
--> ERROR 2200H: nextval: reached maximum value of sequence "ticket" (3)
CREATE SEQUENCE countdown INCREMENT -1
--> CREATE SEQUENCE
SELECT nextval('countdown')
--> -1
ALTER SEQUENCE countdown MINVALUE -3 CYCLE
--> ALTER SEQUENCE
SELECT nextval('countdown') FROM generate_series(1, 4)
--> -2
--> -3
--> -1
--> -2
