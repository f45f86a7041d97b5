-- The modifier is part of the result type that a client has been told.
CREATE TABLE prices (id int PRIMARY KEY, amount numeric(6, 2))
--> CREATE TABLE
PREPARE amounts AS SELECT amount FROM prices
--> PREPARE
PREPARE total AS SELECT sum(amount) FROM prices
--> PREPARE
ALTER TABLE prices ALTER amount TYPE numeric(8, 4)
--> ALTER TABLE
EXECUTE amounts
--> ERROR 0A000: cached plan must not change result type
EXECUTE total
--> NULL
